#include "group/expiry_wait.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr WallTime true_time(1000h);
constexpr MonotonicTime start_time(1h);

class ExpiryWaitTest : public testing::Test {
 protected:
  void queue_batch(Duration lead, BatchKind kind = BatchKind::data, Duration expiry_lag = {}) {
    batches_.emplace_back(
        BatchHeader{
            .kind = kind, .timestamp = true_time + lead + expiry_lag, .expiry_lag = expiry_lag},
        "");
  }
  bool delay_write(Duration elapsed = {}) {
    return wait_.delay_write(
        batches_, true_time + elapsed + own_clock_error_, start_time + elapsed, [&] {
          return PeerTimes{true_time + elapsed + sequencer_clock_error_, true_time + elapsed};
        });
  }

  ExpiryWait wait_;
  std::vector<Batch> batches_;
  Duration own_clock_error_{0};
  Duration sequencer_clock_error_{0};
};

TEST_F(ExpiryWaitTest, WriteWaitsUntilTheClocksReachItsExpiryClock) {
  queue_batch(400ms, BatchKind::data, 48h);
  queue_batch(48h, BatchKind::view);
  EXPECT_TRUE(delay_write());
  EXPECT_TRUE(delay_write(399ms));
  EXPECT_FALSE(delay_write(400ms));
}

TEST_F(ExpiryWaitTest, LaterBatchesDoNotProlongAWait) {
  queue_batch(100ms);
  EXPECT_TRUE(delay_write());
  queue_batch(200ms);
  EXPECT_FALSE(delay_write(100ms));
}

TEST_F(ExpiryWaitTest, OnlyANewLeadOfTheSequencersClockDelaysAWrite) {
  sequencer_clock_error_ = 100ms;
  for (const Duration elapsed : {0s, 1s, 2s}) {
    EXPECT_FALSE(delay_write(elapsed));
  }
  queue_batch(3s + 100ms);
  EXPECT_FALSE(delay_write(3s));
  sequencer_clock_error_ = 400ms;
  queue_batch(4s + 400ms);
  EXPECT_TRUE(delay_write(4s));
  EXPECT_TRUE(delay_write(4s + 299ms));
  EXPECT_FALSE(delay_write(4s + 300ms));
}

TEST_F(ExpiryWaitTest, SlowOwnClockDelaysNoWrite) {
  own_clock_error_ = -300ms;
  queue_batch(ExpiryWait::max_tolerated_lead);
  EXPECT_FALSE(delay_write());
}

TEST_F(ExpiryWaitTest, ExpiryClockThatStandsStillDelaysNoWrite) {
  queue_batch(1h);
  EXPECT_FALSE(delay_write());
  queue_batch(1h);
  EXPECT_FALSE(delay_write(1h - 100ms));
}

}  // namespace
}  // namespace quorate
