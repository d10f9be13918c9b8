#include "sql/expression/expression_lowering.h"

#include <algorithm>

#include "sql/catalog/catalog.h"
#include "sql/catalog/routine.h"
#include "sql/definitions/stored_definition.h"
#include "sql/types/comparison.h"
#include "sql/types/field_similarity.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

ExpressionPtr ExpressionLowering::lower_expression(const ResolvedExpression& expression) {
  check_stack_space();
  context_.check_interrupts();
  const ExpressionPtr substitute = find_substitute(expression);
  return substitute != nullptr ? relabel_expression(substitute, expression.type)
                               : dispatch_expression(expression);
}

ExpressionList ExpressionLowering::lower_expressions(std::span<const ResolvedPtr> expressions) {
  ExpressionList result;
  result.reserve(expressions.size());
  for (const ResolvedPtr& expression : expressions) {
    result.push_back(lower_expression(*expression));
  }
  return result;
}

ExpressionPtr ExpressionLowering::lower_argument(const ResolvedExpression& call,
                                                 std::size_t position) {
  const ResolvedFunction& function = call.call->function;
  if (const ResolvedExpression& argument = *call.arguments[position];
      argument.kind == ResolvedKind::default_argument) {
    return lower_default_argument(function.definition->routine_oid, position, argument.type);
  }
  return function.definition->comparison
             ? lower_as_compared(*call.arguments[position], function.argument_types[position])
             : lower_expression(*call.arguments[position]);
}

ExpressionPtr ExpressionLowering::lower_default_argument(Oid routine_oid, std::size_t position,
                                                         Type type) {
  const RoutineParameter& parameter =
      *context_.catalog->resolve_routine(routine_oid).list_arguments()[position];
  return make_conversion(
      lower_expression(*load_expression(parameter.default_expression, {}, {}, context_)), type);
}

ExpressionList ExpressionLowering::lower_arguments(const ResolvedExpression& call) {
  ExpressionList arguments;
  arguments.reserve(call.arguments.size());
  while (arguments.size() < call.arguments.size()) {
    arguments.push_back(lower_argument(call, arguments.size()));
  }
  return arguments;
}

ExpressionPtr ExpressionLowering::lower_as_compared(const ResolvedExpression& expression,
                                                    Type type) {
  // This is the key of an index over that NULLIF from cluster version 3.
  if (expression.kind == ResolvedKind::null_if && !expression.type.is(type) &&
      expression.call->function.argument_types[0].is(type) &&
      find_substitute(expression) == nullptr) {
    return lower_null_if(expression, type);
  }
  return widen_compared_value(lower_expression(expression), type);
}

ExpressionPtr ExpressionLowering::dispatch_expression(const ResolvedExpression& expression) {
  const auto lower_as = [&](ExpressionKind kind) {
    return finish_expression(kind, expression.type, lower_expressions(expression.arguments));
  };
  switch (expression.kind) {
    case ResolvedKind::constant:
      return make_constant(expression.value, expression.type);
    case ResolvedKind::parameter:
      if (inlined_arguments_ != nullptr) {
        return relabel_expression(inlined_arguments_->at(expression.index), expression.type);
      }
      return make_expression(
          {.kind = ExpressionKind::parameter, .type = expression.type, .index = expression.index});
    case ResolvedKind::default_argument:
      // An argument of CALL, which is a result column.
      return lower_default_argument(expression.relation_oid, expression.index, expression.type);
    case ResolvedKind::placeholder:
      return placeholders_[expression.index];
    case ResolvedKind::cast:
      return lower_cast(expression);
    case ResolvedKind::collation:
      return lower_expression(*expression.arguments[0]);
    case ResolvedKind::operator_call:
      return apply_operator(expression, lower_function(expression), lower_arguments(expression));
    case ResolvedKind::function_call:
      return lower_call(lower_function(expression), lower_arguments(expression));
    case ResolvedKind::value_function:
      return make_conversion(
          make_builtin_call(get_underlying_function_name(expression.get_variant<ValueFunction>()),
                            {}),
          expression.type);
    case ResolvedKind::logical_and:
      return make_junction(ExpressionKind::logical_and, lower_expressions(expression.arguments));
    case ResolvedKind::logical_or:
      return make_junction(ExpressionKind::logical_or, lower_expressions(expression.arguments));
    case ResolvedKind::logical_not:
      return lower_as(ExpressionKind::logical_not);
    case ResolvedKind::value_test:
      return lower_value_test(expression);
    case ResolvedKind::is_distinct:
      return finish_expression({.kind = ExpressionKind::is_distinct,
                                .type = types::boolean,
                                .arguments = lower_arguments(expression),
                                .function = expression.call->function});
    case ResolvedKind::null_if:
      return lower_null_if(expression, expression.type);
    case ResolvedKind::searched_case:
      return lower_as(ExpressionKind::case_when);
    case ResolvedKind::simple_case:
      return lower_simple_case(expression);
    case ResolvedKind::coalesce:
      return lower_as(ExpressionKind::coalesce);
    case ResolvedKind::greatest:
    case ResolvedKind::least:
      return lower_extremum(expression);
    case ResolvedKind::array_constructor:
      return lower_as(is_array_of_arrays(expression) ? ExpressionKind::array_stack
                                                     : ExpressionKind::array_constructor);
    case ResolvedKind::row_constructor:
      return make_row(lower_expressions(expression.arguments),
                      make_row_shape(expression.arguments));
    case ResolvedKind::row_comparison:
      return lower_row_comparison(expression.arguments);
    case ResolvedKind::field_selection:
      return lower_field_selection(expression);
    case ResolvedKind::subscript:
      return is_array_type(expression.arguments[0]->type) ? lower_as(ExpressionKind::subscript)
                                                          : lower_subscript(expression);
    case ResolvedKind::slice:
      return lower_as(ExpressionKind::slice);
    case ResolvedKind::any_element:
    case ResolvedKind::all_elements:
      return lower_array_comparison(expression);
    default:
      return lower_reference(expression);
  }
}

