#include "group/epoch_history.h"

#include <map>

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
    record_epoch(history, {{{epoch}, {10 * epoch}}, BootId{epoch}}, {});
    record_epoch(history, {{{epoch}, {10 * epoch + 1}}, BootId{epoch}}, {});
  }
  EXPECT_EQ(history.size(), 32U);
  EXPECT_EQ(find_divergence({short_history, {15}}, {history, {1000}}), std::nullopt);
}

TEST(EpochHistoryTest, EpochsAreKeptWhileANodeIsAbsent) {
  EpochHistory history = short_history;
  for (std::uint64_t epoch = 2; epoch < 1000; ++epoch) {
    record_epoch(history, {{{epoch}, {10 * epoch}}, BootId{epoch}}, {{SequenceNumber{15}}});
  }
  EXPECT_EQ(find_divergence({short_history, {25}}, {history, {10'000}}), SequenceNumber{20});
}

TEST(EpochHistoryTest, DivergenceIsFoundAfterAnyNumberOfMissedEpochs) {
  // One node leaves in epoch 1, and another in epoch 2,000. Epoch N starts at entry 10 * N.
  std::vector<SequenceNumber> absent_sequence_numbers{{15}};
  EpochHistory history = short_history;
  std::map<std::uint64_t, EpochHistory> earlier_histories;
  for (std::uint64_t epoch = 2; epoch <= 5000; ++epoch) {
    record_epoch(history, {{{epoch}, {10 * epoch}}, BootId{epoch}}, absent_sequence_numbers);
    if (epoch % 100 == 0) {
      earlier_histories[epoch] = history;
    }
    if (epoch == 2000) {
      absent_sequence_numbers.push_back({20'005});
    }
  }
  EXPECT_LE(history.size(), 1000U);
  const StablePrefix current{history, {50'005}};
  for (const std::uint64_t extra_entry_count : {1, 10'000, 100'000}) {
    EXPECT_EQ(find_divergence({short_history, {19 + extra_entry_count}}, current),
              SequenceNumber{20});
    EXPECT_EQ(find_divergence(current, {earlier_histories[2000], {20'009 + extra_entry_count}}),
              SequenceNumber{20'010});
  }
  for (const auto& [epoch, earlier_history] : earlier_histories) {
    EXPECT_EQ(find_divergence({earlier_history, {10 * epoch + 9}}, current), std::nullopt);
    EXPECT_EQ(find_duplicate_epoch(earlier_history, history), std::nullopt);
    EXPECT_EQ(find_duplicate_epoch(history, earlier_history), std::nullopt);
  }
  EXPECT_EQ(find_duplicate_epoch(history, {{{{4990}, {7}}, BootId{1}}}), SequenceNumber{49'900});
}

TEST(EpochHistoryTest, PrefixWithoutHistoryDivergesAfterTheFirstOpening) {
  const EpochHistory no_history;
  const EpochHistory history{{{{2}, {20}}, BootId{2}}};
  EXPECT_EQ(find_divergence({no_history, {19}}, {history, {30}}), std::nullopt);
  EXPECT_EQ(find_divergence({no_history, {20}}, {history, {30}}), SequenceNumber{20});
  EXPECT_EQ(find_divergence({history, {30}}, {no_history, {40}}), SequenceNumber{20});
  EXPECT_EQ(find_divergence({no_history, {30}}, {no_history, {40}}), std::nullopt);
}

}  // namespace
}  // namespace quorate
