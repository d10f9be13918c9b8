#include "transaction/locks/unchanged_rows.h"

#include <algorithm>
#include <map>
#include <utility>

#include "transaction/locks/write_dependencies.h"

namespace quorate {
namespace {

// A request cannot have more without ranges.
constexpr std::size_t max_unchanged_key_size = std::size_t{256} << 10U;

}  // namespace

void UnchangedRows::add_row(std::string_view key, MutationKind kind, std::uint64_t position) {
  KeyInterval keys = KeyInterval::from_keys(key, key);
  if (!rows_.empty() && rows_.back().keys == keys && rows_.back().kind >= kind) {
    return;
  }
  rows_.push_back({std::move(keys), kind, position});
  key_size_ += key.size();
  if (rows_.size() > max_locked_row_count || key_size_ > max_unchanged_key_size) {
    merge_rows();
  }
}

void UnchangedRows::merge_rows() {
  const std::uint64_t first_position = rows_.front().position;
  std::map<MutationKind, std::vector<KeyInterval>> intervals_by_kind;
  merged_ = merged_ ? std::move(merged_) : std::make_unique<MergedRows>();
  merged_->excluded_keys.clear();
  merged_->excluded_key_size = 0;
  for (Row& row : std::exchange(rows_, {})) {
    if (row.keys.is_single_key()) {
      merged_->rows.add_row(row.keys.begin, /*prefix_size=*/0, /*is_certified=*/true);
    }
    intervals_by_kind[row.kind].push_back(std::move(row.keys));
  }
  key_size_ = 0;
  for (auto& [kind, intervals] : intervals_by_kind) {
    const KeyIntervalSet merged(std::move(intervals), undeclared_widened_size);
    for (const KeyInterval& keys : merged.get_intervals()) {
      rows_.push_back({keys, kind, first_position});
      key_size_ += keys.begin.size();
    }
  }
}

void UnchangedRows::erase_rows_after(std::uint64_t position) {
  for (; get_position() > position; rows_.pop_back()) {
    key_size_ -= rows_.back().keys.begin.size();
  }
  if (rows_.empty()) {
    merged_.reset();
  }
}

void UnchangedRows::exclude_other_keys(std::span<const QueuedLock> locks) {
  std::vector<KeyInterval> intervals;
  for (const Row& row : rows_) {
    if (!row.keys.is_single_key()) {
      intervals.push_back(row.keys);
    }
  }
  const KeyIntervalSet ranges(std::move(intervals));
  for (const QueuedLock& lock : locks) {
    for (const KeyInterval& keys : lock.request.intervals) {
      if (lock.request.is_explicit() && keys.is_single_key() &&
          merged_->excluded_key_size < max_unchanged_key_size && ranges.contains(keys.begin) &&
          !merged_->rows.may_intersect(keys) && merged_->excluded_keys.insert(keys.begin).second) {
        merged_->excluded_key_size += keys.begin.size();
      }
    }
  }
}

std::optional<LockMode> UnchangedRows::find_write_mode(std::string_view key) const {
  std::optional<MutationKind> kind;
  const bool is_excluded = merged_ && merged_->excluded_keys.contains(key);
  for (const Row& row : rows_) {
    if (row.keys.begin <= key && key < row.keys.end && (!is_excluded || row.keys.is_single_key())) {
      kind = std::max(kind.value_or(row.kind), row.kind);
    }
  }
  return kind ? std::optional(get_write_lock_mode(*kind)) : std::nullopt;
}

void UnchangedRows::add_to_claim(std::optional<LockRequest>& claimed_rows) const {
  const auto add_keys = [&](KeyInterval keys, MutationKind kind) {
    if (keys.begin == keys.end) {
      return;
    }
    if (!claimed_rows) {
      claimed_rows = {.kind = LockKind::reference};
    }
    append_interval(*claimed_rows, std::move(keys), get_write_lock_mode(kind));
  };
  for (const Row& row : rows_) {
    KeyInterval keys = row.keys;
    if (merged_ && !keys.is_single_key()) {
      const auto& excluded_keys = merged_->excluded_keys;
      for (auto key = excluded_keys.lower_bound(keys.begin);
           key != excluded_keys.end() && *key < keys.end; ++key) {
        add_keys({std::exchange(keys.begin, KeyInterval::from_keys(*key, *key).end), *key},
                 row.kind);
      }
    }
    add_keys(std::move(keys), row.kind);
  }
}

}  // namespace quorate
