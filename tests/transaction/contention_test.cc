#include <functional>
#include <set>
#include <thread>

#include <gtest/gtest.h>

#include "storage/memory_storage.h"
#include "transaction/local_database.h"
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
  bool apply_increment(std::string& value, std::string_view increment) override {
    value += increment;
    return increment != "!";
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

// The executor's increment appends to the value.
class MergeTest : public testing::TestWithParam<bool> {
 protected:
  MergeTest() {
    manager.set_forwarded_request_executor(&executor);
    commit_put("a", "0");
  }
  void commit_put(std::string_view key, std::string_view value) {
    Transaction transaction = manager.begin();
    transaction.put(key, value);
    transaction.commit();
  }
  static void append_text(Transaction& transaction, const std::string& text) {
    std::string value;
    transaction.begin_statement();
    ASSERT_TRUE(transaction.get("a", value, {ReadIntent::existence}));
    transaction.put_increment("a", value + text, text);
    transaction.begin_statement();
  }
  // Returns the value after a concurrent write of "a" and then the commit of `transaction`.
  std::string commit_after_concurrent_write(Transaction& transaction) {
    commit_put("a", "1");
    for (int index = 0; GetParam() && index < 200; ++index) {
      commit_put(fmt::format("~{}", index), "");
    }
    try {
      transaction.commit();
    } catch (const ConflictError& conflict) {
      return "conflict on " + conflict.key;
    }
    std::string value;
    return manager.begin().get("a", value) ? value : "absent";
  }

  IncrementExecutor executor;
  LocalDatabase database{GetParam() ? 4096U : 64U << 20U};
  TransactionManager& manager = database.get_transaction_manager();
};

INSTANTIATE_TEST_SUITE_P(IndexAndRevalidation, MergeTest, testing::Bool());

TEST_P(MergeTest, UnobservedIncrementsApplyInOrderToTheLatestRow) {
  Transaction transaction = manager.begin();
  append_text(transaction, "x");
  const WritePosition savepoint = transaction.create_savepoint();
  append_text(transaction, "?");
  transaction.roll_back_to(savepoint);
  append_text(transaction, "y");
  transaction.put("b", "1");
  EXPECT_EQ(commit_after_concurrent_write(transaction), "1xy");
  EXPECT_TRUE(manager.begin().contains("b"));
}

TEST_P(MergeTest, ObservedOverwrittenOrFailingIncrementsConflict) {
  using Step = std::function<void(Transaction&)>;
  const Step increment = [](Transaction& transaction) { append_text(transaction, "x"); };
  const Step read = [](Transaction& transaction) { EXPECT_TRUE(transaction.contains("a")); };
  const Step scan = [](Transaction& transaction) {
    EXPECT_TRUE(transaction.scan_prefix("a").next());
  };
  const Step write = [](Transaction& transaction) { transaction.put("a", "2"); };
  const Step fail = [](Transaction& transaction) { append_text(transaction, "!"); };
  for (const auto& [first, second] : {std::pair{read, increment},
                                      {increment, read},
                                      {scan, increment},
                                      {increment, scan},
                                      {write, increment},
                                      {increment, write},
                                      {increment, fail}}) {
    Transaction transaction = manager.begin();
    first(transaction);
    second(transaction);
    EXPECT_EQ(commit_after_concurrent_write(transaction), "conflict on a");
  }
}

TEST_P(MergeTest, OtherKeysAreStillCertified) {
  Transaction transaction = manager.begin();
  append_text(transaction, "x");
  transaction.put("b", "1");
  commit_put("b", "2");
  EXPECT_EQ(commit_after_concurrent_write(transaction), "conflict on b");
}

TEST_P(MergeTest, SnapshotIsolationDoesNotMerge) {
  Transaction transaction = manager.begin({.isolation_level = IsolationLevel::snapshot});
  append_text(transaction, "x");
  EXPECT_EQ(commit_after_concurrent_write(transaction), "conflict on a");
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

TEST_F(TailOverlayTest, UnappliedCommitsSurviveRebuilds) {
  const std::string padding(20'000, 'v');
  for (int index = 1; index <= 1000; ++index) {
    order_put(std::to_string(index), padding + std::to_string(index));
    const std::string earlier_key = std::to_string(std::max(index - 7, 1));
    ASSERT_EQ(read_value(earlier_key), padding + earlier_key);
    if (index % 37 == 0) {
      apply_log();
    }
  }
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
