#include "locking/release_history.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

LockRequest make_request(std::string_view key, LockMode mode) {
  return {.mode = mode, .intervals = {KeyInterval::from_keys(key, key)}};
}

TEST(ReleaseHistoryTest, ReportsOnlyLaterReleasesOfConflictingLocks) {
  ReleaseHistory history;
  history.set_position(1);
  history.record_release(make_request("a", LockMode::share));
  EXPECT_TRUE(history.has_conflict_after(make_request("a", LockMode::exclusive), 0));
  EXPECT_FALSE(history.has_conflict_after(make_request("a", LockMode::share), 0));
  EXPECT_FALSE(history.has_conflict_after(make_request("b", LockMode::exclusive), 0));
  EXPECT_FALSE(
      history.has_conflict_after(make_request("a", LockMode::exclusive), history.get_position()));
}

TEST(ReleaseHistoryTest, RangesAndUnknownReleasesConflictWithEveryKey) {
  const LockRequest key = make_request("b", LockMode::exclusive);
  const LockRequest range{.intervals = {{"a", "c"}}};
  ReleaseHistory history;
  history.set_position(1);
  history.record_release(key);
  EXPECT_TRUE(history.has_conflict_after(range, 0));
  std::uint64_t position = history.get_position();
  history.set_position(position + 1);
  history.record_release(range);
  EXPECT_TRUE(history.has_conflict_after(key, position));
  position = history.get_position();
  history.set_position(position + 1);
  history.record_unknown_releases();
  EXPECT_TRUE(history.has_conflict_after(key, position));
}

}  // namespace
}  // namespace quorate
