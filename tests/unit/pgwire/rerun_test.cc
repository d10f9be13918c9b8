// Each test opens an implicit transaction without its Sync, commits a conflicting one, then syncs.

#include <thread>

#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

const std::string increment = "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n";

class RerunTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(winner.run_query("CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n >= 0));"
                               "CREATE TABLE events (id serial PRIMARY KEY, name text UNIQUE);"
                               "INSERT INTO counters VALUES (1, 1), (2, 1)"),
              "C(CREATE TABLE) C(CREATE TABLE) C(INSERT 0 2) Z(I)");
  }

  void commit_winner(const std::string& text) {
    ASSERT_EQ(winner.run_query(text).find("E("), std::string::npos);
  }
  // Returns the replies to `text`, which runs in a transaction whose first attempt loses.
  std::string run_losing_query(const std::string& text) {
    const std::string prefix = "1 2 C(UPDATE 1) ";
    client.exchange(make_statement("UPDATE counters SET n = n + 1 WHERE id = 1"));
    commit_winner(increment);
    const std::string replies = client.run_query(text);
    return replies.starts_with(prefix) ? replies.substr(prefix.size()) : replies;
  }
  std::string read_counter() { return winner.run_query("SELECT n FROM counters WHERE id = 1"); }
  std::uint64_t get_sequencer_rerun_count() {
    return node.database.get_transaction_manager().get_statistics().replay_count;
  }

  TestDatabase node;
  TestClient winner{node.engine};
  TestClient client{node.engine};
};

