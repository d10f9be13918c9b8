#include <filesystem>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/parser/parser.h"
#include "test_database.h"

namespace quorate::sql {
namespace {

using testing::ElementsAre;

std::string repeat_text(std::string_view text, std::size_t count) {
  std::string result;
  for (std::size_t index = 0; index < count; ++index) {
    result += text;
  }
  return result;
}

struct NestingPattern {
  std::string_view prefix;
  std::string_view opening;
  std::string_view innermost;
  std::string_view closing;

  [[nodiscard]] std::string make_statement(std::size_t depth) const {
    return fmt::format("{}{}{}{}", prefix, repeat_text(opening, depth), innermost,
                       repeat_text(closing, depth));
  }
};

constexpr NestingPattern nesting_patterns[] = {
    {"SELECT ", "", "1", "+1"},
    {"SELECT ", "abs(", "random()", ")"},
    {"SELECT ", "NOT ", "random() > 2", ""},
    {"SELECT ", "", "random()", "::text"},
    {"SELECT ", "true BETWEEN false AND (", "true", ")"},
    {"SELECT ", "CASE WHEN random() > 2 THEN 0 ELSE ", "1", " END"},
    {"SELECT ", "(SELECT ", "1", ")"},
    {"", "SELECT * FROM (", "SELECT 1", ") t"},
    {"", "", "SELECT 1, 2", " UNION SELECT 1, 2"},
    {"SELECT 1 FROM ", "(abs(1) a NATURAL JOIN ", "abs(1) b", ") b"},
};

class NestingTest : public testing::TestWithParam<NestingPattern> {
 protected:
  TestDatabase database;
  TestClient client{database};
};

TEST_P(NestingTest, EveryDepthSucceedsOrIsRefused) {
  EXPECT_EQ(client.run_query(GetParam().make_statement(100)).status, "SELECT 1");
  for (const std::size_t depth : {190, 240, 330, 490, 990}) {
    EXPECT_THAT(client.run_query(GetParam().make_statement(depth)).status,
                testing::AnyOf("SELECT 1", "ERROR 54001"));
  }
  EXPECT_EQ(client.run_query(GetParam().make_statement(100'000)).status, "ERROR 54001");
}

INSTANTIATE_TEST_SUITE_P(Patterns, NestingTest, testing::ValuesIn(nesting_patterns));

class LimitsTest : public testing::Test {
 protected:
  TestDatabase database;
  TestClient client{database};
};

TEST_F(LimitsTest, WideStatementsAreNotNested) {
  EXPECT_THAT(client.run_query("SELECT 5 IN (" + repeat_text("1, ", 50'000) + "5)").rows,
              ElementsAre("t"));
  EXPECT_THAT(client
                  .run_query("SELECT count(*) FROM (VALUES " + repeat_text("(1, 'a'), ", 20'000) +
                             "(2, 'b')) v")
                  .rows,
              ElementsAre("20001"));
  EXPECT_THAT(client
                  .run_query("SELECT x FROM abs(1) x WHERE " +
                             repeat_text("x = 2 AND x > 0 OR ", 5'000) + "x = 1")
                  .rows,
              ElementsAre("1"));
}

TEST_F(LimitsTest, OversizedTextIsRefused) {
  EXPECT_EQ(client.run_query("SELECT 1" + std::string(max_query_text_size, ' ')).status,
            "ERROR 54000");
}

TEST_F(LimitsTest, TokensAreCountedAcrossLongStrings) {
  const std::string long_string = "'" + repeat_text("((é", 400'000) + "'";
  const std::string prefix = fmt::format("SELECT length({0}) /* {0} */, ARRAY[{1}'']", long_string,
                                         repeat_text("'((((((((((((((((((((((((é', ", 50'000));
  EXPECT_EQ(client.run_query(prefix).status, "SELECT 1");
  EXPECT_EQ(client.run_query(prefix + ", 1" + repeat_text("+1", 100'000)).status, "ERROR 54001");
  EXPECT_EQ(client.run_query(prefix + repeat_text(",1", 5'000'000)).status, "ERROR 54000");
  EXPECT_EQ(client.run_query(prefix + ", 'unterminated").status, "ERROR 42601");
}

TEST_F(LimitsTest, LongChainOfWithQueriesIsRefused) {
  std::string statement = "WITH t0 AS (SELECT 1 AS x)";
  for (int index = 1; index <= 5000; ++index) {
    statement += fmt::format(", t{} AS (SELECT x FROM t{})", index, index - 1);
  }
  EXPECT_EQ(client.run_query(statement + " SELECT * FROM t5000").status, "ERROR 54001");
}

TEST_F(LimitsTest, ExponentialExpansionIsRefusedOrAvoided) {
  client.run_query("CREATE VIEW v0 AS SELECT 1 AS x");
  std::string status;
  for (int index = 1; index < 30 && !status.starts_with("ERROR"); ++index) {
    status = client
                 .run_query(fmt::format(
                     "CREATE VIEW v{0} AS SELECT (SELECT x FROM v{1}) + (SELECT x FROM v{1}) AS x",
                     index, index - 1))
                 .status;
  }
  EXPECT_EQ(status, "ERROR 54001");
  const NestingPattern doubling{"", "SELECT x + x AS x FROM (", "SELECT x FROM abs(1.0) x",
                                ") t WHERE x > 0"};
  EXPECT_THAT(client.run_query(doubling.make_statement(64)).rows,
              ElementsAre("18446744073709551616.0"));
  const NestingPattern between{"SELECT ", "(", "true", " BETWEEN false AND true)"};
  EXPECT_THAT(client.run_query(between.make_statement(64)).status, "ERROR 54001");
  const NestingPattern chain{"SELECT ", "", "true", " BETWEEN false AND true IS NULL"};
  for (const std::size_t depth : {100, 990, 100'000}) {
    EXPECT_EQ(client.run_query(chain.make_statement(depth)).status, "ERROR 54001");
  }
}

TEST_F(LimitsTest, JoinOfManyTablesIsPlanned) {
  client.run_query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
  std::string statement = "SELECT count(*) FROM t t0";
  for (int index = 1; index < 200; ++index) {
    statement += fmt::format(" {} JOIN t t{} ON t{}.id = t{}.id", index % 3 == 0 ? "LEFT" : "",
                             index, index, index / 2);
  }
  EXPECT_THAT(client.run_query(statement).rows, ElementsAre("2"));
}

// A quadratic implementation would compare about 10^13 pairs of bytes for each expression.
TEST_F(LimitsTest, StringFunctionsAcceptTwoLongArguments) {
  for (const auto& [expression, expected] : std::vector<std::pair<std::string, std::string>>{
           {"ltrim(a || 'xa', b || 'a')", "xa"},
           {"rtrim('ax' || a, b || 'a')", "ax"},
           {"btrim('é' || a || 'èaé', b || 'éa')", "è"},
           {"btrim((a || 'èa')::bytea, (b || 'éa')::bytea)", "\\xa8"},
           {"translate(a || 'x', b || 'a', '')", "x"},
           {"strpos(a || a || 'b', a || 'b')", "3000001"},
           {"length(replace(a || a || 'b', a || 'b', ''))", "3000000"},
           {"split_part(a || a || 'bx', a || 'b', 2)", "x"}}) {
    const QueryResult result = client.run_query(
        fmt::format("SELECT {} FROM repeat('a', 3000000) a, repeat('b', 3000000) b", expression));
    EXPECT_THAT(result.rows, ElementsAre(expected)) << expression << result.error_message;
  }
}

TEST_F(LimitsTest, TimeoutStopsEveryKindOfLoop) {
  client.run_query("SET statement_timeout = '50ms'");
  for (const char* statement :
       {"SELECT count(*) FROM generate_series(1, 1e15::bigint)",
        "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x FROM n) SELECT count(*) FROM n",
        "SELECT count(*) FROM generate_series(1, 9999) a, generate_series(1, 9999) b, "
        "generate_series(1, 9999) c",
        "SELECT count(m) FROM (SELECT max(x::text) OVER (ROWS 100000 PRECEDING EXCLUDE CURRENT "
        "ROW) m FROM generate_series(1, 200000) x) s"}) {
    EXPECT_EQ(client.run_query(statement).status, "ERROR 57014") << statement;
  }
}

class MemoryTest : public testing::TestWithParam<const char*> {
 protected:
  static constexpr std::size_t memory_size = std::size_t{16} << 20U;

  // OFFSET makes the operators hold `s`, instead of computing it later from `x`.
  static QueryResult run_with_options(const EngineOptions& options) {
    TestDatabase database(options);
    return TestClient(database).run_query(
        fmt::format("WITH t AS (SELECT x, x % 40000 AS k, repeat(md5(x::text), 8) AS s FROM "
                    "generate_series(1, 100000) x OFFSET 0) {}",
                    GetParam()));
  }
};

TEST_P(MemoryTest, SpillsToTheSameResultOrFailsWithoutDirectory) {
  const QueryResult expected = run_with_options({});
  ASSERT_EQ(expected.status, "SELECT 1") << expected.error_message;
  const QueryResult spilled =
      run_with_options({.query_memory_size = memory_size,
                        .temporary_directory = std::filesystem::temp_directory_path()});
  EXPECT_EQ(spilled.rows, expected.rows) << spilled.error_message;
  EXPECT_EQ(run_with_options({.query_memory_size = memory_size}).status, "ERROR 53200");
}

// The hash index of 300,000 keys alone is larger than the statement's memory.
TEST(HashIndexTest, SpillsBeyondTheMemoryLimit) {
  TestDatabase database({.query_memory_size = std::size_t{2} << 20U,
                         .temporary_directory = std::filesystem::temp_directory_path()});
  TestClient client(database);
  for (const std::string_view query :
       {"SELECT count(*) FROM t a FULL JOIN t b ON a.x = b.x",
        "SELECT count(*) FROM t a JOIN t b ON a.x / 2 * 2 + 1 = b.x",
        "SELECT count(*) FROM (SELECT x FROM t INTERSECT ALL SELECT x FROM t) u"}) {
    const QueryResult result =
        client.run_query(fmt::format("WITH t AS (SELECT generate_series(0, 299999) x) {}", query));
    EXPECT_THAT(result.rows, ElementsAre("300000")) << query << result.error_message;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Operators, MemoryTest,
    testing::Values(
        "SELECT sum(x * n) FROM (SELECT x, row_number() OVER (ORDER BY s) n FROM t) u",
        "SELECT count(*), sum(c * m) FROM (SELECT count(*) c, max(x) m FROM t GROUP BY s) u",
        "SELECT count(*), sum(c * m) FROM (SELECT count(*) c, max(x) m FROM t GROUP BY ROLLUP (k, "
        "s)) u",
        "SELECT count(*), max(s) FROM (SELECT DISTINCT s FROM t) u",
        "SELECT count(DISTINCT s), md5(string_agg(left(s, 1), '' ORDER BY s)) FROM t",
        "SELECT count(*), max(a.s || b.s) FROM t a JOIN t b ON a.k = b.x",
        "SELECT count(*), max(a.s), max(b.s) FROM t a FULL JOIN t b ON a.k = b.x",
        "SELECT count(*) FROM (SELECT s FROM t EXCEPT SELECT s FROM t WHERE k > 9) u",
        "SELECT count(*) FROM t WHERE s NOT IN (SELECT s FROM t WHERE k > 9)",
        "SELECT max(a || b) FROM (SELECT lag(s, 500) OVER () a, lead(s, 500) OVER () b FROM t) u"));

}  // namespace
}  // namespace quorate::sql
