#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/delays.h"
#include "server/interrupt_avoidance.h"

namespace quorate {

// The processors that each class of a node's threads may use.
struct ThreadPlacement {
  // For the main thread and bulk work: all that the operator has allowed.
  ProcessorSet allowed;
  // For the threads of no other class.
  ProcessorSet foreground = allowed;
  ProcessorSet log = foreground;
  // For flushes, merges and the preparation of memory. Empty: their priority decides their class.
  ProcessorSet storage;

  bool operator==(const ThreadPlacement&) const = default;
};

struct WriteLoad {
  // A total.
  std::uint64_t small_commit_count = 0;
  // The higher of the debts in StorageStatistics.
  double storage_debt = 0;
};

// Counters are totals.
struct PlacementSample {
  ProcessorSet allowed;
  InterruptCounts device_interrupts;
  InterruptCounts disk_completions;
  WriteLoad load;
  // How long the log's thread has waited for a processor, and how often it has received one.
  std::chrono::nanoseconds log_wait_duration{0};
  std::uint64_t log_run_count = 0;
};

// While a node applies many small commits and one processor takes its disk's interrupts, separates
// the log's syncs from the storage's threads. A sync needs kernel workers on the log's processor
// and on the disk's, and those can wait for milliseconds behind a flush. See
// journal/thread-placement.md. Performs no I/O and reads no clock.
class PlacementPolicy {
 public:
  static constexpr double min_small_commits_per_second = 5000;
  // At a higher rate, the log's thread shares the other threads' processors. On the disk's, the
  // syncs of five nodes had a shorter tail at 60,000 a second and a longer one at 120,000.
  static constexpr double max_pinned_commits_per_second = 90'000;
  // The storage gets one in this many processors to itself, if those are at least two.
  static constexpr std::size_t processors_per_storage_processor = 8;
  // A higher mean shows that other programs use the log's processor.
  static constexpr Duration max_log_wait = std::chrono::microseconds(500);
  // Admission starts to slow bulk writes at this debt.
  static constexpr double max_storage_debt = 0.25;
  // After either limit is exceeded, the separation ends for at least this long.
  static constexpr Duration initial_retry_interval = std::chrono::seconds(5);

  // Call it about once per second.
  [[nodiscard]] ThreadPlacement choose_placement(const PlacementSample& sample,
                                                 MonotonicTime current_time);

 private:
  [[nodiscard]] bool is_separation_useful(const PlacementSample& sample, double commit_rate,
                                          MonotonicTime current_time);

  ProcessorSelector device_selector_;
  ProcessorSelector disk_selector_;
  PlacementSample previous_sample_;
  MonotonicTime previous_time_;
  bool is_separated_ = false;
  bool is_rate_high_ = false;
  RetryBackoff backoff_{initial_retry_interval};
};

}  // namespace quorate
