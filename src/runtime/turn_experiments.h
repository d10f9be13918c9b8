#pragma once

// Alternative orders of an SQL loop's work. All are off by default, because they gain little; see
// journal/origin-floor.md. Turn them on only to measure them.

#include <atomic>
#include <cstddef>

namespace quorate {

class Fiber;

enum class TurnStage : unsigned { after_receive, between_statements, before_send, after_outcome };

// Mapped from the file that QUORATE_TURN_EXPERIMENTS names, so that one run can alternate variants.
struct TurnExperiments {
  // Bit n makes the fibers of a turn wait for each other at TurnStage n.
  std::atomic<unsigned> stage_mask;
  // After a turn with work, sockets do not wake the loop for this long.
  std::atomic<int> turn_interval_us;
  // Otherwise tasks wait for the end of that interval too.
  std::atomic<int> wakes_for_tasks;
  std::atomic<int> omits_read_prefetch;
};
extern const TurnExperiments& turn_experiments;

void begin_turn(std::size_t work_count);
// Suspends the current fiber until run_stages() reaches `stage`, if that is enabled.
void wait_for_stage(TurnStage stage);
// Returns whether run_stages() will resume `fiber`.
[[nodiscard]] bool defer_resumption(Fiber& fiber);
void run_stages();
void prefetch_fiber(Fiber& fiber);

}  // namespace quorate
