#include <gmock/gmock.h>

#include "sql/catalog/standalone_context.h"
#include "sql/parser/parser.h"
#include "sql/planner/plan_body.h"
#include "sql/schema_change/node_schema_service.h"
#include "test_database.h"

namespace quorate::sql {
namespace {

using PlanPointer = std::shared_ptr<const Plan>;

class PlanVariantTest : public testing::Test {
 protected:
  PlanVariantTest() {
    EXPECT_EQ(
        client
            .run_query(
                "CREATE TABLE t (id int PRIMARY KEY, k int, v int);"
                "CREATE INDEX ON t (k); CREATE INDEX ON t (v) WHERE k = 7;"
                "CREATE TABLE events (id int, number int, v int, PRIMARY KEY (id, number));"
                "INSERT INTO t SELECT i, i % 2 * (i % 500), i FROM generate_series(1, 4000) i")
            .error_message,
        "");
    client.run_query("ANALYZE");
    transaction_.emplace(database.get_transaction_manager().begin({}));
    standalone_.context.transaction = &*transaction_;
    standalone_.context.search_path = search_path_;
    standalone_.session.refresh_catalog();
  }

  PlanPointer plan_statement(std::string_view text) {
    return create_plan(*parse_statements(text).at(0).node, standalone_.context,
                       {.statement_text = text});
  }
  PlanPointer select_variant(const PlanPointer& plan, std::int64_t parameter) {
    return select_plan_variant(plan, std::array{Value::from_integer(parameter)},
                               standalone_.context);
  }

  TestDatabase database;
  TestClient client{database};

 private:
  std::vector<std::string> search_path_{"public"};
  std::optional<Transaction> transaction_;
  StandaloneContext standalone_{database.get_engine().get_schema_service(), {}};
};

TEST_F(PlanVariantTest, StatementsByKeyAssumeNothing) {
  for (const char* text :
       {"UPDATE t SET v = v + 1 WHERE id = $1 AND k = $2", "SELECT * FROM t WHERE id = $1",
        "INSERT INTO t VALUES ($1) ON CONFLICT DO NOTHING",
        "SELECT * FROM events WHERE id = $1 ORDER BY v DESC LIMIT 10"}) {
    EXPECT_TRUE(plan_statement(text)->body->assumptions.empty()) << text;
  }
}

TEST_F(PlanVariantTest, SimilarValuesShareAPlan) {
  const PlanPointer plan = plan_statement("SELECT * FROM t WHERE k = $1");
  EXPECT_EQ(select_variant(plan, 11), select_variant(plan, 13));
  EXPECT_NE(select_variant(plan, 11), select_variant(plan, 0));
  EXPECT_EQ(select_variant(plan, 0), select_variant(plan, 0));
}

TEST_F(PlanVariantTest, NewStatisticsReplaceThePlan) {
  const PlanPointer plan = plan_statement("SELECT * FROM t WHERE k = $1");
  const PlanPointer variant = select_variant(plan, 0);
  client.run_query("ANALYZE t");
  EXPECT_NE(select_variant(plan, 0), variant);
}

TEST_F(PlanVariantTest, PlanThatNeedsItsValuesIsNotUsedForOthers) {
  client.run_query(
      "PREPARE partial AS SELECT min(v) FROM t WHERE k = $1;"
      "PREPARE optional (int) AS SELECT count(*) FROM t WHERE $1 IS NULL OR k = $1");
  for (const auto& [call, expected_row] : {std::pair("partial(7)", "7"),
                                           {"partial(9)", "9"},
                                           {"optional(NULL)", "4000"},
                                           {"optional(9)", "8"},
                                           {"optional(NULL)", "4000"}}) {
    EXPECT_THAT(client.run_query(fmt::format("EXECUTE {}", call)).rows,
                testing::ElementsAre(expected_row))
        << call;
  }
}

TEST_F(PlanVariantTest, AssumptionsOfManyAlternativesAreBounded) {
  std::string text = "SELECT * FROM t WHERE true";
  for (int number = 1; number <= 2000; ++number) {
    text += fmt::format(" AND (${}::int IS NULL OR k = 0)", number);
  }
  const PlanPointer plan = plan_statement(text);
  EXPECT_LE(plan->body->assumptions.guards.size(), 100U);
  EXPECT_LE(plan->body->assumptions.tables.at(0).selectivities.size(), 100U);
}

TEST_F(PlanVariantTest, AnalyzeConflictsWithNoWriter) {
  TestClient writer(database);
  writer.run_query("BEGIN; UPDATE t SET v = 0 WHERE id = 1");
  client.run_query("BEGIN; ANALYZE t; UPDATE t SET v = 0 WHERE id = 2");
  EXPECT_EQ(writer.run_query("COMMIT; BEGIN; UPDATE t SET v = 0 WHERE id = 3").status, "UPDATE 1");
  EXPECT_EQ(client.run_query("COMMIT").status, "COMMIT");
  EXPECT_EQ(writer.run_query("COMMIT").status, "COMMIT");
}

}  // namespace
}  // namespace quorate::sql
