// A transaction must conflict with exactly the commits that could have changed its results.

#include <gtest/gtest.h>

#include "test_database.h"

namespace quorate::sql {
namespace {

struct ConflictCase {
  const char* read;
  const char* unrelated_write;
  const char* conflicting_write;
  const char* isolation_level = "SERIALIZABLE";
};

std::string commit_after_concurrent_write(const ConflictCase& test_case, const char* write) {
  TestDatabase database;
  TestClient reader(database);
  TestClient writer(database);
  writer.run_query(
      "CREATE TABLE t (id int PRIMARY KEY, k int, v int); CREATE INDEX ON t (k);"
      "CREATE TABLE audit (id int PRIMARY KEY);"
      "INSERT INTO t SELECT x * 10, x, 0 FROM generate_series(1, 500) x");
  reader.run_query(fmt::format("BEGIN ISOLATION LEVEL {}", test_case.isolation_level));
  EXPECT_EQ(reader.run_query(test_case.read).error_message, "");
  reader.run_query("INSERT INTO audit VALUES (1)");
  EXPECT_TRUE(writer.run_query(write).status.ends_with(" 1")) << write;
  return reader.run_query("COMMIT").status;
}

class ReadSetTest : public testing::TestWithParam<ConflictCase> {};

TEST_P(ReadSetTest, ConflictsOnlyWithRelatedWrites) {
  SCOPED_TRACE(GetParam().read);
  EXPECT_EQ(commit_after_concurrent_write(GetParam(), GetParam().unrelated_write), "COMMIT");
  EXPECT_EQ(commit_after_concurrent_write(GetParam(), GetParam().conflicting_write), "ERROR 40001");
}

INSTANTIATE_TEST_SUITE_P(
    Queries, ReadSetTest,
    testing::Values(
        ConflictCase{"SELECT * FROM t WHERE id = 15", "INSERT INTO t VALUES (16)",
                     "INSERT INTO t VALUES (15)"},
        ConflictCase{"SELECT * FROM t ORDER BY id LIMIT 2", "INSERT INTO t VALUES (21)",
                     "INSERT INTO t VALUES (19)"},
        ConflictCase{"SELECT * FROM t ORDER BY k DESC LIMIT 2", "UPDATE t SET v = 1 WHERE k = 498",
                     "UPDATE t SET v = 1 WHERE k = 499"},
        ConflictCase{"SELECT max(id) FROM t", "DELETE FROM t WHERE id = 4990",
                     "INSERT INTO t VALUES (5001)"},
        ConflictCase{"SELECT * FROM t WHERE id IN (10, 30)", "DELETE FROM t WHERE id = 20",
                     "DELETE FROM t WHERE id = 30"},
        ConflictCase{"SELECT * FROM t WHERE id = 10 OR k = 900", "INSERT INTO t VALUES (1, 901)",
                     "INSERT INTO t VALUES (1, 900)"},
        ConflictCase{"SELECT EXISTS (SELECT FROM t WHERE id > 100)", "DELETE FROM t WHERE id = 120",
                     "DELETE FROM t WHERE id = 110"},
        ConflictCase{
            "SELECT * FROM t a JOIN t b ON b.id = a.k * 20 WHERE a.id BETWEEN 1000 AND 2000",
            "DELETE FROM t WHERE id = 2010", "DELETE FROM t WHERE id = 2020"},
        ConflictCase{"SELECT * FROM t WHERE id = 10 AND k IN (SELECT k FROM t)",
                     "DELETE FROM t WHERE id = 20", "INSERT INTO t VALUES (1, 1)"},
        ConflictCase{"SELECT * FROM t WHERE k % 2 = 0 ORDER BY id LIMIT 1 FOR UPDATE",
                     "DELETE FROM t WHERE id = 30", "UPDATE t SET k = 2 WHERE id = 10",
                     "REPEATABLE READ"}));

}  // namespace
}  // namespace quorate::sql