TEST_F(RerunTest, ReturnsTheResultsOfTheSequencersRun) {
  ASSERT_EQ(client.exchange(make_statement(increment) +
                            make_statement("SELECT n + $1 FROM counters WHERE id = 1", {"100"})),
            "");
  commit_winner("UPDATE counters SET n = 10");
  EXPECT_EQ(client.exchange(sync_message), "1 2 D(11) C(UPDATE 1) 1 2 D(111) C(SELECT 1) Z(I)");
  EXPECT_EQ(get_sequencer_rerun_count(), 1);
  EXPECT_EQ(read_counter(), "T D(11) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, KeepsTheRowLimit) {
  client.exchange(make_statement("UPDATE counters SET n = n + 1 RETURNING n", {}, 1));
  commit_winner("UPDATE counters SET n = 10");
  EXPECT_EQ(client.exchange(sync_message), "1 2 D(11) s Z(I)");
  EXPECT_EQ(winner.run_query("SELECT sum(n) FROM counters"), "T D(22) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, ErrorOfTheRerunSkipsLaterMessages) {
  client.exchange(make_statement("INSERT INTO counters VALUES (3, 0)") +
                  make_statement("UPDATE counters SET n = n - 1 WHERE id = 1") +
                  make_parse("later", "SELECT 1") + make_statement("SELECT 2"));
  commit_winner("UPDATE counters SET n = 0 WHERE id = 1");
  EXPECT_EQ(client.exchange(sync_message), "1 2 C(INSERT 0 1) 1 2 E(23514) Z(I)");
  EXPECT_EQ(client.exchange(make_parse("later", "SELECT 1") + sync_message), "1 Z(I)");
  EXPECT_EQ(winner.run_query("SELECT count(*) FROM counters"), "T D(2) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, SequencerUsesTheSessionsRoleAndSettings) {
  commit_winner("CREATE ROLE scanner; GRANT ALL ON counters TO scanner");
  client.run_query("SET ROLE scanner; SET TIME ZONE 'Asia/Tokyo'; SET app.depot = 'east'");
  client.exchange(make_statement(increment + ", current_user, current_setting('app.depot'), "
                                             "'2020-01-01 00:00Z'::timestamptz::text"));
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message),
            "1 2 D(3,scanner,east,2020-01-01 09:00:00+09) C(UPDATE 1) Z(I)");
  EXPECT_EQ(get_sequencer_rerun_count(), 1);
}

TEST_F(RerunTest, LastValueNamesTheRowThatTheRerunInserted) {
  client.exchange(make_statement("INSERT INTO events (name) VALUES ('a')") +
                  make_statement(increment));
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message), "1 2 C(INSERT 0 1) 1 2 D(3) C(UPDATE 1) Z(I)");
  EXPECT_EQ(client.run_query("SELECT id = lastval() FROM events"), "T D(t) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, RerunStartsFromTheSequenceValuesOfTheFirstAttempt) {
  client.run_query("CREATE SEQUENCE other START 500; SELECT nextval('events_id_seq')");
  EXPECT_EQ(run_losing_query("UPDATE counters SET n = lastval() + 10 WHERE id = 2 RETURNING n;"
                             "SELECT nextval('other') >= 500"),
            "T D(11) C(UPDATE 1) T D(t) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, RerunEvaluatesExecuteArgumentsAgain) {
  client.run_query("PREPARE store(int) AS UPDATE counters SET n = $1 WHERE id = 2");
  EXPECT_EQ(run_losing_query("INSERT INTO events DEFAULT VALUES; EXECUTE store(lastval())"),
            "C(INSERT 0 1) C(UPDATE 1) Z(I)");
  EXPECT_EQ(client.run_query("SELECT n = e.id FROM counters c, events e WHERE c.id = 2"),
            "T D(t) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, RerunContinuesTheSeededRandomSequence) {
  client.run_query("SELECT setseed(0.5)");
  const std::string first_expected = client.run_query("SELECT random()");
  const std::string second_expected = client.run_query("SELECT random()");
  client.run_query("SELECT setseed(0.5)");
  EXPECT_EQ(run_losing_query("SELECT random()"), first_expected);
  EXPECT_EQ(client.run_query("SELECT random()"), second_expected);
}

TEST_F(RerunTest, RerunStartsFromTheSettingsOfTheFirstAttempt) {
  client.run_query("SET app.trace = 'a'");
  EXPECT_EQ(run_losing_query(
                "SELECT set_config('app.trace', current_setting('app.trace') || 'b', false)"),
            "T D(ab) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, RerunDoesNotRepeatAnEarlierTransactionOfTheSameQuery) {
  // setval() restarts its transaction on a linearizable snapshot.
  client.exchange(make_statement(increment));
  EXPECT_EQ(client.run_query("COMMIT; " + increment + "; SELECT setval('events_id_seq', 5)"),
            "1 2 D(2) C(UPDATE 1) N(25P01) C(COMMIT) T D(3) C(UPDATE 1) T D(5) C(SELECT 1) Z(I)");
  EXPECT_EQ(node.engine.get_statistics().local_rerun_count, 1);
  client.run_query("BEGIN");
  EXPECT_EQ(client.run_query(increment + "; COMMIT; SELECT setval('events_id_seq', 6)"),
            "T D(4) C(UPDATE 1) C(COMMIT) T D(6) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.run_query("SELECT 1; SELECT 2"), "T D(1) C(SELECT 1) T D(2) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, SetvalTakesEffectOnce) {
  client.run_query("SELECT setval('events_id_seq', 100)");
  client.exchange(
      make_statement("SELECT setval('events_id_seq', last_value + 10) FROM events_id_seq") +
      make_statement(increment));
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message),
            "1 2 D(110) C(SELECT 1) 1 2 D(2) C(UPDATE 1) E(40001) Z(I)");
  EXPECT_EQ(client.run_query("SELECT nextval('events_id_seq')"), "T D(111) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, SetvalDoesNotStoreAValueFromStaleRows) {
  client.run_query("SELECT setval('events_id_seq', 100)");
  client.run_query("BEGIN; SELECT 1");
  commit_winner("UPDATE counters SET n = 100");
  EXPECT_EQ(client.run_query("SELECT setval('events_id_seq', max(n)) FROM counters"),
            "T E(40001) Z(E)");
  EXPECT_EQ(winner.run_query("SELECT nextval('events_id_seq')"), "T D(101) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, SnapshotFromBeforeASequenceRestartDrawsNoValue) {
  commit_winner("SELECT nextval('events_id_seq')");
  client.run_query("BEGIN; SELECT 1");
  commit_winner("ALTER SEQUENCE events_id_seq RESTART WITH 1000");
  EXPECT_EQ(client.run_query("SELECT nextval('events_id_seq')"), "T E(40001) Z(E)");
}

TEST_F(RerunTest, NextvalFromAnAbandonedBlockIsNotReturned) {
  commit_winner("SELECT nextval('events_id_seq') FROM generate_series(1, 3)");
  client.exchange(make_statement("SELECT 1"));
  commit_winner("ALTER SEQUENCE events_id_seq RESTART WITH 1000");
  EXPECT_EQ(client.run_query("SELECT nextval('events_id_seq')"),
            "1 2 D(1) C(SELECT 1) T D(1000) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, RerunDescribesTheResultAgainAfterASchemaChange) {
  client.exchange(make_statement("SELECT 1"));
  commit_winner("ALTER TABLE counters ADD note text DEFAULT 'new'");
  EXPECT_EQ(client.run_query("UPDATE counters SET n = 5 WHERE id = 1 RETURNING *"),
            "1 2 D(1) C(SELECT 1) T D(1,5,new) C(UPDATE 1) Z(I)");
}

TEST_F(RerunTest, DiscardedAttemptDoesNotFixTheTypesOfAnEarlierPreparedStatement) {
  client.exchange(make_parse("update", "UPDATE counters SET n = 5 WHERE id = 1 RETURNING *") +
                  sync_message);
  client.exchange(make_bind("update", {}) + make_execute());
  commit_winner("ALTER TABLE counters ADD note text DEFAULT 'new'");
  EXPECT_EQ(client.exchange(sync_message), "2 D(1,5,new) C(UPDATE 1) Z(I)");
}

TEST_F(RerunTest, RerunDecodesParametersWithTheNewCatalog) {
  commit_winner("CREATE TYPE state AS ENUM ('a', 'b'); ALTER TABLE counters ADD s state");
  client.exchange(make_statement("UPDATE counters SET s = $1 WHERE id = 1 RETURNING s", {"a"}));
  commit_winner(
      "ALTER TYPE state RENAME VALUE 'a' TO 'old';"
      "ALTER TYPE state RENAME VALUE 'b' TO 'a';" +
      increment);
  EXPECT_EQ(client.exchange(sync_message), "1 2 D(a) C(UPDATE 1) Z(I)");
}

TEST_F(RerunTest, FlushBeforeTheFirstQueryAllowsARerun) {
  EXPECT_EQ(client.exchange(make_parse("", increment) + make_bind("", {}) + flush_message), "1 2");
  client.exchange(make_execute());
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message), "D(3) C(UPDATE 1) Z(I)");
}

TEST_F(RerunTest, StatementThatNeedsItsSessionRunsLocally) {
  client.exchange(make_statement(increment + ", pg_backend_pid() > 0"));
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message), "1 2 D(3,t) C(UPDATE 1) Z(I)");
  EXPECT_EQ(node.engine.get_statistics().local_rerun_count, 1);
  EXPECT_EQ(get_sequencer_rerun_count(), 0);
}

TEST_F(RerunTest, LoserThatFailsOrWritesNothingEndsAtItsRejection) {
  TransactionManager& manager = node.database.get_transaction_manager();
  const auto expect_outcome = [&](const std::string& statement, const std::string& expected) {
    client.exchange(make_statement(statement));
    commit_winner(statement);
    const SequenceNumber winner_entry = manager.begin().get_snapshot_sequence_number();
    EXPECT_EQ(client.exchange(sync_message), expected);
    EXPECT_EQ(manager.begin().get_snapshot_sequence_number(), winner_entry + 1);
  };
  expect_outcome("INSERT INTO counters VALUES (3, 0)", "1 2 E(23505) Z(I)");
  expect_outcome("INSERT INTO counters VALUES (4, 0) ON CONFLICT DO NOTHING",
                 "1 2 C(INSERT 0 0) Z(I)");
}

TEST_F(RerunTest, ErrorOfTheSequencersRunIsReported) {
  client.exchange(make_statement(increment));
  commit_winner(increment);
  client.exchange(sync_message);
  // The key is hot now, unless the machine stalled, so this is forwarded without a local commit.
  client.exchange(make_statement("UPDATE counters SET n = n - 1 WHERE id = 1") +
                  make_statement("SELECT 2"));
  commit_winner("UPDATE counters SET n = 0 WHERE id = 1");
  EXPECT_EQ(client.exchange(sync_message), "1 2 E(23514) Z(I)");
}

TEST_F(RerunTest, RerunSeesASchemaChange) {
  client.exchange(make_statement("INSERT INTO counters VALUES (3, 1)"));
  commit_winner("UPDATE counters SET n = id; CREATE UNIQUE INDEX ON counters (n)");
  EXPECT_EQ(client.exchange(sync_message), "1 2 E(23505) Z(I)");
}

TEST_F(RerunTest, ConcurrentSchemaChangesBothCommit) {
  client.exchange(make_statement("CREATE TABLE first (id int)"));
  commit_winner("CREATE TABLE second (id int)");
  EXPECT_EQ(client.exchange(sync_message), "1 2 C(CREATE TABLE) Z(I)");
  EXPECT_EQ(client.run_query("SELECT 1 FROM first, second"), "T C(SELECT 0) Z(I)");
}

TEST_F(RerunTest, WriteThatChangedNothingIsCertified) {
  client.exchange(make_statement("UPDATE counters SET n = 7 WHERE id = 3"));
  commit_winner("INSERT INTO counters VALUES (3, 0)");
  EXPECT_EQ(client.exchange(sync_message), "1 2 C(UPDATE 1) Z(I)");
}

TEST_F(RerunTest, StaleViolationIsNotReported) {
  client.exchange(make_statement(increment));
  commit_winner("DELETE FROM counters WHERE id = 2");
  EXPECT_EQ(client.exchange(make_statement("INSERT INTO counters VALUES (2, 5)") + sync_message),
            "1 2 D(2) C(UPDATE 1) 1 2 C(INSERT 0 1) Z(I)");
  EXPECT_EQ(read_counter(), "T D(2) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, StaleViolationInABlockIsAConflictThatASavepointUndoes) {
  client.run_query("BEGIN; SELECT 1 FROM events; SAVEPOINT s");
  commit_winner("DELETE FROM counters WHERE id = 2");
  EXPECT_EQ(client.run_query("INSERT INTO counters VALUES (2, 5)"), "E(40001) Z(E)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s; COMMIT"), "C(ROLLBACK) C(COMMIT) Z(I)");
}

TEST_F(RerunTest, SavepointDoesNotUndoAStaleReadThatTheClientReceived) {
  client.run_query("BEGIN; SAVEPOINT s; SELECT * FROM counters WHERE id = 2");
  commit_winner("DELETE FROM counters WHERE id = 2");
  EXPECT_EQ(client.run_query("INSERT INTO counters VALUES (2, 5)"), "E(40001) Z(E)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s; INSERT INTO counters VALUES (3, 5); COMMIT"),
            "C(ROLLBACK) C(INSERT 0 1) E(40001) Z(I)");
}

