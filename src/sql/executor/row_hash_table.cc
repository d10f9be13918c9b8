#include "sql/executor/row_hash_table.h"

#include <algorithm>

#include "sql/executor/plan_instance.h"
#include "sql/types/comparison.h"

namespace quorate::sql {

namespace {

constexpr std::size_t min_entry_count = 16;
constexpr std::size_t max_sparse_entry_count = 16384;

std::size_t get_home_index(std::uint32_t hash, std::size_t entry_count) {
  return static_cast<std::size_t>((static_cast<__uint128_t>(hash) * entry_count) >> 32U);
}

}  // namespace

RowHashTable::RowHashTable(PlanInstance& instance, std::size_t key_width, std::size_t width)
    : instance_(instance),
      key_width_(key_width),
      rows_(instance, width),
      entries_(instance),
      next_row_numbers_(instance) {}

[[gnu::always_inline]] inline std::uint32_t RowHashTable::hash_key(
    std::span<const Value> key) const {
  std::uint64_t hash = 0;
  for (const Value& value : key.first(key_width_)) {
    hash = hash_value(value, hash);
  }
  return static_cast<std::uint32_t>(hash ^ (hash >> 32U));
}

[[gnu::always_inline]] inline std::size_t RowHashTable::find_entry_index(std::span<const Value> key,
                                                                         std::uint32_t hash) {
  const std::size_t entry_count = entries_.get_size();
  for (std::size_t index = get_home_index(hash, entry_count);;
       index = (index + 1) & (entry_count - 1)) {
    const Entry& entry = entries_[index];
    if (entry.first_row_number == 0 ||
        (entry.hash == hash &&
         are_rows_equal(key.first(key_width_), rows_.get_row(entry.first_row_number - 1)))) {
      return index;
    }
  }
}

std::uint32_t RowHashTable::find_row(std::span<const Value> key) {
  return key_count_ == 0 ? no_row
                         : entries_[find_entry_index(key, hash_key(key))].first_row_number - 1;
}

void RowHashTable::grow_entries() {
  if (key_count_ == 0) {
    entries_.grow_to(min_entry_count);
    return;
  }
  const std::size_t entry_count = 2 * entries_.get_size();
  SpillableArray<Entry> grown(instance_);
  grown.grow_to(entry_count);
  for (std::size_t old_index = 0; old_index < entries_.get_size(); ++old_index) {
    if (old_index % 16 == 0) {
      instance_.get_context().check_interrupts();
    }
    if (const Entry& entry = entries_[old_index]; entry.first_row_number != 0) {
      std::size_t index = get_home_index(entry.hash, entry_count);
      while (grown[index].first_row_number != 0) {
        index = (index + 1) & (entry_count - 1);
      }
      grown.set_element(index, entry);
    }
  }
  entries_.swap_elements(grown);
}

[[gnu::always_inline]] inline std::pair<std::size_t, bool> RowHashTable::find_or_insert(
    std::span<const Value> row) {
  if (rows_.get_row_count() >= no_row) {
    throw_sql_error(SqlState::program_limit_exceeded, "a hash table cannot hold more than {} rows",
                    no_row);
  }
  // A collision mispredicts a branch, which costs more than space while the table is in the cache.
  if (const std::size_t entry_count = entries_.get_size();
      key_count_ * (entry_count < max_sparse_entry_count ? 8 : 3) >= 2 * entry_count) {
    grow_entries();
  }
  const std::uint32_t hash = hash_key(row);
  const std::size_t index = find_entry_index(row, hash);
  if (entries_[index].first_row_number != 0) {
    return {index, false};
  }
  rows_.append_row(row);
  const auto row_number = static_cast<std::uint32_t>(rows_.get_row_count());
  entries_.set_element(index, {hash, row_number, row_number});
  ++key_count_;
  return {index, true};
}

std::pair<std::uint32_t, bool> RowHashTable::insert_unique_row(std::span<const Value> row) {
  const auto [index, is_new] = find_or_insert(row);
  return {entries_[index].first_row_number - 1, is_new};
}

void RowHashTable::insert_row(std::span<const Value> row) {
  const auto [index, is_new] = find_or_insert(row);
  if (is_new) {
    return;
  }
  next_row_numbers_.grow_to(rows_.get_row_count());
  rows_.append_row(row);
  const auto row_number = static_cast<std::uint32_t>(rows_.get_row_count());
  Entry entry = entries_[index];
  next_row_numbers_.set_element(std::exchange(entry.last_row_number, row_number) - 1, row_number);
  entries_.set_element(index, entry);
}

void RowHashTable::clear() {
  if (entries_.get_size() == 0) {
    return;
  }
  rows_.clear();
  entries_.clear();
  key_count_ = 0;
  next_row_numbers_.clear();
}

}  // namespace quorate::sql
