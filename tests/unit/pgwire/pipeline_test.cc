// The statements before one Sync are one transaction, whichever of them changes the schema.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

using testing::EndsWith;

class PipelineTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(other.run_query("CREATE TABLE t (id int PRIMARY KEY, w int);"
                              "INSERT INTO t VALUES (1, 2), (2, 2)"),
              "C(CREATE TABLE) C(INSERT 0 2) Z(I)");
  }

  std::string read_weights() { return other.run_query("SELECT w FROM t ORDER BY id"); }

  TestDatabase node;
  TestClient other{node.engine};
  TestClient client{node.engine};
  const std::string rewrite = make_statement("ALTER TABLE t ALTER w TYPE numeric USING w * 10");
  const std::string insert = make_statement("INSERT INTO t VALUES (3, $1)", {"0.5"});
};

TEST_F(PipelineTest, LaterStatementUsesTheRewrittenColumnAfterAFlush) {
  EXPECT_EQ(client.exchange(rewrite + flush_message), "1 2 C(ALTER TABLE)");
  EXPECT_EQ(client.exchange(insert + sync_message), "1 2 C(INSERT 0 1) Z(I)");
  EXPECT_EQ(read_weights(), "T D(20) D(20) D(0.5) C(SELECT 3) Z(I)");
}

TEST_F(PipelineTest, RerunConvertsEachRowOnce) {
  client.exchange(rewrite + insert);
  other.run_query("CREATE TABLE unrelated ()");
  EXPECT_EQ(client.exchange(sync_message), "1 2 C(ALTER TABLE) 1 2 C(INSERT 0 1) Z(I)");
  EXPECT_EQ(read_weights(), "T D(20) D(20) D(0.5) C(SELECT 3) Z(I)");
}

TEST_F(PipelineTest, ViolationIsTheErrorOfTheSchemaChange) {
  for (const std::string text :
       {"CREATE UNIQUE INDEX ON t (w)", "CREATE UNIQUE INDEX CONCURRENTLY ON t (w)"}) {
    EXPECT_EQ(
        client.exchange(make_statement(text) + make_statement("DELETE FROM t") + sync_message),
        "1 2 E(23505) Z(I)");
  }
  EXPECT_EQ(read_weights(), "T D(2) D(2) C(SELECT 2) Z(I)");
}

TEST_F(PipelineTest, AnyLaterStatementSeesTheCompletedChange) {
  for (const std::string& later :
       {make_query("SELECT u FROM t WHERE u IS NULL"),
        make_statement("BEGIN") + make_statement("SELECT u FROM t WHERE u IS NULL") +
            make_statement("COMMIT") + sync_message,
        make_statement("CREATE UNIQUE INDEX ON t (u)") + sync_message}) {
    const std::string replies = client.exchange(
        make_statement("ALTER TABLE t ADD u uuid DEFAULT gen_random_uuid()") + later);
    EXPECT_THAT(replies, testing::Not(testing::ContainsRegex(R"((D|E)\()")));
    EXPECT_EQ(client.run_query("ALTER TABLE t DROP u"), "C(ALTER TABLE) Z(I)");
  }
}

TEST_F(PipelineTest, ChangeBeforeFlushAndSyncTakesNoTableLock) {
  EXPECT_THAT(client.exchange(rewrite + flush_message), EndsWith("C(ALTER TABLE)"));
  EXPECT_EQ(other.run_query("SELECT count(*) FROM pg_locks"), "T D(0) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.exchange(sync_message), "Z(I)");
  EXPECT_EQ(read_weights(), "T D(20) D(20) C(SELECT 2) Z(I)");
}

TEST_F(PipelineTest, DiscardAllMustBeFirstAndIsNotRolledBack) {
  const std::string discard = make_statement("DISCARD ALL");
  EXPECT_THAT(client.exchange(make_statement("SELECT 1") + discard + sync_message),
              EndsWith("E(25001) Z(I)"));
  client.run_query("SET statement_timeout = '1h'");
  client.exchange(discard + make_statement("SELECT 1 / 0") + sync_message);
  EXPECT_EQ(client.run_query("SHOW statement_timeout"), "T D(0) C(SHOW) Z(I)");
}

TEST_F(PipelineTest, IndexBeforeAnotherStatementIsBuiltBesideWritersAndAtomic) {
  other.run_query(
      "INSERT INTO t SELECT g, g FROM generate_series(3, 40000) g; SET lock_timeout = '1s'");
  const std::string statements =
      make_statement("CREATE INDEX CONCURRENTLY weights ON t (w)") + make_statement("SELECT 1");
  const std::string list_indexes = "SELECT count(*) FROM pg_indexes WHERE tablename = 't'";
  client.exchange(statements + make_statement("SELECT 1 / 0") + sync_message);
  EXPECT_EQ(other.run_query(list_indexes), "T D(1) C(SELECT 1) Z(I)");
  for (const std::string change :
       {"UPDATE t SET w = -1 WHERE id = 1", "CREATE TABLE unrelated ()"}) {
    client.exchange(statements);
    EXPECT_THAT(other.run_query(change), testing::Not(testing::HasSubstr("E(")));
    EXPECT_THAT(client.exchange(sync_message), EndsWith("C(SELECT 1) Z(I)"));
    EXPECT_EQ(other.run_query("SELECT id FROM t WHERE w = -1"), "T D(1) C(SELECT 1) Z(I)");
    EXPECT_EQ(other.run_query(list_indexes), "T D(2) C(SELECT 1) Z(I)");
    other.run_query("DROP INDEX weights");
  }
}

// A drain closes a connection only between requests.
TEST_F(PipelineTest, CloseAndFlushBeginNoRequest) {
  client.exchange(make_message('C', std::string("Ss") + '\0') + flush_message);
  EXPECT_TRUE(client.dispatcher.is_between_requests());
  client.exchange(make_statement("COMMIT") + flush_message);
  EXPECT_FALSE(client.dispatcher.is_between_requests());
}

}  // namespace
}  // namespace quorate::pgwire
