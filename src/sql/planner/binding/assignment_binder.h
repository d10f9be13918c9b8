#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/planner/binding/modify_target.h"

namespace quorate::sql {

// Binds the values that a statement writes: rows to insert, SET lists, defaults and ON CONFLICT.
class AssignmentBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  std::vector<ColumnIndex> bind_insert_columns(const ModifyTarget& target, NodeList names,
                                               std::size_t value_count);
  // Expands `alias.*`. A null element stands for DEFAULT.
  ExpressionList bind_row_values(NodeList nodes, bool allows_default);
  // Converts `values` to the types of `columns`, and replaces DEFAULT.
  void convert_insert_row(ExpressionList& values, const Relation& table,
                          const std::vector<ColumnIndex>& columns,
                          PgQuery__OverridingKind overriding);
  ModifyAction make_insert_action(const Relation& table, const std::vector<ColumnIndex>& columns,
                                  const ExpressionList& values);
  ModifyAction bind_update_action(const ModifyTarget& target, NodeList assignments);
  void bind_conflict_clause(const PgQuery__OnConflictClause& clause, ModifyTarget& target);

 private:
  ExpressionPtr bind_default_value(const Relation& table, ColumnIndex column_index);
  ExpressionList bind_multiple_assignment(const PgQuery__MultiAssignRef& assignment);
  std::vector<const Index*> infer_arbiters(const PgQuery__InferClause& clause,
                                           const RangeEntry& target);

  absl::flat_hash_map<const Column*, ExpressionPtr> default_values_;
};

}  // namespace quorate::sql
