#pragma once

#include "group/group_context.h"

namespace quorate {

// Decides which peers are reachable, allowing for pauses of this process itself.
class FailureDetector {
 public:
  explicit FailureDetector(GroupContext& context)
      : context_(context), last_tick_time_(context.current_time) {}

  // Call it whenever the clock has advanced.
  void detect_own_pause();
  void record_tick() { last_tick_time_ = context_.current_time; }
  void update_reachability();
  // True just after a pause, when silence and queued heartbeats say nothing about the present.
  [[nodiscard]] bool is_outdated() const { return context_.current_time < suspicion_start_time_; }

 private:
  GroupContext& context_;
  MonotonicTime last_tick_time_;
  MonotonicTime suspicion_start_time_;
};

}  // namespace quorate
