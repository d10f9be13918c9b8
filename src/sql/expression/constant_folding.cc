#include "sql/expression/constant_folding.h"

#include <algorithm>

namespace quorate::sql {
namespace {

struct FoldingResult {
  // Set if the expression is constant.
  std::optional<Value> value;
  // PostgreSQL may simplify the expression to a constant, as it does with `column + NULL`.
  bool may_be_constant = false;
};

bool is_conditional(const Expression& expression) {
  return expression.kind == ExpressionKind::logical_and ||
         expression.kind == ExpressionKind::logical_or ||
         expression.kind == ExpressionKind::case_when ||
         expression.kind == ExpressionKind::coalesce || expression.kind == ExpressionKind::let;
}

bool has_foldable_operation(const Expression& expression) {
  return expression.is_foldable
             ? !expression.is_leaf()
             : std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
                 return has_foldable_operation(*argument);
               });
}

// Whether the constant `value` of an argument makes the later arguments unreachable.
bool is_deciding_argument(ExpressionKind kind, const Value& value) {
  switch (kind) {
    case ExpressionKind::logical_and:
      return !value.is_null() && !value.get_bool();
    case ExpressionKind::logical_or:
      return value.is_true();
    case ExpressionKind::coalesce:
      return !value.is_null();
    default:
      return kind == ExpressionKind::let;
  }
}

FoldingResult fold_expression(const Expression& expression, Frame& frame);

FoldingResult fold_case(const ExpressionList& arguments, Frame& frame) {
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    const FoldingResult condition = fold_expression(*arguments[index], frame);
    if (condition.value ? condition.value->is_true() : !condition.may_be_constant) {
      fold_expression(*arguments[index + 1], frame);
    }
    if (condition.value ? condition.value->is_true() : condition.may_be_constant) {
      return {.may_be_constant = true};
    }
  }
  fold_expression(*arguments.back(), frame);
  return {.may_be_constant = true};
}

FoldingResult fold_expression(const Expression& expression, Frame& frame) {
  if (expression.is_foldable) {
    return {.value = evaluate_expression(expression, frame)};
  }
  if (expression.kind == ExpressionKind::case_when) {
    return fold_case(expression.arguments, frame);
  }
  FoldingResult result;
  for (const ExpressionPtr& argument : expression.arguments) {
    const FoldingResult part = fold_expression(*argument, frame);
    if (is_conditional(expression) &&
        (part.value ? is_deciding_argument(expression.kind, *part.value) : part.may_be_constant)) {
      return {.may_be_constant = true};
    }
    result.may_be_constant |=
        part.value ? part.value->is_null() || expression.kind == ExpressionKind::row_constructor
                   : part.may_be_constant;
  }
  return result;
}

}  // namespace

void collect_constant_parts(const ExpressionPtr& expression, ExpressionList& parts) {
  if (!expression->is_foldable && !is_conditional(*expression)) {
    for (const ExpressionPtr& argument : expression->arguments) {
      collect_constant_parts(argument, parts);
    }
  } else if (has_foldable_operation(*expression)) {
    parts.push_back(expression);
  }
}

void evaluate_constant_parts(const Expression& expression, Frame& frame) {
  fold_expression(expression, frame);
}

}  // namespace quorate::sql
