#include "sql/expression/expression.h"

#include <algorithm>

#include "sql/expression/plan_node.h"
#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

Volatility get_own_volatility(const Expression& expression) {
  if (expression.kind == ExpressionKind::function && expression.function.definition->name == "||" &&
      expression.type.is(types::text)) {
    // As volatile as the conversion of its operands to text.
    Volatility volatility = Volatility::immutable;
    for (const Type type : expression.function.argument_types) {
      volatility = std::max(volatility,
                            resolve_cast(type, types::text, CastContext::explicit_cast).volatility);
    }
    return volatility;
  }
  if (expression.function.definition != nullptr) {
    return expression.function.definition->options.volatility;
  }
  switch (expression.kind) {
    case ExpressionKind::cast:
      return expression.cast.volatility;
    case ExpressionKind::parameter:
      return Volatility::stable;
    case ExpressionKind::subquery:
      // An uncorrelated subquery runs once, whatever it calls.
      return expression.subquery->is_volatile && !expression.subquery->free_slots.empty()
                 ? Volatility::volatile_call
                 : Volatility::stable;
    default:
      return Volatility::immutable;
  }
}

// True if the value is NULL whenever all of `slots` are.
bool is_null_propagating(const Expression& expression, const SlotSet& slots) {
  const auto has_null_argument = [&] {
    return std::ranges::any_of(expression.arguments, [&](const ExpressionPtr& argument) {
      return is_null_propagating(*argument, slots);
    });
  };
  switch (expression.kind) {
    case ExpressionKind::slot:
      return slots.contains(expression.index);
    case ExpressionKind::function:
      return expression.function.definition->options.is_strict && has_null_argument();
    case ExpressionKind::comparison:
    case ExpressionKind::cast:
    case ExpressionKind::logical_not:
      return has_null_argument();
    default:
      return false;
  }
}

}  // namespace

std::shared_ptr<Subquery> register_subquery(Subquery subquery,
                                            std::vector<std::shared_ptr<Subquery>>& subqueries) {
  subquery.free_slots =
      collect_slots(subquery.outputs).get_difference(subquery.root->produced_slots);
  subquery.free_slots.insert_all(subquery.root->free_slots);
  subquery.is_volatile =
      subquery.root->is_volatile || std::ranges::any_of(subquery.outputs, &Expression::is_volatile);
  subquery.has_volatile_call =
      subquery.root->has_volatile_call ||
      std::ranges::any_of(subquery.outputs, &Expression::has_volatile_call);
  subquery.index = static_cast<std::uint32_t>(subqueries.size());
  return subqueries.emplace_back(std::make_shared<Subquery>(std::move(subquery)));
}

std::shared_ptr<Expression> make_expression(Expression expression) {
  expression.slots = {};
  expression.volatility = get_own_volatility(expression);
  expression.is_invariant = expression.kind != ExpressionKind::let_value;
  expression.is_foldable = expression.volatility == Volatility::immutable ||
                           expression.kind == ExpressionKind::parameter;
  expression.calls_routine =
      expression.cast.checks_domain || expression.function.owned_definition != nullptr;
  expression.has_volatile_call =
      expression.is_volatile() ||
      (expression.subquery != nullptr && expression.subquery->has_volatile_call);
  expression.depth = 1;
  std::uint64_t size = 1;
  if (expression.is_slot()) {
    expression.slots.insert(expression.index);
  } else if (expression.subquery != nullptr) {
    expression.slots = expression.subquery->free_slots;
    expression.depth += expression.subquery->root->depth;
    for (const ExpressionPtr& output : expression.subquery->outputs) {
      expression.depth = std::max(expression.depth, output->depth + 1);
    }
  }
  for (const ExpressionPtr& argument : expression.arguments) {
    expression.slots.insert_all(argument->slots);
    expression.volatility = std::max(expression.volatility, argument->volatility);
    expression.is_invariant &= argument->is_invariant;
    expression.is_foldable &= argument->is_foldable;
    expression.calls_routine |= argument->calls_routine;
    expression.has_volatile_call |= argument->has_volatile_call;
    expression.depth = std::max(expression.depth, argument->depth + 1);
    size += argument->size;
  }
  if (expression.depth > max_plan_depth) {
    throw_plan_too_complex(fmt::format("{} levels", max_plan_depth));
  }
  expression.size = check_expression_size(size);
  expression.is_invariant &= expression.slots.empty() && !expression.is_volatile();
  expression.is_foldable &= expression.is_invariant;
  return std::make_shared<Expression>(std::move(expression));
}

ExpressionPtr make_expression(ExpressionKind kind, Type type, ExpressionList arguments) {
  return make_expression({.kind = kind, .type = type, .arguments = std::move(arguments)});
}

ExpressionPtr make_constant(Value value, Type type) {
  return make_expression({.type = type, .value = std::move(value)});
}

ExpressionPtr make_slot_reference(Slot slot, Type type) {
  return make_expression({.kind = ExpressionKind::slot, .type = type, .index = slot});
}

ExpressionPtr relabel_expression(const ExpressionPtr& expression, Type type) {
  if (expression->type == type) {
    return expression;
  }
  auto copy = std::make_shared<Expression>(*expression);
  copy->type = type;
  return copy;
}

bool is_inlinable(const Expression& value) {
  constexpr std::uint32_t max_repeated_size = 4;
  return value.is_leaf() || (value.is_invariant && value.size <= max_repeated_size);
}