ExpressionPtr ExpressionLowering::apply_operator(const ResolvedExpression& call,
                                                 ResolvedFunction function,
                                                 ExpressionList operands) {
  if (call.index != dissimilar_rows_index) [[likely]] {
    return make_call(std::move(function), std::move(operands));
  }
  static const FunctionDefinition definition{
      .name = "compare_rows", .scalar_function = [](const FunctionCall& rows) {
        return Value::from_integer(compare_values(rows[0], rows[1]));
      }};
  return make_builtin_call(
      function.definition->name,
      {make_call({.definition = &definition, .result_type = types::int4}, std::move(operands)),
       make_constant(Value::from_integer(0), types::int4)});
}

ExpressionPtr ExpressionLowering::lower_cast(const ResolvedExpression& cast) {
  const ResolvedExpression& operand = *cast.arguments[0];
  if (operand.is_constant() && operand.type.is(types::unknown)) {
    // The literal depends on the session, so a cached plan must not fold it.
    Cast input = resolve_cast(types::unknown, cast.type, CastContext::implicit);
    input.volatility = Volatility::stable;
    return finish_expression({.kind = ExpressionKind::cast,
                              .type = cast.type,
                              .arguments = {lower_expression(operand)},
                              .cast = input});
  }
  // One operation converts the type and applies the modifier.
  const bool joins_steps = cast.type.typmod >= 0 && operand.is_implicit_cast() &&
                           operand.type == cast.type.drop_typmod();
  ExpressionPtr value = joins_steps ? find_substitute(operand) : lower_expression(operand);
  if (value == nullptr) {
    value = lower_expression(*operand.arguments[0]);
  }
  return make_conversion(value, cast.type, /*is_explicit=*/cast.index != 0);
}

ExpressionPtr ExpressionLowering::lower_value_test(const ResolvedExpression& test) {
  const ExpressionPtr operand = lower_expression(*test.arguments[0]);
  const auto replace_null = [&](bool value) {
    return finish_expression(ExpressionKind::coalesce, types::boolean,
                             {operand, make_constant(Value::from_bool(value), types::boolean)});
  };
  switch (test.get_variant<ValueTest>()) {
    case ValueTest::is_true:
      return replace_null(false);
    case ValueTest::is_not_true:
      return make_negation(replace_null(false));
    case ValueTest::is_false:
      return make_negation(replace_null(true));
    case ValueTest::is_not_false:
      return replace_null(true);
    case ValueTest::is_null:
    case ValueTest::is_unknown:
      return finish_expression(is_row_type(operand->type) ? ExpressionKind::has_only_null_fields
                                                          : ExpressionKind::is_null,
                               types::boolean, {operand});
    default:
      return finish_expression(is_row_type(operand->type) ? ExpressionKind::has_no_null_field
                                                          : ExpressionKind::is_not_null,
                               types::boolean, {operand});
  }
}

ExpressionPtr ExpressionLowering::lower_simple_case(const ResolvedExpression& expression) {
  return make_let(lower_expression(*expression.arguments[0]), [&](const ExpressionPtr& subject) {
    const ScopedAssignment placeholders(placeholders_, {&subject, 1});
    return finish_expression(ExpressionKind::case_when, expression.type,
                             lower_expressions(std::span(expression.arguments).subspan(1)));
  });
}

