#pragma once

// A referencing row certifies only the existence of its parent's key, so it does not conflict with
// updates of the parent's other columns. The removal of a parent's key certifies its search for
// referencing rows. Whichever of the two is ordered second aborts.

#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "sql/table/row_codec.h"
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
};

// Work that waits for the end of the statement.
struct ForeignKeyEvent {
  enum class Kind : std::uint8_t { missing_parent, parent_deleted, parent_updated };

  Kind kind;
  const ForeignKey* foreign_key;
  // In the order of the constraint's columns.
  Row key;
  Row new_key;                // parent_updated only
  std::string child_row_key;  // missing_parent only
};

[[nodiscard]] std::vector<ForeignKey> list_outgoing_foreign_keys(const Catalog& catalog,
                                                                 const Relation& table);
[[nodiscard]] std::vector<ForeignKey> list_incoming_foreign_keys(const Catalog& catalog,
                                                                 const Relation& table);

// Whether `child_row` satisfies the constraint. Reads the parent with `intent`.
[[nodiscard]] bool is_reference_satisfied(const ForeignKey& foreign_key,
                                          std::span<const Value> child_row,
                                          Transaction& transaction, ReadIntent intent);
[[noreturn]] void throw_missing_parent(const ForeignKey& foreign_key,
                                       std::span<const Value> child_row, StatementContext& context);

[[nodiscard]] bool has_reference_changed(const ForeignKey& foreign_key,
                                         std::span<const Value> old_row,
                                         std::span<const Value> new_row);
// `may_remove_parent` is true if the same statement can still delete the referenced row or change
// its key.
void record_child_change(const ForeignKey& foreign_key, std::span<const Value> new_row,
                         std::string_view row_key, bool may_remove_parent, Transaction& transaction,
                         std::vector<ForeignKeyEvent>& events);
// `new_row` is empty for a delete.
void record_parent_change(const ForeignKey& foreign_key, std::span<const Value> old_row,
                          std::span<const Value> new_row, std::vector<ForeignKeyEvent>& events);

// Runs the referential actions, transitively, then the checks. Throws 23503, or defers the check to
// the commit.
void process_foreign_key_events(std::vector<ForeignKeyEvent> events, StatementContext& context);

}  // namespace quorate::sql
