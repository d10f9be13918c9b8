#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "test_database.h"

namespace quorate::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class BindingTest : public testing::Test {
 protected:
  BindingTest() {
    client.run_query(
        "CREATE TABLE parcels (id bigint PRIMARY KEY, label varchar(5), seen_at timestamptz);"
        "INSERT INTO parcels VALUES (1, 'a', '2020-01-01 00:00+00')");
  }

  std::vector<Type> infer_types(std::string_view statement) {
    return client.describe_query(statement).parameter_types;
  }

  TestDatabase database;
  TestClient client{database};
};

TEST_F(BindingTest, InfersParameterTypes) {
  EXPECT_THAT(infer_types("INSERT INTO parcels VALUES ($1, $2, $3)"),
              ElementsAre(types::int8, types::varchar, types::timestamptz));
  EXPECT_THAT(infer_types("INSERT INTO parcels SELECT $1, $2"),
              ElementsAre(types::int8, types::varchar));
  EXPECT_THAT(infer_types("SELECT $1 FROM parcels WHERE id = ANY($2) AND label = $3 LIMIT $4"),
              ElementsAre(types::text, types::int8_array, types::text, types::int8));
  EXPECT_THAT(infer_types("UPDATE parcels SET label = $2 WHERE id IN ($1, $3) AND $4"),
              ElementsAre(types::int8, types::varchar, types::int8, types::boolean));
  EXPECT_THAT(infer_types("SELECT FROM parcels WHERE (id, seen_at) IN (($1, $2), ($3, $4))"),
              ElementsAre(types::int8, types::timestamptz, types::int8, types::timestamptz));
  EXPECT_THAT(infer_types("SELECT $1::int2 + $1, $2 UNION SELECT 1, 2.5"),
              ElementsAre(types::int2, types::numeric));
}

TEST_F(BindingTest, RejectsParametersWithoutType) {
  EXPECT_EQ(client.describe_query("SELECT $2::int").status, "ERROR 42P18");
  EXPECT_EQ(client.describe_query("SELECT $1 IS NULL").status, "ERROR 42P18");
  EXPECT_EQ(client.describe_query("SELECT FROM parcels WHERE $1 IS NULL OR id = $1").status,
            "ERROR 42P08");
}

TEST_F(BindingTest, CachedPlanFollowsTheTimeZone) {
  const std::string_view statement = "SELECT id FROM parcels WHERE seen_at = '2020-01-01 00:00'";
  EXPECT_EQ(client.run_query(statement).status, "SELECT 1");
  client.run_query("SET TIME ZONE 'Asia/Tokyo'");
  EXPECT_EQ(client.run_query(statement).status, "SELECT 0");
}

// PostgreSQL is no oracle here: its index scans miss rows in the skipped hour.
TEST_F(BindingTest, LocalTimeIndexAgreesWithFilterAroundSkippedHour) {
  client.run_query(
      "SET TIME ZONE 'America/New_York'; CREATE TABLE times (at timestamp PRIMARY KEY);"
      "INSERT INTO times SELECT generate_series(timestamp '2021-03-14', '2021-03-15', '10 min')");
  EXPECT_THAT(client
                  .run_query("SELECT DISTINCT (SELECT count(*) FROM times WHERE at >= x) = (SELECT "
                             "count(*) FILTER (WHERE at >= x) FROM times)"
                             " AND (SELECT count(*) FROM times WHERE at <= x) = (SELECT count(*) "
                             "FILTER (WHERE at <= x) FROM times) "
                             "FROM generate_series(timestamptz '2021-03-14 05:00Z', '2021-03-14 "
                             "09:00Z', '5 min') x")
                  .rows,
              ElementsAre("t"));
}

TEST_F(BindingTest, UnsupportedClausesAreNamed) {
  for (const auto& [statement, feature] :
       std::initializer_list<std::pair<const char*, const char*>>{
           {"SELECT * FROM parcels TABLESAMPLE SYSTEM (1)", "TABLESAMPLE"},
           {"SELECT xmin FROM parcels", "xmin"},
           {"SELECT 'a' COLLATE \"de_DE\"", "de_DE"},
           {"DELETE FROM parcels WHERE CURRENT OF c", "CURRENT OF"},
           {"EXPLAIN (FORMAT XML) SELECT 1", "xml"}}) {
    const QueryResult result = client.run_query(statement);
    EXPECT_EQ(result.status, "ERROR 0A000") << statement;
    EXPECT_THAT(result.error_message, HasSubstr(feature));
  }
}

TEST_F(BindingTest, PrivilegesAreCheckedPerExecutionAndViewsUseTheOwner) {
  client.run_query(
      "CREATE ROLE clerk; CREATE VIEW labels AS SELECT label FROM parcels;"
      "GRANT SELECT ON labels TO clerk; GRANT UPDATE ON parcels TO clerk");
  EXPECT_EQ(client.run_query("SELECT id FROM parcels").status, "SELECT 1");
  client.run_query("SET ROLE clerk");
  EXPECT_EQ(client.run_query("SELECT id FROM parcels").status, "ERROR 42501");
  EXPECT_EQ(client.run_query("SELECT * FROM labels").status, "SELECT 1");
  EXPECT_EQ(client.run_query("UPDATE parcels SET label = 'b'").status, "UPDATE 1");
  EXPECT_EQ(client.run_query("UPDATE parcels SET label = 'b' WHERE id = 1").status, "ERROR 42501");
  EXPECT_EQ(client.run_query("UPDATE parcels SET label = 'b' RETURNING *").status, "ERROR 42501");
  EXPECT_EQ(client.run_query("WITH d AS (DELETE FROM parcels) SELECT 1").status, "ERROR 42501");
}

TEST_F(BindingTest, ExplainRunsTheStatementOnlyWithAnalyze) {
  client.run_query("EXPLAIN DELETE FROM parcels");
  EXPECT_THAT(
      client.run_query("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) DELETE FROM parcels")
          .rows,
      ElementsAre("Delete on parcels (actual rows=1 loops=1)",
                  "  ->  Seq Scan on parcels (actual rows=1 loops=1)"));
  EXPECT_THAT(client.run_query("EXPLAIN (ANALYZE, FORMAT JSON) TABLE parcels").rows,
              ElementsAre(HasSubstr("\"Actual Rows\": 0")));
}

}  // namespace
}  // namespace quorate::sql
