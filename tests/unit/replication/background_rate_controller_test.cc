#include "replication/background_rate_controller.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using namespace std::chrono_literals;

class BackgroundRateControllerTest : public testing::Test {
 protected:
  BackgroundRateControllerTest() { EXPECT_EQ(run_passes(40, 500us), 1); }

  double run_passes(int pass_count, Duration sync_duration, std::uint64_t write_size = 16'000) {
    double factor = 0;
    for (int index = 0; index < pass_count; ++index) {
      counters_.sync_count += 10;
      counters_.sync_duration += 10 * sync_duration;
      counters_.byte_count += 10 * write_size;
      factor = controller_.update_factor(counters_);
    }
    return factor;
  }

  BackgroundRateController controller_;
  BackgroundRateController::LogCounters counters_;
};

TEST_F(BackgroundRateControllerTest, SlowSyncsLowerTheFactorUntilTheyEnd) {
  EXPECT_EQ(run_passes(4, 3ms), BackgroundRateController::min_factor);
  EXPECT_EQ(run_passes(40, 600us), 1);
}

TEST_F(BackgroundRateControllerTest, LargeWritesAreIgnored) {
  EXPECT_EQ(run_passes(4, 30ms, 4'000'000), 1);
}

TEST_F(BackgroundRateControllerTest, DiskThatStaysSlowerSetsANewBase) {
  EXPECT_EQ(run_passes(40 * 30, 3ms), 1);
}

}  // namespace
}  // namespace quorate
