#pragma once

// A referencing row certifies only the existence of its parent's key, so it does not conflict with
// updates of the parent's other columns. The removal of a parent's key certifies its search for
// referencing rows. Whichever of the two is ordered second aborts. At READ COMMITTED, both lock
// that key, and the second waits.

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "sql/table/modification_pipeline.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// A constraint resolved against one catalog, which must outlive it.
struct ForeignKey {
  ForeignKey(const Catalog& catalog, const Relation& child_table, const Constraint& definition);

  const Relation* child;
  const Constraint* constraint;
  const Relation* parent;
  const Index* parent_index;
  // Per key of parent_index, the index into constraint->columns.
  std::vector<std::size_t> parent_key_order;
  // In the table whose changes are checked, which may be a partition of `parent`.
  std::vector<ColumnIndex> referenced_columns;
  // Set if `parent` is partitioned.
  std::shared_ptr<const Catalog> partition_catalog;
};

struct RowChange {
  // Empty for an insert.
  std::span<const Value> old_row;
  // Empty for a delete.
  std::span<const Value> new_row;
  std::string_view new_row_key;
  // For an update.
  KeyChange key_change;
};

[[nodiscard]] std::vector<ForeignKey> list_outgoing_foreign_keys(const Catalog& catalog,
                                                                 const Relation& table);
// Also those that reference its ancestors, up to before `last_ancestor`. The partitions that have
// only inherited a key are not certified: a change that needs their rows must do that.
[[nodiscard]] std::vector<ForeignKey> list_incoming_foreign_keys(
    const Catalog& catalog, const Relation& table, const Relation* last_ancestor = nullptr);

// Whether `child_row` satisfies the constraint. Reads the parent with `intent`.
[[nodiscard]] bool is_reference_satisfied(const ForeignKey& foreign_key,
                                          std::span<const Value> child_row,
                                          Transaction& transaction, ReadIntent intent);
// Whether `child_row` references a row that `transaction` has inserted, so that no other
// transaction can add such a child.
[[nodiscard]] bool is_parent_inserted(const ForeignKey& foreign_key,
                                      std::span<const Value> child_row, Transaction& transaction);
[[noreturn]] void throw_missing_parent(const ForeignKey& foreign_key,
                                       std::span<const Value> child_row, StatementContext& context);

// Both return the event that `change` causes, if any. `may_remove_parent` is true if the same
// statement can still delete the referenced row or change its key.
[[nodiscard]] std::optional<ForeignKeyEvent> make_child_event(const ForeignKey& foreign_key,
                                                              const RowChange& change,
                                                              bool may_remove_parent,
                                                              Transaction& transaction);
[[nodiscard]] std::optional<ForeignKeyEvent> make_parent_event(const ForeignKey& foreign_key,
                                                               const RowChange& change);

// See MovedChildren.
void record_child_write(const ForeignKey& foreign_key, const RowChange& change,
                        StatementContext& context);

// Runs the referential actions, transitively, then the checks. Throws 23503, or defers the check to
// the commit.
void process_foreign_key_events(EventQueue& events, StatementModifications& statement,
                                StatementContext& context);

}  // namespace quorate::sql
