#include "transaction/expiring_key_set.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace quorate {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;

}  // namespace

void ExpiringKeySet::insert_key(std::string_view key, WallTime time) {
  const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
  Slot& slot = slots_[hash % slot_count];
  slot.hash.store(hash, relaxed);
  extend_lifetime(slot, time);
  used_slot_bits_[hash % slot_count / 64].fetch_or(std::uint64_t{1} << (hash % 64), relaxed);
}

// The time of an old snapshot never shortens it.
void ExpiringKeySet::extend_lifetime(Slot& slot, WallTime time) const {
  if (slot.deadline.load(relaxed) < time + lifetime_) {
    slot.deadline.store(time + lifetime_, relaxed);
  }
}

ExpiringKeySet::Slot* ExpiringKeySet::find_slot(std::string_view key, WallTime time) {
  const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
  Slot& slot = slots_[hash % slot_count];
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

bool ExpiringKeySet::renew_key(std::string_view key, WallTime time) {
  Slot* slot = find_slot(key, time);
  if (slot != nullptr) {
    extend_lifetime(*slot, time);
  }
  return slot != nullptr;
}

}  // namespace quorate
