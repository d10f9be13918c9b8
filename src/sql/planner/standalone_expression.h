#pragma once

// Expressions of a statement that are outside a query: COPY ... WHERE and the arguments of EXECUTE.

#include <optional>
#include <string_view>

#include "sql/expression/stored_expression.h"

struct PgQuery__Node;

namespace quorate::sql {

// See ExpressionSite.
struct ExpressionOptions {
  const Relation* table = nullptr;
  std::optional<Type> target_type;
  std::string_view clause_name;
  // For error positions.
  std::string_view source_text;
};

// Analyzes and lowers the expression. Throws SqlError.
[[nodiscard]] StandaloneExpression bind_standalone_expression(const PgQuery__Node& expression,
                                                              StatementContext& context,
                                                              const ExpressionOptions& options);

}  // namespace quorate::sql
