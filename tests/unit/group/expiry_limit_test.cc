#include "group/expiry_limit.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr WallTime start_time(1000h);
constexpr MonotonicTime boot_time(1h);

// A member that has applied a lagging expiry clock of start_time at boot_time.
ExpiryLimit make_started_limit() {
  ExpiryLimit limit;
  limit.record_applied_clock({.time = start_time - 1s, .is_member = true}, boot_time);
  limit.record_applied_clock({.time = start_time, .lag = 48h, .is_member = true}, boot_time);
  return limit;
}

TEST(ExpiryLimitTest, ReadingsFromBeforeTheAdmissionGiveNoLimit) {
  ExpiryLimit limit;
  limit.record_applied_clock({.time = start_time}, boot_time);
  limit.record_applied_clock({.time = start_time + 1s}, boot_time + 1min);
  limit.record_applied_clock({.time = start_time + 2s, .is_member = true}, boot_time + 2min);
  limit.record_applied_clock({.time = start_time + 2s, .is_member = true}, boot_time + 2min + 1s);
  EXPECT_EQ(limit.compute_limit(boot_time + 3min), WallTime());
}

TEST(ExpiryLimitTest, MemberAcceptsAClockThatStandsStill) {
  ExpiryLimit limit;
  const AppliedExpiryClock applied{.time = start_time, .lag = 48h, .is_member = true};
  limit.record_applied_clock(applied, boot_time);
  limit.record_applied_clock(applied, boot_time + 6s);
  EXPECT_EQ(limit.compute_limit(boot_time + 6s), start_time + 6600ms);
}

TEST(ExpiryLimitTest, LimitGainsATenthOnTheMonotonicClock) {
  ExpiryLimit limit = make_started_limit();
  limit.discard_headroom(start_time + 48h, boot_time + 1s);
  limit.discard_headroom(WallTime(), boot_time + 50s);
  EXPECT_EQ(limit.compute_limit(boot_time + 100s), start_time + 110s);
}

TEST(ExpiryLimitTest, CorrectClocksAccumulateNoHeadroom) {
  ExpiryLimit limit = make_started_limit();
  limit.discard_headroom(start_time + 10h, boot_time + 10h);
  EXPECT_EQ(limit.compute_limit(boot_time + 10h), start_time + 10h + ExpiryLimit::max_headroom);
}

TEST(ExpiryLimitTest, LimitIsNeverBehindTheAppliedClock) {
  ExpiryLimit limit = make_started_limit();
  limit.record_applied_clock({.time = start_time + 24h, .is_member = true}, boot_time + 1s);
  limit.discard_headroom(start_time, boot_time + 1s);
  EXPECT_EQ(limit.compute_limit(boot_time + 1s), start_time + 24h);
}

}  // namespace
}  // namespace quorate
