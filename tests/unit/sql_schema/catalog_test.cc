#include <map>
#include <random>

#include <gmock/gmock.h>

#include "sql/catalog/catalog_store.h"
#include "sql/schema_change/node_schema_service.h"
#include "test_client.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

using pgwire::TestClient;
using testing::HasSubstr;
using testing::Not;

void run_sql(TestClient& client, const std::string& text) {
  ASSERT_THAT(client.run_query(text), Not(HasSubstr("E("))) << text;
}

struct DependencyCase {
  std::string name;
  std::string setup;
  // Runs as the role `app`.
  std::string write;
  std::string schema_change;
  bool conflicts = true;
};

std::vector<DependencyCase> list_dependency_cases() {
  const std::string insert = "INSERT INTO t VALUES ('x')";
  const std::string insert_into_view = "INSERT INTO a.w VALUES ('x')";
  const std::string early_schema = "CREATE SCHEMA app AUTHORIZATION app";
  return {
      {"ReplacedView", "", insert_into_view, "CREATE OR REPLACE VIEW a.w AS TABLE other"},
      {"ViewGrant", "", insert_into_view, "REVOKE ALL ON a.w FROM staff"},
      {"NestedView", "CREATE VIEW n AS TABLE a.w; GRANT ALL ON n TO app", "INSERT INTO t TABLE n",
       "CREATE OR REPLACE VIEW a.w AS TABLE other"},
      {"ViewOwner", "CREATE ROLE o IN ROLE staff; ALTER VIEW a.w OWNER TO o", insert_into_view,
       "REVOKE staff FROM o"},
      {"RenamedSchema", "", insert_into_view, "ALTER SCHEMA a RENAME TO b"},
      {"SchemaGrant", "", insert_into_view, "REVOKE ALL ON SCHEMA a FROM staff"},
      {"Membership", "", insert, "REVOKE team FROM app"},
      {"IndirectMembership", "", insert, "REVOKE staff FROM team"},
      {"Inheritance", "", insert, "ALTER ROLE team NOINHERIT"},
      {"Superuser", "ALTER ROLE app SUPERUSER", "DELETE FROM other", "ALTER ROLE app NOSUPERUSER"},
      {"DroppedRoleWithPublicGrant", "REVOKE ALL ON t FROM staff; GRANT ALL ON t TO PUBLIC", insert,
       "DROP ROLE app"},
      {"ShadowingTable", early_schema, insert, "CREATE TABLE app.t (v text)"},
      {"ShadowingSchema", "CREATE TABLE a.t (v text)", insert, "ALTER SCHEMA a RENAME TO app"},
      {"ShadowingRename", early_schema + "; CREATE TABLE app.u (v text)", insert,
       "ALTER TABLE app.u RENAME TO t"},
      {"ShadowingMove", early_schema + "; CREATE TABLE a.t (v text)", insert,
       "ALTER TABLE a.t SET SCHEMA app"},
      {"ShadowingEnum", early_schema, "INSERT INTO t VALUES ('x'::e)",
       "CREATE TYPE app.e AS ENUM ('z')"},
      {"EnumLiteral", "", "INSERT INTO t VALUES ('x'::e)", "ALTER TYPE e RENAME VALUE 'x' TO 'z'"},
      {"EnumOfStoredValue",
       "CREATE TABLE s (c e); INSERT INTO s VALUES ('x'); GRANT ALL ON s TO app",
       "INSERT INTO t SELECT to_json(s) FROM s", "ALTER TYPE e RENAME VALUE 'x' TO 'z'"},
      {"SequenceGrant", "CREATE SEQUENCE q; CREATE ROLE u ROLE staff; GRANT ALL ON q TO u",
       "INSERT INTO t VALUES (nextval('q'))", "REVOKE u FROM staff"},
      {"AbsentName", "", "INSERT INTO t VALUES (to_regclass('later'))", "CREATE TABLE later ()"},
      {"SystemTable", "", "INSERT INTO t SELECT count(*) FROM pg_class", "CREATE TABLE later ()"},
      // The DROP would wait for the lock on a write's target, so t is its source.
      {"TableWithoutScan", "GRANT ALL ON other TO app",
       "INSERT INTO other VALUES ((SELECT v FROM t WHERE false))", "DROP TABLE t CASCADE"},
      {"UnrelatedObjects", early_schema, "INSERT INTO t SELECT 'x'::e FROM a.w",
       "CREATE TABLE later (v text PRIMARY KEY); CREATE TABLE app.u (); CREATE TABLE a.t ();"
       "TRUNCATE other; DROP TABLE other; CREATE SCHEMA b; CREATE TYPE f AS ENUM ();"
       "CREATE ROLE newcomer IN ROLE staff; GRANT ALL ON later TO app",
       false},
  };
}

class CatalogDependencyTest : public testing::TestWithParam<DependencyCase> {};

