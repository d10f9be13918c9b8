#include "runtime/turn_experiments.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

#include <fcntl.h>
#include <sys/mman.h>

#include "common/prefetch.h"
#include "runtime/fiber.h"

namespace quorate {
namespace {

// The first is also that of after_outcome.
thread_local std::array<std::vector<Fiber*>, 3> stage_queues;
constinit thread_local unsigned turn_stage_mask = 0;

bool enqueue_fiber(Fiber* fiber, TurnStage stage) {
  const auto stage_index = static_cast<unsigned>(stage);
  const bool is_enabled = (turn_stage_mask >> stage_index & 1U) != 0;
  if (is_enabled) {
    stage_queues[stage_index % stage_queues.size()].push_back(fiber);
  }
  return is_enabled;
}

const TurnExperiments& map_experiments() {
  static const TurnExperiments defaults{};
  const char* path = std::getenv("QUORATE_TURN_EXPERIMENTS");
  return path == nullptr
             ? defaults
             : *static_cast<TurnExperiments*>(
                   mmap(nullptr, sizeof(defaults), PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
}

}  // namespace

const TurnExperiments& turn_experiments = map_experiments();

void begin_turn(std::size_t work_count) {
  turn_stage_mask = work_count > 1 ? turn_experiments.stage_mask.load() : 0;
}

void wait_for_stage(TurnStage stage) {
  if (Fiber* fiber = get_current_fiber(); fiber != nullptr && enqueue_fiber(fiber, stage)) {
    suspend_fiber();
  }
}

bool defer_resumption(Fiber& fiber) {
  prefetch_bytes(&fiber, 5 * cache_line_size);
  return enqueue_fiber(&fiber, TurnStage::after_outcome);
}

void run_stages() {
  thread_local std::vector<Fiber*> running;
  while (turn_stage_mask != 0) {
    auto* queue = std::ranges::find_if_not(stage_queues, std::ranges::empty);
    if (queue == stage_queues.end()) {
      return;
    }
    running.swap(*queue);
    for (std::size_t index = 0; index < running.size(); ++index) {
      if (queue == stage_queues.begin() && index + 1 < running.size()) {
        prefetch_fiber(*running[index + 1]);
      }
      resume_fiber(*running[index]);
    }
    running.clear();
  }
}

}  // namespace quorate
