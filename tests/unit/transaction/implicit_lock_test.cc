#include <array>

#include <gtest/gtest.h>

#include "support/local_database.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate {
namespace {

// The parameter says whether each conflict is on another key of one scanned range.
class ImplicitLockTest : public testing::TestWithParam<bool> {
 protected:
  Transaction begin_attempt(SessionLocks& session) {
    Transaction attempt =
        manager.begin({.session_locks = &session, .attempt_kind = AttemptKind::client_retriable});
    if (GetParam()) {
      for (Cursor cursor = attempt.scan_prefix("a"); cursor.next();) {
      }
    } else {
      std::ignore = attempt.contains("a");
    }
    attempt.put("b", "");
    return attempt;
  }
  void lose_attempt(SessionLocks& session) {
    Transaction loser = begin_attempt(session);
    Transaction winner = manager.begin();
    winner.put(GetParam() ? fmt::format("a{}", ++winner_count) : "a", "");
    winner.commit();
    EXPECT_THROW(loser.commit(), ConflictError);
  }
  [[nodiscard]] std::uint64_t count_locks() const {
    return manager.get_statistics().implicit_lock_count;
  }

  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  std::array<SessionLocks, 3> pool;
  int winner_count = 0;
};
INSTANTIATE_TEST_SUITE_P(KeyAndRange, ImplicitLockTest, testing::Bool());

TEST_P(ImplicitLockTest, ThirdAttemptLocksAlthoughEachUsesAnotherSession) {
  lose_attempt(pool[0]);
  lose_attempt(pool[1]);
  EXPECT_EQ(count_locks(), 0U);
  begin_attempt(pool[2]).commit();
  EXPECT_EQ(count_locks(), 1U);
  EXPECT_TRUE(manager.list_locks().empty());
}

// The conflict is reported on a scan that stops early. With the parameter, the attempt first reads
// a row that the winners change too, and must lock before that.
TEST_P(ImplicitLockTest, RetryOfAPartialReverseScanIsRecognizedOnAnotherSession) {
  const auto commit_winner = [this] {
    Transaction winner = manager.begin();
    winner.put(fmt::format("a{}", ++winner_count), "");
    winner.put("parent", "");
    winner.commit();
  };
  commit_winner();
  const std::string key = GetParam() ? "parent" : "other";
  for (SessionLocks& session : pool) {
    const bool is_last = &session == &pool.back();
    Transaction attempt =
        manager.begin({.session_locks = &session, .attempt_kind = AttemptKind::client_retriable});
    std::ignore = attempt.contains(key);
    EXPECT_EQ(count_locks(), is_last && GetParam() ? 1U : 0U);
    EXPECT_TRUE(attempt.scan_prefix("a", ScanDirection::reverse).next());
    ASSERT_EQ(count_locks(), is_last ? 1U : 0U);
    attempt.put(key, "");
    if (!is_last) {
      commit_winner();
      EXPECT_THROW(attempt.commit(), ConflictError);
    }
  }
}

TEST_P(ImplicitLockTest, TransactionOnOtherKeysIsNoRetry) {
  lose_attempt(pool[0]);
  lose_attempt(pool[0]);
  Transaction other =
      manager.begin({.session_locks = pool.data(), .attempt_kind = AttemptKind::client_retriable});
  EXPECT_FALSE(other.contains("z"));
  EXPECT_EQ(count_locks(), 0U);
}

TEST_P(ImplicitLockTest, LockOfAStalledRetryExpiresAndIsNotRenewedAtOnce) {
  for (int attempt_count = 0; attempt_count < 4; ++attempt_count) {
    lose_attempt(pool[0]);
  }
  EXPECT_EQ(count_locks(), 1U);
}

}  // namespace
}  // namespace quorate
