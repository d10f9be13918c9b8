#include "transaction/hot_key_table.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t counted_key_count = 128;

}  // namespace

void HotKeyTable::record_conflict(std::string_view key, WallTime time) {
  if (!key.empty()) {
    hot_keys_.insert_key(key, time);
    count_conflict(key);
  }
}

// The Misra-Gries summary: a count is too low by at most 1/129 of all conflicts.
void HotKeyTable::count_conflict(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = std::ranges::find(conflict_counts_, key, &KeyConflictCount::key);
      found != conflict_counts_.end()) {
    ++found->conflict_count;
  } else if (conflict_counts_.size() < counted_key_count) {
    conflict_counts_.push_back({std::string(key), 1});
  } else {
    for (KeyConflictCount& counted : conflict_counts_) {
      --counted.conflict_count;
    }
    std::erase_if(conflict_counts_,
                  [](const KeyConflictCount& counted) { return counted.conflict_count == 0; });
  }
}

std::vector<KeyConflictCount> HotKeyTable::get_most_conflicting_keys() const {
  std::unique_lock lock(mutex_);
  std::vector<KeyConflictCount> counts = conflict_counts_;
  lock.unlock();
  std::ranges::sort(counts, std::greater{}, &KeyConflictCount::conflict_count);
  return counts;
}

}  // namespace quorate
