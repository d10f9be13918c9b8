#include "sql/planner/disjunctions.h"

#include <algorithm>

#include "sql/planner/predicates.h"

namespace quorate::sql {
namespace {

// The search for common terms is quadratic in their number.
constexpr std::size_t max_factored_term_count = 16;

ExpressionPtr make_junction(ExpressionKind kind, ExpressionList terms) {
  return terms.size() == 1 ? terms[0] : make_expression(kind, types::boolean, std::move(terms));
}

// `a = $1` and `a = $2` are the same term while the two values are equal.
bool is_same_term(const Expression& left, const Expression& right, Estimator& estimator) {
  if (are_expressions_equal(left, right)) {
    return true;
  }
  return left.kind == ExpressionKind::comparison && right.kind == left.kind &&
         left.comparison == right.comparison &&
         are_expressions_equal(*left.arguments[0], *right.arguments[0]) &&
         estimator.decide_condition(
             make_comparison(left.arguments[1], Comparison::equal, right.arguments[1])) == true;
}

void append_factored_disjunction(ExpressionList& conditions, const ExpressionList& alternatives,
                                 const ExpressionPtr& original, Estimator& estimator) {
  std::vector<ExpressionList> term_lists(alternatives.size());
  for (std::size_t index = 0; index < alternatives.size(); ++index) {
    append_conjuncts(term_lists[index], alternatives[index]);
  }
  const auto [fewest_terms, most_terms] = std::ranges::minmax_element(
      term_lists, {}, [](const ExpressionList& terms) { return terms.size(); });
  const bool may_have_common_term =
      most_terms->size() > 1 && most_terms->size() <= max_factored_term_count;
  bool is_unchanged = alternatives.size() == original->arguments.size();
  for (const ExpressionPtr& term : may_have_common_term ? *fewest_terms : ExpressionList()) {
    const auto is_same = [&](const ExpressionPtr& other) {
      return is_same_term(*term, *other, estimator);
    };
    if (std::ranges::all_of(term_lists, [&](const ExpressionList& terms) {
          return std::ranges::any_of(terms, is_same);
        })) {
      conditions.push_back(term);
      is_unchanged = false;
      for (ExpressionList& terms : term_lists) {
        std::erase_if(terms, is_same);
      }
    }
  }
  if (is_unchanged) {
    conditions.push_back(original);
  } else if (std::ranges::none_of(term_lists, &ExpressionList::empty)) {
    ExpressionList remaining_alternatives;
    for (ExpressionList& terms : term_lists) {
      remaining_alternatives.push_back(
          make_junction(ExpressionKind::logical_and, std::move(terms)));
    }
    append_conjuncts(conditions,
                     make_junction(ExpressionKind::logical_or, std::move(remaining_alternatives)));
  }
}

// Null if an alternative of `disjunction` has no term over `input_slots` alone.
ExpressionPtr derive_input_condition(const Expression& disjunction, const SlotSet& input_slots) {
  ExpressionList alternatives;
  for (const ExpressionPtr& alternative : disjunction.arguments) {
    ExpressionList terms;
    append_conjuncts(terms, alternative);
    std::erase_if(terms, [&](const ExpressionPtr& term) {
      return term->slots.empty() || !term->slots.is_subset_of(input_slots) ||
             contains_subquery(*term);
    });
    if (terms.empty()) {
      return nullptr;
    }
    alternatives.push_back(make_junction(ExpressionKind::logical_and, std::move(terms)));
  }
  return make_junction(ExpressionKind::logical_or, std::move(alternatives));
}

}  // namespace

ExpressionList simplify_disjunctions(const ExpressionList& conditions, Estimator& estimator) {
  ExpressionList simplified;
  for (const ExpressionPtr& condition : conditions) {
    if (condition->kind != ExpressionKind::logical_or || condition->is_volatile()) {
      simplified.push_back(condition);
      continue;
    }
    ExpressionList alternatives = condition->arguments;
    bool is_true = false;
    std::erase_if(alternatives, [&](const ExpressionPtr& alternative) {
      const std::optional<bool> outcome = estimator.decide_condition(alternative);
      is_true |= outcome == true;
      return outcome.has_value();
    });
    if (!is_true) {
      append_factored_disjunction(simplified,
                                  alternatives.empty() ? condition->arguments : alternatives,
                                  condition, estimator);
    }
  }
  return simplified;
}

ExpressionList derive_input_conditions(const ExpressionList& conditions,
                                       const SlotSet& input_slots) {
  ExpressionList derived_conditions;
  for (const ExpressionPtr& condition : conditions) {
    if (condition->kind == ExpressionKind::logical_or && !condition->is_volatile() &&
        !condition->slots.is_subset_of(input_slots)) {
      if (ExpressionPtr derived = derive_input_condition(*condition, input_slots)) {
        derived_conditions.push_back(std::move(derived));
      }
    }
  }
  return derived_conditions;
}

}  // namespace quorate::sql
