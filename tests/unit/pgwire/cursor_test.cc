// Cursors and portals that run later than the statement that created them.

#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

class CursorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(other.run_query("CREATE TABLE jobs (id int PRIMARY KEY, state int);"
                              "CREATE TABLE notes (id int PRIMARY KEY);"
                              "INSERT INTO jobs VALUES (1, 0), (2, 0)"),
              "C(CREATE TABLE) C(CREATE TABLE) C(INSERT 0 2) Z(I)");
  }

  void wait_for_advisory_lock() {
    other.run_query("BEGIN; SELECT pg_advisory_xact_lock(1)");
    const std::jthread holder([this] {
      while (other.run_query("SELECT FROM pg_locks WHERE NOT granted").starts_with("T C")) {
        std::this_thread::yield();
      }
      other.run_query("COMMIT");
    });
    client.run_query("SELECT pg_advisory_xact_lock(1)");
  }

  TestDatabase node;
  TestClient other{node.engine};
  TestClient client{node.engine};
};

TEST_F(CursorTest, RestartOfFirstFetchKeepsEarlierWrites) {
  client.run_query(
      "BEGIN; DECLARE c CURSOR FOR SELECT state FROM jobs WHERE id = 1 FOR UPDATE;"
      "INSERT INTO notes VALUES (1); INSERT INTO notes VALUES (2)");
  other.run_query("UPDATE jobs SET state = 7");
  EXPECT_EQ(client.run_query("FETCH c; COMMIT; TABLE notes"),
            "T D(7) C(FETCH 1) C(COMMIT) T D(1) D(2) C(SELECT 2) Z(I)");
}

TEST_F(CursorTest, RestartOfFirstFetchKeepsEarlierReads) {
  client.run_query(
      "BEGIN; DECLARE c CURSOR FOR SELECT FROM jobs WHERE id = 1 FOR UPDATE; TABLE notes");
  other.run_query("UPDATE jobs SET state = 7; INSERT INTO notes VALUES (1)");
  EXPECT_EQ(client.run_query("FETCH c"), "T E(40001) Z(E)");
}

TEST_F(CursorTest, RestartOfFirstFetchKeepsEarlierLocks) {
  client.run_query(
      "BEGIN; DECLARE c CURSOR FOR SELECT FROM jobs WHERE id = 3 FOR UPDATE SKIP LOCKED;"
      "SELECT FROM jobs WHERE id = 2 FOR UPDATE NOWAIT; FETCH c");
  EXPECT_EQ(other.run_query("SELECT FROM jobs WHERE id = 2 FOR UPDATE NOWAIT"), "T E(55P03) Z(I)");
}

TEST_F(CursorTest, LockingCursorCertifiesAnEmptyRangeAtRepeatableRead) {
  client.run_query(
      "BEGIN ISOLATION LEVEL REPEATABLE READ;"
      "DECLARE c CURSOR FOR SELECT FROM jobs WHERE state = 1 FOR UPDATE; FETCH c");
  other.run_query("INSERT INTO jobs VALUES (3, 1)");
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
}

TEST_F(CursorTest, DataModifyingWithIsRefused) {
  for (const std::string options : {"CURSOR", "SCROLL CURSOR", "CURSOR WITH HOLD"}) {
    const std::string text = "DECLARE c " + options + " FOR WITH d AS (DELETE FROM jobs) SELECT 1";
    EXPECT_EQ(client.run_query("BEGIN;" + text), "C(BEGIN) E(0A000) Z(E)");
    client.run_query("ROLLBACK");
    EXPECT_THAT(client.exchange(make_statement(text) + sync_message),
                testing::EndsWith("E(0A000) Z(I)"));
  }
}

