#include "replication/commit_tracer.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

class CommitTracerTest : public testing::Test {
 protected:
  CommitTracerTest() { advance_by(0ms, {100, 100, 100, 100}); }

  std::optional<CommitTracer::Gap> advance_by(Duration duration,
                                              std::array<std::uint64_t, 4> positions) {
    now_ += duration;
    return tracer_.record_progress({epoch_,
                                    {positions[0]},
                                    {positions[1]},
                                    {positions[2]},
                                    {positions[3]},
                                    has_pending_submissions_},
                                   now_);
  }
  [[nodiscard]] Duration get_sum(CommitStage stage) const {
    return histograms_[static_cast<std::size_t>(stage)].sum;
  }

  StageHistograms histograms_;
  CommitTracer tracer_{histograms_};
  MonotonicTime now_{1h};
  Epoch epoch_{1};
  bool has_pending_submissions_ = false;
};

TEST_F(CommitTracerTest, EachEntryCountsOnceInEachStage) {
  const MonotonicTime send_time = now_;
  advance_by(12ms, {102, 100, 100, 100});
  advance_by(1ms, {103, 102, 100, 100});
  advance_by(2ms, {103, 102, 103, 100});
  advance_by(4ms, {103, 103, 103, 100});
  EXPECT_EQ(tracer_.record_commit({103}, {send_time - 3ms, send_time}, now_ + 8ms),
            (StageDurations{3ms, 13ms, 6ms, 0ms, 8ms}));
  EXPECT_FALSE(advance_by(8ms, {103, 103, 103, 103}));
  EXPECT_EQ(get_sum(CommitStage::ordering), 13ms);
  EXPECT_EQ(get_sum(CommitStage::log_write), 2 * 1ms + 6ms);
  EXPECT_EQ(get_sum(CommitStage::quorum), 2 * 2ms);
  EXPECT_EQ(get_sum(CommitStage::apply), 2 * 12ms + 8ms);
}

TEST(SlowCommitStatisticsTest, SumsCoverTheSlowestPercent) {
  SlowCommitStatistics statistics;
  for (int index = 0; index < 100'000; ++index) {
    const Duration log_write_duration = index % 200 == 199 ? 30ms : 0ms;
    statistics.add_sample({0ms, 12ms + Duration(index * 7919 % 1000), log_write_duration});
  }
  EXPECT_NEAR(static_cast<double>(statistics.get_commit_count()), 1000, 50);
  EXPECT_EQ(statistics.get_sums()[static_cast<std::size_t>(CommitStage::log_write)], 500 * 30ms);
}

TEST_F(CommitTracerTest, GapExcludesIdleTimeAndNamesItsLongestStage) {
  EXPECT_FALSE(advance_by(1s, {101, 100, 100, 100}));
  advance_by(10ms, {101, 101, 100, 100});
  advance_by(40ms, {102, 101, 101, 100});
  const auto gap = advance_by(5ms, {102, 102, 102, 101}).value();
  EXPECT_EQ(gap.duration, 55ms);
  EXPECT_EQ(gap.stage, CommitStage::quorum);
  EXPECT_EQ(gap.longest_pause, 40ms);
  EXPECT_FALSE(gap.has_epoch_changed);
}

TEST_F(CommitTracerTest, GapSpansAnElectionThatTruncatesTheLog) {
  has_pending_submissions_ = true;
  advance_by(0ms, {105, 103, 100, 100});
  epoch_ = {2};
  advance_by(20ms, {100, 100, 100, 100});
  const auto gap = advance_by(80ms, {101, 101, 101, 101}).value();
  EXPECT_EQ(gap.duration, 100ms);
  EXPECT_EQ(gap.stage, CommitStage::ordering);
  EXPECT_TRUE(gap.has_epoch_changed);
}

}  // namespace
}  // namespace quorate
