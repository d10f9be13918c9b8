#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// An object that a definition needs: a relation or one of its columns, an index, a type, a routine,
// a schema or a role.
struct ObjectReference {
  Oid oid = 0;
  std::optional<ColumnIndex> column;

  friend auto operator<=>(const ObjectReference&, const ObjectReference&) = default;
  void serialize(auto& archive) { archive(oid, column); }
};

// Both are in ascending order. They include every column of a function's composite type in FROM,
// and of `table` if the expression reads its whole row, because release 0.4.0 needs those.
[[nodiscard]] std::vector<ObjectReference> collect_references(const ResolvedQuery& query);
[[nodiscard]] std::vector<ObjectReference> collect_references(const ResolvedExpression& expression,
                                                              const Relation& table);

// The columns of `table` among those references.
[[nodiscard]] std::vector<ColumnIndex> list_read_columns(const ResolvedExpression& expression,
                                                         const Relation& table);

// False if the expression reads `column` only as part of the whole row.
[[nodiscard]] bool names_column(const ResolvedExpression& expression, const Relation& table,
                                ColumnIndex column);
// Without the columns that the query reads only as part of a function's row.
[[nodiscard]] std::vector<ObjectReference> collect_named_references(const ResolvedQuery& query);

}  // namespace quorate::sql
