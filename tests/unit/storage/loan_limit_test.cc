#include "storage/loan_limit.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

const MonotonicTime start_time = MonotonicTime() + std::chrono::hours(1);

TEST(LoanLimitTest, KeepsItsLimitWhileTheReserveCoversOtherUses) {
  LoanLimit limit(10);
  EXPECT_EQ(limit.update_limit(100, start_time), 90);
  EXPECT_EQ(limit.update_limit(90, start_time), 90);
  EXPECT_EQ(limit.update_limit(89, start_time), 79);
  EXPECT_EQ(limit.update_limit(-5, start_time), 0);
}

TEST(LoanLimitTest, RisesOnlyAfterAPeriodWithoutAPeak) {
  LoanLimit limit(10);
  EXPECT_EQ(limit.update_limit(30, start_time), 20);
  EXPECT_EQ(limit.update_limit(100, start_time + LoanLimit::period), 20);
  EXPECT_EQ(limit.update_limit(120, start_time + 2 * LoanLimit::period), 90);
}

}  // namespace
}  // namespace quorate
