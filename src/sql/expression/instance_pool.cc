#include "sql/expression/instance_pool.h"

#include "sql/expression/execution_state.h"

namespace quorate::sql {

InstancePool::~InstancePool() {
  for (Cell& cell : cells_) {
    delete cell.instance.load();
  }
}

std::unique_ptr<ExecutionState> InstancePool::take_instance() {
  return std::unique_ptr<ExecutionState>(get_thread_cell().instance.exchange(nullptr));
}

void InstancePool::put_instance(std::unique_ptr<ExecutionState> instance) {
  delete get_thread_cell().instance.exchange(instance.release());
}

InstancePool::Cell& InstancePool::get_thread_cell() {
  static std::atomic<std::size_t> thread_count = 0;
  thread_local const std::size_t thread_index = thread_count++;
  return cells_[thread_index % cells_.size()];
}

}  // namespace quorate::sql
