#include <array>
#include <thread>

#include <gtest/gtest.h>

#include "support/local_database.h"
#include "transaction/loss_table.h"
#include "transaction/reservation_table.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

class PooledClient final : public TransactionClient {
 public:
  [[nodiscard]] bool is_interrupted() const override { return false; }
  [[noreturn]] void throw_interruption() override { throw std::logic_error("not interrupted"); }
};

KeyIntervalSet make_key_set(std::initializer_list<std::string_view> keys) {
  std::vector<KeyInterval> intervals;
  for (const std::string_view key : keys) {
    intervals.push_back(KeyInterval::from_read({.key = key}));
  }
  return KeyIntervalSet(std::move(intervals));
}

// The parameter says whether each loss is on another key of one scanned range.
class StarvationTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(KeyAndRange, StarvationTest, testing::Bool());

TEST_P(StarvationTest, FourthLossReservesAlthoughEachRetryUsesAnotherConnection) {
  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  std::array<PooledClient, 4> pool;
  Duration longest_duration{0};
  for (std::size_t index = 0; index < pool.size(); ++index) {
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    Transaction loser = manager.begin({.client = &pool[index], .is_retried_by_client = true});
    for (Cursor cursor = loser.scan_prefix("a"); cursor.next();) {
    }
    loser.put(GetParam() ? "b" : "a", "");
    Transaction winner = manager.begin();
    winner.put(GetParam() ? fmt::format("a{}", index) : "a", "");
    winner.commit();
    // A retry lasts as long as the earlier attempts, however the machine delayed those.
    std::this_thread::sleep_for(longest_duration);
    EXPECT_EQ(manager.get_statistics().reservation_count, 0U);
    EXPECT_THROW(loser.commit(), ConflictError);
    longest_duration = SystemClock().get_monotonic_time() - start_time;
  }
  EXPECT_EQ(manager.get_statistics().reservation_count, 1U);

  Transaction retry = manager.begin({.client = &pool.back(), .is_retried_by_client = true});
  for (Cursor cursor = retry.scan_prefix("a"); cursor.next();) {
  }
  retry.put(GetParam() ? "b" : "a", "");
  const SequenceNumber retry_entry = retry.commit();
  // The marker that ends the reservation is the one entry between these commits.
  Transaction successor = manager.begin();
  successor.put("z", "");
  EXPECT_EQ(successor.commit(), retry_entry + 2);
}

TEST(LossTableTest, OnlyALaterTransactionOfTheSameKeyAndLengthContinuesAHistory) {
  const PooledClient loser;
  const PooledClient other;
  const MonotonicTime report_time(1h);
  LossTable table;
  const auto add_history = [&](const TransactionClient* client, int loss_count) {
    table.add_history({client, loss_count, {{"a", "b"}}, 0, 200ms, report_time});
  };
  const auto take_loss_count = [&](const TransactionClient& client, Duration start_offset,
                                   Duration duration, bool has_same_key = true) {
    const MonotonicTime start_time = report_time + start_offset;
    return table
        .take_history({&client, start_time, start_time + duration,
                       [&](const KeyInterval&) { return has_same_key; }})
        .value_or(LossHistory{})
        .loss_count;
  };
  add_history(&loser, 1);
  add_history(nullptr, 2);
  add_history(nullptr, 3);
  EXPECT_EQ(take_loss_count(other, -1ms, 200ms), 0);
  EXPECT_EQ(take_loss_count(other, 1ms, 20ms), 0);
  EXPECT_EQ(take_loss_count(loser, 1ms, 200ms, false), 0);
  EXPECT_EQ(take_loss_count(loser, 1ms, 20ms), 1);
  EXPECT_EQ(take_loss_count(other, 1ms, 150ms), 3);
  EXPECT_EQ(take_loss_count(other, LossTable::history_lifetime, 200ms), 0);
}

TEST(ReservationTableTest, OverlappingReservationsAreActiveInOrder) {
  ReservationTable table;
  table.add({1, make_key_set({"a"}), 1h});
  table.add({2, make_key_set({"b", "a"}), 1h});
  table.add({3, make_key_set({"c", "aa"}), 1h});
  WriteBuffer writes;
  writes.add({.key = "a"});
  std::string events;
  EXPECT_FALSE(table.defer_until_active(3, [] {}));
  EXPECT_FALSE(table.defer_if_reserved(writes, 1, [] {}));
  EXPECT_TRUE(table.defer_until_active(2, [&] { events += "activated "; }));
  EXPECT_TRUE(table.defer_if_reserved(writes, 0, [&] { events += "resumed "; }));
  table.remove(1);
  EXPECT_EQ(events, "resumed activated ");
  table.remove(2);
  EXPECT_FALSE(table.defer_if_reserved(writes, 0, [] {}));
}

TEST(ReservationTableTest, RangeDelaysOnlyItsWritersAndEndsAtItsLimit) {
  ReservationTable table;
  table.add({1, KeyIntervalSet({{"b", "d"}, {"c", "e"}}), 1h, 2});
  int resumed_count = 0;
  const auto is_deferred = [&](std::initializer_list<std::string_view> keys) {
    WriteBuffer writes;
    for (const std::string_view key : keys) {
      writes.add({.key = key});
    }
    return table.defer_if_reserved(writes, 0, [&] { ++resumed_count; });
  };
  EXPECT_FALSE(is_deferred({"e"}));
  EXPECT_FALSE(is_deferred({"a", "e"}));
  EXPECT_TRUE(is_deferred({"b"}));
  EXPECT_TRUE(is_deferred({"a", "dz"}));
  EXPECT_EQ(resumed_count, 0);
  EXPECT_TRUE(is_deferred({"c"}));
  EXPECT_EQ(resumed_count, 3);
  EXPECT_FALSE(table.contains(1));
}

TEST(ReservationTableTest, UnreleasedReservationTimesOut) {
  ReservationTable table;
  table.add({1, make_key_set({"a"}), 1ms});
  while (table.contains(1)) {
    std::this_thread::yield();
  }
  EXPECT_FALSE(table.defer_until_active(1, [] {}));
}

}  // namespace
}  // namespace quorate
