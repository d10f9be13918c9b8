#include "sql/session/monitoring/statement_views.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "sql/catalog/database.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/session/monitoring/peer_requests.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"

namespace quorate::sql {
namespace {

using TotalsMap = std::map<StatementStatistics::Key, StatementTotals>;

Value make_milliseconds(auto microseconds) {
  return Value::from_double(static_cast<double>(microseconds) / 1000);
}

TotalsMap merge_shards(Engine::State& engine) {
  TotalsMap entries;
  for (EngineShard* shard : engine.list_shards()) {
    shard->statement_statistics.add_entries_to(entries);
  }
  return entries;
}

void list_node_totals(StatementContext& context, RowSink emit_row) {
  for (const auto& [key, totals] : merge_shards(get_session(context).environment.get_engine())) {
    const auto [role_oid, database_oid, query_id] = key;
    if (totals.call_count == 0 || !can_monitor_role(*context.catalog, context.role_oid, role_oid)) {
      continue;
    }
    const auto call_count = static_cast<double>(totals.call_count);
    const double mean = static_cast<double>(totals.total_duration.count()) / call_count;
    const double variance = std::max(totals.squared_duration_sum / call_count - mean * mean, 0.0);
    emit_row(std::array{make_count(role_oid), make_count(database_oid), Value::from_bool(true),
                        make_count(query_id), make_text(totals.query),
                        make_count(totals.call_count),
                        make_milliseconds(totals.total_duration.count()),
                        make_milliseconds(totals.min_duration.count()),
                        make_milliseconds(totals.max_duration.count()), make_milliseconds(mean),
                        make_milliseconds(std::sqrt(variance)), make_count(totals.row_count)});
  }
}

void list_cluster_totals(StatementContext& context, RowSink emit_row) {
  TotalsMap entries;
  for (const PeerReply& reply : call_nodes(get_session(context), ListStatementsRequest{})) {
    for (StatementEntry& entry : decode<std::vector<StatementEntry>>(reply.payload)) {
      if (can_monitor_role(*context.catalog, context.role_oid, entry.role_oid)) {
        StatementTotals& totals = entries[{entry.role_oid, entry.database_oid, entry.query_id}];
        totals.add_totals(entry.totals);
        totals.query = std::move(entry.totals.query);
      }
    }
  }
  for (const auto& [key, totals] : entries) {
    const auto [role_oid, database_oid, query_id] = key;
    const Role* role = context.catalog->find_role(role_oid);
    const Database* database = context.catalog->find_database(database_oid);
    std::vector row{make_nullable_text(role != nullptr ? role->name : ""),
                    make_nullable_text(database != nullptr ? database->name : ""),
                    make_count(query_id),
                    make_text(totals.query),
                    make_count(totals.call_count + totals.error_count),
                    make_count(totals.error_count),
                    make_count(totals.usage.retry_count),
                    make_count(totals.row_count),
                    make_milliseconds(totals.usage.duration.count()),
                    make_milliseconds(totals.estimate_quantile(0.5).count()),
                    make_milliseconds(totals.estimate_quantile(0.99).count()),
                    make_milliseconds(totals.peak_duration.count())};
    for (const Duration duration : totals.usage.stage_durations) {
      row.push_back(make_milliseconds(duration.count()));
    }
    emit_row(row);
  }
}

}  // namespace

std::vector<StatementEntry> list_slowest_statements(Engine::State& engine, std::size_t max_count) {
  std::vector<StatementEntry> entries;
  for (auto& [key, totals] : merge_shards(engine)) {
    const auto [role_oid, database_oid, query_id] = key;
    entries.push_back({role_oid, database_oid, query_id, std::move(totals)});
  }
  std::ranges::sort(entries, std::greater(),
                    [](const StatementEntry& entry) { return entry.totals.usage.duration; });
  entries.resize(std::min(entries.size(), max_count));
  return entries;
}

Relation make_node_statements_view() {
  return make_virtual_table(pg_catalog_schema_oid, "pg_stat_statements",
                            {{"userid", types::oid},
                             {"dbid", types::oid},
                             {"toplevel", types::boolean},
                             {"queryid", types::int8},
                             {"query", types::text},
                             {"calls", types::int8},
                             {"total_exec_time", types::float8},
                             {"min_exec_time", types::float8},
                             {"max_exec_time", types::float8},
                             {"mean_exec_time", types::float8},
                             {"stddev_exec_time", types::float8},
                             {"rows", types::int8}},
                            list_node_totals);
}

Relation make_cluster_statements_view() {
  std::vector<RecordField> columns{
      {"role_name", types::name},   {"database_name", types::name}, {"query_id", types::int8},
      {"query", types::text},       {"call_count", types::int8},    {"error_count", types::int8},
      {"retry_count", types::int8}, {"row_count", types::int8},     {"total_time", types::float8},
      {"p50_time", types::float8},  {"p99_time", types::float8},    {"max_time", types::float8}};
  for (const WaitStage& stage : wait_stages) {
    columns.push_back({fmt::format("{}_time", stage.name), types::float8});
  }
  return make_virtual_table(quorate_schema_oid, "statement_statistics", columns,
                            list_cluster_totals);
}

}  // namespace quorate::sql
