#include "sql/session/monitoring/progress_views.h"

#include <algorithm>

#include "runtime/progress.h"
#include "sql/catalog/database.h"
#include "sql/catalog/privileges.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"

namespace quorate::sql {
namespace {

Value make_nonzero_count(std::uint64_t count) {
  return count != 0 ? make_count(count) : Value();
}

// In PostgreSQL's blocks.
Value make_block_count(std::uint64_t size) {
  constexpr std::uint64_t block_size = 8192;
  return make_count((size + block_size - 1) / block_size);
}

// Every view starts with these columns.
std::vector<RecordField> add_common_columns(std::vector<RecordField> columns) {
  columns.insert(columns.begin(), {{"pid", types::int4},
                                   {"datid", types::oid},
                                   {"datname", types::name},
                                   {"relid", types::oid},
                                   {"phase", types::text}});
  return columns;
}

// Lists the operations with one of `commands`, or all if that is empty. As in PostgreSQL, the row
// of another role's operation shows only its process and database.
void emit_reports(StatementContext& context, RowSink emit_row,
                  std::initializer_list<std::string_view> commands,
                  absl::FunctionRef<std::vector<Value>(const ProgressReport&)> make_details) {
  constexpr std::ptrdiff_t public_column_count = 3;
  for (const ProgressReport& report : Progress::list_reports()) {
    const OperationDescription& operation = report.operation;
    if (commands.size() > 0 && std::ranges::count(commands, operation.command) == 0) {
      continue;
    }
    const Catalog catalog = context.catalog->select_database(0);
    const Relation* table = catalog.find_relation(operation.table_oid);
    const Database& database =
        table != nullptr
            ? *catalog.find_database(catalog.get_schema(table->schema_oid).database_oid)
            : context.catalog->get_database();
    std::vector<Value> row = make_details(report);
    row.insert(row.begin(), {make_nonzero_count(operation.process_id), make_count(database.oid),
                             make_text(database.name), make_nonzero_count(operation.table_oid),
                             make_text(operation.phase)});
    if (operation.table_oid != 0 &&
        !has_privileges_of_role(*context.catalog, context.role_oid, operation.role_oid)) {
      std::fill(row.begin() + public_column_count, row.end(), Value());
    }
    emit_row(row);
  }
}

void list_operations(StatementContext& context, RowSink emit_row) {
  emit_reports(context, emit_row, {}, [](const ProgressReport& report) {
    const OperationDescription& operation = report.operation;
    return std::vector{make_text(operation.command), make_nonzero_count(operation.index_oid),
                       make_timestamp(report.start_time), make_count(operation.total_size),
                       make_count(report.done_size)};
  });
}

void list_index_builds(StatementContext& context, RowSink emit_row) {
  emit_reports(context, emit_row, {"CREATE INDEX"}, [](const ProgressReport& report) {
    const OperationDescription& operation = report.operation;
    return std::vector{make_text(operation.command), make_count(operation.index_oid),
                       make_block_count(operation.total_size), make_block_count(report.done_size),
                       make_count(report.row_count)};
  });
}

void list_rewrites(StatementContext& context, RowSink emit_row) {
  emit_reports(context, emit_row, {"CLUSTER"}, [](const ProgressReport& report) {
    return std::vector{make_text(report.operation.command),
                       make_block_count(report.operation.total_size),
                       make_block_count(report.done_size), make_count(report.row_count),
                       make_count(report.row_count)};
  });
}

void list_copies(StatementContext& context, RowSink emit_row) {
  emit_reports(context, emit_row, {"COPY FROM"}, [](const ProgressReport& report) {
    return std::vector{make_text(report.operation.command), make_text("PIPE"),
                       make_count(report.done_size), make_count(0), make_count(report.row_count)};
  });
}

void list_samplings(StatementContext& context, RowSink emit_row) {
  emit_reports(context, emit_row, {"ANALYZE"}, [](const ProgressReport& report) {
    return std::vector{make_block_count(report.operation.total_size),
                       make_block_count(report.done_size)};
  });
}

}  // namespace

void add_progress_views(std::vector<Relation>& tables) {
  tables.push_back(make_virtual_table(quorate_schema_oid, "progress",
                                      add_common_columns({{"command", types::text},
                                                          {"index_relid", types::oid},
                                                          {"phase_start", types::timestamptz},
                                                          {"bytes_total", types::int8},
                                                          {"bytes_done", types::int8}}),
                                      list_operations));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_progress_create_index",
                                      add_common_columns({{"command", types::text},
                                                          {"index_relid", types::oid},
                                                          {"blocks_total", types::int8},
                                                          {"blocks_done", types::int8},
                                                          {"tuples_done", types::int8}}),
                                      list_index_builds));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_progress_cluster",
                                      add_common_columns({{"command", types::text},
                                                          {"heap_blks_total", types::int8},
                                                          {"heap_blks_scanned", types::int8},
                                                          {"heap_tuples_scanned", types::int8},
                                                          {"heap_tuples_written", types::int8}}),
                                      list_rewrites));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_progress_analyze",
                                      add_common_columns({{"sample_blks_total", types::int8},
                                                          {"sample_blks_scanned", types::int8}}),
                                      list_samplings));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_progress_copy",
                                      add_common_columns({{"command", types::text},
                                                          {"type", types::text},
                                                          {"bytes_processed", types::int8},
                                                          {"bytes_total", types::int8},
                                                          {"tuples_processed", types::int8}}),
                                      list_copies));
}

}  // namespace quorate::sql
