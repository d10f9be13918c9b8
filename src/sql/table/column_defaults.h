#pragma once

#include <span>
#include <utility>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/expression/stored_expression.h"

namespace quorate::sql {

// Completes rows that do not come from a plan: those of COPY, cascading actions and ALTER TABLE.
class ColumnDefaults {
 public:
  ColumnDefaults(const Relation& table, std::span<const ColumnIndex> default_columns,
                 StatementContext& context);

  // Assigns the defaults of `default_columns`, then every generated column.
  void complete_row(std::span<Value> row, EvaluationContext& context) const;

 private:
  // An unbound expression stands for NULL.
  std::vector<std::pair<ColumnIndex, StandaloneExpression>> assignments_;
};

}  // namespace quorate::sql
