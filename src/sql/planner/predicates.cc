#include "sql/planner/predicates.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/functions/collated_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"

namespace quorate::sql {
namespace {

// The comparison of a with b under which `x <known> a` implies `x <consequence> b`.
std::optional<Comparison> find_implying_comparison(Comparison known, Comparison consequence) {
  if (known == Comparison::not_equal) {
    return consequence == known ? std::optional(Comparison::equal) : std::nullopt;
  }
  const bool is_upper = test_comparison(known, -1);
  if (!test_comparison(consequence, is_upper ? -1 : 1)) {
    return std::nullopt;
  }
  const bool allows_equality = !test_comparison(known, 0) || test_comparison(consequence, 0);
  const Comparison comparison = allows_equality ? Comparison::less_or_equal : Comparison::less;
  return is_upper ? comparison : commute_comparison(comparison);
}

// The values of `column IN (...)`; empty for another condition, or if they are unknown or many.
ExpressionList list_in_values(const Expression& condition, const Expression& column) {
  constexpr std::size_t max_value_count = 32;
  if (condition.kind != ExpressionKind::any_element ||
      condition.function.definition->comparison != Comparison::equal ||
      !are_expressions_equal(*condition.arguments[0], column)) {
    return {};
  }
  const Expression& array = *condition.arguments[1];
  ExpressionList values;
  if (array.kind == ExpressionKind::array_constructor &&
      array.arguments.size() <= max_value_count) {
    values = array.arguments;
  } else if (array.is_constant() && !array.value.is_null() &&
             array.value.get_elements().size() <= max_value_count) {
    for (const Value& element : array.value.get_elements()) {
      values.push_back(make_constant(element, column.type));
    }
  }
  return values;
}

// For `b = true`, `false <> b` and the like, returns `b` or `NOT b`. Otherwise returns null.
ExpressionPtr simplify_boolean_comparison(const Expression& test) {
  const bool is_equality = test.comparison == Comparison::equal;
  if (test.kind != ExpressionKind::comparison ||
      (!is_equality && test.comparison != Comparison::not_equal)) {
    return nullptr;
  }
  for (const std::size_t side : {0, 1}) {
    const Expression& constant = *test.arguments[side];
    if (constant.is_constant() && constant.type.is(types::boolean) && !constant.value.is_null()) {
      const ExpressionPtr& operand = test.arguments[1 - side];
      return constant.value.get_bool() == is_equality
                 ? operand
                 : make_expression(ExpressionKind::logical_not, types::boolean, {operand});
    }
  }
  return nullptr;
}

bool does_condition_imply(const Expression& condition, const ExpressionPtr& consequence,
                          ConditionTest is_known_true) {
  if (are_expressions_equal(condition, *consequence)) {
    return true;
  }
  const ExpressionPtr simple_condition = simplify_boolean_comparison(condition);
  const ExpressionPtr simple_consequence = simplify_boolean_comparison(*consequence);
  if ((simple_condition != nullptr || simple_consequence != nullptr) &&
      does_condition_imply(simple_condition != nullptr ? *simple_condition : condition,
                           simple_consequence != nullptr ? simple_consequence : consequence,
                           is_known_true)) {
    return true;
  }
  if (consequence->kind == ExpressionKind::logical_or) {
    return std::ranges::any_of(consequence->arguments, [&](const ExpressionPtr& alternative) {
      return does_condition_imply(condition, alternative, is_known_true);
    });
  }
  if (consequence->kind == ExpressionKind::is_not_null) {
    const Expression& subject = *consequence->arguments[0];
    return subject.is_slot() && is_null_rejecting(condition, subject.slots);
  }
  // A comparison, also with ANY or ALL of an array, gives one result for values that are equal.
  const bool is_negated = consequence->kind == ExpressionKind::logical_not;
  const Expression& test = is_negated ? *consequence->arguments[0] : *consequence;
  if (const auto known =
          test.is_slot() ? match_restriction(condition, test, test.slots) : std::nullopt) {
    return known->comparison == Comparison::equal &&
           is_known_true(is_negated ? make_expression(ExpressionKind::logical_not, types::boolean,
                                                      {known->operand})
                                    : known->operand);
  }
  const FunctionDefinition* definition = test.function.definition;
  if (definition == nullptr || !definition->comparison || !test.arguments[1]->is_constant()) {
    return false;
  }
  const Expression& subject = *test.arguments[0];
  const auto holds_for = [&](const ExpressionPtr& value, Comparison comparison) {
    Expression copy = test;
    copy.arguments[0] = value;
    copy.comparison = comparison;
    const ExpressionPtr result = make_expression(std::move(copy));
    return is_known_true(
        is_negated ? make_expression(ExpressionKind::logical_not, types::boolean, {result})
                   : result);
  };
  if (condition.kind == ExpressionKind::logical_not &&
      consequence->kind == ExpressionKind::comparison && test.comparison == Comparison::not_equal) {
    return std::ranges::any_of(
        list_in_values(*condition.arguments[0], subject),
        [&](const ExpressionPtr& value) { return holds_for(value, Comparison::equal); });
  }
  const std::optional<Restriction> known = match_restriction(condition, subject, subject.slots);
  const ExpressionList values = known && known->comparison == Comparison::equal
                                    ? ExpressionList{known->operand}
                                    : list_in_values(condition, subject);
  if (!values.empty()) {
    return std::ranges::all_of(
        values, [&](const ExpressionPtr& value) { return holds_for(value, test.comparison); });
  }
  if (!known || consequence->kind != ExpressionKind::comparison) {
    return false;
  }
  const std::optional<Comparison> comparison =
      find_implying_comparison(known->comparison, consequence->comparison);
  return comparison && holds_for(known->operand, *comparison);
}

template <bool is_upper>
Value compute_like_bound(const FunctionCall& call) {
  return get_like_bound(call[0], is_upper);
}

// The letters and digits with which every match of a regular expression starts.
std::string_view get_regex_prefix(std::string_view pattern) {
  if (!pattern.starts_with('^') || pattern.find('|') != std::string_view::npos) {
    return {};
  }
  std::size_t end = 1;
  while (end < pattern.size() &&
         (absl::ascii_isalnum(pattern[end]) || pattern[end] == ' ' || pattern[end] == '-')) {
    ++end;
  }
  // A quantifier applies to the last character, even after a comment.
  const std::string_view rest = pattern.substr(end);
  const bool is_last_optional =
      end > 1 && (rest.find_first_of("*?{") == 0 || rest.starts_with("(?"));
  return pattern.substr(1, end - (is_last_optional ? 2 : 1));
}

ExpressionPtr make_regex_prefix(const ExpressionPtr& pattern) {
  static const FunctionDefinition definition{
      .name = "regex_prefix", .scalar_function = [](const FunctionCall& call) {
        return Value::from_string(get_regex_prefix(call[0].get_string()));
      }};
  if (pattern->is_constant() && !pattern->value.is_null()) {
    return make_constant(Value::from_string(get_regex_prefix(pattern->value.get_string())),
                         types::text);
  }
  return make_expression({.kind = ExpressionKind::function,
                          .type = types::text,
                          .arguments = {pattern},
                          .function = {&definition, {types::text}, types::text}});
}

// Such a condition cannot fail, so it may run before the terms that were written to guard it.
bool is_plain_comparison(const Expression& condition) {
  const bool is_comparison =
      condition.kind == ExpressionKind::comparison || condition.kind == ExpressionKind::is_null ||
      (condition.kind == ExpressionKind::any_element && condition.function.definition->comparison);
  return is_comparison &&
         std::ranges::all_of(condition.arguments, [](const ExpressionPtr& argument) {
           return argument->is_leaf() ||
                  (argument->kind == ExpressionKind::array_constructor &&
                   std::ranges::all_of(argument->arguments, &Expression::is_leaf));
         });
}

}  // namespace

std::optional<Restriction> match_restriction(const Expression& condition, const Expression& subject,
                                             const SlotSet& row_slots, CollationId collation) {
  std::optional<Comparison> comparison;
  if (condition.function.collation == collation) {
    comparison = condition.kind == ExpressionKind::comparison
                     ? condition.comparison
                     : find_collated_comparison(condition.function);
  }
  if (comparison && condition.kind <= ExpressionKind::comparison) {
    for (const std::size_t side : {0, 1}) {
      const ExpressionPtr& operand = condition.arguments[1 - side];
      if (are_expressions_equal(*condition.arguments[side], subject) && !operand->is_volatile() &&
          !operand->slots.intersects(row_slots)) {
        return Restriction{side == 0 ? *comparison : commute_comparison(*comparison), operand};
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

ExpressionPtr find_invariant_operand(const ExpressionList& conditions, const Expression& subject) {
  for (const ExpressionPtr& condition : conditions) {
    const auto restriction = match_restriction(*condition, subject, subject.slots);
    if (restriction && restriction->comparison == Comparison::equal &&
        restriction->operand->is_foldable) {
      return restriction->operand;
    }
  }
  return nullptr;
}

ExpressionPtr match_like_pattern(const Expression& condition, const Expression& subject) {
  if (condition.kind != ExpressionKind::function ||
      condition.function.definition->routine_oid != 0 || condition.arguments.size() != 2 ||
      !condition.function.argument_types[0].is(types::text) ||
      !are_expressions_equal(*condition.arguments[0], subject)) {
    return nullptr;
  }
  // Only the pattern's start matters, so a prefix can stand for it.
  const std::string& name = condition.function.definition->name;
  if (name == "~") {
    return make_regex_prefix(condition.arguments[1]);
  }
  return name == "~~" || name == "starts_with" || name == "^@" ? condition.arguments[1] : nullptr;
}

Value get_like_bound(const Value& pattern, bool is_upper) {
  const std::string_view text = pattern.get_string();
  const std::string prefix(text.substr(0, text.find_first_of("%_\\")));
  // UTF-8 has no byte 0xFF.
  return Value::from_string(is_upper ? prefix + '\xFF' : prefix);
}

ExpressionPtr make_like_bound(const ExpressionPtr& pattern, bool is_upper) {
  static const FunctionDefinition lower_definition{.name = "like_lower_bound",
                                                   .scalar_function = compute_like_bound<false>};
  static const FunctionDefinition upper_definition{.name = "like_upper_bound",
                                                   .scalar_function = compute_like_bound<true>};
  return make_expression(
      {.kind = ExpressionKind::function,
       .type = types::text,
       .arguments = {pattern},
       .function = {is_upper ? &upper_definition : &lower_definition, {types::text}, types::text}});
}

bool is_implied(const ExpressionList& consequences, const ExpressionList& conditions,
                ConditionTest is_known_true) {
  return std::ranges::all_of(consequences, [&](const ExpressionPtr& consequence) {
    return std::ranges::any_of(conditions, [&](const ExpressionPtr& condition) {
      return does_condition_imply(*condition, consequence, is_known_true);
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

ExpressionPtr make_junction(ExpressionKind kind, ExpressionList terms) {
  return terms.size() == 1 ? terms[0] : make_expression(kind, types::boolean, std::move(terms));
}

ExpressionList extract_common_conjuncts(ExpressionList& alternatives) {
  // Bounds the comparisons per conjunct.
  constexpr std::size_t max_candidate_count = 32;
  std::vector<ExpressionList> conjuncts(alternatives.size());
  ExpressionList common;
  append_conjuncts(common, alternatives[0]);
  std::erase_if(common, [](const ExpressionPtr& term) { return !is_plain_comparison(*term); });
  common.resize(std::min(common.size(), max_candidate_count));
  for (std::size_t index = 0; index < alternatives.size(); ++index) {
    append_conjuncts(conjuncts[index], alternatives[index]);
    std::erase_if(common, [&](const ExpressionPtr& candidate) {
      return !find_expression(conjuncts[index], *candidate);
    });
    if (common.empty()) {
      return {};
    }
  }
  alternatives.clear();
  for (ExpressionList& terms : conjuncts) {
    std::erase_if(terms, [&](const ExpressionPtr& term) {
      return find_expression(common, *term).has_value();
    });
    if (terms.empty()) {
      alternatives.clear();
      break;
    }
    alternatives.push_back(make_junction(ExpressionKind::logical_and, std::move(terms)));
  }
  return common;
}

ExpressionPtr derive_restriction(const Expression& disjunction, const SlotSet& slots) {
  ExpressionList alternatives;
  for (const ExpressionPtr& alternative : disjunction.arguments) {
    ExpressionList terms;
    append_conjuncts(terms, alternative);
    std::erase_if(terms, [&](const ExpressionPtr& term) {
      return term->slots.empty() || !term->slots.is_subset_of(slots) || !is_plain_comparison(*term);
    });
    if (terms.empty()) {
      return nullptr;
    }
    alternatives.push_back(make_junction(ExpressionKind::logical_and, std::move(terms)));
  }
  return make_junction(ExpressionKind::logical_or, std::move(alternatives));
}

SlotSet collect_inexact_slots(const ExpressionList& keys) {
  SlotSet slots;
  for (const ExpressionPtr& key : keys) {
    if (key->is_slot() && !is_key_decodable(key->type)) {
      slots.insert(key->index);
    }
  }
  return slots;
}

SlotSet collect_inexact_slots(const std::vector<Assignment>& keys) {
  ExpressionList references;
  for (const Assignment& key : keys) {
    references.push_back(make_slot_reference(key.slot, key.expression->type));
  }
  return collect_inexact_slots(references);
}

bool can_distinguish_equal_values(const Expression& condition, const SlotSet& inexact_slots) {
  if (!condition.slots.intersects(inexact_slots)) {
    return false;
  }
  if (condition.is_slot() || condition.subquery != nullptr) {
    return true;
  }
  const FunctionDefinition* definition = condition.function.definition;
  const bool only_compares = (definition != nullptr && definition->comparison) ||
                             condition.kind == ExpressionKind::is_null ||
                             condition.kind == ExpressionKind::is_not_null;
  return std::ranges::any_of(condition.arguments, [&](const ExpressionPtr& argument) {
    return !(only_compares && argument->is_slot()) &&
           can_distinguish_equal_values(*argument, inexact_slots);
  });
}

bool contains_subquery(const Expression& expression) {
  return expression.subquery != nullptr ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
           return contains_subquery(*argument);
         });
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

bool is_leakproof(const Expression& expression, const SlotSet& row_slots) {
  using enum ExpressionKind;
  if (!expression.slots.intersects(row_slots)) {
    return !expression.is_volatile();
  }
  const bool is_safe_operation =
      std::ranges::count(
          std::array{slot, comparison, logical_and, logical_or, logical_not, is_null, is_not_null},
          expression.kind) != 0 ||
      (expression.kind == any_element && expression.function.definition->comparison);
  // Rows may have fields of other types, or without an order. Such errors arise only in evaluation.
  const auto is_always_comparable = [](const ExpressionPtr& operand) {
    const Type type = get_scalar_type(operand->type);
    return !is_composite_type(type) && !type.is(types::record) &&
           operand->type.collation != collations::indeterminate;
  };
  return is_safe_operation &&
         (expression.function.definition == nullptr ||
          (expression.function.collation != collations::indeterminate &&
           std::ranges::all_of(expression.arguments, is_always_comparable))) &&
         std::ranges::all_of(expression.arguments, [&](const ExpressionPtr& argument) {
           return is_leakproof(*argument, row_slots);
         });
}

}  // namespace quorate::sql
