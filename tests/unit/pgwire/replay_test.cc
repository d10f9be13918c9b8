// Each test opens a block, commits a conflicting statement, and then commits the block.

#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

const std::string increment = "UPDATE trailers SET n = n + 1 WHERE id = 1";
const std::string committed = "C(COMMIT) Z(I)";
const std::string aborted = "E(40001) Z(I)";

// The parameter is the isolation level.
class BlockReplayTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    run_successfully(
        winner,
        "CREATE TABLE trailers (id int PRIMARY KEY, n int CHECK (n < 100), weight numeric DEFAULT "
        "0,"
        "  name text DEFAULT 'a', updated_at timestamptz);"
        "CREATE INDEX ON trailers (n);"
        "CREATE TABLE loads (id serial PRIMARY KEY, trailer int REFERENCES trailers, note text);"
        "INSERT INTO trailers VALUES (1, 0), (2, 0)");
    run_successfully(client,
                     "SET quorate.replay_transactions = on;"
                     "SET default_transaction_isolation = '" +
                         GetParam() + "'");
  }

  static std::string run_successfully(TestClient& connection, const std::string& text) {
    std::string replies = connection.run_query(text);
    EXPECT_EQ(replies.find("E("), std::string::npos) << text << ": " << replies;
    return replies;
  }
  std::string commit_block(const std::string& statements,
                           const std::string& concurrent_statement = increment) {
    run_successfully(client, "BEGIN; " + statements);
    run_successfully(winner, concurrent_statement);
    return client.run_query("COMMIT");
  }
  std::string read_row(const std::string& query) {
    const std::string replies = run_successfully(winner, query);
    return replies.substr(4, replies.find(')') - 4);
  }

  TestDatabase node;
  TestClient winner{node.engine};
  TestClient client{node.engine};
};

INSTANTIATE_TEST_SUITE_P(Levels, BlockReplayTest,
                         testing::Values("serializable", "repeatable read", "read committed"));

TEST_P(BlockReplayTest, AnyUpdateWithAnUnchangedResultCommits) {
  int expected_count = 0;
  const std::vector<std::string> blocks = {
      increment,
      increment + " AND n < 50 RETURNING name",
      ("UPDATE trailers SET n = n + 1, weight = weight + 1.25, updated_at = now() WHERE id = 1 "
       "RETURNING updated_at, statement_timestamp()"),
      "INSERT INTO trailers VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = trailers.n + 1",
      "SELECT name FROM trailers WHERE id = 1;" + increment,
      increment + "; SELECT count(*) FROM trailers",
      "INSERT INTO loads (trailer) VALUES (1) RETURNING id;" + increment,
      increment + "; INSERT INTO loads (trailer) VALUES (1) RETURNING id",
      increment +
          " RETURNING random(), gen_random_uuid(), clock_timestamp(), nextval('loads_id_seq')",
      "SAVEPOINT s;" + increment + "; RELEASE s",
      "SELECT FROM trailers WHERE id = 2 FOR UPDATE;" + increment,
      "SELECT pg_advisory_xact_lock(1);" + increment,
      increment + "; SAVEPOINT s; INSERT INTO loads DEFAULT VALUES; ROLLBACK TO s",
      ("SELECT set_config('app.step', '1', true);"
       "UPDATE trailers SET n = n + current_setting('app.step')::int WHERE id = 1;"
       "SET LOCAL app.step = 5")};
  for (const std::string& statements : blocks) {
    EXPECT_EQ(commit_block(statements), committed) << statements;
    expected_count += 2;
    ASSERT_EQ(read_row(fmt::format("SELECT count(*), min(id) FROM trailers WHERE n = {}",
                                   expected_count)),
              "1,1")
        << statements;
  }
  EXPECT_EQ(read_row("SELECT count(*) FROM trailers WHERE n > 0"), "1");
  EXPECT_EQ(read_row("SELECT count(*) FROM loads"), "2");
  EXPECT_EQ(
      read_row("SELECT pg_try_advisory_xact_lock(1) FROM trailers WHERE id = 2 FOR UPDATE NOWAIT"),
      "t");
}

TEST_P(BlockReplayTest, ChangedResultIsAConflict) {
  const std::string read = "SELECT n FROM trailers WHERE id = 1;";
  const std::vector<std::string> blocks = {
      increment + " AND n = 0",
      increment + " RETURNING n",
      increment + ";" + read,
      read + "UPDATE trailers SET n = 50 WHERE id = 1",
      "SELECT sum(n) FROM trailers;" + increment,
      "SAVEPOINT s;" + read + "ROLLBACK TO s;" + increment,
      "SAVEPOINT s;" + increment + " RETURNING n; ROLLBACK TO s;" + increment,
      "DECLARE c CURSOR FOR " + read + "FETCH c;" + increment,
      "COPY trailers TO STDOUT;" + increment};
  for (const std::string& statements : blocks) {
    EXPECT_EQ(commit_block(statements), aborted) << statements;
  }
}

TEST_P(BlockReplayTest, ReadOfAnotherRowIsValidatedAtEveryLevel) {
  EXPECT_EQ(
      commit_block("SELECT n FROM trailers WHERE id = 2;" + increment, "UPDATE trailers SET n = 7"),
      aborted);
  EXPECT_EQ(commit_block("SELECT name FROM trailers WHERE id = 2;" + increment,
                         "UPDATE trailers SET n = 8"),
            committed);
}

