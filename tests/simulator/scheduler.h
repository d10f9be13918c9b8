#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <queue>
#include <string_view>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/executor.h"
#include "seeded_random.h"

namespace quorate::simulation {

inline Duration draw_duration(Random& random, Duration minimum, Duration maximum) {
  return Duration(random.draw_between(minimum.count(), maximum.count()));
}

// Runs events in order of simulated time, and is the only source of time and randomness.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] Duration get_time() const { return time_; }
  Random& get_random() { return random_; }
  void schedule(Duration delay, Task task);
  // Runs every event that is due within `duration`.
  void run_for(Duration duration);

  // The fingerprint summarizes the execution, to check that a seed replays exactly.
  void add_to_fingerprint(std::uint64_t value) {
    fingerprint_ = (fingerprint_ ^ value) * 0x100000001B3;
  }
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  // Until it is replaced, `meter` returns how long the running task has spent in blocking calls so
  // far. The tasks that it posts are delayed by as much. Null stands for no time.
  void set_blocking_meter(const std::function<Duration()>* meter) { blocking_meter_ = meter; }
  [[nodiscard]] Duration get_blocked_duration() const {
    return blocking_meter_ != nullptr ? (*blocking_meter_)() : Duration(0);
  }
  // Labels the trace until the current event ends.
  void set_current_node(std::string_view name) { current_node_ = name; }
  [[nodiscard]] std::string_view get_current_node() const { return current_node_; }

 private:
  struct Event {
    Duration time;
    std::uint64_t order;
    std::size_t task_index;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  Random random_;
  Duration time_{0};
  std::uint64_t next_order_ = 0;
  std::uint64_t event_count_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::string_view current_node_;
  const std::function<Duration()>* blocking_meter_ = nullptr;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;
  std::vector<std::size_t> free_task_indexes_;
};

// How long a thread takes to start a task.
struct LatencyDistribution {
  Duration typical_maximum{0};
  std::uint64_t outlier_percent = 0;
  Duration outlier_maximum{0};

  [[nodiscard]] Duration draw_latency(Random& random) const {
    return draw_duration(random, Duration(0),
                         random.draw_percent(outlier_percent) ? outlier_maximum : typical_maximum);
  }
};

// One thread. Tasks are atomic steps, interleaved with those of other threads.
class SimulatedExecutor final : public Executor,
                                public std::enable_shared_from_this<SimulatedExecutor> {
 public:
  // node_name must outlive the executor.
  SimulatedExecutor(Scheduler& scheduler, std::string_view node_name, LatencyDistribution latency)
      : scheduler_(scheduler), node_name_(node_name), latency_(latency) {}

  void post(Task task) override;
  void post_after(Duration delay, Task task) override;
  // Like post(), for a caller that is the scheduler: an idle thread runs the task at once.
  void dispatch(Task task);

  // A task then occupies the thread for `duration` each time that it increases `count_syncs`.
  void set_sync_duration(Duration duration, std::function<std::uint64_t()> count_syncs) {
    sync_duration_ = duration;
    count_syncs_ = std::move(count_syncs);
  }
  // Tasks accumulate while the thread is blocked.
  void set_blocked(bool is_blocked);
  // Destroys the pending tasks, and ignores later ones.
  void stop();

 private:
  void schedule_next_task();
  void run_next_task();
  void run_task(Task& task);

  Scheduler& scheduler_;
  std::string_view node_name_;
  LatencyDistribution latency_;
  std::deque<Task> tasks_;
  Duration sync_duration_{0};
  std::function<std::uint64_t()> count_syncs_;
  // When the last task's syncs end.
  Duration idle_time_{0};
  bool is_scheduled_ = false;
  bool is_blocked_ = false;
  bool is_stopped_ = false;
};

}  // namespace quorate::simulation
