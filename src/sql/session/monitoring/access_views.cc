#include "sql/session/monitoring/access_views.h"

#include <algorithm>

#include "sql/catalog/database.h"
#include "sql/session/monitoring/peer_requests.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"

namespace quorate::sql {
namespace {

using enum AccessCounter;

void list_database_totals(StatementContext& context, RowSink emit_row) {
  Engine::State& engine = get_session(context).environment.get_engine();
  const Catalog catalog = context.catalog->select_database(0);
  AccessCountMap all_counts =
      select_visible_counts(collect_access_counts(), catalog, context.role_oid);
  for (const auto& [oid, table] : catalog.get_relations()) {
    if (table->kind == RelationKind::table) {
      all_counts[catalog.get_schema(table->schema_oid).database_oid] +=
          sum_table_counts(all_counts, *table);
    }
  }
  const auto records = engine.sessions.list_sessions();
  for (const auto& [oid, database] : catalog.get_databases()) {
    const AccessCounts& counts = all_counts[oid];
    emit_row(std::array{
        make_count(oid), make_text(database->name),
        Value::from_integer(std::ranges::count(records, oid, &SessionRecord::database_oid)),
        make_count(counts[commits]), make_count(counts[rollbacks]),
        make_count(counts[sequential_rows] + counts[scanned_rows]),
        make_count(counts[scanned_rows]), make_count(counts[inserted_rows]),
        make_count(counts[updated_rows]), make_count(counts[deleted_rows]),
        make_count(counts[conflicts]), make_count(counts[deadlocks]),
        make_timestamp(engine.start_time)});
  }
}

template <bool lists_indexes>
void list_cluster_accesses(StatementContext& context, RowSink emit_row) {
  for (const PeerReply& reply : call_nodes(get_session(context), ListAccessCountsRequest{})) {
    const AccessCountMap all_counts = select_visible_counts(decode<AccessCountMap>(reply.payload),
                                                            *context.catalog, context.role_oid);
    for (const auto& [oid, table] : context.catalog->get_relations()) {
      if (table->kind != RelationKind::table) {
        continue;
      }
      std::vector row{make_text(reply.node_name), make_count(oid),
                      make_text(context.catalog->get_schema(table->schema_oid).name),
                      make_text(table->name)};
      if (lists_indexes) {
        for (const Index& index : list_named_indexes(*table)) {
          const AccessCounts counts = find_access_counts(all_counts, index.oid);
          emit_row(std::array{row[0], row[1], row[2], row[3], make_count(index.oid),
                              make_text(index.name), make_count(counts[scans]),
                              make_count(counts[scanned_rows])});
        }
      } else {
        const AccessCounts counts = sum_table_counts(all_counts, *table);
        for (const auto& [name, counter] : table_counter_columns) {
          row.push_back(make_count(counts[counter]));
        }
        emit_row(row);
      }
    }
  }
}

}  // namespace

void add_access_views(std::vector<Relation>& tables) {
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_database",
                                      {{"datid", types::oid},
                                       {"datname", types::name},
                                       {"numbackends", types::int4},
                                       {"xact_commit", types::int8},
                                       {"xact_rollback", types::int8},
                                       {"tup_returned", types::int8},
                                       {"tup_fetched", types::int8},
                                       {"tup_inserted", types::int8},
                                       {"tup_updated", types::int8},
                                       {"tup_deleted", types::int8},
                                       {"conflicts", types::int8},
                                       {"deadlocks", types::int8},
                                       {"stats_reset", types::timestamptz}},
                                      list_database_totals));
  std::vector<RecordField> table_columns = {{"node", types::text},
                                            {"relid", types::oid},
                                            {"schemaname", types::name},
                                            {"relname", types::name}};
  std::vector<RecordField> index_columns = table_columns;
  for (const auto& [name, counter] : table_counter_columns) {
    table_columns.push_back({std::string(name), types::int8});
  }
  index_columns.insert(index_columns.end(), {{"indexrelid", types::oid},
                                             {"indexrelname", types::name},
                                             {"idx_scan", types::int8},
                                             {"idx_tup_read", types::int8}});
  tables.push_back(make_virtual_table(quorate_schema_oid, "table_statistics", table_columns,
                                      list_cluster_accesses<false>));
  tables.push_back(make_virtual_table(quorate_schema_oid, "index_statistics", index_columns,
                                      list_cluster_accesses<true>));
}

}  // namespace quorate::sql
