#pragma once

#include <cstdint>

#include "sql/session/replay_log.h"
#include "sql/session/restart_point.h"

namespace quorate::sql {

// Keeps a transaction from running again once it has had an effect that cannot be undone. Not
// thread-safe.
class EffectTracker {
 public:
  EffectTracker(RestartPoint& restart_point, ReplayLog& replay_log)
      : restart_point_(restart_point), replay_log_(replay_log) {}

  // Records such an effect.
  void forbid_rerun();
  // See EvaluationContext::begin_irreversible_effect.
  void begin_irreversible_effect(Transaction& attempt);
  // Counts the calls of forbid_rerun().
  [[nodiscard]] std::uint32_t get_effect_count() const { return effect_count_; }

 private:
  RestartPoint& restart_point_;
  ReplayLog& replay_log_;
  std::uint32_t effect_count_ = 0;
};

}  // namespace quorate::sql
