// Behaviour for which PostgreSQL is no oracle; tests/cluster/clients/test_protocol.py has the rest.

#include <gtest/gtest.h>

#include "test_client.h"

namespace quorate::pgwire {
namespace {

class SessionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(other.run_query("CREATE TABLE parcels (id int PRIMARY KEY)"), "C(CREATE TABLE) Z(I)");
  }

  TestDatabase node;
  TestClient other{node.engine};
  TestClient client{node.engine};
};

TEST_F(SessionTest, PipelinedTransactionTakesOneWrite) {
  client.stream.max_read_size = 1;
  EXPECT_EQ(client.exchange(make_statement("INSERT INTO parcels VALUES ($1)", {"1"}) +
                            make_statement("SELECT id FROM parcels") + sync_message),
            "1 2 C(INSERT 0 1) 1 2 D(1) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.stream.write_count, 1);
}

TEST_F(SessionTest, ParseDoesNotTakeTheSnapshot) {
  EXPECT_EQ(client.exchange(make_parse("s", "SELECT count(*) FROM parcels") + flush_message), "1");
  other.run_query("INSERT INTO parcels VALUES (1)");
  EXPECT_EQ(client.exchange(make_bind("s", {}) + make_execute() + sync_message),
            "2 D(1) C(SELECT 1) Z(I)");
}

TEST_F(SessionTest, ConnectionsShareOnePlanUntilTheSchemaChanges) {
  const std::string request = make_statement("SELECT * FROM parcels WHERE id = $1", {"1"});
  const std::uint64_t miss_count = node.engine.get_statistics().plan_cache_miss_count;
  client.exchange(request + sync_message);
  other.exchange(request + sync_message);
  EXPECT_EQ(node.engine.get_statistics().plan_cache_miss_count, miss_count + 1);
  other.run_query("ALTER TABLE parcels ADD note text; INSERT INTO parcels VALUES (1, 'a')");
  EXPECT_EQ(client.exchange(request + sync_message), "1 2 D(1,a) C(SELECT 1) Z(I)");
}

TEST_F(SessionTest, QueriesThatDifferInLiteralsShareOnePlan) {
  const auto insert_parcel = [this](int id) {
    return client.run_query(fmt::format("INSERT INTO parcels VALUES ({}) RETURNING id, 7", id));
  };
  for (int id = 0; id < 3; ++id) {
    insert_parcel(id);
  }
  const std::uint64_t miss_count = node.engine.get_statistics().plan_cache_miss_count;
  EXPECT_EQ(insert_parcel(123), "T D(123,7) C(INSERT 0 1) Z(I)");
  EXPECT_EQ(node.engine.get_statistics().plan_cache_miss_count, miss_count);
}

TEST_F(SessionTest, StatementsOfOneQuerySharePlansAndCommitTogether) {
  const auto insert_parcels = [this](int first_id, int second_id) {
    return client.run_query(fmt::format(
        "INSERT INTO parcels VALUES ({}); INSERT INTO parcels (id) VALUES ({}) RETURNING id",
        first_id, second_id));
  };
  for (int id = 0; id < 3; ++id) {
    insert_parcels(id, 10 + id);
  }
  const std::uint64_t miss_count = node.engine.get_statistics().plan_cache_miss_count;
  EXPECT_EQ(insert_parcels(20, 21), "C(INSERT 0 1) T D(21) C(INSERT 0 1) Z(I)");
  EXPECT_EQ(insert_parcels(22, 20), "C(INSERT 0 1) T E(23505) Z(I)");
  EXPECT_EQ(node.engine.get_statistics().plan_cache_miss_count, miss_count);
  EXPECT_EQ(client.run_query("SELECT max(id) FROM parcels"), "T D(21) C(SELECT 1) Z(I)");
}

TEST_F(SessionTest, CallsThatDifferInArgumentsShareOnePlan) {
  client.run_query(
      "CREATE FUNCTION add_one(number int) RETURNS int LANGUAGE plpgsql AS "
      "'BEGIN RETURN number + 1; END'");
  for (const char* prefix : {"SELECT add_one(", "SELECT * FROM add_one(number => "}) {
    for (int number = 0; number < 3; ++number) {
      client.run_query(fmt::format("{}{})", prefix, number));
    }
    const std::uint64_t miss_count = node.engine.get_statistics().plan_cache_miss_count;
    EXPECT_EQ(client.run_query(fmt::format("{}7)", prefix)), "T D(8) C(SELECT 1) Z(I)");
    EXPECT_EQ(node.engine.get_statistics().plan_cache_miss_count, miss_count) << prefix;
  }
}

TEST_F(SessionTest, SharedPlanRejectsAnOversizedLiteralWithoutAMatchingRow) {
  const auto update_parcel = [this](std::int64_t id) {
    return client.run_query(fmt::format("UPDATE parcels SET id = {} WHERE id < 0", id));
  };
  for (std::int64_t id = 3'000'000'000; id < 3'000'000'005; ++id) {
    EXPECT_EQ(update_parcel(id), "E(22003) Z(I)");
  }
}

TEST_F(SessionTest, SharedPlanDoesNotSharePrivileges) {
  other.run_query("CREATE ROLE scanner LOGIN; SET search_path = public");
  const std::string request = make_statement("DELETE FROM parcels WHERE id = $1", {"1"});
  EXPECT_EQ(other.exchange(request + sync_message), "1 2 C(DELETE 0) Z(I)");
  TestClient scanner(node.engine, "scanner");
  scanner.run_query("SET search_path = public");
  EXPECT_EQ(scanner.exchange(request + sync_message), "1 2 E(42501) Z(I)");
  EXPECT_EQ(scanner.run_query("SET ROLE admin"), "E(42501) Z(I)");
  EXPECT_EQ(scanner.run_query("SET SESSION AUTHORIZATION admin"), "E(42501) Z(I)");
  EXPECT_EQ(scanner.run_query("SELECT pg_terminate_backend(1)"), "T E(42501) Z(I)");
  EXPECT_EQ(scanner.run_query("SELECT usename FROM quorate.sessions"),
            "T D(scanner) C(SELECT 1) Z(I)");
}

TEST_F(SessionTest, ConsistencyCannotRiseAfterTheFirstQuery) {
  EXPECT_EQ(client.run_query("BEGIN; SET LOCAL quorate.read_consistency = linearizable; SELECT 1;"
                             "COMMIT; SHOW quorate.read_consistency"),
            "C(BEGIN) C(SET) T D(1) C(SELECT 1) C(COMMIT) T D(prefix) C(SHOW) Z(I)");
  EXPECT_EQ(
      client.run_query("BEGIN; SELECT 1; SET quorate.read_consistency = linearizable; SELECT 1"),
      "C(BEGIN) T D(1) C(SELECT 1) C(SET) E(25001) Z(E)");
}

TEST_F(SessionTest, SettingsThatWouldBeIgnoredAreRefused) {
  for (const std::string assignment :
       {"DateStyle = 'SQL, DMY'", "IntervalStyle = sql_standard", "bytea_output = escape",
        "standard_conforming_strings = off", "client_encoding = SJIS"}) {
    EXPECT_EQ(client.run_query("SET " + assignment), "E(0A000) Z(I)") << assignment;
  }
  EXPECT_EQ(client.run_query("SET quorate.read_consistency = strong"), "E(22023) Z(I)");
  EXPECT_EQ(client.run_query("SET quorate.read_consistancy = linearizable"), "E(42704) Z(I)");
}

TEST_F(SessionTest, SessionsViewHidesPasswords) {
  other.run_query("CREATE ROLE clerk PASSWORD 'secret'");
  EXPECT_EQ(client.run_query("SELECT query, statement_count FROM quorate.sessions WHERE pid = 1"),
            "T D(CREATE ROLE <redacted>,2) C(SELECT 1) Z(I)");
}

TEST_F(SessionTest, MaterializedCursorRespectsTheMemoryLimit) {
  client.run_query("SET quorate.statement_memory_limit = '1MB'");
  EXPECT_EQ(client.run_query("DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 1000000)"),
            "E(53200) Z(I)");
}

TEST_F(SessionTest, OversizedMessageIsRefusedFromItsHeader) {
  EXPECT_THROW(client.exchange('Q' + encode_integer(max_large_message_size + 1, 4)), FatalError);
  EXPECT_THROW(other.exchange('S' + encode_integer(max_small_message_size + 1, 4)), FatalError);
}

TEST_F(SessionTest, LargeBufferIsReleasedWhenIdle) {
  EXPECT_EQ(
      client.exchange(make_statement("SELECT length($1::text)", {std::string(3'000'000, 'x')}) +
                      sync_message),
      "1 2 D(3000000) C(SELECT 1) Z(I)");
  EXPECT_LE(client.reader.get_capacity(), 16 * 1024);
}

}  // namespace
}  // namespace quorate::pgwire