ExpressionPtr ExpressionLowering::lower_null_if(const ResolvedExpression& expression,
                                                Type result_type) {
  const ResolvedFunction& equality = expression.call->function;
  const ExpressionPtr left = lower_as_compared(*expression.arguments[0], result_type);
  const ExpressionPtr right = lower_argument(expression, 1);
  return make_let(left, [&](const ExpressionPtr& value) {
    const ExpressionPtr condition =
        make_call(equality, {widen_compared_value(value, equality.argument_types[0]), right});
    return finish_expression(ExpressionKind::case_when, result_type,
                             {condition, make_constant({}, result_type), value});
  });
}

ExpressionPtr ExpressionLowering::lower_row_comparison(const ResolvedList& comparisons) {
  std::vector<ExpressionList> operands;
  operands.reserve(comparisons.size());
  for (const ResolvedPtr& comparison : comparisons) {
    operands.push_back(lower_arguments(*comparison));
  }
  const std::string_view name = comparisons[0]->get_overload().name;
  const auto compare_field = [&](std::string_view field_operator, std::size_t index) {
    return apply_operator(*comparisons[index], lower_function(*comparisons[index], field_operator),
                          operands[index]);
  };
  if (name == "=" || name == "<>" || operands.size() == 1) {
    ExpressionList conditions;
    while (conditions.size() < operands.size()) {
      conditions.push_back(compare_field(name, conditions.size()));
    }
    return make_junction(name == "=" ? ExpressionKind::logical_and : ExpressionKind::logical_or,
                         std::move(conditions));
  }
  // (a, b) > (x, y) becomes a >= x AND (a > x OR (a = x AND b > y)). The first term is redundant,
  // but gives an index range.
  const std::string_view strict_name = name.substr(0, 1);
  ExpressionPtr result = compare_field(name, operands.size() - 1);
  for (std::size_t index = operands.size() - 1; index-- > 0;) {
    const auto compare_from_field = [&] {
      return make_junction(
          ExpressionKind::logical_or,
          {compare_field(strict_name, index),
           make_junction(ExpressionKind::logical_and, {compare_field("=", index), result})});
    };
    ExpressionList& pair = operands[index];
    if (std::ranges::none_of(pair, &Expression::is_volatile)) {
      result = compare_from_field();
      continue;
    }
    const std::vector<RecordField> fields = {{"f1", pair[0]->type}, {"f2", pair[1]->type}};
    result = make_let(make_row(pair, std::make_shared<std::vector<RecordField>>(fields)),
                      [&](const ExpressionPtr& row) {
                        pair = {select_field(row, 0, fields[0].type),
                                select_field(row, 1, fields[1].type)};
                        return compare_from_field();
                      });
    if (index == 0) {
      return result;
    }
  }
  return make_junction(ExpressionKind::logical_and,
                       {compare_field(fmt::format("{}=", strict_name), 0), result});
}

ExpressionPtr ExpressionLowering::lower_array_comparison(const ResolvedExpression& comparison) {
  const ResolvedFunction function = lower_function(comparison);
  const bool is_any = comparison.kind == ResolvedKind::any_element;
  // `<> ALL` becomes the negation of `= ANY`, which can use a hash set.
  const bool is_negated = !is_any && function.definition->comparison == Comparison::not_equal;
  const ExpressionPtr test = finish_expression(
      {.kind = is_any || is_negated ? ExpressionKind::any_element : ExpressionKind::all_elements,
       .type = types::boolean,
       .arguments = {lower_argument(comparison, 0), lower_expression(*comparison.arguments[1])},
       .function = is_negated ? replace_operator(function, "=") : function});
  return is_negated ? make_negation(test) : test;
}

ExpressionPtr ExpressionLowering::lower_field_selection(const ResolvedExpression& selection) {
  std::size_t position = selection.index;
  if (selection.relation_oid != 0) {
    const std::span columns(context_.catalog->get_relation(selection.relation_oid).columns);
    position = std::ranges::count_if(columns.first(selection.index), &Column::is_visible);
  }
  return select_field(lower_expression(*selection.arguments[0]), position, selection.type,
                      selection.relation_oid, static_cast<ColumnIndex>(selection.index));
}

ExpressionPtr ExpressionLowering::lower_subscript(const ResolvedExpression& subscript) {
  const ExpressionPtr container = lower_expression(*subscript.arguments[0]);
  const ExpressionPtr key = lower_expression(*subscript.arguments[1]);
  if (container->type.is(types::jsonb)) {
    return make_builtin_call(
        "#>", {container, finish_expression(ExpressionKind::array_constructor, types::text_array,
                                            {make_conversion(key, types::text)})});
  }
  if (container->type.is(types::name)) {
    // The characters of a name are numbered from zero.
    const ExpressionPtr one = make_constant(Value::from_integer(1), types::int4);
    return make_conversion(make_builtin_call("substr", {make_conversion(container, types::text),
                                                        make_builtin_call("+", {key, one}), one}),
                           types::internal_char);
  }
  return make_builtin_call("point_coordinate", {container, key});
}

}  // namespace quorate::sql
