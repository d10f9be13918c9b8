// The cost of parsing, planning and running the statements of evening-sort, in memory.

#include <benchmark/benchmark.h>

#include "sql/catalog/schema_session.h"
#include "sql/executor/execution.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/schema_change/node_schema_service.h"
#include "sql/session/engine/engine.h"
#include "test_database.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

constexpr std::int64_t parcel_count = 1000;

struct NamedStatement {
  const char* name;
  const char* text;
};

constexpr NamedStatement statements[] = {
    {"no_table", "SELECT $1::bigint"},
    {"read_parcel", "SELECT route_id, scan_count, status, details FROM parcels WHERE id = $1"},
    {"read_events",
     "SELECT device_id, status, scanned_at FROM events WHERE parcel_id = $1 "
     "ORDER BY scanned_at DESC LIMIT 10"},
    {"insert_event",
     "INSERT INTO events (parcel_id, device_id, status, scanned_at) VALUES ($1, 99, 2, now())"},
    {"update_parcel", "UPDATE parcels SET status = 2, scan_count = scan_count + 1 WHERE id = $1"},
    {"scan_in_one_statement",
     "WITH e AS (INSERT INTO events VALUES ($1, 99, 2, now()) ON CONFLICT DO NOTHING "
     "RETURNING parcel_id) UPDATE parcels SET status = 2, scan_count = scan_count + 1 "
     "WHERE id IN (SELECT parcel_id FROM e)"},
};

struct Environment {
  Environment() {
    TestClient(database).run_query(fmt::format(
        "CREATE TABLE parcels (id bigint PRIMARY KEY, status int, route_id int, scan_count int, "
        "details text); CREATE INDEX ON parcels (route_id);"
        "CREATE TABLE events (parcel_id bigint, device_id int, status int, scanned_at timestamptz, "
        "PRIMARY KEY (parcel_id, device_id));"
        "INSERT INTO parcels SELECT x, 0, x, 0, repeat('x', 170) FROM generate_series(0, {}) x;"
        "INSERT INTO events SELECT id, x, 0, now() FROM parcels, generate_series(1, 3) x",
        parcel_count - 1));
    context.transaction = &transaction.emplace(database.get_transaction_manager().begin());
    schema_session.refresh_catalog();
  }

  TestDatabase database;
  std::optional<Transaction> transaction;
  FunctionRegistry functions = make_builtin_registry();
  EvaluationContext evaluation;
  std::vector<std::string> search_path = {"public"};
  StatementContext context{{.role_oid = administrator_role_oid, .search_path = search_path},
                           /*transaction=*/nullptr,
                           /*catalog=*/nullptr,
                           &functions,
                           &evaluation};
  NodeSchemaService schema_service{database.get_transaction_manager(), make_session_features()};
  SchemaSession schema_session{schema_service, context};
};

void measure_parsing(benchmark::State& state, const char* text) {
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(parse_statements(text));
  }
}

void measure_planning(benchmark::State& state, const char* text) {
  Environment environment;
  const ParsedStatement statement = parse_statements(text)[0];
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(create_plan(*statement.node, environment.context));
  }
}

// Includes beginning and rolling back a transaction, which `no_table` measures nearly alone.
void measure_execution(benchmark::State& state, const char* text) {
  Environment environment;
  const auto plan = create_plan(*parse_statements(text)[0].node, environment.context);
  for (std::int64_t iteration = 0; state.KeepRunning(); ++iteration) {
    environment.transaction.emplace(environment.database.get_transaction_manager().begin());
    const QueryFrame frame(*environment.transaction);
    Execution execution(plan, std::array{Value::from_integer(iteration % parcel_count)},
                        environment.context);
    while (execution.next()) {
    }
  }
}

// Bind, Execute and Sync of a prepared statement, with its commit.
void measure_session(benchmark::State& state, const char* text) {
  Environment environment;
  environment.transaction.reset();
  TestClient client(environment.database);
  Session& session = client.get_session();
  session.prepare_statement("measured", text, {});
  const bool needs_new_key = std::string_view(text).starts_with("INSERT");
  for (std::int64_t iteration = 0; state.KeepRunning(); ++iteration) {
    const std::string key = std::to_string(needs_new_key ? iteration : iteration % parcel_count);
    std::ignore = session.begin_message();
    session.bind_portal({.statement_name = "measured",
                         .parameters = std::array{std::optional<std::string_view>(key)}});
    session.execute_portal("", 0);
    session.commit_implicit_transaction();
    std::ignore = client.finish_request();
  }
}

}  // namespace
}  // namespace quorate::sql

int main(int argc, char** argv) {
  using namespace quorate::sql;
  for (const auto& [stage, measure] :
       {std::pair("parse", &measure_parsing), std::pair("plan", &measure_planning),
        std::pair("execute", &measure_execution), std::pair("session", &measure_session)}) {
    for (const auto& [name, text] : statements) {
      benchmark::RegisterBenchmark(fmt::format("{}/{}", stage, name).c_str(), measure, text);
    }
  }
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
