#pragma once

#include "sql/expression/expression.h"

namespace quorate::sql {

class ExecutionState;

// What an expression reads.
struct Frame {
  Value* slots = nullptr;
  const Value* parameters = nullptr;
  EvaluationContext* evaluation = nullptr;
  // Null outside a plan, where expressions have neither subqueries nor cached values.
  ExecutionState* instance = nullptr;
  const Value* let_value = nullptr;
};

// These throw SqlError.

// Precondition: !expression.is_leaf().
[[nodiscard]] Value evaluate_operation(const Expression& expression, Frame& frame);

// Precondition: expression.is_leaf().
[[nodiscard]] inline const Value& get_leaf_value(const Expression& expression, const Frame& frame) {
  return expression.is_slot()       ? frame.slots[expression.index]
         : expression.is_constant() ? expression.value
                                    : frame.parameters[expression.index];
}

[[nodiscard]] inline Value evaluate_expression(const Expression& expression, Frame& frame) {
  return expression.is_leaf() ? get_leaf_value(expression, frame)
                              : evaluate_operation(expression, frame);
}

// Avoids copying a stored value. A computed one is placed in `storage`.
[[nodiscard]] inline const Value& evaluate_in_place(const Expression& expression, Frame& frame,
                                                    Value& storage) {
  if (expression.is_leaf()) {
    return get_leaf_value(expression, frame);
  }
  storage = evaluate_operation(expression, frame);
  return storage;
}

// True if the condition is neither false nor NULL.
[[nodiscard]] bool test_condition(const Expression& condition, Frame& frame);

[[nodiscard]] inline bool test_conditions(const ExpressionList& conditions, Frame& frame) {
  for (const ExpressionPtr& condition : conditions) {
    if (!test_condition(*condition, frame)) {
      return false;
    }
  }
  return true;
}

// `output` has room for one value per expression.
inline void evaluate_expressions(const ExpressionList& expressions, Frame& frame, Value* output) {
  for (const ExpressionPtr& expression : expressions) {
    *output++ = evaluate_expression(*expression, frame);
  }
}

// Applies a boolean operator; the result may be NULL.
[[nodiscard]] Value apply_predicate(const ResolvedFunction& function, const Value& left,
                                    const Value& right, EvaluationContext& context);

}  // namespace quorate::sql
