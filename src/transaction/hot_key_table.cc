#include "transaction/hot_key_table.h"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace quorate {
namespace {

constexpr std::size_t counted_key_count = 128;
constexpr auto relaxed = std::memory_order_relaxed;

}  // namespace

void HotKeyTable::record_conflict(std::string_view key, WallTime time) {
  if (key.empty()) {
    return;
  }
  const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
  HotKey& slot = hot_keys_[hash % slot_count];
  slot.hash.store(hash, relaxed);
  slot.extend_lifetime(time);
  used_slot_bits_[hash % slot_count / 64].fetch_or(std::uint64_t{1} << (hash % 64), relaxed);
  count_conflict(key);
}

// The time of an old snapshot never shortens it.
void HotKeyTable::HotKey::extend_lifetime(WallTime time) {
  if (deadline.load(relaxed) < time + hot_key_lifetime) {
    deadline.store(time + hot_key_lifetime, relaxed);
  }
}

HotKeyTable::HotKey* HotKeyTable::find_slot(std::string_view key, WallTime time) {
  const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
  HotKey& slot = hot_keys_[hash % slot_count];
  std::atomic<std::uint64_t>& used_bits = used_slot_bits_[hash % slot_count / 64];
  const std::uint64_t bit = std::uint64_t{1} << (hash % 64);
  if ((used_bits.load(relaxed) & bit) == 0) {
    return nullptr;
  }
  if (slot.deadline.load(relaxed) < time) {
    used_bits.fetch_and(~bit, relaxed);
    return nullptr;
  }
  return slot.hash.load(relaxed) == hash ? &slot : nullptr;
}

bool HotKeyTable::renew_if_hot(std::string_view key, WallTime time) {
  HotKey* slot = find_slot(key, time);
  if (slot != nullptr) {
    slot->extend_lifetime(time);
  }
  return slot != nullptr;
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
