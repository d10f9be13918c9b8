// Which rows the retry of a block locks.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

class RetryLockTest : public testing::Test {
 protected:
  void SetUp() override {
    winner.run_query(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 9), "
        "0");
  }
  // Returns the number of keys in the attempt's implicit lock.
  std::string lose_conflict(int unchanged_id, int changed_id) {
    const std::string update = "UPDATE t SET n = n + 1 WHERE id = ";
    client.run_query(fmt::format("BEGIN; {0}{1}; {0}{2}", update, unchanged_id, changed_id));
    std::string key_count =
        client.run_query("SELECT coalesce(sum(key_count), 0) FROM pg_locks WHERE cause = 'retry'");
    winner.run_query(fmt::format("{}{}", update, changed_id));
    EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
    return key_count;
  }

  TestDatabase node;
  TestClient winner{node.engine};
  TestClient client{node.engine};
};

TEST_F(RetryLockTest, RetryLocksItsUnchangedRowsToo) {
  lose_conflict(1, 2);
  // The next lock lasts three times as long as this attempt.
  client.run_query("BEGIN; SELECT pg_sleep(1)");
  lose_conflict(1, 2);
  client.run_query("BEGIN; UPDATE t SET n = 0 WHERE id = 2");
  EXPECT_EQ(client.run_query("SELECT key_count FROM pg_locks WHERE cause = 'retry'"),
            "T D(2) C(SELECT 1) Z(T)");
}

TEST_F(RetryLockTest, RetriesWithNewKeysLockNothing) {
  for (int changed_id = 2; changed_id <= 9; ++changed_id) {
    EXPECT_THAT(lose_conflict(1, changed_id), testing::StartsWith("T D(0)"));
  }
}

}  // namespace
}  // namespace quorate::pgwire
