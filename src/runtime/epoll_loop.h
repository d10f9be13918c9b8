#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "common/executor.h"

struct epoll_event;  // NOLINT(readability-identifier-naming)

namespace quorate {

class DescriptorHandler {
 public:
  virtual ~DescriptorHandler() = default;
  // `events` is a mask of EPOLLIN, EPOLLOUT and so on.
  virtual void handle_events(std::uint32_t events) = 0;
};

class Fiber;

// A turn with much work runs each stage for several fibers in a row, which keeps that stage's code
// in the processor's caches. See journal/origin-floor.md.
enum class TurnStage : std::uint8_t { execution, output };

// A named thread that runs tasks and reports the readiness of descriptors. Unlike Asio, it costs
// no system call and no allocation per wait, and it never reads speculatively. post_after() rounds
// its delay up to milliseconds. Tasks must not throw.
class EpollLoop : public Executor {
 public:
  // Starts the thread.
  explicit EpollLoop(std::string thread_name);
  ~EpollLoop() override;
  EpollLoop(const EpollLoop&) = delete;
  EpollLoop& operator=(const EpollLoop&) = delete;

  void post(Task task) final;
  void post_after(Duration delay, Task task) final;
  void replace_timer(Duration delay, Task task) final;
  // Queues the next slice of a computation that has run for `run_time`. Such slices run after the
  // events and other tasks, and those of shorter computations first.
  // Precondition: is_current_thread().
  void post_long_task(Duration run_time, Task task);
  // Runs `task` after the current turn's events and tasks, without polling in between.
  // Precondition: is_current_thread().
  void post_at_turn_end(Task task);
  // Until `end_time`, a loop that has run out of work sleeps until `interval` has passed since it
  // last woke up, so that the events and tasks of that time share one turn. Replaces the previous
  // call. Precondition: is_current_thread().
  void set_min_wake_interval(Duration interval, MonotonicTime end_time);

  // In such a turn, suspends the current fiber until its loop reaches `stage`, unless it already
  // has. Does nothing outside a fiber or a loop.
  static void wait_for_stage(TurnStage stage);

  // Reports `events` until the descriptor is closed. Returns false if the kernel refuses.
  // Events already fetched may still arrive after the close, so destroy `handler` in a task.
  [[nodiscard]] bool watch_descriptor(int descriptor, std::uint32_t events,
                                      DescriptorHandler& handler) const;
  void unwatch_descriptor(int descriptor) const;

  // Joins the thread after the running task. Pending and later tasks never run; the destructor
  // destroys them. Idempotent. Precondition: !is_current_thread().
  void stop();
  [[nodiscard]] bool is_current_thread() const;
  // The loop of the calling thread, or null.
  [[nodiscard]] static EpollLoop* get_current();

 private:
  void run_loop();
  void run_stages();
  void run_long_tasks(Duration min_duration);
  void run_turn_end_tasks();
  [[nodiscard]] bool sleep_for_wake_interval();
  int prepare_wait();
  int wait_for_events(std::span<epoll_event> events);
  bool take_ready_tasks(std::vector<Task>& tasks);
  void wake_and_unlock(std::unique_lock<std::mutex>& lock);

  int epoll_descriptor_;
  int wake_descriptor_;
  std::mutex mutex_;
  std::vector<Task> pending_tasks_;
  std::multimap<MonotonicTime, Task> delayed_tasks_;
  // The members from here through last_wake_time_ are not guarded by mutex_.
  std::array<std::vector<Fiber*>, 2> stage_queues_;
  // Fibers wait only for this stage and later ones.
  std::size_t next_stage_index_ = stage_queues_.size();
  std::multimap<MonotonicTime, Task> long_tasks_;
  Task timer_task_;
  MonotonicTime timer_deadline_;
  std::vector<Task> turn_end_tasks_;
  Duration min_wake_interval_{0};
  MonotonicTime wake_interval_end_time_;
  // Only while min_wake_interval_ is not zero.
  MonotonicTime last_wake_time_;
  bool is_waiting_ = false;
  // Threads that are writing to wake_descriptor_, although their task may already have run.
  std::atomic<int> waker_count_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace quorate
