#pragma once

// The work that a schema change does on a table's existing rows. An index or constraint is first
// added as pending, which makes every later write maintain or obey it. The scan then runs either
// in the same transaction, or online in many small ones (online_change.h).

#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "runtime/progress.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/table/row_codec.h"
#include "transaction/workspace/row_segment.h"

namespace quorate::sql {

struct ScanStep {
  // Nullopt for the whole table.
  std::optional<KeyRange> keys;
  // An online step certifies no read: it conflicts only on the keys that it writes.
  bool is_online = false;
  std::size_t max_row_count = SIZE_MAX;
  // Reads each entry before writing it, which avoids conflicts on rows that writers have indexed.
  bool skips_existing_entries = false;
  // Optional.
  Progress* progress = nullptr;
  // If set, it receives the puts instead of the transaction, and the caller checks their
  // uniqueness.
  RowSegmentBuilder* sorted_puts = nullptr;
};

[[nodiscard]] OperationDescription describe_change(const StatementContext& context,
                                                   const Relation& table, Oid pending_oid);

// Whether the change copies the table to its next storage.
[[nodiscard]] bool is_online_rewrite(const Relation& table, Oid pending_oid);

// Builds the pending index, checks the pending constraint or rewrites the table, for the rows of
// `step`. Returns the key at which to continue, or nullopt at the end of the range. Throws SqlError
// on a violation.
[[nodiscard]] std::optional<std::string> process_existing_rows(StatementContext& context,
                                                               const Relation& table,
                                                               Oid pending_oid, ScanStep step);
void mark_complete(Relation& table, Oid pending_oid);

// Locks the table against writers, and visits its rows with all their columns.
void visit_existing_rows(StatementContext& context, const Relation& table,
                         absl::FunctionRef<void(const Row&)> visitor);

// Counts the bytes of the table's rows, up to a little above `limit`, without certifying them.
[[nodiscard]] std::size_t measure_table(StatementContext& context, const Relation& table,
                                        std::size_t limit);

// Call before a certified scan. Otherwise any write to the table before the commit would abort it.
void lock_nonempty_table(StatementContext& context, const Relation& table);

[[nodiscard]] bool have_common_column(std::span<const ColumnIndex> left,
                                      std::span<const ColumnIndex> right);

using RowTransform = std::function<void(std::span<const Value> old_row, std::span<Value> new_row)>;

// The catalog for the routines that compute a column of `table`. A statement changes a partition
// tree member by member, so that of `table` is as it was before the statement.
[[nodiscard]] std::shared_ptr<const Catalog> make_routine_catalog(const CatalogEditor& editor,
                                                                  const Relation& table);

// Stores `new_table` with new storage, and copies the rows of `old_table` to it. `transform`, if
// any, assigns `changed_columns` in each copy. Checks no foreign key, and no CHECK of other
// columns, which an old row may fail by now. A copy keeps its deadline, unless the table's expiry
// or its ttl_column changes.
void rewrite_table(CatalogEditor& editor, StatementContext& context, const Relation& old_table,
                   Relation new_table, std::span<const ColumnIndex> changed_columns = {},
                   const RowTransform& transform = {});

// Makes a primary key's index the clustered one, in place of the row identifier.
void cluster_by_primary_key(CatalogEditor& editor, StatementContext& context,
                            const Relation& table);
// Adds a row identifier column and puts its index first. The caller assigns the storage.
void add_row_id(Relation& table);

}  // namespace quorate::sql
