#include "sql/table/index_check.h"

#include "sql/catalog/maintenance_scope.h"
#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_parts.h"

namespace quorate::sql {
namespace {

void add_entry(DataChecksum& checksum, std::string_view key, std::string_view value,
               WallTime expiry) {
  checksum.add_row({.key = key, .value = value, .version = {.expiry = expiry}});
}

Cursor open_cursor(StatementContext& context, KeyRange keys, FieldSet fields) {
  Cursor cursor =
      context.transaction->scan(keys, ScanDirection::forward, {ReadIntent::uncertified});
  cursor.expect_bulk_read(fields);
  return cursor;
}

// Returns, for each of `indexes`, the checksum of the entries that the rows in `keys` should have.
std::vector<DataChecksum> summarize_rows(StatementContext& context, const Relation& table,
                                         std::span<const Index* const> indexes, KeyRange keys) {
  const MaintenanceScope maintenance(context, table.access.owner);
  std::vector<IndexEntryEncoder> encoders;
  std::vector<ColumnIndex> columns;
  for (const Index* index : indexes) {
    const IndexEntryEncoder& encoder = encoders.emplace_back(table, *index, context);
    columns.insert(columns.end(), encoder.get_columns().begin(), encoder.get_columns().end());
  }
  std::vector<DataChecksum> checksums(encoders.size());
  const RowDecoder decoder(table, columns);
  Row row(table.columns.size());
  std::string key;
  for (Cursor cursor = open_cursor(context, keys, decoder.get_needed_fields()); cursor.next();) {
    context.check_interrupts();
    decoder.decode_row(cursor, row);
    const std::string_view clustered_key = strip_storage_prefix(cursor.get_key());
    const WallTime expiry = cursor.get_expiry();
    for (std::size_t index = 0; index < encoders.size(); ++index) {
      encoders[index].visit_existing_entries(
          key, row, clustered_key, *context.evaluation, [&](EntryKind kind) {
            add_entry(checksums[index], key, get_entry_value(kind, clustered_key), expiry);
          });
    }
  }
  return checksums;
}

DataChecksum summarize_entries(StatementContext& context, KeyRange keys) {
  DataChecksum checksum;
  for (Cursor cursor = open_cursor(context, keys, all_fields); cursor.next();) {
    context.check_interrupts();
    add_entry(checksum, cursor.get_key(), cursor.get_value(), cursor.get_expiry());
  }
  return checksum;
}

// Adds up the `count` checksums that `summarize` returns for each part of `keys`.
std::vector<DataChecksum> sum_parts(
    const Relation& table, Oid index_oid, KeyRange keys, std::size_t count,
    StatementContext& context, std::size_t thread_count,
    absl::FunctionRef<std::vector<DataChecksum>(StatementContext&, KeyRange)> summarize) {
  OperationDescription operation =
      describe_operation(context, "verify", "checking indexes", table, keys);
  operation.index_oid = index_oid;
  Progress progress(operation);
  std::vector<DataChecksum> totals(count);
  process_table_parts(
      context, {make_part_source(make_range_splitter(context, keys)), thread_count, &progress},
      [&](StatementContext& part_context, const RangeSplitter::Part& part) -> PartCompletion {
        return [&totals, checksums = summarize(part_context, part.get_range())] {
          for (std::size_t position = 0; position < checksums.size(); ++position) {
            totals[position] += checksums[position];
          }
        };
      });
  return totals;
}

// Both return a checksum of the keys, sizes and deadlines of external values.
std::vector<DataChecksum> summarize_references(StatementContext& context, KeyRange keys) {
  DataChecksum checksum;
  for (Cursor cursor = open_cursor(context, keys, all_fields); cursor.next();) {
    context.check_interrupts();
    for (const ValueReference reference : list_value_references(cursor.get_value())) {
      add_entry(checksum, make_value_key(cursor.get_key(), reference.field), encode(reference.size),
                cursor.get_expiry());
    }
  }
  return {checksum};
}

std::vector<DataChecksum> summarize_values(StatementContext& context, KeyRange keys) {
  DataChecksum checksum;
  for (Cursor cursor = open_cursor(context, keys, all_fields); cursor.next();) {
    context.check_interrupts();
    add_entry(checksum, cursor.get_key(), encode(cursor.get_value().size()), cursor.get_expiry());
  }
  return {checksum};
}

void compare_external_values(const Relation& table, StatementContext& context,
                             std::size_t thread_count, IndexReport& report) {
  const KeyInterval rows = get_index_keys(table.get_clustered_index());
  const std::string end = get_prefix_end(rows.begin);
  const KeyRange values{rows.end, end};
  if (!open_cursor(context, values, all_fields).next() &&
      std::ranges::none_of(table.columns, [](const Column& column) {
        return column.storage.has_irregular_values;
      })) {
    return;
  }
  const DataChecksum expected =
      sum_parts(table, 0, rows.get_range(), 1, context, thread_count, summarize_references)[0];
  const DataChecksum found =
      sum_parts(table, 0, values, 1, context, thread_count, summarize_values)[0];
  if (found != expected) {
    report.differences.push_back(fmt::format(
        R"(the external values of table "{}" differ from its rows: expected {} values, found {})",
        table.name, expected.row_count, found.row_count));
  }
}

void compare_indexes(const Relation& table, std::span<const Index* const> indexes,
                     StatementContext& context, std::size_t thread_count, IndexReport& report) {
  const auto sum_index = [&](const Index& index, const auto& summarize) {
    return sum_parts(table, index.oid, get_index_keys(index).get_range(), indexes.size(), context,
                     thread_count, summarize);
  };
  std::vector<DataChecksum> expected;
  try {
    expected =
        sum_index(table.get_clustered_index(), [&](StatementContext& part_context, KeyRange keys) {
          return summarize_rows(part_context, table, indexes, keys);
        });
  } catch (const SqlError& error) {
    if (indexes.size() == 1) {
      report.failures.push_back(fmt::format(R"(index "{}" of table "{}" was not checked: {:?})",
                                            indexes[0]->name, table.name, error.message));
      return;
    }
    for (const Index* const& index : indexes) {
      compare_indexes(table, {&index, 1}, context, thread_count, report);
    }
    return;
  }
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    const DataChecksum found =
        sum_index(*indexes[index], [](StatementContext& part_context, KeyRange keys) {
          return std::vector{summarize_entries(part_context, keys)};
        })[0];
    if (found != expected[index]) {
      report.differences.push_back(fmt::format(
          R"(index "{}" differs from the rows of table "{}": expected {} entries, found {})",
          indexes[index]->name, table.name, expected[index].row_count, found.row_count));
    }
  }
}

}  // namespace

void check_indexes(const Relation& table, StatementContext& context, std::size_t thread_count,
                   IndexReport& report) {
  compare_external_values(table, context, thread_count, report);
  std::vector<const Index*> indexes;
  for (const Index& index : std::span(table.indexes).subspan(1)) {
    if (index.is_ready) {
      indexes.push_back(&index);
    }
  }
  if (!indexes.empty()) {
    compare_indexes(table, indexes, context, thread_count, report);
  }
}

}  // namespace quorate::sql
