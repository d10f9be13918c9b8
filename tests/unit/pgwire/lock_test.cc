// Locks whose requests are decided at once, or that end at a timeout.

#include <deque>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/status.h"
#include "test_client.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;
using testing::Not;

class LockTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(other.run_query("CREATE TABLE parents (id int PRIMARY KEY, n int);"
                                "CREATE TABLE children (parent int REFERENCES parents);"
                                "INSERT INTO parents VALUES (1, 0), (2, 0);"
                                "SET lock_timeout = '30ms'"),
                Not(HasSubstr("E(")));
  }

  TestDatabase node;
  TestClient other{node.engine};
  TestClient client{node.engine};
  const std::string lock_parent = "SELECT FROM parents WHERE id = 1 FOR UPDATE";
};

TEST_F(LockTest, StatementAfterALostLockFails) {
  for (const std::string statement : {"SELECT 1", "SHOW TimeZone", "SAVEPOINT s"}) {
    client.run_query("BEGIN;" + lock_parent);
    node.database.get_transaction_manager().handle_state_change(NodeState::non_primary);
    node.database.get_transaction_manager().handle_state_change(NodeState::synced);
    EXPECT_THAT(client.run_query(statement), testing::EndsWith("E(40001) Z(E)"));
    EXPECT_EQ(client.run_query("ROLLBACK"), "C(ROLLBACK) Z(I)");
  }
}

// `other` takes the lock that `client` has lost, and adds a child.
class LostLockTest : public LockTest {
 protected:
  void SetUp() override {
    LockTest::SetUp();
    other.run_query("CREATE TABLE counts (n bigint); RESET lock_timeout");
    client.run_query("BEGIN ISOLATION LEVEL READ COMMITTED;" + lock_parent);
  }
  void insert_child_under_lost_lock() {
    node.database.get_transaction_manager().handle_state_change(NodeState::non_primary);
    node.database.get_transaction_manager().handle_state_change(NodeState::synced);
    ASSERT_THAT(other.run_query(lock_parent + "; INSERT INTO children VALUES (2)"),
                Not(HasSubstr("E(")));
  }

  const std::string count_children = "SELECT count(*) FROM children";
};

