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
struct ResolvedExpression;
struct StoredDefinition;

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

// `table` is the relation of `table_range`, or null if the expression reads no column.
[[nodiscard]] StandaloneExpression lower_standalone_expression(const ResolvedExpression& expression,
                                                               const Relation* table,
                                                               StatementContext& context);

// Binds a key, an index predicate or a row filter to the columns of a row. Its value
// depends on no setting of the session that evaluates it.
[[nodiscard]] StandaloneExpression bind_table_expression(const StoredDefinition& definition,
                                                         StatementContext& context,
                                                         const Relation& table,
                                                         std::optional<Type> target_type);

// Binds a definition that computes `column` of a row of `table`. A generated column is bound as by
// bind_table_expression(); a default or a type conversion follows the session's settings.
[[nodiscard]] StandaloneExpression bind_column_expression(const StoredDefinition& definition,
                                                          StatementContext& context,
                                                          const Relation& table,
                                                          const Column& column);

}  // namespace quorate::sql
