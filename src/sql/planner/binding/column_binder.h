#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

// Resolves references to columns and whole rows in the current scope and its parents.
class ColumnBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  ScopeColumn bind_column_reference(const PgQuery__ColumnRef& reference);
  // Appends one column, or all those of `*`, `alias.*` or `(record).*`.
  void append_expanded_columns(std::vector<ScopeColumn>& columns, const Node& node);

 private:
  const RangeEntry& resolve_entry(NodeList qualifiers);
  ExpressionPtr bind_whole_row(const RangeEntry& entry);
  ExpressionPtr bind_system_column(const RangeEntry& entry, std::string_view name);
};

}  // namespace quorate::sql