TEST_F(LostLockTest, NextQueryFails) {
  insert_child_under_lost_lock();
  EXPECT_THAT(client.exchange(make_statement(count_children) + sync_message),
              HasSubstr("E(40001)"));
  EXPECT_EQ(client.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
}

TEST_F(LostLockTest, PortalThatWasBoundEarlierReturnsNoRow) {
  client.exchange(make_parse("", count_children) + make_bind("", {}) + flush_message);
  insert_child_under_lost_lock();
  EXPECT_EQ(client.exchange(make_execute() + sync_message), "E(40001) Z(E)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
}

TEST_F(LostLockTest, WriteThatWasBoundEarlierFails) {
  client.exchange(make_parse("", "INSERT INTO counts " + count_children) + make_bind("", {}) +
                  flush_message);
  insert_child_under_lost_lock();
  EXPECT_EQ(client.exchange(make_execute() + sync_message), "E(40001) Z(E)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
}

TEST_F(LostLockTest, CursorThatWasDeclaredEarlierReturnsNoRow) {
  client.run_query("DECLARE c CURSOR FOR " + count_children);
  insert_child_under_lost_lock();
  EXPECT_EQ(client.run_query("FETCH c"), "T E(40001) Z(E)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
}

TEST_F(LockTest, UncontendedLockDoesNotValidateEarlierQueriesAtRepeatableRead) {
  client.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE children");
  other.run_query("INSERT INTO children VALUES (2)");
  EXPECT_THAT(client.run_query(lock_parent + "; SELECT 1; COMMIT"), Not(HasSubstr("E(")));
}

TEST_F(LockTest, CommitThatOnlyConfirmsAnAdvisoryLockCertifiesNoRead) {
  client.run_query("SELECT pg_advisory_lock(1)");
  client.run_query("BEGIN; TABLE parents");
  other.run_query("UPDATE parents SET n = 1");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
}

TEST_F(LockTest, ReadOfARetryStopsWaitingForAnExplicitLock) {
  for (int index = 0; index < 2; ++index) {
    client.run_query("BEGIN; UPDATE parents SET n = n + 1 WHERE id = 1");
    other.run_query("UPDATE parents SET n = n + 1 WHERE id = 1");
    ASSERT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
  }
  other.run_query("BEGIN;" + lock_parent);
  EXPECT_THAT(client.run_query("BEGIN; SET LOCAL statement_timeout = '20s';"
                               "SELECT n FROM parents WHERE id = 1"),
              HasSubstr("D(2)"));
}

TEST_F(LockTest, TableLocksOverManyRowLocksLeaveRoomForOtherRows) {
  client.run_query("CREATE TABLE many AS SELECT generate_series(1, 15000) id");
  client.run_query("BEGIN; SELECT count(*) FROM (SELECT FROM many FOR SHARE) s");
  std::deque<TestClient> holders;
  for (int index = 0; index < 100; ++index) {
    ASSERT_THAT(holders.emplace_back(node.engine).run_query("BEGIN; LOCK many IN SHARE MODE"),
                testing::EndsWith("Z(T)"));
  }
  EXPECT_THAT(other.run_query(lock_parent + "; SELECT pg_advisory_xact_lock(1)"),
              Not(HasSubstr("E(")));
}

TEST_F(LockTest, NewChildWaitsOnlyForTheStrongestRowLock) {
  const std::string insert = "INSERT INTO children VALUES (1)";
  client.run_query("BEGIN; SELECT FROM parents FOR NO KEY UPDATE");
  EXPECT_EQ(other.run_query(insert), "C(INSERT 0 1) Z(I)");
  client.run_query(lock_parent);
  EXPECT_EQ(other.run_query(insert), "E(55P03) Z(I)");
  EXPECT_EQ(other.run_query("INSERT INTO children VALUES (2)"), "C(INSERT 0 1) Z(I)");
  EXPECT_EQ(client.run_query(insert + "; COMMIT"), "C(INSERT 0 1) C(COMMIT) Z(I)");
}

TEST_F(LockTest, StagedCommitWaitsOnlyForLocksThatConflictWithItsWrites) {
  client.run_query(
      "CREATE TABLE wide (id int PRIMARY KEY, note text);"
      "INSERT INTO wide SELECT generate_series(1, 30000)");
  client.run_query(
      "BEGIN; SELECT FROM wide WHERE id = 15001 FOR UPDATE;"
      "SELECT FROM wide WHERE id = 15002 FOR KEY SHARE");
  const std::string update = "UPDATE wide SET note = repeat('x', 200) WHERE id % 2 = ";
  EXPECT_EQ(other.run_query(update + "0"), "C(UPDATE 15000) Z(I)");
  EXPECT_EQ(other.run_query(update + "1"), "E(55P03) Z(I)");
  EXPECT_EQ(other.run_query(update + "0; DELETE FROM wide WHERE id = 15002"),
            "C(UPDATE 15000) E(55P03) Z(I)");
}

TEST_F(LockTest, TableLockHasOneHolderAcrossATruncate) {
  client.run_query("BEGIN; SELECT 1");
  other.run_query("TRUNCATE children");
  EXPECT_THAT(other.run_query("BEGIN; LOCK children; SELECT locktype, key_count FROM pg_locks"),
              HasSubstr("D(relation,1)"));
  EXPECT_EQ(client.run_query("LOCK children NOWAIT"), "E(55P03) Z(E)");
}

TEST_F(LockTest, ChildOfAUniqueColumnWaitsForItsParent) {
  other.run_query(
      "UPDATE parents SET n = id; ALTER TABLE parents ADD UNIQUE (n);"
      "CREATE TABLE notes (n int REFERENCES parents (n))");
  client.run_query("BEGIN;" + lock_parent);
  EXPECT_EQ(other.run_query("INSERT INTO notes VALUES (1)"), "E(55P03) Z(I)");
  EXPECT_EQ(other.run_query("INSERT INTO notes VALUES (2)"), "C(INSERT 0 1) Z(I)");
}

TEST_F(LockTest, ChildrenOfAUniqueColumnDoNotConflictWithUpdatesOfOtherColumns) {
  other.run_query(
      "CREATE TABLE shipments (id bigint PRIMARY KEY, code text UNIQUE, state int);"
      "CREATE TABLE parcels (code text REFERENCES shipments (code));"
      "INSERT INTO shipments SELECT g, md5(g::text), 0 FROM generate_series(1, 40000) g");
  for (const auto& [row_count, assignment] :
       {std::pair(40'000, "state = 1"), std::pair(1, "id = -id")}) {
    client.run_query(fmt::format(
        "BEGIN; INSERT INTO parcels SELECT md5(g::text) FROM generate_series(1, {}) g", row_count));
    other.run_query(fmt::format("UPDATE shipments SET {} WHERE id <= 1000", assignment));
    EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)") << assignment;
  }
}

TEST_F(LockTest, LockOfATruncatedTableFailsAtOnce) {
  client.run_query("BEGIN; SELECT 1");
  other.run_query("TRUNCATE children");
  EXPECT_EQ(client.run_query("LOCK parents"), "C(LOCK TABLE) Z(T)");
  client.run_query("ROLLBACK; BEGIN; SELECT 1");
  other.run_query("TRUNCATE children");
  EXPECT_EQ(client.run_query("LOCK children"), "E(40001) Z(E)");
}

TEST_F(LockTest, RestartDoesNotRepeatAnUnlock) {
  other.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)");
  client.run_query("SELECT pg_advisory_lock(1), pg_advisory_lock(1)");
  client.run_query("BEGIN; SELECT 1");
  other.run_query("UPDATE jobs SET id = id");
  client.run_query("SELECT FROM jobs WHERE id = 1 AND pg_advisory_unlock(id) FOR UPDATE");
  client.run_query("ROLLBACK");
  EXPECT_EQ(other.run_query("SELECT pg_try_advisory_lock(1)"), "T D(f) C(SELECT 1) Z(I)");
}

TEST_F(LockTest, RowsAreLockedAgainAfterTheRollbackOfATableLock) {
  other.run_query("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)");
  for (const std::string lock :
       {"LOCK jobs", "SAVEPOINT a; LOCK jobs; ROLLBACK TO a", "LOCK jobs IN SHARE MODE"}) {
    client.run_query("BEGIN;" + lock + "; SELECT FROM jobs FOR UPDATE");
    EXPECT_EQ(other.run_query("SELECT FROM jobs FOR KEY SHARE NOWAIT"), "T E(55P03) Z(I)") << lock;
    client.run_query("ROLLBACK");
  }
}

}  // namespace
}  // namespace quorate::pgwire
