#pragma once

#include <span>
#include <utility>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/expression/stored_expression.h"

namespace quorate::sql {

using StandaloneExpressionVisitor = absl::FunctionRef<void(const StandaloneExpression&)>;

// Computes defaults and generated columns outside a plan.
class ColumnDefaults {
 public:
  ColumnDefaults(const Relation& table, std::span<const ColumnIndex> columns,
                 StatementContext& context);

  // Assigns each of `columns`.
  void complete_row(std::span<Value> row, EvaluationContext& context) const;
  void visit_expressions(StandaloneExpressionVisitor visit) const;

 private:
  // An unbound expression stands for NULL.
  std::vector<std::pair<ColumnIndex, StandaloneExpression>> assignments_;
};

}  // namespace quorate::sql
