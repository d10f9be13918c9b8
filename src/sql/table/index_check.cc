#include "sql/table/index_check.h"

#include <tuple>

#include <absl/hash/hash.h>

#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {
namespace {

struct EntrySummary {
  std::uint64_t count = 0;
  std::uint64_t hash = 0;

  void add_entry(std::string_view key, std::string_view value, WallTime expiry) {
    ++count;
    const std::tuple entry(key, value, expiry.time_since_epoch().count());
    hash += absl::Hash<std::remove_const_t<decltype(entry)>>()(entry);
  }
  friend bool operator==(const EntrySummary&, const EntrySummary&) = default;
};

Cursor scan_index(const Index& index, StatementContext& context) {
  return context.transaction->scan_prefix(make_storage_prefix(index.storage_id),
                                          ScanDirection::forward, {ReadIntent::uncertified});
}

}  // namespace

std::vector<std::string> check_indexes(const Relation& table, StatementContext& context) {
  std::vector<IndexEntryEncoder> encoders;
  std::vector<ColumnIndex> columns;
  for (const Index& index : std::span(table.indexes).subspan(1)) {
    if (index.is_ready) {
      const IndexEntryEncoder& encoder = encoders.emplace_back(table, index, context);
      columns.insert(columns.end(), encoder.get_columns().begin(), encoder.get_columns().end());
    }
  }
  if (encoders.empty()) {
    return {};
  }
  std::vector<EntrySummary> expected(encoders.size());
  const RowDecoder decoder(table, columns);
  Row row(table.columns.size());
  std::string key;
  for (Cursor cursor = scan_index(table.get_clustered_index(), context); cursor.next();) {
    context.check_interrupts();
    decoder.decode_row(cursor.get_key(), cursor.get_value(), row);
    const std::string_view clustered_key = strip_storage_prefix(cursor.get_key());
    for (std::size_t index = 0; index < encoders.size(); ++index) {
      const EntryKind kind =
          encoders[index].encode_key(key, row, clustered_key, *context.evaluation);
      if (kind != EntryKind::absent) {
        expected[index].add_entry(key, get_entry_value(kind, clustered_key), cursor.get_expiry());
      }
    }
  }
  std::vector<std::string> problems;
  for (std::size_t index = 0; index < encoders.size(); ++index) {
    EntrySummary found;
    for (Cursor cursor = scan_index(encoders[index].get_index(), context); cursor.next();) {
      context.check_interrupts();
      found.add_entry(cursor.get_key(), cursor.get_value(), cursor.get_expiry());
    }
    if (found != expected[index]) {
      problems.push_back(fmt::format(
          R"(index "{}" differs from the rows of table "{}": expected {} entries, found {})",
          encoders[index].get_index().name, table.name, expected[index].count, found.count));
    }
  }
  return problems;
}

}  // namespace quorate::sql
