#include "replication/transfer/donor_change_policy.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// In units of transfer_timeout. A change is also assumed to cost that long.
constexpr int period_factor = 5;
constexpr double min_waiting_share = 0.75;
// The present donor must need this multiple of the other one's time.
constexpr double min_speedup = 1.5;
// An untried donor is assumed to reach this multiple of the present rate, or the highest rate so
// far. If the link is the limit, a change therefore happens only in the first half of a snapshot.
constexpr double untried_speedup = 3;

}  // namespace

DonorChangePolicy::DonorChangePolicy(const ReplicaOptions& options)
    : max_sample_gap_(options.transfer_timeout),
      period_duration_(period_factor * options.transfer_timeout),
      max_rate_(static_cast<double>(options.transfer_bytes_per_second)) {}

bool DonorChangePolicy::record_sample(const TransferSample& sample, MonotonicTime current_time) {
  const Duration elapsed = current_time - std::exchange(sample_time_, current_time);
  if (sample.donor != period_.donor || elapsed >= max_sample_gap_) {
    period_ = {.donor = sample.donor};
    slow_duration_ = Duration::zero();
    return false;
  }
  period_.duration += elapsed;
  period_.waiting_duration += sample.is_waiting ? elapsed : Duration::zero();
  if (period_.duration < period_duration_) {
    return false;
  }
  const Period period = std::exchange(period_, {.donor = sample.donor});
  const double rate = static_cast<double>(period.received_size) / to_seconds(period.duration);
  rates_[sample.donor] = rate;
  highest_rate_ = std::max(highest_rate_, rate);
  if (period.waiting_duration < min_waiting_share * period.duration) {
    slow_duration_ = Duration::zero();
    return false;
  }
  return true;
}

std::optional<NodeId> DonorChangePolicy::choose_faster_donor(const TransferSample& sample,
                                                             std::span<const NodeId> candidates) {
  const double rate = rates_.at(sample.donor);
  NodeId best_donor;
  double best_rate = rate;
  for (const NodeId candidate : candidates) {
    const auto measured = rates_.find(candidate);
    if (const double expected_rate = std::min(
            max_rate_, measured != rates_.end() ? measured->second
                                                : std::max(highest_rate_, untried_speedup * rate));
        expected_rate > best_rate) {
      best_donor = candidate;
      best_rate = expected_rate;
    }
  }
  const auto staged_size = static_cast<double>(sample.staged_size);
  const auto remaining_size = static_cast<double>(sample.remaining_size);
  const bool is_slow =
      best_donor && remaining_size > rate * min_speedup *
                                         ((staged_size + remaining_size) / best_rate +
                                          to_seconds(period_duration_));
  slow_duration_ = is_slow ? slow_duration_ + period_duration_ : Duration::zero();
  // The donor may recover. Waiting as long as the staged bytes would take to arrive again at most
  // doubles the cost of the better choice.
  if (!is_slow || to_seconds(slow_duration_) < staged_size / best_rate) {
    return std::nullopt;
  }
  rates_[best_donor] = 0;
  return best_donor;
}

void DonorChangePolicy::end_transfer() {
  period_ = {};
  rates_.clear();
  highest_rate_ = 0;
}

}  // namespace quorate