TEST_P(BlockReplayTest, ErrorThatTheClientReceivedIsValidated) {
  client.run_query("BEGIN; SAVEPOINT s");
  EXPECT_EQ(client.run_query("SELECT 1 / n FROM trailers WHERE id = 1"), "T E(22012) Z(E)");
  run_successfully(client, "ROLLBACK TO s;" + increment);
  run_successfully(winner, increment);
  EXPECT_EQ(client.run_query("COMMIT"), aborted);
}

TEST_P(BlockReplayTest, ReplayThatFailsOrMeetsASchemaChangeIsAConflict) {
  EXPECT_EQ(commit_block(increment, "ALTER TABLE trailers ADD note text"), aborted);
  EXPECT_EQ(commit_block(increment, "UPDATE trailers SET n = 99"), aborted);
  EXPECT_EQ(commit_block("UPDATE trailers SET n = 0 WHERE id = 1", "DELETE FROM trailers"),
            aborted);
}

TEST_P(BlockReplayTest, DependentStatementStoresTheNewValue) {
  EXPECT_EQ(
      commit_block(increment + "; INSERT INTO loads (note) SELECT n FROM trailers WHERE id = 1"),
      committed);
  EXPECT_EQ(client.run_query("SELECT note FROM loads WHERE id = lastval()"),
            "T D(2) C(SELECT 1) Z(I)");
}

TEST_P(BlockReplayTest, OtherVolatileCallsAreAConflict) {
  EXPECT_EQ(commit_block("UPDATE trailers SET weight = CASE WHEN n = 0 THEN "
                         "nextval('loads_id_seq') END WHERE id = 1"),
            aborted);
  EXPECT_EQ(commit_block("UPDATE trailers SET weight = CASE WHEN n = 2 THEN "
                         "nextval('loads_id_seq') END WHERE id = 1"),
            aborted);
}

TEST_P(BlockReplayTest, ResultThatIsStillBufferedIsReplaced) {
  client.exchange(make_statement("BEGIN") + make_statement(increment + " RETURNING n"));
  run_successfully(winner, increment);
  EXPECT_EQ(client.run_query("COMMIT"), "1 2 C(BEGIN) 1 2 D(2) C(UPDATE 1) " + committed);
}

TEST_P(BlockReplayTest, NegativeAnswerIsConfirmedWithoutTheContendedRow) {
  run_successfully(client, "BEGIN;" + increment);
  run_successfully(winner, increment + "; INSERT INTO loads (id) VALUES (8)");
  EXPECT_EQ(client.run_query("DELETE FROM loads WHERE id = 7"), "C(DELETE 0) Z(T)");
  EXPECT_EQ(client.run_query("DELETE FROM loads WHERE id = 8"), "E(40001) Z(E)");
}

TEST_P(BlockReplayTest, BlockIsNotReplayedByDefault) {
  EXPECT_EQ(client.run_query("SET quorate.merge_increments = on"), "E(42704) Z(I)");
  run_successfully(client, "RESET quorate.replay_transactions");
  if (GetParam() == "read committed") {
    run_successfully(client, "BEGIN;" + increment);
    EXPECT_EQ(winner.run_query("SET lock_timeout = 1;" + increment), "C(SET) E(55P03) Z(I)");
    return;
  }
  EXPECT_EQ(commit_block(increment), aborted);
  EXPECT_EQ(commit_block(increment), aborted);
}

TEST_P(BlockReplayTest, RolledBackStatementThatWroteNothingIsNotReplayed) {
  EXPECT_EQ(commit_block("SAVEPOINT s; WITH d AS (DELETE FROM trailers WHERE id = 3) SELECT 1;"
                         "ROLLBACK TO s",
                         "INSERT INTO trailers VALUES (3, 0)"),
            aborted);
  EXPECT_EQ(read_row("SELECT count(*) FROM trailers"), "3");
}

TEST_P(BlockReplayTest, StatementsAroundARolledBackSavepointAreReplayed) {
  EXPECT_EQ(commit_block(increment + "; SAVEPOINT s; DELETE FROM trailers WHERE id = 2;" +
                         "ROLLBACK TO s;" + increment),
            committed);
  EXPECT_EQ(read_row("SELECT count(*), sum(n) FROM trailers"), "2,3");
}

TEST_P(BlockReplayTest, ReplayChecksConstraintsThatWereMadeImmediate) {
  run_successfully(
      winner,
      "CREATE TABLE lanes (id int PRIMARY KEY); INSERT INTO lanes VALUES (0), (1), (2);"
      "ALTER TABLE trailers ADD FOREIGN KEY (n) REFERENCES lanes INITIALLY DEFERRED");
  const std::string statements =
      "SET CONSTRAINTS ALL IMMEDIATE;" + increment + "; UPDATE trailers SET n = n - 1 WHERE id = 1";
  EXPECT_EQ(commit_block(statements), committed);
  EXPECT_EQ(commit_block(statements), aborted);
}

}  // namespace
}  // namespace quorate::pgwire
