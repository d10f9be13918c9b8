#include "group/epoch_history.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

const EpochOpening first_epoch{{{1}, {1}}, BootId{1}};
const EpochHistory short_history{first_epoch};
const EpochHistory long_history{first_epoch, {{{2}, {20}}, BootId{2}}};

TEST(EpochHistoryTest, PrefixDoesNotDiverge) {
  EXPECT_EQ(find_divergence({short_history, {19}}, {long_history, {30}}), std::nullopt);
  EXPECT_EQ(find_divergence({long_history, {30}}, {short_history, {19}}), std::nullopt);
}

TEST(EpochHistoryTest, StableEntryAfterTheEndOfItsEpochDiverges) {
  EXPECT_EQ(find_divergence({short_history, {20}}, {long_history, {30}}), SequenceNumber{20});
  EXPECT_EQ(find_divergence({long_history, {30}}, {short_history, {25}}), SequenceNumber{20});
}

TEST(EpochHistoryTest, EqualEpochNumbersOfDifferentSequencersDiverge) {
  const EpochHistory other_history{first_epoch, {{{2}, {25}}, BootId{3}}};
  EXPECT_EQ(find_divergence({long_history, {30}}, {other_history, {30}}), SequenceNumber{20});
  EXPECT_EQ(find_duplicate_epoch(long_history, other_history), SequenceNumber{20});
  EXPECT_EQ(find_duplicate_epoch(long_history, short_history), std::nullopt);
}

TEST(EpochHistoryTest, DroppedEpochsProveNothing) {
  EpochHistory history = short_history;
  for (std::uint64_t epoch = 2; epoch < 100; ++epoch) {
    record_epoch(history, {{{epoch}, {10 * epoch}}, BootId{epoch}}, /*is_node_absent=*/false);
    record_epoch(history, {{{epoch}, {10 * epoch + 1}}, BootId{epoch}}, /*is_node_absent=*/false);
  }
  EXPECT_EQ(history.size(), 32U);
  EXPECT_EQ(find_divergence({short_history, {15}}, {history, {1000}}), std::nullopt);
}

TEST(EpochHistoryTest, EpochsAreKeptWhileANodeIsAbsent) {
  EpochHistory history = short_history;
  for (std::uint64_t epoch = 2; epoch < 1000; ++epoch) {
    record_epoch(history, {{{epoch}, {10 * epoch}}, BootId{epoch}}, /*is_node_absent=*/true);
  }
  EXPECT_EQ(find_divergence({short_history, {25}}, {history, {10'000}}), SequenceNumber{20});
}

}  // namespace
}  // namespace quorate
