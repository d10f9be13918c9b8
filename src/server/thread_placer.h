#pragma once

#include <functional>

#include "runtime/worker_thread.h"
#include "server/placement_policy.h"

namespace quorate {

// Empty if the thread has exited. Zero is the calling thread.
[[nodiscard]] ProcessorSet get_thread_affinity(int thread_id);
// Gives each thread of this process the processors of its class. Skips the main thread, and those
// whose affinity is in neither placement, because the operator has set it.
void apply_placement(const ThreadPlacement& previous, const ThreadPlacement& placement);

// Applies a PlacementPolicy to this process, on a thread of its own, until it is destroyed.
class ThreadPlacer {
 public:
  // `measure_load` is called on that thread.
  explicit ThreadPlacer(std::function<WriteLoad()> measure_load);
  ~ThreadPlacer();

 private:
  [[nodiscard]] PlacementSample take_sample();
  void update_placement();

  std::function<WriteLoad()> measure_load_;
  PlacementPolicy policy_;
  ThreadPlacement placement_;
  int log_thread_id_ = 0;
  WorkerThread thread_{"placement"};
};

}  // namespace quorate
