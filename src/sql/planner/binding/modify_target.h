#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

// A table, or an automatically updatable view of it.
struct ModifyTarget {
  ModifyNode node;
  RangeEntry old_row;
  RangeEntry new_row;
  // The table's column for each of old_row.columns; nullopt for a computed column of a view.
  std::vector<std::optional<ColumnIndex>> table_columns;
  ExpressionList view_conditions;
  // The views and the table, each with the role whose privileges it needs.
  std::vector<std::pair<const Relation*, Oid>> relations;

  [[nodiscard]] ColumnIndex get_table_column(std::size_t position) const;
  [[nodiscard]] ColumnIndex resolve_table_column(std::string_view name) const;
};

}  // namespace quorate::sql
