#include "server/thread_watchdog.h"

#include <algorithm>
#include <chrono>

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "server/thread_inspection.h"
#include "storage/periodic_thread.h"

namespace quorate {
namespace {

constexpr Duration check_interval = std::chrono::milliseconds(500);
// Checks are counted instead of time, so that a pause of the whole process counts as one.
constexpr int stall_check_count = 20;
// A lasting stall is logged again every minute.
constexpr int report_check_count = 120;

// Another thread may hold what the stalled one waits for.
void log_all_stacks() {
  for (const pid_t thread_id : list_thread_ids()) {
    spdlog::error("thread stack: thread={} {}", get_thread_name(thread_id),
                  describe_thread(thread_id));
  }
}

}  // namespace

struct ThreadWatchdog::WatchedThread {
  // Zero until the first heartbeat.
  std::atomic<pid_t> thread_id = 0;
  // The checks since the last heartbeat.
  std::atomic<int> check_count = 0;
  std::function<void()> handle_lasting_stall = [] {};
};

ThreadWatchdog::WatchedThread& ThreadWatchdog::watch_executor(Executor& executor) {
  const auto thread = watched_threads_.emplace_back(std::make_shared<WatchedThread>());
  executor.post([this, &executor, thread] {
    thread->thread_id = gettid();
    record_heartbeat(executor, *thread);
  });
  return *thread;
}

void ThreadWatchdog::start_watching(std::span<Executor* const> executors, Executor& apply_executor,
                                    std::function<void()> handle_apply_stall) {
  for (Executor* executor : executors) {
    watch_executor(*executor);
  }
  watch_executor(apply_executor).handle_lasting_stall = std::move(handle_apply_stall);
  thread_ = start_periodic_thread("stall-check", check_interval, [this] { check_threads(); });
}

void ThreadWatchdog::record_heartbeat(Executor& executor, WatchedThread& thread) {
  if (thread.check_count.exchange(0) >= stall_check_count) {
    --stalled_thread_count_;
    spdlog::info("thread resumed: thread={}", get_thread_name(thread.thread_id));
  }
  executor.post_after(check_interval,
                      [this, &executor, &thread] { record_heartbeat(executor, thread); });
}

void ThreadWatchdog::check_threads() {
  // Before any logging, which may block on the same lock as the stalled thread.
  for (const auto& thread : watched_threads_) {
    stalled_thread_count_ += ++thread->check_count == stall_check_count ? 1 : 0;
  }
  for (const auto& thread : watched_threads_) {
    if (const int count = thread->check_count; count % report_check_count == stall_check_count) {
      spdlog::error("thread stalled, refusing new connections: thread={} duration_s={} {}",
                    get_thread_name(thread->thread_id),
                    count * check_interval / std::chrono::seconds(1),
                    describe_thread(thread->thread_id));
    }
  }
  if (std::ranges::any_of(watched_threads_, [](const auto& thread) {
        return thread->check_count == report_check_count;
      })) {
    log_all_stacks();
  }
  for (const auto& thread : watched_threads_) {
    if (thread->check_count >= report_check_count) {
      thread->handle_lasting_stall();
    }
  }
}

}  // namespace quorate
