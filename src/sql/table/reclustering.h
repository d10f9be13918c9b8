#pragma once

// A table that gains a primary key after it has rows is first given a unique secondary index. It is
// then copied, online, to storage that is clustered by that key. While the copy is pending, every
// index has a next_storage_id and each write is mirrored there.

#include <span>
#include <string>
#include <vector>

#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

// The descriptor after reclustering. Its indexes use their next_storage_id.
[[nodiscard]] Relation make_reclustered_table(const Relation& table);

// Writes rows to the new storage. It checks no constraint, since the current storage enforces
// them all. Immutable and thread-safe.
class RowMirror {
 public:
  RowMirror(const Relation& table, StatementContext& context);
  RowMirror(const RowMirror&) = delete;
  RowMirror& operator=(const RowMirror&) = delete;

  // Both write the row's key whether or not it has been copied, so they conflict with a concurrent
  // step that copies it.
  void put_row(std::span<const Value> row, WallTime expiry, StatementContext& context) const;
  void remove_row(std::span<const Value> row, StatementContext& context) const;
  // Not certified.
  [[nodiscard]] bool contains_row(std::span<const Value> row, Transaction& transaction) const;

 private:
  Relation table_;
  RowEncoder encoder_;
  std::vector<IndexEntryEncoder> secondary_indexes_;
};

}  // namespace quorate::sql
