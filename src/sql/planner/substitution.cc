#include "sql/planner/substitution.h"

#include <algorithm>

#include "sql/planner/predicates.h"

namespace quorate::sql {
namespace {

constexpr std::uint32_t max_substituted_size = 200;

// A CASE whose first condition becomes true is reduced to that result. Thus the guard of a view's
// column does not prevent the match with an index.
ExpressionPtr replace_slots(const ExpressionPtr& expression, const SlotSet& slots,
                            const std::vector<Assignment>& assignments) {
  const auto find_value = [&](const ExpressionPtr& part) {
    return part->is_slot() && slots.contains(part->index)
               ? std::ranges::find(assignments, part->index, &Assignment::slot)->expression
               : nullptr;
  };
  return rewrite_expression(expression, [&](const ExpressionPtr& part) {
    if (part->kind != ExpressionKind::case_when) {
      return find_value(part);
    }
    const ExpressionPtr condition = find_value(part->arguments[0]);
    return condition != nullptr && condition->is_constant() && condition->value.is_true()
               ? replace_slots(part->arguments[1], slots, assignments)
               : nullptr;
  });
}

}  // namespace

ExpressionPtr substitute_slots(const ExpressionPtr& expression,
                               const std::vector<Assignment>& assignments) {
  SlotSet replaced_slots;
  std::uint32_t value_size_sum = 0;
  for (const Assignment& assignment : assignments) {
    const Expression& value = *assignment.expression;
    if (!expression->slots.contains(assignment.slot) ||
        (value.is_slot() && value.index == assignment.slot)) {
      continue;
    }
    if (value.is_volatile() || value.size > max_substituted_size || contains_subquery(value)) {
      return nullptr;
    }
    replaced_slots.insert(assignment.slot);
    value_size_sum += value.size;
  }
  if (replaced_slots.empty()) {
    return expression;
  }
  ExpressionPtr result = replace_slots(expression, replaced_slots, assignments);
  // A subquery would still read the original slot, and repeated substitution must not double the
  // size.
  const bool has_grown =
      result->size > std::max(expression->size + value_size_sum, max_substituted_size);
  return result->slots.intersects(replaced_slots) || has_grown ? nullptr : result;
}

ExpressionList push_conditions(ExpressionList& conditions,
                               const std::vector<Assignment>& assignments,
                               const SlotSet& blocking_slots, const SlotSet& inexact_slots) {
  ExpressionList pushed;
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    const ExpressionPtr substituted =
        condition->slots.intersects(blocking_slots) ||
                can_distinguish_equal_values(*condition, inexact_slots)
            ? nullptr
            : substitute_slots(condition, assignments);
    if (substituted != nullptr) {
      append_conjuncts(pushed, substituted);
    }
    return substituted != nullptr;
  });
  return pushed;
}

std::vector<SortKey> substitute_ordering(std::vector<SortKey> ordering,
                                         const std::vector<Assignment>& assignments) {
  for (SortKey& key : ordering) {
    key.expression = substitute_slots(key.expression, assignments);
    if (key.expression == nullptr) {
      return {};
    }
  }
  return ordering;
}

}  // namespace quorate::sql
