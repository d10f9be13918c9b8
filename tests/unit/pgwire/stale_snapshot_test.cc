// A write on a snapshot that lacks an acknowledged commit, as on a lagging node, answers as it
// would on a current snapshot, or with 40001.

#include <tuple>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;
using testing::Not;

struct StaleCase {
  const char* missed_change;
  const char* statement;
  // Part of the reply on a current snapshot.
  const char* expected_reply;
  // The stale snapshot gives an error or misses a row.
  bool is_negative = true;
};

constexpr const char* insert_row = "INSERT INTO t VALUES (2, 2, 0)";
constexpr const char* change_row = "UPDATE t SET v = 5";

constexpr StaleCase stale_cases[] = {
    {insert_row, "UPDATE t SET v = 1 WHERE id = 2", "C(UPDATE 1)"},
    {insert_row, "UPDATE t SET v = 1 WHERE id IN (1, 2)", "C(UPDATE 2)"},
    {insert_row, "DELETE FROM t WHERE s = 2", "C(DELETE 1)"},
    {insert_row, "SELECT id FROM t WHERE id = 2 FOR UPDATE", "D(2)"},
    {insert_row, "WITH d AS (DELETE FROM t WHERE id = 2 RETURNING 1) SELECT count(*) FROM d",
     "D(1)"},
    {insert_row, "INSERT INTO other VALUES (1, (SELECT v FROM t WHERE id = 2))", "C(INSERT 0 1)"},
    {change_row, "UPDATE t SET v = 6 WHERE id = 1 AND v = 5", "C(UPDATE 1)"},
    {change_row, "UPDATE t SET v = v - 1 WHERE id = 1", "C(UPDATE 1)"},
    {change_row, "UPDATE t SET s = 100 / v WHERE id = 1 RETURNING s", "D(20)"},
    {"DELETE FROM t", "INSERT INTO t VALUES (1, 1, 1) ON CONFLICT DO NOTHING", "C(INSERT 0 1)"},
    {"ALTER TABLE t ALTER v TYPE bigint", "UPDATE t SET v = v + 5000000000", "C(UPDATE 1)"},
    {"ALTER TABLE t ALTER v TYPE bigint", "UPDATE t SET v = 5000000000", "C(UPDATE 1)"},
    {insert_row, "DELETE FROM t", "C(DELETE 2)", false},
    {insert_row,
     "MERGE INTO t USING (SELECT 2 a) x ON s = a WHEN MATCHED THEN DO NOTHING "
     "WHEN NOT MATCHED THEN INSERT VALUES (3, 2, 9)",
     "C(MERGE 0)", false},
    {insert_row, "INSERT INTO t SELECT 3, 2, 0 WHERE NOT EXISTS (SELECT FROM t WHERE s = 2)",
     "C(INSERT 0 0)", false},
    {insert_row, "CREATE TABLE copied AS TABLE t", "C(SELECT 2)", false},
    {change_row, "INSERT INTO other SELECT id, v FROM t RETURNING v", "D(5)", false},
};

struct StaleSnapshotFixture {
  explicit StaleSnapshotFixture(std::string_view level) {
    commit_change(
        "CREATE TABLE t (id int PRIMARY KEY, s int, v int CHECK (v >= 0)); CREATE INDEX ON t (s);"
        "CREATE TABLE other (id int PRIMARY KEY, v int NOT NULL); INSERT INTO t VALUES (1, 1, 0)");
    client.run_query(fmt::format("SET default_transaction_isolation = '{}'", level));
  }

  void commit_change(const std::string& text) {
    EXPECT_THAT(writer.run_query(text), Not(HasSubstr("E(")));
  }

  TestDatabase node;
  TestClient writer{node.engine};
  TestClient client{node.engine};
};

class StaleWriteTest : public testing::TestWithParam<std::tuple<const char*, StaleCase>>,
                       protected StaleSnapshotFixture {
 protected:
  StaleWriteTest() : StaleSnapshotFixture(std::get<0>(GetParam())) {}

  const StaleCase& test_case = std::get<1>(GetParam());
  testing::ScopedTrace trace{__FILE__, __LINE__, test_case.statement};
};

TEST_P(StaleWriteTest, ImplicitTransactionAnswersAsOnACurrentSnapshot) {
  // Bind takes the snapshot.
  client.exchange(make_parse("", test_case.statement) + make_bind("", {}));
  commit_change(test_case.missed_change);
  const std::string reply = client.exchange(make_execute() + sync_message);
  EXPECT_THAT(reply, HasSubstr(test_case.expected_reply));
  EXPECT_THAT(reply, Not(HasSubstr("E(")));
}

