#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <span>

#include <absl/functional/function_ref.h>
#include <boost/asio/thread_pool.hpp>

namespace quorate::sql {

// A node's threads for the steps of online changes. They start at the first use. Thread-safe.
class ChangeWorkers {
 public:
  // `check_interrupts` throws once the task should end.
  using Task = absl::FunctionRef<void(std::size_t index, std::function<void()> check_interrupts)>;

  ~ChangeWorkers();

  // Runs `task` on one thread per element of `indexes`, and waits for all. If a task or
  // `check_interrupts` throws, interrupts the others and rethrows. Returns false, having run
  // nothing, if too few threads are idle.
  [[nodiscard]] bool try_run_tasks(std::span<const std::size_t> indexes, Task task,
                                   const std::function<void()>& check_interrupts);

 private:
  std::mutex mutex_;
  std::size_t busy_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<boost::asio::thread_pool> pool_;
};

}  // namespace quorate::sql