TEST_F(CursorTest, VolatileFunctionsRunAtTheFetchOrTheCommit) {
  other.run_query(
      "CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE sql AS "
      "'SELECT count(*) FROM notes'");
  for (const std::string level : {"SERIALIZABLE", "READ COMMITTED"}) {
    for (const std::string scroll : {"NO SCROLL", "SCROLL"}) {
      client.run_query(
          fmt::format("BEGIN ISOLATION LEVEL {}; DECLARE c {}"
                      " CURSOR WITH HOLD FOR SELECT id, state, count_notes() FROM jobs ORDER BY id;"
                      "INSERT INTO notes VALUES (1); UPDATE jobs SET state = 7",
                      level, scroll));
      EXPECT_EQ(client.run_query("FETCH c"), "T D(1,0,1) C(FETCH 1) Z(T)");
      client.run_query("INSERT INTO notes VALUES (2); COMMIT; DELETE FROM notes");
      EXPECT_EQ(client.run_query("FETCH ABSOLUTE 2 c; FETCH c"),
                "T D(2,0,2) C(FETCH 1) T C(FETCH 0) Z(I)");
      client.run_query("CLOSE c; UPDATE jobs SET state = 0");
    }
  }
}

TEST_F(CursorTest, CommitChecksTheWritesAndErrorsOfAHoldableCursor) {
  other.run_query(
      "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES jobs INITIALLY DEFERRED;"
      "CREATE FUNCTION add_note(int) RETURNS int LANGUAGE sql AS "
      "'INSERT INTO notes VALUES ($1) RETURNING id'");
  const std::string declare = "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT ";
  EXPECT_EQ(client.run_query(declare + "add_note(id), 1 / (id - 2) FROM jobs; COMMIT"),
            "C(BEGIN) C(DECLARE CURSOR) E(22012) Z(I)");
  EXPECT_EQ(client.run_query(declare + "add_note(3); COMMIT"),
            "C(BEGIN) C(DECLARE CURSOR) E(23503) Z(I)");
  client.run_query(declare + "add_note(1); CLOSE c; COMMIT");
  client.run_query(declare + "add_note(2); COMMIT");
  EXPECT_EQ(other.run_query("TABLE notes"), "T D(2) C(SELECT 1) Z(I)");
}

TEST_F(CursorTest, BoundQuerySeesTheWritesBeforeItsBind) {
  const std::string bind = make_message('B', std::string("p\0s\0", 4) + encode_integer(0, 6));
  client.exchange(make_parse("s", "SELECT id FROM jobs") + sync_message);
  for (const std::string& fetch :
       {make_message('E', std::string("p\0", 2) + encode_integer(0, 4)) + sync_message,
        make_query("FETCH ALL p")}) {
    client.run_query("BEGIN; INSERT INTO jobs VALUES (3, 0)");
    client.exchange(bind + sync_message);
    client.run_query("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (4, 0)");
    EXPECT_THAT(client.exchange(fetch), testing::HasSubstr("D(1) D(2) D(3) C("));
    client.run_query("ROLLBACK");
  }
}

// The rows that the statement has updated must not make room for others.
TEST_F(CursorTest, LimitOfALockingSubqueryBoundsItsUpdate) {
  other.run_query("INSERT INTO jobs SELECT g, 0 FROM generate_series(3, 9) g; ANALYZE jobs");
  for (const char* text :
       {"UPDATE jobs SET state = 1 WHERE id IN {}", "UPDATE jobs SET state = 1 WHERE id + 0 IN {}",
        "UPDATE jobs SET state = 1 WHERE state < 0 OR id IN {}",
        "UPDATE jobs j SET state = 1 FROM {} s WHERE j.id <= s.id",
        "UPDATE jobs j SET state = 1 WHERE EXISTS (SELECT FROM {} s WHERE s.id >= j.id)"}) {
    EXPECT_EQ(client.run_query(
                  fmt::format(fmt::runtime(text),
                              "(SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)")),
              "C(UPDATE 2) Z(I)")
        << text;
  }
}

TEST_F(CursorTest, CursorsKeepTheirRowsAfterALockWait) {
  other.run_query("INSERT INTO jobs VALUES (4, 0), (5, 0)");
  client.run_query(
      "BEGIN; DECLARE up CURSOR FOR SELECT * FROM jobs ORDER BY id; FETCH up;"
      "DECLARE down CURSOR FOR SELECT * FROM jobs ORDER BY id DESC; FETCH down;"
      "DECLARE unstarted CURSOR FOR TABLE notes; INSERT INTO jobs VALUES (3, 0)");
  other.run_query("UPDATE jobs SET state = 7 WHERE id = 2; INSERT INTO notes VALUES (9)");
  wait_for_advisory_lock();
  EXPECT_EQ(client.run_query("FETCH ALL up; FETCH ALL down; FETCH unstarted; COMMIT"),
            "T D(2,0) D(4,0) D(5,0) C(FETCH 3) T D(4,0) D(2,0) D(1,0) C(FETCH 3) "
            "T C(FETCH 0) E(40001) Z(I)");
}