TEST_P(StaleWriteTest, BlockReceivesNoStaleNegativeAnswer) {
  client.run_query("BEGIN; SELECT 1");
  if (std::string_view(std::get<0>(GetParam())) == "read committed") {
    commit_change(test_case.missed_change);
    EXPECT_THAT(client.run_query(test_case.statement), HasSubstr(test_case.expected_reply));
    EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
    return;
  }
  commit_change(test_case.missed_change);
  const std::string reply = client.run_query(test_case.statement);
  if (test_case.is_negative) {
    EXPECT_THAT(reply, testing::MatchesRegex(R"((T )?E\(40001\) Z\(E\))"));
  } else {
    EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
  }
}

INSTANTIATE_TEST_SUITE_P(Levels, StaleWriteTest,
                         testing::Combine(testing::Values("serializable", "repeatable read",
                                                          "read committed"),
                                          testing::ValuesIn(stale_cases)));

class RepeatableReadTest : public testing::Test, protected StaleSnapshotFixture {
 protected:
  RepeatableReadTest() : StaleSnapshotFixture("repeatable read") {}
};

TEST_F(RepeatableReadTest, MissingRowIsConfirmedIfNoCommitFollows) {
  for (const std::string& ending :
       {flush_message, make_statement("ROLLBACK"), make_statement("BEGIN")}) {
    client.exchange(make_statement("DELETE FROM t WHERE id = 2"));
    commit_change(insert_row);
    const std::string reply = client.exchange(ending + flush_message);
    EXPECT_THAT(reply, testing::AnyOf(HasSubstr("E(40001)"), HasSubstr("C(DELETE 1)")));
    client.exchange(sync_message + make_query("ROLLBACK"));
    commit_change("DELETE FROM t WHERE id = 2");
  }
}

TEST_F(RepeatableReadTest, ErrorOfParseIsConfirmed) {
  client.run_query("BEGIN; SELECT 1");
  commit_change("ALTER TABLE t ADD note int");
  EXPECT_EQ(client.exchange(make_parse("s", "UPDATE t SET note = 1") + sync_message),
            "E(40001) Z(E)");
}

TEST_F(RepeatableReadTest, TypesThatTheClientHasNotSeenFollowTheCatalog) {
  client.exchange(make_parse("s", "UPDATE t SET v = $1 RETURNING v") + sync_message);
  commit_change("ALTER TABLE t ALTER v TYPE bigint");
  EXPECT_EQ(client.exchange(make_bind("s", {"5000000000"}) + make_execute() + sync_message),
            "2 D(5000000000) C(UPDATE 1) Z(I)");
}

TEST_F(RepeatableReadTest, RetryDoesNotCertifyTheRowsThatItRejects) {
  commit_change(insert_row);
  for (const std::string expected : {"E(40001) Z(I)", "C(COMMIT) Z(I)"}) {
    client.run_query("BEGIN; UPDATE t SET v = 1 WHERE id % 2 = 1");
    commit_change("UPDATE t SET v = v + 1 WHERE id = 2");
    EXPECT_EQ(client.run_query("COMMIT"), expected);
  }
}

TEST_F(RepeatableReadTest, QueryAfterAWriteIsNotCertified) {
  client.run_query("BEGIN; INSERT INTO other VALUES (1, 1); TABLE t");
  commit_change(change_row);
  EXPECT_EQ(client.run_query("INSERT INTO other VALUES (2, 2); COMMIT"),
            "C(INSERT 0 1) C(COMMIT) Z(I)");
}

TEST_F(RepeatableReadTest, QueryThatCallsAWritingFunctionIsCertified) {
  commit_change("CREATE SEQUENCE q");
  client.run_query("BEGIN; SELECT 1");
  commit_change(insert_row);
  EXPECT_THAT(client.run_query("SELECT setval('q', (SELECT max(id) FROM t)); COMMIT"),
              HasSubstr("E(40001)"));
}

TEST_F(RepeatableReadTest, QueryUnderARowLockReflectsThePreviousHolder) {
  const std::string lock = "SELECT FROM t WHERE id = 1 FOR UPDATE;";
  client.run_query("BEGIN; SELECT 1");
  commit_change(lock + "INSERT INTO other VALUES (1, 1)");
  EXPECT_THAT(client.run_query(lock + "SELECT count(*) FROM other; COMMIT"),
              testing::AnyOf(HasSubstr("E(40001)"), HasSubstr("D(1)")));
}