TEST_P(CatalogDependencyTest, WriteConflictsOnlyWithChangesOfWhatItResolved) {
  for (const bool is_plan_cached : {false, true}) {
    pgwire::TestDatabase node;
    TestClient administrator(node.engine);
    run_sql(administrator,
            "CREATE TABLE t (v text); CREATE TABLE other (v text); CREATE SCHEMA a;"
            "CREATE VIEW a.w AS TABLE t; CREATE TYPE e AS ENUM ('x', 'y');"
            "CREATE ROLE staff; CREATE ROLE team IN ROLE staff; CREATE USER app IN ROLE team;"
            "GRANT ALL ON SCHEMA a TO staff; GRANT ALL ON t, a.w TO staff;" +
                GetParam().setup);
    TestClient writer(node.engine, "app");
    if (is_plan_cached) {
      run_sql(writer, "PREPARE p AS " + GetParam().write + "; EXECUTE p");
    }
    run_sql(writer, "BEGIN ISOLATION LEVEL READ COMMITTED;" +
                        (is_plan_cached ? "EXECUTE p" : GetParam().write));
    run_sql(administrator, GetParam().schema_change);
    EXPECT_EQ(writer.run_query("COMMIT"), GetParam().conflicts ? "E(40001) Z(I)" : "C(COMMIT) Z(I)")
        << "is_plan_cached=" << is_plan_cached;
  }
}

INSTANTIATE_TEST_SUITE_P(Cases, CatalogDependencyTest, testing::ValuesIn(list_dependency_cases()),
                         [](const auto& parameter) { return parameter.param.name; });

TEST(AssumedRoleTest, WriteDoesNotCommitAfterTheMembershipIsRevoked) {
  pgwire::TestDatabase node;
  TestClient administrator(node.engine);
  run_sql(administrator,
          "CREATE TABLE t (v int); CREATE ROLE staff; GRANT ALL ON t TO staff;"
          "CREATE USER app IN ROLE staff");
  TestClient writer(node.engine, "app");
  run_sql(writer, "SET ROLE staff");
  run_sql(writer, "BEGIN; INSERT INTO t VALUES (1)");
  run_sql(administrator, "REVOKE staff FROM app");
  EXPECT_EQ(writer.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_EQ(writer.run_query("INSERT INTO t VALUES (1)"), "E(42501) Z(I)");
}

// A second NodeSchemaService over the same storage stands for another node.
class CatalogCacheTest : public testing::Test {
 protected:
  CatalogCacheTest() {
    remote_service.stop_change_supervisor();
    run_sql(client, "CREATE TABLE kept (); CREATE TABLE a (); CREATE TABLE b (); CREATE ROLE r");
  }

  std::shared_ptr<const Catalog> get_remote_catalog() {
    Transaction transaction = node.database.get_transaction_manager().begin();
    return remote_service.get_catalog(transaction);
  }

  void check_remote_catalog_follows(int filler_change_count) {
    const auto before = get_remote_catalog();
    run_sql(client, "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a");
    run_sql(client, "ALTER TABLE c RENAME TO b; DROP ROLE r");
    for (int index = 0; index < filler_change_count; ++index) {
      run_sql(client, "TRUNCATE a");
    }
    const auto after = get_remote_catalog();
    const auto find_table = [](const auto& catalog, std::string_view name) {
      return catalog->find_relation({"public", name}, {});
    };
    EXPECT_EQ(find_table(after, "kept"), find_table(before, "kept"));
    EXPECT_EQ(find_table(after, "a")->oid, find_table(before, "b")->oid);
    EXPECT_EQ(find_table(after, "b")->oid, find_table(before, "a")->oid);
    EXPECT_EQ(after->find_role("r"), nullptr);
    EXPECT_NE(before->find_role("r"), nullptr);
  }

  pgwire::TestDatabase node;
  TestClient client{node.engine};
  NodeSchemaService remote_service{node.database.get_transaction_manager(),
                                   make_session_features()};
};

TEST_F(CatalogCacheTest, AppliesRecentChangesAndSharesTheRest) {
  check_remote_catalog_follows(0);
  Transaction transaction = node.database.get_transaction_manager().begin();
  EXPECT_EQ(read_catalog_changes(transaction, get_remote_catalog()->get_version()).size(), 6);
}

TEST_F(CatalogCacheTest, ComparesAllDescriptorsAfterManyChanges) {
  check_remote_catalog_follows(100);
}

TEST_F(CatalogCacheTest, NoticesChangeThatIsNotInTheHistory) {
  const auto before = get_remote_catalog();
  Transaction transaction = node.database.get_transaction_manager().begin();
  reset_administrator_login(transaction, "replaced");
  transaction.commit();
  run_sql(client, "TRUNCATE a");
  EXPECT_NE(get_remote_catalog()->find_role("admin")->scram_verifier,
            before->find_role("admin")->scram_verifier);
}

TEST(PersistentMapTest, EveryVersionEqualsItsModel) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): reproducible.
  std::vector<std::pair<PersistentMap<unsigned, int>, std::map<unsigned, int>>> versions(1);
  for (int step = 0; step < 1000; ++step) {
    auto [map, model] = versions.back();
    const auto key = static_cast<unsigned>(random() % 100);
    if (random() % 3 == 0) {
      map.remove_key(key);
      model.erase(key);
    } else {
      map.put_value(key, step);
      model[key] = step;
    }
    ASSERT_EQ(map.find_value(key) != nullptr, model.contains(key));
    versions.emplace_back(map, model);
  }
  for (const auto& [map, model] : versions) {
    std::vector<std::pair<const unsigned, int>> entries;
    std::ranges::copy(map, std::back_inserter(entries));
    ASSERT_THAT(entries, testing::ElementsAreArray(model));
    ASSERT_EQ(map.size(), model.size());
  }
}

}  // namespace
}  // namespace quorate::sql
