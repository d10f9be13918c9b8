#include "sql/table/column_defaults.h"

#include "sql/table/row_codec.h"

namespace quorate::sql {

ColumnDefaults::ColumnDefaults(const Relation& table, std::span<const ColumnIndex> default_columns,
                               StatementContext& context) {
  const auto add_assignments = [&](std::span<const ColumnIndex> columns, bool is_generated) {
    for (const ColumnIndex index : columns) {
      const Column& column = table.columns[index];
      if ((column.generation == ColumnGeneration::stored) != is_generated) {
        continue;
      }
      assignments_.emplace_back(
          index, column.default_expression.empty()
                     ? StandaloneExpression{}
                     : bind_column_expression(column.default_expression, context, table, column));
    }
  };
  add_assignments(default_columns, false);
  add_assignments(list_all_columns(table), true);
}

void ColumnDefaults::complete_row(std::span<Value> row, EvaluationContext& context) const {
  for (const auto& [column, expression] : assignments_) {
    row[column] = expression.root != nullptr ? expression.evaluate(row, context) : Value();
  }
}

}  // namespace quorate::sql