TEST_F(RepeatableReadTest, ExpiryOfALockedRowConflicts) {
  commit_change(
      "CREATE TABLE leases (id int PRIMARY KEY, name text UNIQUE) WITH (ttl = '1 hour');"
      "INSERT INTO leases VALUES (1, 'dock')");
  client.run_query("BEGIN; SELECT id FROM leases WHERE name = 'dock' FOR UPDATE");
  node.database.advance_clock(std::chrono::hours(2));
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
}

// The client loses on a row that its first block only read, and then loses or commits a second one.
class SecondAttemptTest : public RepeatableReadTest {
 protected:
  void SetUp() override { commit_change(insert_row); }

  std::string commit_beside_change(const std::string& statements) {
    client.run_query("BEGIN");
    EXPECT_THAT(client.run_query(statements), Not(HasSubstr("E("))) << statements;
    commit_change("UPDATE t SET v = v + 1 WHERE id = 2");
    return client.run_query("COMMIT");
  }

  const std::string update = "UPDATE t SET v = 1 WHERE id % 2 = 1";
  const std::string aborted = "E(40001) Z(I)";
};

TEST_F(SecondAttemptTest, RetryThroughALiteralTemplateIsRecognizedOnce) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(commit_beside_change(update), aborted);
    EXPECT_EQ(commit_beside_change(update), "C(COMMIT) Z(I)");
  }
}

TEST_F(SecondAttemptTest, AnotherUpdateCertifiesTheRowsThatItRejects) {
  EXPECT_EQ(commit_beside_change(update), aborted);
  EXPECT_EQ(commit_beside_change("UPDATE t SET v = 1 WHERE id % 3 = 1"), aborted);
}

class CertifiedRetryTest : public SecondAttemptTest,
                           public testing::WithParamInterface<const char*> {};

TEST_P(CertifiedRetryTest, RetryCertifiesTheRowsThatItRejects) {
  EXPECT_EQ(commit_beside_change(GetParam()), aborted);
  EXPECT_EQ(commit_beside_change(GetParam()), aborted);
}

INSTANTIATE_TEST_SUITE_P(
    Statements, CertifiedRetryTest,
    testing::Values(
        "SELECT FROM t WHERE id % 2 = 1 AND v >= 0 FOR UPDATE",
        "UPDATE t SET v = 1 WHERE id IN (SELECT id FROM t WHERE id % 2 = 1 AND v >= 0 FOR UPDATE)",
        "WITH d AS (DELETE FROM t WHERE id % 2 = 1) SELECT 1",
        "UPDATE t SET v = 1 WHERE id % 2 = 1; ALTER TABLE t DROP s",
        "ALTER TABLE t ADD w int; TABLE t", "TABLE t; DROP TABLE t"));

TEST_F(RepeatableReadTest, FirstLinearizableAttemptCertifiesTheRowsThatItRejects) {
  client.run_query("SET quorate.read_consistency = linearizable");
  client.exchange(make_statement("UPDATE t SET v = 1 WHERE id > 0"));
  commit_change(insert_row);
  EXPECT_EQ(client.exchange(sync_message), "1 2 C(UPDATE 2) Z(I)");
}

TEST_F(SecondAttemptTest, ImplicitLockDoesNotMoveTheSnapshotUnderASkipLockedRow) {
  commit_change("INSERT INTO other VALUES (1, 0)");
  // After two losses, the next read of the row takes a lock.
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(commit_beside_change("UPDATE t SET s = 5 WHERE id = 2"), aborted);
  }
  client.run_query("BEGIN; SELECT 1");
  commit_change("UPDATE other SET v = 1");
  EXPECT_THAT(client.run_query("SELECT o.id FROM other o, t "
                               "WHERE o.id = 1 AND o.v = 0 AND t.id = o.v + 2 "
                               "FOR UPDATE OF o SKIP LOCKED"),
              Not(HasSubstr("D(")));
}

// The stale snapshot infers `int` for the parameter, and the current one `numeric`.
class StaleTypesTest : public RepeatableReadTest {
 protected:
  void commit_type_change() { commit_change("ALTER TABLE other ALTER v TYPE numeric"); }

  const std::string insert = "INSERT INTO other VALUES (1, $1) RETURNING v::text";
};

