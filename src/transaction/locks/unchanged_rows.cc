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
  for (Row& row : std::exchange(rows_, {})) {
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
}

std::optional<LockMode> UnchangedRows::find_write_mode(std::string_view key) const {
  std::optional<MutationKind> kind;
  for (const Row& row : rows_) {
    if (row.keys.begin <= key && key < row.keys.end) {
      kind = std::max(kind.value_or(row.kind), row.kind);
    }
  }
  return kind ? std::optional(get_write_lock_mode(*kind)) : std::nullopt;
}

void UnchangedRows::add_to_claim(std::optional<LockRequest>& claimed_rows) const {
  for (const Row& row : rows_) {
    if (!claimed_rows) {
      claimed_rows = {.kind = LockKind::reference};
    }
    append_interval(*claimed_rows, row.keys, get_write_lock_mode(row.kind));
  }
}

}  // namespace quorate
