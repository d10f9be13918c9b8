#pragma once

// The changes of a column's type that keep its stored values, and so need no rewrite.

#include <span>

#include "sql/analysis/resolved_expression.h"
#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Whether every stored value of `source` is already a valid value of `target`.
[[nodiscard]] bool preserves_stored_values(Type source, Type target);
// Whether `expression` is that column under casts that preserve its values, as in the USING clause
// that migration tools write.
[[nodiscard]] bool is_widened_column(const ResolvedExpression& expression, ColumnIndex column);
// Whether equal values of the two types have the same key in an index.
[[nodiscard]] bool have_same_key_encoding(Type left, Type right);

// False if the types of `columns` differ at most in their modifiers, on which no result depends.
[[nodiscard]] bool changes_base_type(const Relation& old_table, const Relation& new_table,
                                     std::span<const ColumnIndex> columns);
// `adapted` is `original` after a change of a column's type that keeps its values.
[[nodiscard]] bool may_change_result(const ResolvedExpression& original,
                                     const ResolvedExpression& adapted);

}  // namespace quorate::sql
