// What statements see at READ COMMITTED, and which changes still abort a block.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

using testing::EndsWith;

class ReadCommittedTest : public testing::Test {
 protected:
  void SetUp() override {
    commit_change(
        "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE INDEX ON t (v);"
        "CREATE TABLE copies (id int PRIMARY KEY, v int);"
        "INSERT INTO t VALUES (1, 0), (2, 0)");
    client.run_query("SET default_transaction_isolation = 'read committed'");
  }
  void commit_change(const std::string& text) {
    EXPECT_THAT(other.run_query(text), Not(testing::HasSubstr("E("))) << text;
  }

  TestDatabase node;
  TestClient other{node.engine};
  TestClient client{node.engine};
};

TEST_F(ReadCommittedTest, EachStatementSeesEarlierCommitsAndOwnWrites) {
  client.run_query("BEGIN; TABLE t; UPDATE t SET v = 1 WHERE id = 1");
  commit_change("UPDATE t SET v = 7 WHERE id = 2");
  EXPECT_EQ(client.run_query("TABLE t"), "T D(1,1) D(2,7) C(SELECT 2) Z(T)");
  commit_change("DELETE FROM t WHERE id = 2");
  EXPECT_EQ(client.exchange(make_statement("TABLE t") + sync_message),
            "1 2 D(1,1) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
}

TEST_F(ReadCommittedTest, SchemaChangeWaitsForAKeylessInsertAfterARowLock) {
  commit_change("CREATE TABLE history (v int)");
  client.run_query("BEGIN; UPDATE t SET v = 1 WHERE id = 1; INSERT INTO history VALUES (1)");
  EXPECT_THAT(other.run_query("SET lock_timeout = 1; ALTER TABLE history ADD w int"),
              EndsWith("E(55P03) Z(I)"));
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
}

TEST_F(ReadCommittedTest, CursorsKeepTheirViewsBesideLaterOnes) {
  client.run_query("BEGIN");
  constexpr int cursor_count = 8;
  for (int index = 0; index < cursor_count; ++index) {
    client.run_query(fmt::format(
        "DECLARE c{0} CURSOR FOR SELECT (SELECT v FROM t WHERE id = o.id) FROM t o; FETCH c{0}",
        index));
    commit_change("UPDATE t SET v = v + 1");
  }
  EXPECT_EQ(client.run_query("UPDATE t SET v = v + 1 RETURNING v"), "T D(9) D(9) C(UPDATE 2) Z(T)");
  for (int index = 0; index < cursor_count; ++index) {
    EXPECT_EQ(client.run_query(fmt::format("FETCH ALL c{}", index)),
              fmt::format("T D({}) C(FETCH 1) Z(T)", index));
  }
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
}

TEST_F(ReadCommittedTest, SchemaChangeOfATableThatWasOnlyQueriedIsNoConflict) {
  for (const std::string write : {"", "INSERT INTO copies VALUES (1)"}) {
    client.run_query("BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM t;" + write);
    commit_change("TRUNCATE t");
    EXPECT_EQ(client.run_query("TABLE t; FETCH c"), "T C(SELECT 0) T D(2) C(FETCH 1) Z(T)");
    EXPECT_EQ(client.run_query("INSERT INTO t VALUES (5); COMMIT"), "C(INSERT 0 1) C(COMMIT) Z(I)");
    EXPECT_EQ(other.run_query("DELETE FROM t"), "C(DELETE 1) Z(I)");
    commit_change("INSERT INTO t VALUES (1, 0), (2, 0)");
  }
}

TEST_F(ReadCommittedTest, LaterSnapshotDoesNotHideASchemaChangeFromAnEarlierWrite) {
  client.run_query("BEGIN; INSERT INTO copies VALUES (1); SAVEPOINT s");
  // Unlike ALTER TABLE, this change of the descriptor does not wait for the block.
  commit_change("GRANT SELECT ON copies TO PUBLIC");
  EXPECT_EQ(client.run_query("SELECT 1"), "E(40001) Z(E)");
  EXPECT_THAT(client.run_query("ROLLBACK TO s; COMMIT"), EndsWith("E(40001) Z(I)"));
}

TEST_F(ReadCommittedTest, UndoneWriteDoesNotConflict) {
  client.run_query("BEGIN; SAVEPOINT s; UPDATE t SET v = 1; ROLLBACK TO s");
  commit_change("UPDATE t SET v = 2");
  EXPECT_THAT(client.run_query("INSERT INTO copies TABLE t; COMMIT"), EndsWith("C(COMMIT) Z(I)"));
}

TEST_F(ReadCommittedTest, ErrorReleasesTheLocksAfterTheLastSavepoint) {
  client.run_query("BEGIN; DELETE FROM t WHERE id = 1; SAVEPOINT s; DELETE FROM t; SELECT 1 / 0");
  commit_change("SELECT FROM t WHERE id = 2 FOR UPDATE NOWAIT");
  EXPECT_EQ(other.run_query("SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT"), "T E(55P03) Z(I)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s; COMMIT; TABLE t"),
            "C(ROLLBACK) C(COMMIT) T D(2,0) C(SELECT 1) Z(I)");
}

TEST_F(ReadCommittedTest, MigrationConflictsWithRowsThatItsEarlierStatementsMissed) {
  for (const std::string read :
       {"TABLE t", "INSERT INTO copies TABLE t", "DECLARE c CURSOR FOR TABLE t"}) {
    for (const bool is_missed : {true, false}) {
      client.run_query("BEGIN; TABLE copies;" + (is_missed ? read : ""));
      commit_change("INSERT INTO t SELECT max(id) + 1 FROM t");
      client.run_query(is_missed ? "SELECT 1" : read);
      client.run_query(read.starts_with("DECLARE") ? "FETCH ALL c; CLOSE c" : "");
      EXPECT_THAT(client.run_query("ALTER TABLE t ALTER v SET DEFAULT 1; COMMIT"),
                  EndsWith(is_missed ? "E(40001) Z(I)" : "C(COMMIT) Z(I)"))
          << read;
      commit_change("DELETE FROM copies");
    }
  }
}

TEST_F(ReadCommittedTest, BlockKeepsItsSnapshotAfterASchemaChange) {
  client.run_query("BEGIN; ALTER TABLE t ADD w int; UPDATE t SET w = v");
  commit_change("INSERT INTO t VALUES (3, 5)");
  EXPECT_THAT(client.run_query("ALTER TABLE t DROP v; COMMIT"), testing::HasSubstr("E(40001)"));
}

TEST_F(ReadCommittedTest, WriteBeforeBeginIsCertified) {
  client.run_query("UPDATE t SET v = v + 1 WHERE id = 1; BEGIN");
  commit_change("UPDATE t SET v = v + 1 WHERE id = 1");
  EXPECT_THAT(client.run_query("TABLE t; COMMIT"), EndsWith("E(40001) Z(I)"));
}

}  // namespace
}  // namespace quorate::pgwire
