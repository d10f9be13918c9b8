#include "sql/table/reclustering.h"

#include <algorithm>

namespace quorate::sql {

Relation make_reclustered_table(const Relation& table) {
  Relation new_table = table;
  const ColumnIndex row_id_column = *table.get_clustered_index().keys[0].column;
  new_table.columns[row_id_column] = {.type = types::int8, .is_dropped = true};
  const auto primary_index =
      std::ranges::find(new_table.indexes, table.find_primary_key()->index_oid, &Index::oid);
  new_table.indexes.front() = *primary_index;
  new_table.indexes.erase(primary_index);
  for (Index& index : new_table.indexes) {
    index.storage_id = std::exchange(index.next_storage_id, {});
  }
  return new_table;
}

RowMirror::RowMirror(const Relation& table, StatementContext& context)
    : table_(make_reclustered_table(table)), encoder_(table_) {
  for (const Index& index : std::span(table_.indexes).subspan(1)) {
    secondary_indexes_.emplace_back(table_, index, context);
  }
}

void RowMirror::put_row(std::span<const Value> row, WallTime expiry,
                        StatementContext& context) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  ValueBuffer buffer;
  encoder_.encode_value(buffer.bytes, row);
  context.transaction->put(row_key, buffer.bytes, expiry);
  const std::string_view clustered_key = strip_storage_prefix(row_key);
  for (const IndexEntryEncoder& index : secondary_indexes_) {
    const EntryKind kind = index.encode_key(buffer.bytes, row, clustered_key, *context.evaluation);
    if (kind != EntryKind::absent) {
      context.transaction->put(buffer.bytes, get_entry_value(kind, clustered_key), expiry);
    }
  }
}

void RowMirror::remove_row(std::span<const Value> row, StatementContext& context) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  context.transaction->remove(row_key);
  std::string entry_key;
  for (const IndexEntryEncoder& index : secondary_indexes_) {
    if (index.encode_key(entry_key, row, strip_storage_prefix(row_key), *context.evaluation) !=
        EntryKind::absent) {
      context.transaction->remove(entry_key);
    }
  }
}

bool RowMirror::contains_row(std::span<const Value> row, Transaction& transaction) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  return transaction.contains(row_key, {ReadIntent::uncertified, Visibility::latest});
}

}  // namespace quorate::sql
