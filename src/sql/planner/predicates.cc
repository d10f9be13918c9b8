#include "sql/planner/predicates.h"

#include <algorithm>

#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

// Whether `x <known> a` implies `x <consequence> b`, given the order of a and b.
bool does_comparison_imply(Comparison known, Comparison consequence, int order) {
  const bool is_upper = known == Comparison::less || known == Comparison::less_or_equal;
  const bool is_strict = known == Comparison::less || known == Comparison::greater;
  if (known == Comparison::equal) {
    return test_comparison(consequence, order);
  }
  if (known == Comparison::not_equal) {
    return consequence == known && order == 0;
  }
  // Every possible x lies on the same side of b as `direction`, or equals b where allowed.
  const int direction = is_upper ? -1 : 1;
  if (order * direction < 0) {
    return false;
  }
  return test_comparison(consequence, direction) &&
         (order != 0 || is_strict || test_comparison(consequence, 0));
}

bool does_condition_imply(const Expression& condition, const Expression& consequence) {
  if (are_expressions_equal(condition, consequence)) {
    return true;
  }
  if (consequence.kind == ExpressionKind::logical_or) {
    return std::ranges::any_of(consequence.arguments, [&](const ExpressionPtr& alternative) {
      return does_condition_imply(condition, *alternative);
    });
  }
  if (consequence.kind == ExpressionKind::is_not_null) {
    const Expression& subject = *consequence.arguments[0];
    return subject.is_slot() && is_null_rejecting(condition, subject.slots);
  }
  if (consequence.kind != ExpressionKind::comparison || !consequence.arguments[1]->is_constant() ||
      consequence.arguments[1]->value.is_null()) {
    return false;
  }
  const Expression& subject = *consequence.arguments[0];
  const std::optional<Restriction> known = match_restriction(condition, subject, subject.slots);
  if (!known || !known->operand->is_constant() || known->operand->value.is_null()) {
    return false;
  }
  const int order = compare_values(known->operand->value, consequence.arguments[1]->value);
  return does_comparison_imply(known->comparison, consequence.comparison, std::clamp(order, -1, 1));
}

}  // namespace

std::optional<Restriction> match_restriction(const Expression& condition, const Expression& subject,
                                             const SlotSet& row_slots) {
  if (condition.kind == ExpressionKind::comparison) {
    for (const std::size_t side : {0, 1}) {
      const ExpressionPtr& operand = condition.arguments[1 - side];
      if (are_expressions_equal(*condition.arguments[side], subject) && !operand->is_volatile() &&
          !operand->slots.intersects(row_slots)) {
        return Restriction{
            side == 0 ? condition.comparison : commute_comparison(condition.comparison), operand};
      }
    }
  }
  const bool is_negated = condition.kind == ExpressionKind::logical_not;
  if (subject.type.is(types::boolean) &&
      are_expressions_equal(is_negated ? *condition.arguments[0] : condition, subject)) {
    return Restriction{Comparison::equal,
                       make_constant(Value::from_bool(!is_negated), types::boolean)};
  }
  return std::nullopt;
}

bool is_implied(const ExpressionList& consequences, const ExpressionList& conditions) {
  return std::ranges::all_of(consequences, [&](const ExpressionPtr& consequence) {
    return std::ranges::any_of(conditions, [&](const ExpressionPtr& condition) {
      return does_condition_imply(*condition, *consequence);
    });
  });
}

std::optional<HashKey> match_hash_key(const Expression& condition, const SlotSet& inner_slots) {
  if (condition.kind != ExpressionKind::comparison || condition.comparison != Comparison::equal ||
      condition.is_volatile()) {
    return std::nullopt;
  }
  for (const std::size_t side : {0, 1}) {
    const ExpressionPtr& inner = condition.arguments[side];
    const ExpressionPtr& outer = condition.arguments[1 - side];
    if (!inner->slots.empty() && inner->slots.is_subset_of(inner_slots) &&
        !outer->slots.intersects(inner_slots)) {
      return HashKey{inner, outer};
    }
  }
  return std::nullopt;
}

bool contains_subquery(const Expression& expression) {
  return expression.subquery != nullptr ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
           return contains_subquery(*argument);
         });
}

double estimate_selectivity(const ExpressionList& conditions) {
  double selectivity = 1;
  for (const ExpressionPtr& condition : conditions) {
    const bool is_comparison = condition->kind == ExpressionKind::comparison;
    if (is_comparison && condition->comparison == Comparison::equal) {
      selectivity *= 0.01;
    } else if (condition->kind == ExpressionKind::any_element ||
               condition->kind == ExpressionKind::is_null) {
      selectivity *= 0.05;
    } else if (condition->kind != ExpressionKind::is_not_null &&
               !(is_comparison && condition->comparison == Comparison::not_equal)) {
      selectivity *= 0.3;
    }
  }
  return selectivity;
}

ExpressionList extract_conditions(ExpressionList& conditions,
                                  absl::FunctionRef<bool(const Expression&)> is_selected) {
  ExpressionList selected;
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    if (!is_selected(*condition)) {
      return false;
    }
    selected.push_back(condition);
    return true;
  });
  return selected;
}

}  // namespace quorate::sql
