#include "sql/ddl/change_workers.h"

#include <exception>

#include <boost/asio/post.hpp>

#include "runtime/fiber.h"
#include "runtime/thread_name.h"
#include "transaction/errors.h"

namespace quorate::sql {
namespace {

constexpr std::size_t thread_count = 8;
constexpr Duration poll_interval = std::chrono::milliseconds(2);

}  // namespace

ChangeWorkers::~ChangeWorkers() {
  is_stopping_ = true;
  if (pool_ != nullptr) {
    pool_->join();
  }
}

bool ChangeWorkers::try_run_tasks(std::span<const std::size_t> indexes, Task task,
                                  const std::function<void()>& check_interrupts) {
  std::unique_lock lock(mutex_);
  if (busy_count_ + indexes.size() > thread_count) {
    return false;
  }
  if (pool_ == nullptr) {
    pool_ = std::make_unique<boost::asio::thread_pool>(thread_count);
  }
  busy_count_ += indexes.size();
  // Both are guarded by mutex_.
  std::size_t running_count = indexes.size();
  std::exception_ptr first_error;
  std::atomic<bool> has_failed = false;
  const auto keep_first_error = [&](const auto& work) {
    try {
      work();
    } catch (...) {
      const std::lock_guard error_lock(mutex_);
      if (!has_failed.exchange(true)) {
        first_error = std::current_exception();
      }
    }
  };
  const auto check_task_interrupts = [&] {
    if (has_failed || is_stopping_) {
      throw NotSyncedError();
    }
  };
  for (const std::size_t index : indexes) {
    boost::asio::post(*pool_, [&, index] {
      set_thread_name("schema-change");
      keep_first_error([&] { task(index, check_task_interrupts); });
      const std::lock_guard count_lock(mutex_);
      --busy_count_;
      --running_count;
    });
  }
  while (running_count > 0) {
    lock.unlock();
    sleep_for(poll_interval);
    if (check_interrupts && !has_failed) {
      keep_first_error(check_interrupts);
    }
    lock.lock();
  }
  if (first_error) {
    std::rethrow_exception(first_error);
  }
  return true;
}

}  // namespace quorate::sql
