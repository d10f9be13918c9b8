#include "group/position_history.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "group/view.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr WallTime restore_time(1'800'000'000s);

PositionHistory restore_history(PositionHistory history, std::uint64_t last_entry, WallTime time,
                                std::uint64_t random_bits = 0) {
  history.start_history({last_entry}, {last_entry + 2}, time, random_bits);
  return history;
}

TEST(PositionHistoryTest, FirstHistoryUsesSequenceNumbers) {
  EXPECT_EQ(PositionHistory().get_position({42}), ClientPosition{42});
  EXPECT_EQ(PositionHistory().find_sequence_number({42}), SequenceNumber{42});
}

TEST(PositionHistoryTest, RestoreAbandonsOnlyLaterPositions) {
  const PositionHistory history = restore_history({}, 100, restore_time);
  EXPECT_EQ(history.find_sequence_number({100}), SequenceNumber{102});
  EXPECT_EQ(history.find_sequence_number({101}), std::nullopt);
  EXPECT_EQ(history.find_sequence_number(history.get_position({500})), SequenceNumber{500});
  EXPECT_EQ(history.get_position({7}), history.first_position);
}

TEST(PositionHistoryTest, SecondRestoreOfOneBackupAbandonsTheFirst) {
  const PositionHistory first = restore_history({}, 100, restore_time);
  const PositionHistory second = restore_history({}, 100, restore_time + 1s);
  EXPECT_EQ(second.find_sequence_number(first.get_position({1'000'000})), std::nullopt);
  EXPECT_GT(second.first_position, first.get_position({1'000'000}));
}

TEST(PositionHistoryTest, ClockThatIsBehindReusesNoPosition) {
  for (const PositionHistory& base : {PositionHistory(), restore_history({}, 100, restore_time)}) {
    const PositionHistory history = restore_history(base, 200, WallTime(1s), 1ULL << 50U);
    EXPECT_TRUE(history.find_sequence_number(base.get_position({200})));
    EXPECT_EQ(history.find_sequence_number(base.get_position({1'000'000'000'000})), std::nullopt);
  }
}

TEST(PositionHistoryTest, KeepsThePositionsOf32Histories) {
  PositionHistory history;
  for (std::uint64_t count = 1; count <= 33; ++count) {
    history = restore_history(history, 100 * count, restore_time + count * 1h);
    EXPECT_EQ(history.find_sequence_number({50}).has_value(), count <= 32);
  }
}

TEST(PositionHistoryTest, SeedViewStoresIt) {
  const View view{.cluster_version = ClusterVersion::v4,
                  .position_history = restore_history({}, 100, restore_time)};
  EXPECT_EQ(decode<View>(encode(view)), view);
}

}  // namespace
}  // namespace quorate