TEST_F(CursorTest, ChangeOfAFetchedRowPreventsTheRefresh) {
  client.run_query("BEGIN; DECLARE c CURSOR FOR TABLE jobs; FETCH c");
  other.run_query("UPDATE jobs SET state = 7 WHERE id = 1");
  wait_for_advisory_lock();
  EXPECT_EQ(client.run_query("CLOSE c; TABLE notes"), "C(CLOSE CURSOR) E(40001) Z(E)");
}

TEST_F(CursorTest, FreeLockDoesNotValidateTheFetchedRows) {
  client.run_query(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR TABLE jobs; FETCH c");
  other.run_query("UPDATE jobs SET state = 7 WHERE id = 1");
  client.run_query("SELECT pg_advisory_xact_lock(1)");
  EXPECT_EQ(client.run_query("FETCH c; COMMIT"), "T D(2,0) C(FETCH 1) C(COMMIT) Z(I)");
}

TEST_F(CursorTest, RestartedWriteUsesTheNewCatalog) {
  client.run_query("BEGIN; SELECT 1");
  other.run_query("UPDATE jobs SET state = 7; CREATE TABLE added ()");
  EXPECT_EQ(client.run_query("UPDATE jobs SET state = length(to_regclass('add' || 'ed')::text) "
                             "WHERE id IN (SELECT id FROM jobs WHERE id = 1 FOR UPDATE) "
                             "RETURNING state; COMMIT"),
            "T D(5) C(UPDATE 1) C(COMMIT) Z(I)");
}

TEST_F(CursorTest, LockingSubqueryReturnsTheRowsThatItsOutputHasChanged) {
  other.run_query(
      "INSERT INTO jobs SELECT g, 0 FROM generate_series(3, 600) g;"
      "ALTER TABLE jobs ADD parent int; UPDATE jobs SET parent = greatest(id / 3, 1);"
      "CREATE INDEX ON jobs (parent); ANALYZE jobs");
  EXPECT_EQ(client.run_query("UPDATE jobs SET state = 7 FROM (SELECT id FROM jobs WHERE id < 4 "
                             "FOR UPDATE) s WHERE s.id = parent"),
            "C(UPDATE 11) Z(I)");
  EXPECT_EQ(client.run_query("DELETE FROM jobs WHERE parent IN "
                             "(SELECT id FROM jobs WHERE state >= 0 FOR UPDATE)"),
            "C(DELETE 600) Z(I)");
}

TEST_F(CursorTest, BoundQueryKeepsItsSnapshotBeforeTheFirstQuery) {
  client.run_query("BEGIN");
  client.exchange(make_parse("", "SELECT id FROM jobs") +
                  make_message('B', std::string("p\0\0", 3) + encode_integer(0, 6)) + sync_message);
  other.run_query("DELETE FROM jobs; INSERT INTO jobs VALUES (9)");
  EXPECT_EQ(client.run_query("LOCK notes; FETCH ALL p"),
            "C(LOCK TABLE) T D(1) D(2) C(FETCH 2) Z(T)");
}

TEST_F(CursorTest, StaleReadUnderALockBesideACursorFailsTheCommit) {
  client.run_query("BEGIN; DECLARE c CURSOR FOR TABLE jobs; FETCH c");
  other.run_query("SELECT pg_advisory_xact_lock(1); INSERT INTO notes VALUES (9)");
  client.run_query("SELECT pg_try_advisory_xact_lock(1)");
  EXPECT_EQ(client.run_query("TABLE notes; COMMIT"), "T C(SELECT 0) E(40001) Z(I)");
}

TEST_F(CursorTest, FreeLockDoesNotChangeTheRemainingRows) {
  other.run_query("INSERT INTO notes VALUES (1), (2); CREATE VIEW note_ids AS TABLE notes");
  client.run_query(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR TABLE jobs; FETCH c");
  other.run_query("DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (3, 0)");
  client.run_query("SELECT pg_advisory_xact_lock(1)");
  EXPECT_EQ(client.run_query("FETCH ALL c"), "T D(2,0) C(FETCH 1) Z(T)");
  client.run_query("ROLLBACK; BEGIN");

  const std::string execute = make_message('E', std::string("p\0", 2) + encode_integer(1, 4));
  client.exchange(
      make_parse("", "SELECT (SELECT count(*) FROM note_ids n WHERE n.id = j.id) FROM jobs j") +
      make_message('B', std::string("p\0\0", 3) + encode_integer(0, 6)) + execute + sync_message);
  other.run_query("INSERT INTO notes VALUES (3)");
  client.run_query("LOCK notes");
  EXPECT_THAT(client.exchange(execute + sync_message), testing::StartsWith("D(0) "));
}

TEST_F(CursorTest, SnapshotAdvancesAfterTheCursorIsClosed) {
  client.run_query("BEGIN; DECLARE c CURSOR FOR TABLE jobs; FETCH c");
  other.run_query("INSERT INTO jobs VALUES (3, 0); INSERT INTO notes VALUES (9)");
  client.run_query("SELECT pg_advisory_xact_lock(1); FETCH c; CLOSE c");
  EXPECT_EQ(client.run_query("TABLE notes; COMMIT"), "T D(9) C(SELECT 1) C(COMMIT) Z(I)");
}

TEST_F(CursorTest, SchemaChangeOfATableInUseIsRefused) {
  other.run_query("CREATE INDEX by_state ON jobs (state); CREATE VIEW all_jobs AS TABLE jobs");
  for (const std::string change :
       {"TRUNCATE jobs", "TRUNCATE notes", "DROP TABLE notes", "DROP SCHEMA public CASCADE",
        "ALTER TABLE jobs ADD n int", "CREATE INDEX ON jobs (state)", "DROP INDEX by_state"}) {
    client.run_query("BEGIN; DECLARE c CURSOR FOR SELECT FROM all_jobs, notes; SAVEPOINT s");
    EXPECT_THAT(client.run_query(change), testing::EndsWith("E(55006) Z(E)")) << change;
    EXPECT_THAT(client.run_query("ROLLBACK TO s; DROP VIEW all_jobs; CLOSE c;" + change),
                testing::EndsWith("Z(T)"))
        << change;
    client.run_query("ROLLBACK");
  }
}

TEST_F(CursorTest, CursorListsTheSchemaOfItsDeclaration) {
  client.run_query("BEGIN; DECLARE c CURSOR FOR SELECT FROM pg_class WHERE relname = 'added'");
  EXPECT_EQ(client.run_query("CREATE TABLE added (); FETCH c"),
            "C(CREATE TABLE) T C(FETCH 0) Z(T)");
}

TEST_F(CursorTest, EmptySkippingSearchBesideACursorIsValidated) {
  const std::string search = "SELECT FROM notes FOR UPDATE SKIP LOCKED";
  client.run_query("BEGIN; DECLARE c CURSOR FOR TABLE jobs");
  EXPECT_EQ(client.run_query(search), "T C(SELECT 0) Z(T)");
  other.run_query("INSERT INTO notes VALUES (9)");
  EXPECT_EQ(client.run_query(search), "T E(40001) Z(E)");
}

TEST_F(CursorTest, SavepointRecoversFromTheLockOfAChangedRow) {
  client.run_query("BEGIN; DECLARE c CURSOR FOR TABLE notes; SAVEPOINT s");
  other.run_query("UPDATE jobs SET state = 7 WHERE id = 1");
  EXPECT_EQ(client.run_query("SELECT FROM jobs WHERE id = 1 FOR UPDATE"), "T E(40001) Z(E)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s; DELETE FROM jobs WHERE id = 2; COMMIT"),
            "C(ROLLBACK) C(DELETE 1) C(COMMIT) Z(I)");
}

}  // namespace
}  // namespace quorate::pgwire