TEST_F(StaleTypesTest, BlockOnAStaleSnapshotFixesNoTypes) {
  const std::string requests[] = {
      make_parse("s", insert) + make_message('D', std::string("Ss") + '\0') + sync_message,
      make_parse("t", insert) + make_bind("t", {"1"}) + sync_message,
      make_query("PREPARE u AS " + insert)};
  for (const std::string& request : requests) {
    commit_change("ALTER TABLE other ALTER v TYPE int");
    client.run_query("BEGIN; SELECT 1");
    commit_type_change();
    EXPECT_THAT(client.exchange(request), testing::EndsWith("E(40001) Z(E)"));
    client.run_query("ROLLBACK");
  }
  for (const std::string name : {"s", "t"}) {
    EXPECT_THAT(client.exchange(make_bind(name, {"2.5"}) + make_execute() + make_query("ROLLBACK")),
                HasSubstr("D(2.5)"));
  }
}

TEST_F(StaleTypesTest, ConfirmationIgnoresChangedRowsAndOtherTables) {
  client.run_query("BEGIN; UPDATE t SET v = 1");
  commit_change("UPDATE t SET v = 2; CREATE TABLE unrelated ()");
  EXPECT_EQ(client.run_query("PREPARE u AS " + insert), "C(PREPARE) Z(T)");
}

TEST_F(StaleTypesTest, ErrorOfAParameterIsConfirmed) {
  client.exchange(make_parse("", insert) + make_bind("", {"1"}) + sync_message);
  client.exchange(make_statement("SELECT 1"));
  commit_type_change();
  EXPECT_THAT(client.exchange(make_statement(insert, {"2.5"}) + sync_message),
              testing::EndsWith("D(2.5) C(INSERT 0 1) Z(I)"));
}

TEST_F(StaleTypesTest, RerunDoesNotKeepParametersOfTheOldTypes) {
  commit_change("ALTER TABLE other ALTER v TYPE real");
  const std::string bind = make_bind("", {"1234.56789"});
  client.exchange(make_parse("", insert) + bind + flush_message);
  commit_change("ALTER TABLE other ALTER v TYPE float8");
  EXPECT_EQ(client.exchange(make_execute() + sync_message), "E(40001) Z(I)");
  EXPECT_EQ(client.exchange(bind + make_execute() + sync_message),
            "2 D(1234.56789) C(INSERT 0 1) Z(I)");
}

TEST_F(RepeatableReadTest, ParseAfterALockSeesThePreviousHoldersSchemaChange) {
  client.run_query("BEGIN; SELECT 1");
  commit_change(
      "SELECT pg_advisory_xact_lock(1); CREATE TABLE versions (); ALTER TABLE t ADD w int");
  client.run_query("SELECT pg_advisory_xact_lock(1)");
  EXPECT_EQ(client.exchange(make_statement("SELECT w FROM t, versions") + sync_message),
            "1 2 C(SELECT 0) Z(T)");
}

TEST_F(RepeatableReadTest, IsolationLevelCanBeRaisedAfterLockTable) {
  EXPECT_THAT(client.run_query("BEGIN; LOCK other; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"
                               "SELECT 1"),
              Not(HasSubstr("E(")));
  EXPECT_THAT(writer.run_query("BEGIN; LOCK other NOWAIT"), HasSubstr("E(55P03)"));
  writer.run_query("ROLLBACK");
  client.run_query("TABLE t");
  commit_change(change_row);
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
}

TEST_F(StaleTypesTest, BinaryCopyIsRefusedAfterAnOutdatedDescription) {
  const std::string copy =
      make_query("COPY other FROM STDIN (FORMAT binary)") + make_message('f', std::string(1, '\0'));
  for (const auto& [name, error] :
       {std::pair("", "E(40001) Z(I)"), std::pair("s", "E(0A000) Z(I)")}) {
    commit_change("ALTER TABLE other ALTER v TYPE int");
    client.run_query("BEGIN; SELECT 1");
    commit_change("ALTER TABLE other ALTER v TYPE real");
    client.exchange(make_parse(name, "SELECT * FROM other LIMIT 1") +
                    make_message('D', fmt::format("S{}{}", name, '\0')) + sync_message);
    EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
    EXPECT_EQ(client.exchange(copy), error);
    client.run_query("DEALLOCATE ALL");
    EXPECT_EQ(client.exchange(copy), "G E(57014) Z(I)");
  }
}

TEST_F(StaleTypesTest, BindWithoutExecuteFixesNoTypesOfTheUnnamedStatement) {
  client.exchange(make_statement("SELECT 1"));
  commit_type_change();
  client.exchange(make_parse("", insert) + make_bind("", {"1"}) + sync_message);
  EXPECT_EQ(client.exchange(make_bind("", {"2.5"}) + make_execute() + sync_message),
            "2 D(2.5) C(INSERT 0 1) Z(I)");
}

}  // namespace
}  // namespace quorate::pgwire
