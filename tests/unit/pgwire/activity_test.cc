#include <gmock/gmock.h>

#include "sql/session/monitoring/statement_statistics.h"
#include "test_client.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;

TEST(NormalizeQueryTest, ReplacesConstantsAndKeepsNamesAndParameters) {
  EXPECT_EQ(sql::normalize_query(" SELECT c1, \"a 1\",\n 1.5 /* 'x */, 'it''s', E'\\'', $2, "
                                 "$q$'$q$ -- 7\n FROM t2;"),
            "SELECT c1, \"a 1\", $3 , $4, $5, $2, $6 FROM t2");
  EXPECT_EQ(sql::normalize_query("SELECT '" + std::string(10'000, 'x') + "'"), "SELECT $1");
}

class ActivityTest : public testing::Test {
 protected:
  TestDatabase node{{.get_node_index = [] { return 3; }}};
  TestClient client{node.engine};
};

TEST_F(ActivityTest, StatementsAreGroupedByRoleAndNormalizedText) {
  client.run_query("CREATE USER clerk PASSWORD 'secret'");
  TestClient clerk(node.engine, "clerk");
  clerk.run_query("SELECT generate_series(1, 2)");
  clerk.exchange(make_statement("SELECT  generate_series(1, 5);") + sync_message);
  clerk.run_query("SELECT 1 / 0");
  EXPECT_EQ(clerk.run_query("SELECT query, calls, rows, total_exec_time >= max_exec_time "
                            "FROM pg_stat_statements"),
            "T D(SELECT generate_series($1, $2),2,7,t) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.run_query("SELECT query FROM pg_stat_statements WHERE userid = 10"),
            "T D(CREATE ROLE <redacted>) C(SELECT 1) Z(I)");
  EXPECT_THAT(clerk.run_query("SELECT pg_stat_statements_reset()"), HasSubstr("E(42501)"));
  client.run_query("SELECT pg_stat_statements_reset()");
  EXPECT_EQ(clerk.run_query("TABLE pg_stat_statements"), "T C(SELECT 0) Z(I)");
}

TEST_F(ActivityTest, StatementStatisticsAreBounded) {
  for (std::size_t index = 0; index <= sql::StatementStatistics::max_entry_count; ++index) {
    client.run_query(fmt::format("SELECT 1 AS c{}", index));
  }
  EXPECT_THAT(client.run_query("SELECT count(*) FROM pg_stat_statements"), HasSubstr("D(751)"));
}

TEST_F(ActivityTest, IdleTransactionShowsItsWaitAndItsSnapshot) {
  TestClient idle(node.engine);
  idle.run_query("BEGIN");
  EXPECT_EQ(node.engine.get_statistics().oldest_snapshot_time, std::nullopt);
  idle.run_query("SELECT 1");
  EXPECT_NE(node.engine.get_statistics().oldest_snapshot_time, std::nullopt);
  EXPECT_EQ(client.run_query("SELECT pid, wait_event_type, wait_event, state_change >= query_start "
                             "FROM pg_stat_activity"),
            "T D(30000001,NULL,NULL,t) D(30000002,Client,ClientRead,t) C(SELECT 2) Z(I)");
  idle.run_query("COMMIT");
  EXPECT_EQ(node.engine.get_statistics().oldest_snapshot_time, std::nullopt);
}

}  // namespace
}  // namespace quorate::pgwire
