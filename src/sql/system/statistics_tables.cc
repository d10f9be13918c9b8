// pg_stats, and the views pg_stat_* and pg_statio_* of relations. Blocks are not counted per
// relation, nor anything per transaction, so those columns are NULL.

#include "sql/system/statistics_tables.h"

#include <algorithm>
#include <cmath>

#include "sql/statistics/statistics_service.h"
#include "sql/system/system_tables.h"
#include "sql/table/access_counters.h"

namespace quorate::sql {
namespace {

std::shared_ptr<const CachedStatistics> find_sample(const Relation& relation,
                                                    const StatementContext& context) {
  const auto statistics = relation.kind == RelationKind::table
                              ? StatisticsService::from_context(context).find_statistics(relation)
                              : nullptr;
  return statistics != nullptr && statistics->quality != SampleQuality::none ? statistics : nullptr;
}

Value make_real(double number) {
  return Value::from_double(static_cast<float>(number));
}

void scan_column_statistics(SystemScan& scan, const Relation& table) {
  const auto sample = find_sample(table, scan.context);
  if (sample == nullptr || !can_read_relation(scan.catalog, scan.context.role_oid, table)) {
    return;
  }
  for (std::size_t index = 0; index < std::min(table.columns.size(), sample->table.columns.size());
       ++index) {
    const std::optional<ColumnStatistics>& statistics = sample->table.columns[index];
    if (!statistics || !table.columns[index].is_visible()) {
      continue;
    }
    // A negative count is a fraction of the rows.
    const double distinct_fraction = statistics->distinct_count / sample->table.row_count;
    scan.emit_row({scan.get_schema_name(table), table.name, table.columns[index].name,
                   make_real(statistics->null_fraction),
                   make_real(distinct_fraction > 0.1 ? -std::min(distinct_fraction, 1.0)
                                                     : std::round(statistics->distinct_count))});
  }
}

void scan_table(SystemScan& scan, const Relation& relation) {
  if (get_kind_code(relation) != 'r') {
    return;
  }
  const auto sample = find_sample(relation, scan.context);
  scan.set_column("n_live_tup", sample != nullptr ? std::llround(sample->table.row_count) : 0);
  scan.set_column("n_dead_tup", 0);
  scan.set_column("last_analyze", sample != nullptr
                                      ? Cell(convert_to_timestamp(sample->collection_time))
                                      : std::nullopt);
  scan.emit_row({relation.oid, scan.get_schema_name(relation), relation.name});
}

void scan_indexes(SystemScan& scan, const Relation& table) {
  for (const Index& index : list_named_indexes(table)) {
    scan.emit_row({table.oid, scan.get_schema_name(table), table.name, index.oid, index.name});
  }
}

void scan_sequence(SystemScan& scan, const Relation& relation) {
  if (relation.sequence) {
    scan.emit_row({relation.oid, scan.get_schema_name(relation), relation.name});
  }
}

template <RelationKind kind>
void scan_table_of_kind(SystemScan& scan, const Relation& relation) {
  if (relation.kind == kind) {
    scan_table(scan, relation);
  }
}

template <bool includes_system_tables>
void scan_table_accesses(SystemScan& scan) {
  const AccessCountMap all_counts =
      select_visible_counts(collect_access_counts(), scan.catalog, scan.context.role_oid);
  for (const auto& [oid, table] : scan.catalog.get_relations()) {
    if (!is_listed_schema(table->schema_oid) ||
        (!includes_system_tables && table->kind != RelationKind::table)) {
      continue;
    }
    const AccessCounts counts = sum_table_counts(all_counts, *table);
    for (const auto& [name, counter] : table_counter_columns) {
      scan.set_column(name, counts[counter]);
    }
    scan_table(scan, *table);
  }
}

void scan_index_accesses(SystemScan& scan) {
  const AccessCountMap all_counts =
      select_visible_counts(collect_access_counts(), scan.catalog, scan.context.role_oid);
  for (const auto& [oid, table] : scan.catalog.get_relations()) {
    for (const Index& index : list_named_indexes(*table)) {
      const AccessCounts counts = find_access_counts(all_counts, index.oid);
      scan.set_column("idx_scan", counts[AccessCounter::scans]);
      scan.set_column("idx_tup_read", counts[AccessCounter::scanned_rows]);
      scan.set_column("idx_tup_fetch", counts[AccessCounter::scanned_rows]);
      scan.emit_row({oid, scan.get_schema_name(*table), table->name, index.oid, index.name});
    }
  }
}

}  // namespace

std::optional<double> find_row_count(const Relation& relation, const StatementContext& context) {
  const auto sample = find_sample(relation, context);
  return sample != nullptr ? std::optional(std::round(sample->table.row_count)) : std::nullopt;
}

// System tables have no indexes or sequences.
std::vector<SystemRowSource> list_statistics_sources() {
  constexpr std::string_view relation = "relid, schemaname, relname";
  constexpr std::string_view index = "relid, schemaname, relname, indexrelid, indexrelname";
  constexpr auto scan_user_table = scan_table_of_kind<RelationKind::table>;
  constexpr auto scan_system_table = scan_table_of_kind<RelationKind::virtual_table>;
  return {
      {"pg_stats", "schemaname, tablename, attname, inherited=f, null_frac, n_distinct", nullptr,
       scan_column_statistics},
      // A node has no such process, but exporters require the row.
      {"pg_stat_bgwriter",
       "checkpoints_timed=0, checkpoints_req=0, checkpoint_write_time=0, checkpoint_sync_time=0, "
       "buffers_checkpoint=0, buffers_clean=0, maxwritten_clean=0, buffers_backend=0, "
       "buffers_backend_fsync=0, buffers_alloc=0, stats_reset=epoch",
       emit_constant_row},
      {"pg_stat_all_tables", relation, scan_table_accesses<true>},
      {"pg_stat_user_tables", relation, scan_table_accesses<false>},
      {"pg_stat_sys_tables", relation, nullptr, scan_system_table},
      {"pg_stat_xact_all_tables", relation, nullptr, scan_table},
      {"pg_stat_xact_user_tables", relation, nullptr, scan_user_table},
      {"pg_stat_xact_sys_tables", relation, nullptr, scan_system_table},
      {"pg_statio_all_tables", relation, nullptr, scan_table},
      {"pg_statio_user_tables", relation, nullptr, scan_user_table},
      {"pg_statio_sys_tables", relation, nullptr, scan_system_table},
      {"pg_stat_all_indexes", index, scan_index_accesses},
      {"pg_stat_user_indexes", index, scan_index_accesses},
      {"pg_statio_all_indexes", index, nullptr, scan_indexes},
      {"pg_statio_user_indexes", index, nullptr, scan_indexes},
      {"pg_statio_all_sequences", relation, nullptr, scan_sequence},
      {"pg_statio_user_sequences", relation, nullptr, scan_sequence},
  };
}

}  // namespace quorate::sql
