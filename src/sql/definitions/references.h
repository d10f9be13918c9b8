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

// Both are in ascending order. The whole row of a relation follows the changes of its columns in a
// query, and needs all of them in an expression of `table`.
[[nodiscard]] std::vector<ObjectReference> collect_references(const ResolvedQuery& query);
[[nodiscard]] std::vector<ObjectReference> collect_references(const ResolvedExpression& expression,
                                                              const Relation& table);

// The columns of `table` among those references.
[[nodiscard]] std::vector<ColumnIndex> list_read_columns(const ResolvedExpression& expression,
                                                         const Relation& table);

// False if the expression reads `column` only as part of the whole row.
[[nodiscard]] bool names_column(const ResolvedExpression& expression, const Relation& table,
                                ColumnIndex column);

}  // namespace quorate::sql
