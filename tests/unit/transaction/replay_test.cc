#include <functional>
#include <future>
#include <set>
#include <thread>

#include <gtest/gtest.h>

#include "key_incrementer.h"
#include "runtime/one_shot_event.h"
#include "support/local_database.h"
#include "transaction/replay/replay_executor.h"

namespace quorate {
namespace {

using KeyList = std::vector<std::string>;

class ReplayTest : public testing::TestWithParam<bool>, public ReplayExecutor {
 protected:
  void SetUp() override { manager.set_replay_executor(this); }
  void TearDown() override { manager.set_replay_executor(nullptr); }

  // The result lists each key with its new count.
  std::optional<std::string> execute_commands(Transaction& transaction, std::string_view commands,
                                              ClusterVersion /*version*/,
                                              absl::FunctionRef<void()> check_budget) override {
    std::string result;
    for (const std::string& key : decode<KeyList>(commands)) {
      result += fmt::format("{}={};", key, increment_counter(transaction, key));
      if (key == "slow" && !has_slow_replay_started.is_signaled()) {
        has_slow_replay_started.signal();
        may_slow_replay_end.wait();
      }
      while (key == "endless") {
        check_budget();
      }
      extend_replay(transaction);
    }
    return result;
  }

  // Returns the result of the replay, "local" if the first execution committed, or the conflict.
  std::string commit_increments(const KeyList& keys, const KeyList& concurrent_keys,
                                CommitOptions options = {ReplayPolicy::if_hot_or_conflicting}) {
    KeyIncrementer incrementer;
    options.command_encoder = &incrementer;
    Transaction transaction = manager.begin({.is_replayable = true});
    for (const std::string& key : keys) {
      incrementer.run_command(transaction, key);
    }
    extend_origin(transaction);
    for (const std::string& key : concurrent_keys) {
      commit_local_increment(key);
    }
    for (int index = 0; GetParam() && !concurrent_keys.empty() && index < 200; ++index) {
      commit_local_increment(fmt::format("~{}", index));
    }
    try {
      return transaction.commit(options).replay_result.value_or("local");
    } catch (const ConflictError& conflict) {
      return "conflict on " + conflict.key;
    }
  }

  int commit_local_increment(const std::string& key) {
    Transaction transaction = manager.begin();
    const int count = increment_counter(transaction, key);
    transaction.commit();
    return count;
  }

