#include "group/expiry_limit.h"

#include <algorithm>

namespace quorate {
namespace {

// The limit gains one part in this many on the monotonic clock.
constexpr int catch_up_divisor = 10;
// The first reading may have waited this long to be applied. Correct wall clocks discard the
// excess.
constexpr Duration max_apply_delay = std::chrono::seconds(30);
// A larger lag may come from wrong wall clocks, and not from a late heartbeat.
constexpr Duration max_current_lag = std::chrono::seconds(1);
// A member takes an expiry clock that has not changed for this long as current.
constexpr Duration first_reading_timeout = std::chrono::seconds(5);

}  // namespace

void ExpiryLimit::record_applied_clock(const AppliedExpiryClock& applied,
                                       MonotonicTime current_time) {
  applied_time_ = applied.time;
  if (limit_) {
    // An operator, or a quorum without this node, may have advanced the clock further.
    raise_limit(applied.time, current_time);
  } else if (!admission_) {
    if (applied.is_member) {
      admission_ = {applied.time, current_time};
    }
  } else if (applied.time != WallTime() &&
             (applied.time != admission_->time ||
              current_time - admission_->monotonic_time > first_reading_timeout)) {
    limit_ = admission_;
    // With headroom on a lagging clock, each restart would advance it.
    raise_limit(applied.time + (applied.lag > max_current_lag ? Duration::zero() : max_apply_delay),
                current_time);
  }
}

void ExpiryLimit::raise_limit(WallTime time, MonotonicTime current_time) {
  if (time > compute_limit(current_time)) {
    limit_ = {time, current_time};
  }
}

void ExpiryLimit::discard_headroom(WallTime cluster_time, MonotonicTime current_time) {
  if (const WallTime max_limit = std::max(cluster_time, applied_time_) + max_headroom;
      cluster_time != WallTime() && compute_limit(current_time) > max_limit) {
    limit_ = {max_limit, current_time};
  }
}

WallTime ExpiryLimit::compute_limit(MonotonicTime current_time) const {
  if (!limit_) {
    return {};
  }
  const Duration elapsed = current_time - limit_->monotonic_time;
  return limit_->time + elapsed + elapsed / catch_up_divisor;
}

}  // namespace quorate