TEST_F(RerunTest, FlushedResultsAreNeverReplaced) {
  EXPECT_EQ(client.exchange(make_statement(increment) + flush_message), "1 2 D(2) C(UPDATE 1)");
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message), "E(40001) Z(I)");
  EXPECT_EQ(read_counter(), "T D(2) C(SELECT 1) Z(I)");
}

TEST_F(RerunTest, SettingDisablesReruns) {
  client.run_query("SET quorate.retry_implicit_transactions = off");
  client.exchange(make_statement(increment));
  commit_winner(increment);
  EXPECT_EQ(client.exchange(sync_message), "1 2 D(2) C(UPDATE 1) E(40001) Z(I)");
}

TEST_F(RerunTest, BlockIsNeverRunAgain) {
  client.exchange(make_statement(increment) + make_statement("BEGIN"));
  commit_winner(increment);
  EXPECT_EQ(client.exchange(make_statement("COMMIT") + sync_message),
            "1 2 D(2) C(UPDATE 1) 1 2 C(BEGIN) 1 2 E(40001) Z(I)");
  EXPECT_EQ(get_sequencer_rerun_count(), 0);
}

TEST_F(RerunTest, ConcurrentIncrementsReturnEveryValueOnce) {
  constexpr int thread_count = 4;
  constexpr int increment_count = 250;
  std::vector<std::string> replies(thread_count * increment_count);
  std::vector<std::string> expected;
  {
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (int thread_index = 0; thread_index < thread_count; ++thread_index) {
      threads.emplace_back([&, thread_index] {
        TestClient own_client(node.engine);
        for (int index = 0; index < increment_count; ++index) {
          replies[thread_index * increment_count + index] = own_client.run_query(increment);
        }
      });
    }
  }
  while (expected.size() < replies.size()) {
    expected.push_back(fmt::format("T D({}) C(UPDATE 1) Z(I)", expected.size() + 2));
  }
  std::ranges::sort(replies);
  std::ranges::sort(expected);
  EXPECT_EQ(replies, expected);
}

