// What one session or role may take from a node.

#include <gmock/gmock.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;

class SessionLimitTest : public testing::Test {
 protected:
  static constexpr std::size_t query_memory_size = std::size_t{1} << 20U;

  std::int64_t free_memory_size = 0;
  TestDatabase node{{.query_memory_size = query_memory_size,
                     .measure_free_memory = [this] { return free_memory_size; }}};
  TestClient client{node.engine};
};

TEST_F(SessionLimitTest, RequestExceedsItsShareOnlyIfTheProcessHasRoom) {
  const std::string large_query = "SELECT length(repeat('x', 3000000))";
  EXPECT_EQ(client.run_query("SELECT length(repeat('x', 1000000))"),
            "T D(1000000) C(SELECT 1) Z(I)");
  EXPECT_THAT(client.run_query(large_query), HasSubstr("E(53200) Z(I)"));
  EXPECT_EQ(node.engine.get_statistics().request_memory_size, 0);
  free_memory_size = 10'000'000;
  EXPECT_EQ(client.run_query(large_query), "T D(3000000) C(SELECT 1) Z(I)");
}

TEST_F(SessionLimitTest, OutputParametersAndParsingAreCounted) {
  EXPECT_THAT(client.run_query("SELECT x, x FROM repeat('x', 1000000) x"), HasSubstr("E(53200)"));
  EXPECT_EQ(client.exchange(make_statement("SELECT length($1)", {std::string(3'000'000, 'x')}) +
                            sync_message),
            "1 E(53200) Z(I)");
  EXPECT_EQ(
      client.run_query(fmt::format("SELECT 1 IN ({})", fmt::join(std::vector(20'000, 1), ","))),
      "E(53200) Z(I)");
}

TEST_F(SessionLimitTest, PreparedStatementsGiveUpTheirPlansAndAreThenRefused) {
  const auto prepare = [](TestClient& session, int index) {
    return session.exchange(
        make_parse(std::to_string(index), fmt::format("SELECT $1::int + {}", index)) +
        sync_message);
  };
  int count = 0;
  while (count < 10'000 && prepare(client, count) == "1 Z(I)") {
    ++count;
  }
  EXPECT_EQ(prepare(client, count), "E(53200) Z(I)");
  EXPECT_LE(node.engine.get_statistics().prepared_memory_size, query_memory_size / 2 + 1024);
  for (int index = 0; index < count; ++index) {
    ASSERT_EQ(
        client.exchange(make_bind(std::to_string(index), {"1"}) + make_execute() + sync_message),
        fmt::format("2 D({}) C(SELECT 1) Z(I)", index + 1));
  }
  TestClient other(node.engine);
  EXPECT_EQ(prepare(other, count), "1 Z(I)");
  client.run_query("DEALLOCATE ALL");
  EXPECT_EQ(prepare(client, count), "1 Z(I)");
}

// The number of large parameters that fit into 32 KiB.
constexpr int max_uncharged_parameter_count = 4;

std::string set_large_parameter(TestClient& session, int index) {
  return session.run_query(fmt::format("SET a.b{} = '{}'", index, std::string(8000, 'x')));
}

// Returns the number of parameters that were accepted.
int fill_settings_memory(TestClient& session) {
  int count = 0;
  while (count < 100 && set_large_parameter(session, count) == "C(SET) Z(I)") {
    ++count;
  }
  EXPECT_EQ(set_large_parameter(session, count), "E(53200) Z(I)");
  return count;
}

TEST_F(SessionLimitTest, FullSettingsMemoryRefusesOnlyGrowthOfLargeSettings) {
  const int count = fill_settings_memory(client);
  TestClient other(node.engine);
  EXPECT_EQ(other.run_query("SET app.tenant = '7'"), "C(SET) Z(I)");
  EXPECT_LE(fill_settings_memory(other), max_uncharged_parameter_count);
  EXPECT_EQ(client.run_query("SET lock_timeout = 1000; SET a.b0 = 'y'"), "C(SET) C(SET) Z(I)");
  EXPECT_EQ(client.run_query("RESET ALL"), "C(RESET) Z(I)");
  EXPECT_EQ(fill_settings_memory(other), count);
}

TEST_F(SessionLimitTest, SettingsSavedForRollbackStayCharged) {
  const int count = fill_settings_memory(client);
  client.run_query("BEGIN; RESET ALL");
  TestClient other(node.engine);
  EXPECT_LE(fill_settings_memory(other), max_uncharged_parameter_count);
  client.run_query("COMMIT");
  EXPECT_EQ(fill_settings_memory(other), count);
}

TEST_F(SessionLimitTest, RefusedSetConfigReleasesItsCharge) {
  const int count = fill_settings_memory(client);
  client.run_query("DISCARD ALL");
  EXPECT_THAT(client.run_query("SELECT count(set_config('a.b' || i, repeat('x', 8000), false)) "
                               "FROM generate_series(1, 50) i"),
              HasSubstr("E(53200) Z(I)"));
  EXPECT_EQ(fill_settings_memory(client), count);
}

TEST_F(SessionLimitTest, StatementWithoutItsPlanStillDetectsAChangedResultType) {
  client.run_query("CREATE TABLE t (a int)");
  const std::string execution = make_bind("s", {}) + make_execute() + sync_message;
  client.exchange(make_parse("s", "TABLE t -- " + std::string(10'000, 'x')) + sync_message);
  EXPECT_EQ(node.engine.get_statistics().prepared_memory_size, 0);
  EXPECT_EQ(client.exchange(execution), "2 C(SELECT 0) Z(I)");
  client.run_query("ALTER TABLE t ADD b int");
  EXPECT_EQ(client.exchange(execution), "E(0A000) Z(I)");
}

TEST_F(SessionLimitTest, FullCatalogRefusesOnlyChangesThatEnlargeIt) {
  const auto create_table = [this](int index) {
    return client.run_query(
        fmt::format("CREATE TABLE t{} (c text DEFAULT '{}')", index, std::string(10'000, 'x')));
  };
  int count = 0;
  while (count < 300 && create_table(count) == "C(CREATE TABLE) Z(I)") {
    ++count;
  }
  EXPECT_EQ(create_table(count), "E(53200) Z(I)");
  EXPECT_EQ(client.run_query("TRUNCATE t1; DROP TABLE t0"), "C(TRUNCATE TABLE) C(DROP TABLE) Z(I)");
  EXPECT_EQ(create_table(0), "C(CREATE TABLE) Z(I)");
}

TEST_F(SessionLimitTest, RoleSettingsApplyAtLoginAndAfterReset) {
  client.run_query("CREATE USER clerk; ALTER ROLE clerk SET statement_timeout = '90min'");
  TestClient clerk(node.engine, "clerk");
  EXPECT_THAT(clerk.run_query("SHOW statement_timeout"), HasSubstr("D(90min)"));
  EXPECT_THAT(clerk.run_query("SET statement_timeout = 0; RESET ALL; SHOW statement_timeout"),
              HasSubstr("D(90min)"));
  EXPECT_THAT(client.run_query("SET ROLE clerk; SHOW statement_timeout"), HasSubstr("D(0)"));
}

TEST_F(SessionLimitTest, ConnectionLimitCountsOpenSessionsOfTheRole) {
  client.run_query("CREATE USER clerk CONNECTION LIMIT 1; ALTER ROLE admin CONNECTION LIMIT 0");
  const TestClient superuser(node.engine);
  auto first = std::make_unique<TestClient>(node.engine, "clerk");
  EXPECT_THAT([&] { TestClient second(node.engine, "clerk"); },
              testing::Throws<sql::SqlError>(
                  testing::Field(&sql::SqlError::sqlstate, sql::SqlState::too_many_connections)));
  first.reset();
  EXPECT_EQ(TestClient(node.engine, "clerk").run_query("SELECT 1"), "T D(1) C(SELECT 1) Z(I)");
}

}  // namespace
}  // namespace quorate::pgwire
