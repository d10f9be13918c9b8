#include "transaction/conflict_predictor.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr Duration credit_lifetime = std::chrono::seconds(3);
constexpr std::int64_t max_replay_credit = 16 * ConflictPredictor::max_replays_per_conflict;

}  // namespace

void ConflictPredictor::record_conflict(SequenceNumber snapshot, SequenceNumber rejection,
                                        WallTime time) {
  const SequenceNumber previous_rejection = last_rejection_;
  if (rejection <= std::max(snapshot, previous_rejection)) {
    return;
  }
  last_rejection_ = rejection;
  credit_deadline_ = time + credit_lifetime;
  // One slow transaction must not make every row a recent one.
  max_recent_age_ = std::min(windows_per_recent_write * (rejection - snapshot),
                             2 * max_recent_age_ + windows_per_recent_write);
  const auto permitted_count =
      static_cast<std::int64_t>((rejection - previous_rejection) / min_entries_per_replay);
  replay_credit_ = std::min(replay_credit_ + std::min(permitted_count, max_replays_per_conflict),
                            max_replay_credit);
}

void ConflictPredictor::record_recent_write(std::string_view key, WallTime time) {
  if (has_credit(time)) {
    frequent_keys_.insert_key(key, time);
  }
}

bool ConflictPredictor::try_admit_replay(std::string_view key, WallTime time) {
  if (!has_credit(time) || !frequent_keys_.renew_key(key, time)) {
    return false;
  }
  --replay_credit_;
  return true;
}

}  // namespace quorate
