#include "replication/catch_up_priority.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// The log grows by 60,000 entries a second.
class CatchUpPriorityTest : public testing::Test {
 protected:
  void run_fetches(Duration duration, std::uint64_t entries_per_second) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      priority_.record_fetch(first_sequence_number_, last_sequence_number_, now_);
      first_sequence_number_ = first_sequence_number_ + entries_per_second / 10;
      last_sequence_number_ = last_sequence_number_ + 6000;
    }
  }

  CatchUpPriority priority_;
  MonotonicTime now_;
  SequenceNumber first_sequence_number_{1};
  SequenceNumber last_sequence_number_{45'000'000};
};

TEST_F(CatchUpPriorityTest, LongCatchUpYieldsUntilItsLastMillionEntries) {
  run_fetches(100s, 460'000);
  EXPECT_FALSE(priority_.is_urgent());
  run_fetches(11s, 460'000);
  EXPECT_TRUE(priority_.is_urgent());
}

TEST_F(CatchUpPriorityTest, CatchUpThatFallsBehindStopsYielding) {
  run_fetches(10s, 130'000);
  EXPECT_FALSE(priority_.is_urgent());
  run_fetches(3s, 45'000);
  EXPECT_TRUE(priority_.is_urgent());
  run_fetches(10s, 400'000);
  EXPECT_TRUE(priority_.is_urgent());
}

TEST_F(CatchUpPriorityTest, LaterCatchUpIsJudgedAgain) {
  run_fetches(3s, 45'000);
  ASSERT_TRUE(priority_.is_urgent());
  now_ += 10s;
  run_fetches(10s, 400'000);
  EXPECT_FALSE(priority_.is_urgent());
}

}  // namespace
}  // namespace quorate
