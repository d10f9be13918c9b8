#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/context/statement_context.h"
#include "sql/types/cast.h"
#include "sql/types/value.h"

namespace quorate::sql {

struct Column;
struct Expression;
struct Relation;

// Immutable and thread-safe. It has no subqueries, aggregates or parameters, and refers to neither
// the parse tree nor the table.
struct StandaloneExpression {
  Type type;
  // The most volatile part.
  Volatility volatility = Volatility::immutable;
  // Zero-based, ascending.
  std::vector<std::uint16_t> column_positions;
  std::shared_ptr<const Expression> root;

  // `row` holds the table's columns by position; only column_positions are read.
  [[nodiscard]] Value evaluate(std::span<const Value> row, EvaluationContext& context) const;
};

// Binds the stored text of an index key, an index predicate or a CHECK constraint. Its value
// depends on no setting of the session that evaluates it.
[[nodiscard]] StandaloneExpression bind_table_expression(std::string_view expression_text,
                                                         StatementContext& context,
                                                         const Relation& table,
                                                         std::optional<Type> target_type);
// Binds text that computes `column` of a row of `table`. A generated column is bound as by
// bind_table_expression(); a default or a type conversion follows the session's settings.
[[nodiscard]] StandaloneExpression bind_column_expression(std::string_view expression_text,
                                                          StatementContext& context,
                                                          const Relation& table,
                                                          const Column& column);

// The planner's implementation of the two functions above, which they reach through SchemaService.
struct StoredExpressionBinder {
  decltype(&sql::bind_table_expression) bind_table_expression;
  decltype(&sql::bind_column_expression) bind_column_expression;
};

// How stored text refers to a relation, so that the reference survives a rename.
[[nodiscard]] std::string format_stored_regclass(Oid oid);

}  // namespace quorate::sql