TEST_F(RerunTest, RerunAfterCopyRunsTheOriginalQuery) {
  commit_winner("CREATE SEQUENCE numbers");
  // setval() restarts its transaction once.
  const std::string query =
      make_query("COPY events (name) FROM STDIN; COMMIT; SELECT setval('numbers', 5)");
  // The data arrives after the query has been read. It fits the reader's buffer, or exceeds it.
  client.stream.max_read_size = query.size();
  for (const std::size_t data_size : {100, 5000}) {
    EXPECT_EQ(
        client.exchange(query + make_message('d', std::string(data_size, 'x')) + make_message('c')),
        "G C(COPY 1) N(25P01) C(COMMIT) T D(5) C(SELECT 1) Z(I)");
  }
}

TEST_F(RerunTest, SetvalThatAStaleSnapshotSkipsRunsAgain) {
  const std::string text = "SELECT setval('events_id_seq', max(id)) FROM events";
  TestClient block{node.engine};
  block.run_query("BEGIN; SELECT 1");
  client.exchange(make_parse("", text) + make_bind("", {}));
  commit_winner("INSERT INTO events VALUES (7)");
  EXPECT_EQ(client.exchange(make_execute() + sync_message), "1 2 D(7) C(SELECT 1) Z(I)");
  EXPECT_EQ(block.run_query(text), "T D(NULL) E(40001) Z(E)");
}

