#include "replication/transfer/catch_up_priority.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Entries have 250 bytes.
class CatchUpPriorityTest : public testing::Test {
 protected:
  void run_fetches(Duration duration, std::uint64_t entries_per_second,
                   std::uint64_t new_entries_per_second = 60'000) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      priority_.record_reply(25 * entries_per_second, appended_byte_count_, now_);
      appended_byte_count_ += 25 * new_entries_per_second;
    }
  }

  CatchUpPriority priority_;
  MonotonicTime now_;
  std::uint64_t appended_byte_count_ = 0;
};

TEST_F(CatchUpPriorityTest, CatchUpOnASlowLinkKeepsYielding) {
  run_fetches(10s, 2000, 1500);
  EXPECT_FALSE(priority_.is_urgent());
}

TEST_F(CatchUpPriorityTest, CatchUpThatFallsBehindStopsYielding) {
  run_fetches(10s, 130'000);
  EXPECT_FALSE(priority_.is_urgent());
  run_fetches(3s, 45'000);
  EXPECT_TRUE(priority_.is_urgent());
  run_fetches(10s, 400'000);
  EXPECT_TRUE(priority_.is_urgent());
}

TEST_F(CatchUpPriorityTest, StarvedCatchUpStopsYielding) {
  for (int reply_index = 0; reply_index < 3; ++reply_index, now_ += 3s) {
    priority_.record_reply(2'000'000, appended_byte_count_, now_);
    appended_byte_count_ += 30'000'000;
    EXPECT_EQ(priority_.is_urgent(), reply_index > 0);
  }
}

TEST_F(CatchUpPriorityTest, LaterCatchUpIsJudgedAgain) {
  run_fetches(3s, 45'000);
  ASSERT_TRUE(priority_.is_urgent());
  priority_.finish_catch_up();
  now_ += 10s;
  run_fetches(10s, 400'000);
  EXPECT_FALSE(priority_.is_urgent());
}

}  // namespace
}  // namespace quorate
