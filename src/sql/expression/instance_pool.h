#pragma once

#include <array>
#include <atomic>
#include <memory>

namespace quorate::sql {

class ExecutionState;

// The idle operator trees of one plan, so that running it again allocates nothing. Thread-safe.
// Each thread has its own cell, which keeps an instance in that thread's cache.
class InstancePool {
 public:
  InstancePool() = default;
  InstancePool(const InstancePool&) = delete;
  InstancePool& operator=(const InstancePool&) = delete;
  ~InstancePool();

  // Returns null if this thread's cell is empty.
  [[nodiscard]] std::unique_ptr<ExecutionState> take_instance();
  void put_instance(std::unique_ptr<ExecutionState> instance);

 private:
  struct alignas(64) Cell {
    std::atomic<ExecutionState*> instance = nullptr;
  };

  Cell& get_thread_cell();

  std::array<Cell, 16> cells_;
};

}  // namespace quorate::sql
