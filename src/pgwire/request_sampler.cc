#include "pgwire/request_sampler.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "runtime/submission_time.h"

namespace quorate::pgwire {
namespace {

constexpr Duration sample_interval = std::chrono::milliseconds(1);
constexpr std::uint64_t max_period = 64;
// A replication stream is one request, and would dominate the sum.
constexpr Duration max_total_wait = std::chrono::seconds(60);

void add_histogram(StageHistogram& target, const StageHistogram& source) {
  std::ranges::transform(target.counts, source.counts, target.counts.begin(), std::plus());
  target.sum += source.sum;
}

}  // namespace

void RequestWaits::add_waits(const RequestWaits& other) {
  add_histogram(queue, other.queue);
  add_histogram(total, other.total);
}

std::uint64_t RequestSampler::begin_sample(MonotonicTime current_time) {
  const bool is_frequent =
      current_time - std::exchange(last_sample_time_, current_time) < sample_interval;
  period_ = std::clamp<std::uint64_t>(is_frequent ? period_ * 2 : period_ / 2, 1, max_period);
  return std::exchange(skipped_count_, 0) + 1;
}

void RequestSampler::record_wait(StageHistogram RequestWaits::* histogram, Duration wait,
                                 std::uint64_t weight) {
  const std::lock_guard lock(mutex_);
  (waits_.*histogram).add_samples(wait, weight);
}

RequestWaits RequestSampler::get_waits() const {
  const std::lock_guard lock(mutex_);
  return waits_;
}

RequestSample::RequestSample(RequestSampler& sampler, MonotonicTime arrival_time, bool is_pipelined)
    : sampler_(sampler),
      arrival_time_(arrival_time),
      queue_start_time_(is_pipelined ? SystemClock().get_monotonic_time() : arrival_time),
      weight_(sampler.begin_sample(SystemClock().get_monotonic_time())) {
  set_submission_time_destination(&submission_time_);
}

RequestSample::~RequestSample() {
  set_submission_time_destination(nullptr);
  const MonotonicTime end_time = submission_time_.value_or(SystemClock().get_monotonic_time());
  sampler_.record_wait(&RequestWaits::total, std::min(end_time - arrival_time_, max_total_wait),
                       weight_);
}

void RequestSample::record_execution_start() {
  if (!std::exchange(has_execution_started_, true)) {
    sampler_.record_wait(&RequestWaits::queue,
                         SystemClock().get_monotonic_time() - queue_start_time_, weight_);
  }
}

}  // namespace quorate::pgwire
