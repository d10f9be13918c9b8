#include "locking/release_history.h"

#include <functional>

namespace quorate {
namespace {

constexpr std::size_t slot_count = std::size_t{1} << 18U;

// The modes of one key have adjacent slots.
std::size_t get_slot(std::size_t key_hash, LockMode mode) {
  return (key_hash + static_cast<std::size_t>(mode)) % slot_count;
}

}  // namespace

void ReleaseHistory::record_release(const LockRequest& request) {
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    const KeyInterval& interval = request.intervals[index];
    if (interval.is_single_key()) {
      record_release(interval.begin, request.get_mode(index));
    } else {
      record_unknown_releases();
    }
  }
}

void ReleaseHistory::record_release(std::string_view key, LockMode mode) {
  key_positions_.resize(slot_count);
  key_positions_[get_slot(std::hash<std::string_view>()(key), mode)] = key_position_ = position_;
}

bool ReleaseHistory::has_conflict_after(const LockRequest& request, std::uint64_t position) const {
  if (range_position_ > position) {
    return true;
  }
  for (std::size_t index = 0; index < request.intervals.size() && key_position_ > position;
       ++index) {
    const KeyInterval& interval = request.intervals[index];
    if (!interval.is_single_key()) {
      return true;
    }
    const std::size_t key_hash = std::hash<std::string_view>()(interval.begin);
    for (std::size_t mode_index = 0; mode_index < lock_mode_count; ++mode_index) {
      if (const auto mode = static_cast<LockMode>(mode_index);
          do_modes_conflict(mode, request.get_mode(index)) &&
          key_positions_[get_slot(key_hash, mode)] > position) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace quorate