TEST_F(RerunTest, OwnSetvalIsNoConflictButHidesNoOther) {
  const std::string insert = "INSERT INTO events DEFAULT VALUES;";
  const std::string set_value = "SELECT setval('events_id_seq', max(id) + 9) FROM events;";
  const std::string replies =
      client.run_query("BEGIN;" + insert + set_value + insert + set_value + insert +
                       "INSERT INTO events SELECT generate_series(-3000, -1); COMMIT");
  EXPECT_TRUE(replies.ends_with("C(COMMIT) Z(I)")) << replies;
  client.run_query("BEGIN;" + insert);
  commit_winner("SELECT setval('events_id_seq', 1)");
  EXPECT_EQ(client.run_query(set_value), "T E(40001) Z(E)");
}

TEST_F(RerunTest, OlderSnapshotReadsThePositionOfARestartedSequence) {
  commit_winner("INSERT INTO events DEFAULT VALUES");
  client.run_query("BEGIN READ ONLY; SELECT 1");
  commit_winner("TRUNCATE events RESTART IDENTITY");
  EXPECT_EQ(client.run_query("SELECT is_called, s.last_value FROM events_id_seq, pg_sequences s"),
            "T D(t,1) C(SELECT 1) Z(T)");
}

TEST_F(RerunTest, ConcurrentAutocommitSetvalsSucceed) {
  const auto advance_sequence = [](TestClient& connection) {
    for (int index = 0; index < 200; ++index) {
      const std::string replies =
          connection.run_query("SELECT setval('events_id_seq', nextval('events_id_seq') + 10)");
      ASSERT_EQ(replies.find("E("), std::string::npos) << replies;
    }
  };
  const std::jthread other([&] { advance_sequence(winner); });
  advance_sequence(client);
}

TEST_F(RerunTest, RetryAfterAnotherSetvalTakesNoImplicitLock) {
  for (int index = 0; index < 3; ++index) {
    client.run_query("BEGIN; SELECT nextval('events_id_seq')");
    ASSERT_EQ(winner.run_query("SELECT FROM pg_locks"), "T C(SELECT 0) Z(I)");
    commit_winner("SELECT setval('events_id_seq', 100)");
    EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
  }
}

}  // namespace
}  // namespace quorate::pgwire
