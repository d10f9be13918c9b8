#include "transaction/conflict_predictor.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

class ConflictPredictorTest : public testing::Test {
 protected:
  int count_replays(std::string_view key) {
    int replay_count = 0;
    while (replay_count < 10'000 && predictor_.try_admit_replay(key, time_)) {
      ++replay_count;
    }
    return replay_count;
  }

  ConflictPredictor predictor_;
  WallTime time_{1000h};
};

TEST_F(ConflictPredictorTest, WorkloadWithoutConflictsIsNeverReplayed) {
  EXPECT_FALSE(predictor_.is_recent_write(0));
  predictor_.record_recent_write("row", time_);
  EXPECT_EQ(count_replays("row"), 0);
}

TEST_F(ConflictPredictorTest, ConflictsPermitABoundedShareOfReplays) {
  predictor_.record_conflict({99'000}, {100'000}, time_);
  predictor_.record_recent_write("row", time_);
  EXPECT_EQ(count_replays("other row"), 0);
  EXPECT_EQ(count_replays("row"), ConflictPredictor::max_replays_per_conflict);
  predictor_.record_conflict({99'000}, {100'000 + 3 * ConflictPredictor::min_entries_per_replay},
                             time_);
  EXPECT_EQ(count_replays("row"), 3);
}

TEST_F(ConflictPredictorTest, RowIsForgottenWithoutWrites) {
  predictor_.record_conflict({99'000}, {100'000}, time_);
  predictor_.record_recent_write("row", time_);
  time_ += 11s;
  predictor_.record_conflict({199'000}, {200'000}, time_);
  EXPECT_EQ(count_replays("row"), 0);
}

TEST_F(ConflictPredictorTest, OneSlowTransactionAtMostDoublesTheRecentAge) {
  for (std::uint64_t entry = 1'000'000; entry < 1'000'020; ++entry) {
    predictor_.record_conflict({entry - 1000}, {entry}, time_);
  }
  EXPECT_TRUE(predictor_.is_recent_write(9999));
  EXPECT_FALSE(predictor_.is_recent_write(10'000));
  predictor_.record_conflict({1}, {2'000'000}, time_);
  EXPECT_FALSE(predictor_.is_recent_write(21'000));
}

}  // namespace
}  // namespace quorate
