#include "sql/session/effect_tracker.h"

namespace quorate::sql {

void EffectTracker::forbid_rerun() {
  ++effect_count_;
  restart_point_.forbid_restart();
  replay_log_.disable_replay();
}

// A restart costs the same barrier as a confirmation, and cannot fail on rows that keep changing.
void EffectTracker::begin_irreversible_effect(Transaction& attempt) {
  if (!restart_point_.is_attempt_linearizable()) {
    if (restart_point_.can_restart()) {
      throw ConflictError({}, {}, attempt.get_snapshot_sequence_number());
    }
    attempt.confirm_reads();
  }
  forbid_rerun();
}

}  // namespace quorate::sql
