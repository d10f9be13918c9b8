// Whatever a table stores is the same for all sessions. A CHECK follows their settings.

#include <gmock/gmock.h>

#include "test_database.h"

namespace quorate::sql {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct DependentExpression {
  std::string setting;
  std::string text;
  // For the test row, under the default settings and under `setting`.
  std::string default_value;
  std::string session_value;
};

class SessionSettingsTest : public testing::TestWithParam<DependentExpression> {
 protected:
  SessionSettingsTest() {
    run_sql(
        "CREATE TABLE t (id int PRIMARY KEY, x float8 DEFAULT pi(),"
        " a timestamptz DEFAULT '2024-03-30 20:00Z', b timestamptz DEFAULT '2024-02-29 20:00Z')");
    run_sql("SET " + GetParam().setting);
  }

  // Replaces {0} with the expression, {1} with its default value and {2} with its session value.
  QueryResult try_sql(const std::string& format) {
    const DependentExpression& expression = GetParam();
    return client.run_query(fmt::format(fmt::runtime(format), expression.text,
                                        expression.default_value, expression.session_value));
  }
  std::vector<std::string> run_sql(const std::string& format) {
    const QueryResult result = try_sql(format);
    EXPECT_EQ(result.error_message, "") << format;
    return result.rows;
  }

  TestDatabase database;
  TestClient client{database};
};

TEST_P(SessionSettingsTest, IndexKeyIsTheSameForAllSessions) {
  run_sql("CREATE UNIQUE INDEX ON t (({0}))");
  run_sql("INSERT INTO t VALUES (1)");
  EXPECT_THAT(run_sql("SELECT id FROM t WHERE {0} = '{2}'"), ElementsAre("1"));
  EXPECT_THAT(run_sql("SELECT id FROM t WHERE {0} = '{1}'"), IsEmpty());
  run_sql("RESET ALL");
  EXPECT_EQ(try_sql("INSERT INTO t VALUES (2)").status, "ERROR 23505");
  EXPECT_EQ(try_sql("INSERT INTO t VALUES (2) ON CONFLICT (({0})) DO NOTHING").status,
            "INSERT 0 0");
  run_sql("DELETE FROM t");
  run_sql("SET " + GetParam().setting);
  run_sql("INSERT INTO t VALUES (3)");
}

TEST_P(SessionSettingsTest, IndexPredicateIsTheSameForAllSessions) {
  run_sql("INSERT INTO t VALUES (1)");
  run_sql("CREATE UNIQUE INDEX ON t (x) WHERE {0} = '{1}'");
  run_sql("CREATE INDEX ON t (a) WHERE {0} = '{2}'");
  EXPECT_EQ(try_sql("INSERT INTO t VALUES (2)").status, "ERROR 23505");
  run_sql("PREPARE find AS SELECT id FROM t WHERE a = '2024-03-30 20:00Z' AND {0} = '{2}'");
  EXPECT_THAT(run_sql("EXECUTE find"), ElementsAre("1"));
}

TEST_P(SessionSettingsTest, CheckFollowsTheSettings) {
  run_sql("INSERT INTO t VALUES (1)");
  EXPECT_EQ(try_sql("ALTER TABLE t ADD CHECK ({0} = '{1}')").status, "ERROR 23514");
  run_sql("ALTER TABLE t ADD CHECK ({0} = '{2}')");
  run_sql("INSERT INTO t VALUES (2)");
  run_sql("RESET ALL");
  EXPECT_EQ(try_sql("INSERT INTO t VALUES (3)").status, "ERROR 23514");
}

TEST_P(SessionSettingsTest, GeneratedValueIsTheSameForAllSessions) {
  run_sql("INSERT INTO t VALUES (1)");
  run_sql("ALTER TABLE t ADD online bool GENERATED ALWAYS AS ({0} = '{1}') STORED");
  run_sql("BEGIN; ALTER TABLE t ADD offline bool GENERATED ALWAYS AS ({0} = '{1}') STORED; COMMIT");
  run_sql("INSERT INTO t VALUES (2)");
  EXPECT_THAT(run_sql("SELECT online, offline FROM t"), ElementsAre("t|t", "t|t"));
}

TEST_P(SessionSettingsTest, LiteralDefaultKeepsAllDigits) {
  run_sql("ALTER TABLE t ALTER x SET DEFAULT '1.23456789'");
  EXPECT_THAT(run_sql("INSERT INTO t VALUES (1) RETURNING x = 1.23456789"), ElementsAre("t"));
}

TEST_P(SessionSettingsTest, CachedPlanFollowsTheSettings) {
  const std::string query =
      "SELECT pi()::text, age('2024-03-30 20:00Z'::timestamptz, '2024-02-29 20:00Z')";
  const std::vector<std::string> session_rows = run_sql(query);
  run_sql("RESET ALL");
  EXPECT_THAT(run_sql(query), ElementsAre("3.141592653589793|1 mon 1 day"));
  EXPECT_NE(run_sql(query), session_rows);
}

INSTANTIATE_TEST_SUITE_P(Settings, SessionSettingsTest,
                         testing::Values(DependentExpression{"extra_float_digits = -12", "x::text",
                                                             "3.141592653589793", "3.14"},
                                         DependentExpression{"extra_float_digits = -12",
                                                             "x || ' kg'", "3.141592653589793 kg",
                                                             "3.14 kg"},
                                         DependentExpression{"TimeZone = 'Asia/Tokyo'", "age(a, b)",
                                                             "1 mon 1 day", "30 days"}));

TEST(SearchPathTest, NamesInDefinitionsAreResolvedOnce) {
  TestDatabase database;
  TestClient client(database);
  ASSERT_EQ(
      client
          .run_query("CREATE TYPE color AS ENUM ('red'); CREATE TABLE other ();"
                     "CREATE TABLE t (c color[] CHECK (c <> '{}'::_color), r regclass CHECK "
                     "(r <> ALL ('{other}'::regclass[])), y regtype CHECK (y <> 'color'::regtype))")
          .error_message,
      "");
  client.run_query("SET search_path = ''");
  EXPECT_EQ(client.run_query("INSERT INTO public.t (c) VALUES ('{red}')").status, "INSERT 0 1");
  EXPECT_EQ(client.run_query("INSERT INTO public.t (r) VALUES ('public.other')").status,
            "ERROR 23514");
}

}  // namespace
}  // namespace quorate::sql
