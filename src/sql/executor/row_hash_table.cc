#include "sql/executor/row_hash_table.h"

#include <algorithm>

#include "sql/executor/plan_instance.h"
#include "sql/types/comparison.h"

namespace quorate::sql {

RowHashTable::RowHashTable(PlanInstance& instance, std::size_t key_width, std::size_t width)
    : key_width_(key_width), rows_(instance, width), charge_(instance.memory) {}

bool RowHashTable::EntryEqual::operator()(const Entry& entry, const Probe& probe) const {
  return entry.hash == probe.hash &&
         are_rows_equal(probe.key, probe.rows->get_row(entry.first_row));
}

RowHashTable::Probe RowHashTable::make_probe(std::span<const Value> key) {
  key = key.first(key_width_);
  std::uint64_t hash = 0;
  for (const Value& value : key) {
    hash = hash_value(value, hash);
  }
  return {static_cast<std::uint32_t>(hash ^ (hash >> 32U)), key, &rows_};
}

std::uint32_t RowHashTable::find_row(std::span<const Value> key) {
  const auto entry = entries_.find(make_probe(key));
  return entry != entries_.end() ? entry->first_row : no_row;
}

std::pair<const RowHashTable::Entry*, bool> RowHashTable::find_or_insert(
    std::span<const Value> row) {
  if (rows_.get_row_count() >= no_row) {
    throw_sql_error(SqlState::program_limit_exceeded, "a hash table cannot hold more than {} rows",
                    no_row);
  }
  const Probe probe = make_probe(row);
  const auto index = static_cast<std::uint32_t>(rows_.get_row_count());
  const std::size_t previous_capacity = entries_.capacity();
  const Entry& entry = *entries_.lazy_emplace(
      probe, [&](const auto& construct) { construct(Entry{probe.hash, index, index}); });
  if (entry.first_row != index) {
    return {&entry, false};
  }
  rows_.append_row(row);
  charge_.add_bytes((entries_.capacity() - previous_capacity) * (sizeof(Entry) + 1));
  return {&entry, true};
}

std::pair<std::uint32_t, bool> RowHashTable::insert_unique_row(std::span<const Value> row) {
  const auto [entry, is_new] = find_or_insert(row);
  return {entry->first_row, is_new};
}

void RowHashTable::insert_row(std::span<const Value> row) {
  const auto [entry, is_new] = find_or_insert(row);
  if (is_new) {
    return;
  }
  const auto index = static_cast<std::uint32_t>(rows_.get_row_count());
  rows_.append_row(row);
  charge_.add_bytes((index - std::min<std::size_t>(index, next_rows_.size())) * sizeof(index));
  next_rows_.resize(index, no_row);
  next_rows_[std::exchange(entry->last_row, index)] = index;
}

void RowHashTable::clear() {
  if (entries_.empty()) {
    return;
  }
  rows_.clear();
  entries_.clear();
  next_rows_ = decltype(next_rows_)();
  charge_.clear();
}

bool contains_null(std::span<const Value> values) {
  return std::ranges::any_of(values, &Value::is_null);
}

bool are_rows_equal(std::span<const Value> left, std::span<const Value> right) {
  return std::equal(left.begin(), left.end(), right.begin(), are_values_equal);
}

}  // namespace quorate::sql
