#include "bench/generator.h"

#include <algorithm>

namespace quorate::bench {
namespace {

constexpr double depot_exponent = 1.1;
constexpr double trailer_exponent = 1.1;
constexpr double reads_per_write = 0.1;
constexpr double events_per_retention_batch = 100;

double compute_arrivals_per_microsecond(const Options& options) {
  const double read_share =
      options.workload == Workload::evening_sort || options.workload == Workload::function_sort
          ? reads_per_write
          : 0;
  return options.writes_per_second * options.compute_home_share() * (1 + read_share) /
         static_cast<double>(options.thread_count) / 1e6;
}

std::int64_t compute_sweep_boundary(const Options& options, std::size_t worker_index) {
  const std::size_t share_index = options.client_index * options.thread_count + worker_index;
  const std::size_t share_count = options.client_count * options.thread_count;
  return 1 + static_cast<std::int64_t>(options.parcel_count * share_index / share_count);
}

// Differs between all workers of all clients, even if their thread counts differ.
std::size_t compute_stream_index(const Options& options, std::size_t worker_index) {
  return worker_index * options.client_count + options.client_index;
}

}  // namespace

Generator::Generator(const Options& options, const Schedule& schedule, std::size_t worker_index)
    : options_(options),
      schedule_(schedule),
      home_node_indexes_(options.list_home_node_indexes()),
      random_(options.seed * 65536 + compute_stream_index(options, worker_index)),
      parcel_ranks_(options.parcel_count, options.parcel_exponent),
      depot_ranks_(options.depot_count, depot_exponent),
      trailer_ranks_(options.trailer_count, trailer_exponent),
      arrival_gap_microseconds_(compute_arrivals_per_microsecond(options)),
      next_serial_number_(schedule.get_first_serial_number() +
                          static_cast<std::int64_t>(compute_stream_index(options, worker_index))),
      sweep_first_id_(compute_sweep_boundary(options, worker_index)),
      sweep_size_(compute_sweep_boundary(options, worker_index + 1) - sweep_first_id_) {
  advance_arrival_time();
  if (options.is_mixed && worker_index == 0) {
    const auto turn = static_cast<std::int64_t>(options.client_index);
    next_backlog_time_ = schedule.start + turn * backlog_interval;
    next_report_time_ = schedule.start + turn * report_interval;
  }
}

MonotonicTime Generator::get_next_arrival_time() const {
  return schedule_.start + Duration(static_cast<std::int64_t>(next_arrival_microseconds_));
}

Transaction Generator::take_arrival() {
  const MonotonicTime scheduled_time = get_next_arrival_time();
  advance_arrival_time();
  return draw_transaction(draw_home_node_index(), scheduled_time);
}

void Generator::advance_arrival_time() {
  const Duration offset = get_next_arrival_time() - schedule_.measurement_start;
  const bool is_in_burst = offset >= Duration::zero() && offset < options_.burst_duration;
  next_arrival_microseconds_ +=
      arrival_gap_microseconds_(random_) / (is_in_burst ? options_.burst_factor : 1);
}

std::size_t Generator::draw_home_node_index() {
  return home_node_indexes_[random_() % home_node_indexes_.size()];
}

TransactionType Generator::draw_type() {
  if (options_.workload == Workload::trailer_sort) {
    return TransactionType::block_scan;
  }
  if (options_.workload != Workload::evening_sort && options_.workload != Workload::function_sort) {
    return options_.workload == Workload::scan ? TransactionType::scan
                                               : TransactionType::depot_counter;
  }
  const double share = std::uniform_real_distribution<double>(0, 1 + reads_per_write)(random_);
  if (share < scan_share + resend_share) {
    return share < resend_share ? TransactionType::resend : TransactionType::scan;
  }
  if (share < 1) {
    return share >= 0.98                         ? TransactionType::depot_counter
           : options_.is_mixed && share >= 0.955 ? TransactionType::locked_reroute
                                                 : TransactionType::reroute;
  }
  return share < 1 + reads_per_write * 0.1 ? TransactionType::linearizable_tracking
                                           : TransactionType::tracking;
}

// Scatters the ranks over the identifiers, so that busy parcels are not neighbours on disk. The
// multiplier is a prime above every permitted parcel count, so the mapping is a permutation.
std::int64_t Generator::draw_parcel_id() {
  constexpr std::uint64_t multiplier = 2'654'435'761;
  const auto parcel_count = static_cast<std::uint64_t>(options_.parcel_count);
  const auto rank = static_cast<std::uint64_t>(parcel_ranks_.draw_rank(random_));
  return 1 + static_cast<std::int64_t>((rank * multiplier + options_.seed % parcel_count) %
                                       parcel_count);
}

std::int64_t Generator::take_serial_number() {
  const auto step = static_cast<std::int64_t>(options_.thread_count * options_.client_count);
  return std::exchange(next_serial_number_, next_serial_number_ + step);
}

Transaction Generator::draw_backlog(MonotonicTime scheduled_time) {
  Transaction transaction{.type = TransactionType::backlog,
                          .home_node_index = draw_home_node_index(),
                          .scheduled_time = scheduled_time,
                          .timestamp = schedule_.to_wall_time(scheduled_time),
                          .device_id = device_count + 1};
  std::vector<Backlog::Scan> resent_scans;
  // The originals must still be stored when the resends arrive.
  if (resent_backlog_ &&
      scheduled_time - resent_backlog_->scheduled_time < options_.retention / 4) {
    std::ranges::sample(resent_backlog_->backlog->new_scans, std::back_inserter(resent_scans),
                        backlog_resend_count, random_);
    transaction.timestamp = schedule_.to_wall_time(resent_backlog_->scheduled_time);
  }
  std::vector<Backlog::Scan> new_scans(backlog_scan_count - resent_scans.size());
  for (Backlog::Scan& scan : new_scans) {
    scan = {draw_parcel_id(), take_serial_number()};
  }
  std::ranges::sort(new_scans, {}, &Backlog::Scan::parcel_id);
  transaction.backlog =
      std::make_shared<const Backlog>(std::move(resent_scans), std::move(new_scans));
  return transaction;
}

std::optional<Transaction> Generator::take_mixed_transaction(MonotonicTime time) {
  const auto take_turn = [this](MonotonicTime& next_time, Duration interval) {
    return std::exchange(next_time,
                         next_time + static_cast<std::int64_t>(options_.client_count) * interval);
  };
  if (next_backlog_time_ < time) {
    return draw_backlog(take_turn(next_backlog_time_, backlog_interval));
  }
  if (next_report_time_ < time) {
    return Transaction{.type = TransactionType::report,
                       .home_node_index = draw_home_node_index(),
                       .scheduled_time = take_turn(next_report_time_, report_interval),
                       .parcel_id = 1,
                       .end_parcel_id = get_reported_parcel_count(options_) + 1,
                       .serial_number = take_serial_number(),
                       .timestamp = schedule_.to_wall_time(time)};
  }
  return std::nullopt;
}

Transaction Generator::draw_transaction(std::size_t home_node_index, MonotonicTime scheduled_time) {
  Transaction transaction{.type = draw_type(), .timestamp = schedule_.to_wall_time(scheduled_time)};
  if (transaction.type == TransactionType::resend) {
    // The original must still be stored when the resend arrives.
    if (resend_candidate_ &&
        transaction.timestamp - resend_candidate_->timestamp < options_.retention / 4) {
      transaction = *std::exchange(resend_candidate_, std::nullopt);
      transaction.type = TransactionType::resend;
      transaction.may_have_committed = transaction.is_started = false;
    } else {
      transaction.type = TransactionType::scan;
    }
  }
  transaction.calls_function = options_.workload == Workload::function_sort;
  transaction.home_node_index = home_node_index;
  transaction.scheduled_time = scheduled_time;
  if (transaction.type != TransactionType::resend) {
    transaction.parcel_id = draw_parcel_id();
    transaction.serial_number = take_serial_number();
    transaction.device_id = static_cast<std::int32_t>(1 + random_() % device_count);
    transaction.depot_id = options_.workload == Workload::hot_row
                               ? 1
                               : static_cast<std::int32_t>(depot_ranks_.draw_rank(random_));
    transaction.status = static_cast<std::int32_t>(1 + random_() % status_count);
    transaction.route_id = static_cast<std::int32_t>(1 + random_() % route_count);
  }
  if (transaction.type == TransactionType::block_scan) {
    transaction.trailer_id = static_cast<std::int32_t>(trailer_ranks_.draw_rank(random_));
  }
  return transaction;
}

std::optional<Transaction> Generator::take_retention_batch(MonotonicTime current_time,
                                                           double scans_per_second) {
  if (options_.retention_mode != RetentionMode::batched_delete ||
      options_.workload == Workload::hot_row || sweep_size_ == 0) {
    return std::nullopt;
  }
  using Seconds = std::chrono::duration<double>;
  const double period_count =
      Seconds(current_time - schedule_.start) / Seconds(options_.retention) -
      (options_.events_per_parcel == 0 ? 1 : 0);
  const double events_per_parcel = std::max(scans_per_second, 1.0) *
                                   Seconds(options_.retention).count() /
                                   static_cast<double>(options_.parcel_count);
  const std::int64_t offset = swept_parcel_count_ % sweep_size_;
  const std::int64_t batch_size = std::clamp<std::int64_t>(
      std::llround(events_per_retention_batch / events_per_parcel), 1, sweep_size_ - offset);
  if (static_cast<double>(swept_parcel_count_ + batch_size) >
      period_count * static_cast<double>(sweep_size_)) {
    return std::nullopt;
  }
  swept_parcel_count_ += batch_size;
  return Transaction{.type = TransactionType::retention,
                     .home_node_index = draw_home_node_index(),
                     .scheduled_time = current_time,
                     .parcel_id = sweep_first_id_ + offset,
                     .end_parcel_id = sweep_first_id_ + offset + batch_size,
                     .timestamp = schedule_.to_wall_time(current_time) - options_.retention};
}

}  // namespace quorate::bench