ExpressionPtr apply_default_settings(const ExpressionPtr& expression) {
  return make_expression(ExpressionKind::with_default_settings, expression->type, {expression});
}

bool are_expressions_equal(const Expression& left, const Expression& right) {
  if (&left == &right) {
    return true;
  }
  if (left.kind != right.kind || left.size != right.size || left.index != right.index ||
      left.subquery != right.subquery) {
    return false;
  }
  switch (left.kind) {
    case ExpressionKind::constant:
      // An integer's type decides how a polymorphic function formats it.
      return are_values_identical(left.value, right.value) &&
             get_type_category(left.type) == get_type_category(right.type);
    case ExpressionKind::cast:
      if (!left.cast.source_type.is(right.cast.source_type) ||
          left.cast.target_type != right.cast.target_type ||
          (left.cast.applies_typmod && left.cast.is_explicit != right.cast.is_explicit)) {
        return false;
      }
      break;
    case ExpressionKind::comparison:
      if (left.comparison != right.comparison) {
        return false;
      }
      break;
    case ExpressionKind::row_constructor:
      // The types of the fields decide how the row is formatted.
      if (*left.record_shape != *right.record_shape) {
        return false;
      }
      break;
    default:
      if (left.function.definition != right.function.definition ||
          left.function.collation != right.function.collation ||
          !std::ranges::equal(left.function.argument_types, right.function.argument_types,
                              &Type::is)) {
        return false;
      }
  }
  return are_expression_lists_equal(left.arguments, right.arguments);
}

bool are_expression_lists_equal(const ExpressionList& left, const ExpressionList& right) {
  return std::ranges::equal(left, right, [](const auto& first, const auto& second) {
    return are_expressions_equal(*first, *second);
  });
}

std::optional<std::size_t> find_expression(const ExpressionList& list,
                                           const Expression& expression) {
  for (std::size_t index = 0; index < list.size(); ++index) {
    if (are_expressions_equal(*list[index], expression)) {
      return index;
    }
  }
  return std::nullopt;
}

ExpressionPtr rewrite_expression(
    const ExpressionPtr& expression,
    absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> find_replacement) {
  if (const ExpressionPtr replacement = find_replacement(expression)) {
    return relabel_expression(replacement, expression->type);
  }
  ExpressionList arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments) {
    arguments.push_back(rewrite_expression(argument, find_replacement));
  }
  if (arguments == expression->arguments) {
    return expression;
  }
  Expression copy = *expression;
  copy.arguments = std::move(arguments);
  copy.cache_index = Expression::no_cache_index;
  // The hash set of an unchanged array stays valid.
  const bool keeps_hash_set = copy.kind == ExpressionKind::any_element &&
                              !expression->is_invariant &&
                              copy.arguments[1] == expression->arguments[1];
  const std::shared_ptr<Expression> result = make_expression(std::move(copy));
  if (keeps_hash_set && !result->is_invariant) {
    result->cache_index = expression->cache_index;
  }
  return result;
}

void visit_expression(const Expression& expression,
                      absl::FunctionRef<void(const Expression&)> visitor) {
  visitor(expression);
  for (const ExpressionPtr& argument : expression.arguments) {
    visit_expression(*argument, visitor);
  }
}

void append_conjuncts(ExpressionList& conjuncts, const ExpressionPtr& condition) {
  if (condition->kind == ExpressionKind::logical_and) {
    for (const ExpressionPtr& argument : condition->arguments) {
      append_conjuncts(conjuncts, argument);
    }
  } else if (!condition->is_constant() || !condition->value.is_true()) {
    conjuncts.push_back(condition);
  }
}

SlotSet collect_slots(const ExpressionList& expressions) {
  SlotSet slots;
  for (const ExpressionPtr& expression : expressions) {
    slots.insert_all(expression->slots);
  }
  return slots;
}

bool is_named_zone_call(const Expression& expression) {
  return expression.kind == ExpressionKind::function &&
         expression.function.definition->name == "timezone" &&
         expression.function.definition->routine_oid == 0 &&
         !expression.arguments[0]->type.is(types::interval);
}

bool is_null_rejecting(const Expression& condition, const SlotSet& slots) {
  const auto is_rejecting = [&](const ExpressionPtr& argument) {
    return is_null_rejecting(*argument, slots);
  };
  switch (condition.kind) {
    case ExpressionKind::logical_and:
      return std::ranges::any_of(condition.arguments, is_rejecting);
    case ExpressionKind::logical_or:
      return std::ranges::all_of(condition.arguments, is_rejecting);
    case ExpressionKind::any_element:
      return condition.function.definition->options.is_strict &&
             is_null_propagating(*condition.arguments[0], slots);
    case ExpressionKind::is_not_null:
    case ExpressionKind::has_no_null_field:
      return is_null_propagating(*condition.arguments[0], slots);
    default:
      return is_null_propagating(condition, slots);
  }
}

Comparison commute_comparison(Comparison comparison) {
  switch (comparison) {
    case Comparison::less:
      return Comparison::greater;
    case Comparison::less_or_equal:
      return Comparison::greater_or_equal;
    case Comparison::greater:
      return Comparison::less;
    case Comparison::greater_or_equal:
      return Comparison::less_or_equal;
    default:
      return comparison;
  }
}

}  // namespace quorate::sql
