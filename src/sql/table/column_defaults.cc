#include "sql/table/column_defaults.h"

#include "sql/definitions/stored_definition.h"

namespace quorate::sql {

ColumnDefaults::ColumnDefaults(const Relation& table, std::span<const ColumnIndex> columns,
                               StatementContext& context) {
  for (const ColumnIndex index : columns) {
    const Column& column = table.columns[index];
    StandaloneExpression expression;
    if (!column.default_expression.empty()) {
      expression = bind_column_expression(column.default_expression, context, table, column);
    } else if (const ResolvedPtr value = load_default_value(column, table, context)) {
      expression = lower_standalone_expression(*value, &table, context);
    }
    assignments_.emplace_back(index, std::move(expression));
  }
}

void ColumnDefaults::complete_row(std::span<Value> row, EvaluationContext& context) const {
  for (const auto& [column, expression] : assignments_) {
    row[column] = expression.root != nullptr ? expression.evaluate(row, context) : Value();
  }
}

void ColumnDefaults::visit_expressions(StandaloneExpressionVisitor visit) const {
  for (const auto& [column, expression] : assignments_) {
    if (expression.root != nullptr) {
      visit(expression);
    }
  }
}

}  // namespace quorate::sql
