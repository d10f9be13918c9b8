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
    decoder.decode_row(cursor.get_key(), cursor.get_value(), row);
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

void compare_indexes(const Relation& table, std::span<const Index* const> indexes,
                     StatementContext& context, std::size_t thread_count, IndexReport& report) {
  // Adds up what `summarize` returns for the parts of `index`.
  const auto sum_parts = [&](const Index& index, const auto& summarize) {
    const KeyInterval keys = get_index_keys(index);
    OperationDescription operation =
        describe_operation(context, "verify", "checking indexes", table, keys.get_range());
    operation.index_oid = index.oid;
    Progress progress(operation);
    std::vector<DataChecksum> totals(indexes.size());
    process_table_parts(
        context,
        {make_part_source(make_range_splitter(context, keys.get_range())), thread_count, &progress},
        [&](StatementContext& part_context, const RangeSplitter::Part& part) -> PartCompletion {
          return [&totals, checksums = summarize(part_context, part.get_range())] {
            for (std::size_t position = 0; position < checksums.size(); ++position) {
              totals[position] += checksums[position];
            }
          };
        });
    return totals;
  };
  std::vector<DataChecksum> expected;
  try {
    expected =
        sum_parts(table.get_clustered_index(), [&](StatementContext& part_context, KeyRange keys) {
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
        sum_parts(*indexes[index], [](StatementContext& part_context, KeyRange keys) {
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