  using Step = std::function<void(Transaction&)>;
  Step extend_origin = [](Transaction&) {};
  Step extend_replay = [](Transaction&) {};
  OneShotEvent has_slow_replay_started;
  OneShotEvent may_slow_replay_end;
  // The parameter makes snapshots too old for the conflict index.
  LocalDatabase database{GetParam() ? 4096U : 64U << 20U};
  TransactionManager& manager = database.get_transaction_manager();
};

INSTANTIATE_TEST_SUITE_P(IndexAndRevalidation, ReplayTest, testing::Bool());

TEST_P(ReplayTest, OnlyTheContendedCommandsRunAgain) {
  EXPECT_EQ(commit_increments({"a", "b", "a"}, {"a"}), "a=2;a=3;");
  EXPECT_EQ(commit_local_increment("a"), 4);
  EXPECT_EQ(commit_local_increment("b"), 2);
}

TEST_P(ReplayTest, ConflictOfARetainedCommandReplaysAll) {
  EXPECT_EQ(commit_increments({"a", "b", "c"}, {"a", "b"}), "a=2;b=2;c=1;");
}

TEST_P(ReplayTest, ReadOutsideTheCommandsIsStillCertified) {
  extend_origin = [](Transaction& transaction) { std::ignore = transaction.contains("b"); };
  EXPECT_TRUE(commit_increments({"a"}, {"a", "b"}).starts_with("conflict"));
}

TEST_P(ReplayTest, CommandIsNotReplayedIfAnotherAccessUsesItsWrite) {
  for (const Step& step : std::vector<Step>{
           [](Transaction& transaction) {
             EXPECT_TRUE(transaction.contains("a", {.visibility = Visibility::latest}));
           },
           [](Transaction& transaction) { std::ignore = transaction.scan_prefix("a").next(); },
           [](Transaction& transaction) { transaction.put("a", "7"); },
           [](Transaction& transaction) {
             transaction.roll_back_to({});
             transaction.put("b", "7");
           }}) {
    extend_origin = step;
    EXPECT_EQ(commit_increments({"a"}, {"a"}), "conflict on a");
  }
}

TEST_P(ReplayTest, ReferenceToTheRowAllowsItsUpdateButNotItsRemoval) {
  commit_local_increment("a");
  extend_origin = [](Transaction& transaction) {
    EXPECT_TRUE(transaction.contains("a", {ReadIntent::existence, Visibility::latest}));
  };
  EXPECT_EQ(commit_increments({"a"}, {"a"}), "a=3;");
  extend_replay = [](Transaction& transaction) { transaction.remove("a"); };
  EXPECT_EQ(commit_increments({"a"}, {"a"}), "conflict on a");
}

TEST_P(ReplayTest, ReplayThatComesToDependOnARetainedCommandIsDeclined) {
  for (const Step& step :
       std::vector<Step>{[](Transaction& transaction) { std::ignore = transaction.contains("b"); },
                         [](Transaction& transaction) { transaction.put("b", "7"); },
                         [](Transaction&) { throw std::runtime_error("cannot run here"); }}) {
    extend_replay = step;
    EXPECT_EQ(commit_increments({"a", "b"}, {"a"}), "conflict on a");
    EXPECT_FALSE(manager.begin().contains("b"));
  }
}

TEST_P(ReplayTest, KeyIsHotFromAConflictUntilItIsUnused) {
  const CommitOptions options{ReplayPolicy::if_hot};
  EXPECT_EQ(commit_increments({"a"}, {"a"}, options), "conflict on a");
  EXPECT_EQ(commit_increments({"a"}, {}, options), "a=2;");
  database.advance_clock(std::chrono::minutes(1));
  EXPECT_EQ(commit_increments({"a"}, {}, options), "local");
}

TEST_P(ReplayTest, ReplayBeyondItsProcessorTimeOrDeadlineIsDeclined) {
  EXPECT_EQ(commit_increments({"endless"}, {}, {ReplayPolicy::always}), "local");
  EXPECT_EQ(
      commit_increments({"a"}, {}, {.replay_policy = ReplayPolicy::always, .replay_timeout = {}}),
      "local");
  EXPECT_EQ(manager.get_statistics().declined_replay_count, 2);
}

TEST_P(ReplayTest, SuspendedReplayDoesNotDelayOtherKeys) {
  auto slow = std::async(std::launch::async, [&] { return commit_increments({"slow"}, {"slow"}); });
  has_slow_replay_started.wait();
  EXPECT_EQ(commit_increments({"a"}, {}, {ReplayPolicy::always}), "a=1;");
  may_slow_replay_end.signal();
  EXPECT_EQ(slow.get(), "slow=2;");
}

TEST_P(ReplayTest, ReplayedAndLocalIncrementsEachSeeADistinctCount) {
  constexpr int thread_count = 4;
  constexpr std::size_t increment_count = 500;
  const auto run_increments = [&](ReplayPolicy policy) {
    std::set<int> counts;
    while (counts.size() < increment_count) {
      KeyIncrementer incrementer;
      Transaction transaction = manager.begin({.is_replayable = true});
      const int count = incrementer.run_command(transaction, "a");
      try {
        const auto result = transaction.commit({policy, &incrementer}).replay_result;
        counts.insert(result ? std::stoi(result->substr(2)) : count);
      } catch (const ConflictError&) {
        continue;
      }
    }
    return counts;
  };
  std::vector<std::future<std::set<int>>> threads(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads[index] = std::async(std::launch::async, run_increments,
                                index % 2 == 0 ? ReplayPolicy::never : ReplayPolicy::always);
  }
  std::set<int> counts;
  for (auto& thread : threads) {
    counts.merge(thread.get());
  }
  EXPECT_EQ(counts.size(), thread_count * increment_count);
  EXPECT_EQ(commit_local_increment("a"), counts.size() + 1);
}

}  // namespace
}  // namespace quorate
