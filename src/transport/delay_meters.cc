#include "transport/delay_meters.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration recent_duration = 1s;
constexpr Duration recurrence_duration = 20s;
// Closer samples may result from one pause and its backlog.
constexpr Duration min_recurrence_interval = 500ms;

}  // namespace

void HostDelayMeter::finish_interval(MonotonicTime now) {
  filter_.finish_interval();
  // The packets that arrive in the first hundredth of a second of a pause wait for longer.
  if (const Duration tail = std::exchange(longest_wait_, {}) - recent_duration / 100;
      tail > Duration::zero()) {
    tail_samples_.push_back({now, tail});
  }
  while (!tail_samples_.empty() && tail_samples_.front().time <= now - recurrence_duration) {
    tail_samples_.pop_front();
  }
  tail_ = {};
  const auto highest = std::ranges::max_element(tail_samples_, {}, &TailSample::tail);
  for (const TailSample& sample : tail_samples_) {
    if (sample.time > now - recent_duration) {
      tail_.recent = std::max(tail_.recent, sample.tail);
    }
    if (std::chrono::abs(sample.time - highest->time) >= min_recurrence_interval) {
      tail_.recurring = std::max(tail_.recurring, sample.tail);
    }
  }
}

}  // namespace quorate
