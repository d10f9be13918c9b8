#include <atomic>
#include <set>
#include <thread>

#include <gtest/gtest.h>

#include "storage/memory_storage.h"
#include "transaction/local_database.h"
#include "transaction/reservation_table.h"
#include "transaction/tail_overlay.h"

namespace quorate {
namespace {

int increment_counter(Transaction& transaction, std::string_view key) {
  std::string value = "0";
  const int count = transaction.get(key, value) ? std::stoi(value) + 1 : 1;
  transaction.put(key, std::to_string(count));
  return count;
}

// The request is the key to increment, or the name of a misbehaviour.
class IncrementExecutor final : public ForwardedRequestExecutor {
 public:
  std::optional<std::string> execute(Transaction& transaction, std::string_view request) override {
    const int count = increment_counter(transaction, request);
    if (request == "throw") {
      throw std::runtime_error("cannot run here");
    }
    try {
      while (request == "loop" &&
             transaction.contains(request, {.visibility = Visibility::latest})) {
      }
    } catch (const TransactionLimitError&) {
      return "reported as an SQL error";
    }
    return std::to_string(count);
  }
};

class ContentionTest : public testing::Test {
 protected:
  ContentionTest() { manager.set_forwarded_request_executor(&executor); }

  IncrementExecutor executor;
  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
};

TEST_F(ContentionTest, ForwardedAndLocalIncrementsEachSeeADistinctCount) {
  constexpr int thread_count = 4;
  constexpr int increment_count = 500;
  std::array<std::vector<int>, thread_count> counts;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::vector<int>& thread_counts : counts) {
    threads.emplace_back([&] {
      while (thread_counts.size() < increment_count) {
        try {
          Transaction transaction = manager.begin();
          const int count = increment_counter(transaction, "a");
          transaction.commit();
          thread_counts.push_back(count);
        } catch (const ConflictError&) {
          if (const auto result = manager.forward_to_sequencer("a")) {
            thread_counts.push_back(std::stoi(*result));
          }
        }
      }
    });
  }
  threads.clear();
  std::set<int> distinct_counts;
  for (const std::vector<int>& thread_counts : counts) {
    distinct_counts.insert(thread_counts.begin(), thread_counts.end());
  }
  EXPECT_EQ(distinct_counts.size(), thread_count * increment_count);
  EXPECT_EQ(manager.forward_to_sequencer("a"), std::to_string(thread_count * increment_count + 1));
}

TEST_F(ContentionTest, FailingAndOversizedRequestsAreDeclinedWithoutEffect) {
  for (const char* request : {"throw", "loop"}) {
    EXPECT_EQ(manager.forward_to_sequencer(request), std::nullopt);
    EXPECT_FALSE(manager.begin().contains(request));
  }
}

TEST_F(ContentionTest, KeyIsHotFromAConflictUntilItIsUnused) {
  const auto is_hot = [&] {
    Transaction transaction = manager.begin();
    transaction.put("a", "1");
    return transaction.has_written_hot_key();
  };
  EXPECT_FALSE(is_hot());
  Transaction loser = manager.begin();
  increment_counter(loser, "a");
  ASSERT_TRUE(manager.forward_to_sequencer("a"));
  EXPECT_THROW(loser.commit(), ConflictError);
  EXPECT_TRUE(is_hot());
  database.advance_clock(std::chrono::minutes(1));
  EXPECT_FALSE(is_hot());
}

TEST_F(ContentionTest, LongTransactionCommitsAgainstContinuousIncrements) {
  std::atomic<bool> is_done = false;
  std::jthread forwarder([&] {
    while (!is_done) {
      std::ignore = manager.forward_to_sequencer("a");
    }
  });
  RetryState retry_state;
  while (!is_done) {
    Transaction transaction = manager.begin({.retry_state = &retry_state});
    const int count = increment_counter(transaction, "a");
    // Until it has a reservation, every attempt is overtaken.
    for (int latest_count = count; retry_state.reservation_id == 0 && latest_count == count;) {
      Transaction observer = manager.begin();
      latest_count = increment_counter(observer, "a");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    try {
      transaction.commit();
      is_done = true;
    } catch (const ConflictError& conflict) {
      EXPECT_EQ(conflict.key, "a");
    }
  }
  EXPECT_GT(manager.get_statistics().reservation_count, 0U);
  EXPECT_EQ(retry_state.reservation_id, 0U);
}

TEST(ReservationTableTest, OverlappingReservationsAreActiveInOrder) {
  constexpr Duration timeout = std::chrono::hours(1);
  ReservationTable table;
  table.add({1, {"a"}, timeout});
  table.add({2, {"b", "a"}, timeout});
  table.add({3, {"c"}, timeout});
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

TEST(ReservationTableTest, UnreleasedReservationTimesOut) {
  ReservationTable table;
  table.add({1, {"a"}, std::chrono::milliseconds(1)});
  while (table.contains(1)) {
    std::this_thread::yield();
  }
  EXPECT_FALSE(table.defer_until_active(1, [] {}));
}

// A sequencer whose storage lags behind its order.
class TailOverlayTest : public testing::Test, public OrderingService {
 protected:
  [[nodiscard]] Epoch get_epoch() const override { return epoch; }
  [[nodiscard]] bool is_active() const override { return true; }
  [[nodiscard]] std::optional<OrderedTail> read_ordered_after(
      SequenceNumber sequence_number) const override {
    return OrderedTail{SequenceNumber{log.size()},
                       {},
                       {log.begin() + static_cast<int>(sequence_number.value), log.end()}};
  }
  std::optional<Verdict> try_order(SubmissionId, const WriteSet&, std::string_view) override {
    return std::nullopt;
  }
  void decline(SubmissionId) override {}

  void order_put(std::string_view key, std::string_view value) {
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, key, value});
    log.push_back({SequenceNumber{log.size() + 1}, SharedBytes(std::move(mutations))});
  }
  void apply_log() {
    for (auto index = storage->get_snapshot()->get_sequence_number().value; index < log.size();
         ++index) {
      const CommittedMutations commit{log[index].sequence_number, log[index].mutations.get_view()};
      ASSERT_TRUE(storage->apply({&commit, 1}, {{epoch, commit.sequence_number}}).ok());
    }
  }
  std::string read_value(std::string_view key) {
    std::string value;
    return overlay.get_snapshot(*this)->get(key, &value)->is_present() ? value : "absent";
  }

  Epoch epoch{1};
  std::vector<OrderedCommit> log;
  std::unique_ptr<Storage> storage = make_memory_storage();
  TailOverlay overlay{*storage};
};

TEST_F(TailOverlayTest, CommitsThatItSkippedAreNotHiddenByOlderOnes) {
  order_put("a", "1");
  EXPECT_EQ(read_value("a"), "1");
  order_put("a", "2");
  apply_log();
  order_put("b", "3");
  EXPECT_EQ(read_value("a"), "2");
  EXPECT_EQ(read_value("b"), "3");
}

TEST_F(TailOverlayTest, TailOfAnEarlierEpochIsForgotten) {
  order_put("a", "1");
  EXPECT_EQ(read_value("a"), "1");
  log.clear();
  epoch = {2};
  order_put("b", "2");
  EXPECT_EQ(read_value("a"), "absent");
  EXPECT_EQ(read_value("b"), "2");
}

TEST_F(TailOverlayTest, UnappliedCatalogChangeIsNotCacheable) {
  order_put(std::string(1, catalog_key_prefix), "1");
  EXPECT_EQ(overlay.get_snapshot(*this)->get_catalog_version(), std::nullopt);
  apply_log();
  EXPECT_EQ(overlay.get_snapshot(*this)->get_catalog_version(), SequenceNumber{1});
}

}  // namespace
}  // namespace quorate
