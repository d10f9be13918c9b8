#pragma once

#include <optional>
#include <random>

#include "bench/options.h"
#include "bench/transaction.h"
#include "bench/zipf.h"

namespace quorate::bench {

inline constexpr std::int32_t route_count = 100'000;
inline constexpr std::int32_t device_count = 9'000;
inline constexpr std::int32_t status_count = 8;
// Shares of the writes of evening-sort.
inline constexpr double scan_share = 0.93 * 0.99;
inline constexpr double resend_share = 0.93 * 0.01;

constexpr std::int64_t to_serial_number(WallTime time) {
  return time.time_since_epoch().count() * 16;
}

// The instants of a run. Transactions scheduled in [measurement_start, end) are reported.
struct Schedule {
  MonotonicTime start;
  MonotonicTime measurement_start;
  MonotonicTime end;
  WallTime start_wall_time;

  [[nodiscard]] WallTime to_wall_time(MonotonicTime time) const {
    return start_wall_time + (time - start);
  }
  // Every serial number of this run is at least this, and those of earlier runs are less.
  [[nodiscard]] std::int64_t get_first_serial_number() const {
    return to_serial_number(start_wall_time);
  }
};

// One worker's share of the arrivals. Not thread-safe.
class Generator {
 public:
  Generator(const Options& options, const Schedule& schedule, std::size_t worker_index);

  // Open loop: a Poisson process, split at random over the nodes.
  [[nodiscard]] MonotonicTime get_next_arrival_time() const;
  Transaction take_arrival();

  Transaction draw_transaction(std::size_t home_node_index, MonotonicTime scheduled_time);

  // Returns the next batch of the retention sweep, if one is due. The sweep visits every parcel
  // once per retention period, in batches sized from `scans_per_second`.
  std::optional<Transaction> take_retention_batch(MonotonicTime current_time,
                                                  double scans_per_second);

  // Returns the next backlog or report of --mixed that is due before `time`, if any.
  std::optional<Transaction> take_mixed_transaction(MonotonicTime time);

  // Makes an acknowledged scan or backlog the candidate for the next resend.
  void offer_for_resend(const Transaction& transaction) {
    (transaction.backlog ? resent_backlog_ : resend_candidate_) = transaction;
  }

 private:
  TransactionType draw_type();
  std::size_t draw_home_node_index();
  std::int64_t draw_parcel_id();
  std::int64_t take_serial_number();
  Transaction draw_backlog(MonotonicTime scheduled_time);
  void advance_arrival_time();

  const Options& options_;
  Schedule schedule_;
  std::vector<std::size_t> home_node_indexes_;
  std::mt19937_64 random_;
  ZipfDistribution parcel_ranks_;
  ZipfDistribution depot_ranks_;
  ZipfDistribution trailer_ranks_;
  std::exponential_distribution<double> arrival_gap_microseconds_;
  double next_arrival_microseconds_ = 0;
  std::int64_t next_serial_number_;
  std::optional<Transaction> resend_candidate_;
  std::optional<Transaction> resent_backlog_;
  // The clients' first workers take turns. The others never have one.
  MonotonicTime next_backlog_time_ = MonotonicTime::max();
  MonotonicTime next_report_time_ = MonotonicTime::max();
  // This worker sweeps parcel identifiers [first, first + size).
  std::int64_t sweep_first_id_;
  std::int64_t sweep_size_;
  std::int64_t swept_parcel_count_ = 0;
};

}  // namespace quorate::bench
