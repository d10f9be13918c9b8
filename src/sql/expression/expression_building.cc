// The methods of ExpressionLowering that combine executable expressions.

#include <algorithm>

#include "sql/expression/evaluator.h"
#include "sql/expression/expression_lowering.h"
#include "sql/functions/registry.h"
#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Larger results of functions are computed per execution, to keep cached plans small.
constexpr std::size_t max_folded_value_size = std::size_t{64} << 10U;

// An expression that fails is not folded: it raises its error only if execution reaches it.
std::optional<Value> try_fold(const Expression& expression, EvaluationContext& context) {
  if (expression.volatility != Volatility::immutable || !expression.is_invariant ||
      !std::ranges::all_of(expression.arguments, &Expression::is_constant)) {
    return std::nullopt;
  }
  try {
    Frame frame{.evaluation = &context};
    Value value = evaluate_expression(expression, frame);
    if (expression.kind == ExpressionKind::function &&
        value.get_heap_size() > max_folded_value_size) {
      return std::nullopt;
    }
    return value;
  } catch (const SqlError& error) {
    rethrow_if_interruption(error);
    return std::nullopt;
  }
}

// A value outside the range of timestamps lies between the finite ones and an infinity.
Value widen_datetime(const Value& value, const Cast& cast, const EvaluationContext& context) {
  constexpr std::int64_t beyond_range = infinite_timestamp - 4 * microseconds_per_day;
  std::int64_t time = value.get_integer();
  try {
    if (cast.source_type.is(types::date)) {
      time = convert_date_to_timestamp(time);
    }
    if (cast.target_type.is(types::timestamptz)) {
      time = convert_local_to_utc(time, context.get_settings().time_zone);
    }
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::datetime_field_overflow) {
      throw;
    }
    time = time > 0 ? beyond_range : -beyond_range;
  }
  return Value::from_integer(time);
}

}  // namespace

ExpressionPtr ExpressionLowering::finish_expression(Expression expression) {
  const std::shared_ptr<Expression> result = make_expression(std::move(expression));
  // Field selection needs a row constructor's arguments.
  if (result->kind != ExpressionKind::row_constructor) {
    if (std::optional<Value> value = try_fold(*result, *context_.evaluation)) {
      return make_constant(std::move(*value), result->type);
    }
  }
  register_operation(*result);
  return result;
}

ExpressionPtr ExpressionLowering::finish_expression(ExpressionKind kind, Type type,
                                                    ExpressionList arguments) {
  return finish_expression({.kind = kind, .type = type, .arguments = std::move(arguments)});
}

ExpressionPtr ExpressionLowering::make_conversion(const ExpressionPtr& operand, Type type,
                                                  bool is_explicit) {
  if (operand->type == type) {
    return operand;
  }
  Cast cast = resolve_cast(operand->type, type, CastContext::explicit_cast);
  if (cast.is_identity()) {
    return relabel_expression(operand, type);
  }
  cast.is_explicit = is_explicit;
  return finish_expression(
      {.kind = ExpressionKind::cast, .type = type, .arguments = {operand}, .cast = cast});
}

ExpressionPtr ExpressionLowering::widen_compared_value(const ExpressionPtr& value, Type type) {
  if (value->type.is(type)) {
    return value;
  }
  if (!value->type.is(types::date) && !value->type.is(types::timestamp)) {
    return make_conversion(value, type);
  }
  Cast cast = resolve_cast(value->type, type, CastContext::implicit);
  cast.function = widen_datetime;
  return finish_expression(
      {.kind = ExpressionKind::cast, .type = type, .arguments = {value}, .cast = cast});
}

ExpressionPtr ExpressionLowering::make_call(ResolvedFunction function, ExpressionList arguments) {
  const std::optional<Comparison> comparison = function.definition->comparison;
  const Type type = function.result_type;
  return finish_expression(
      {.kind = comparison ? ExpressionKind::comparison : ExpressionKind::function,
       .type = type,
       .arguments = std::move(arguments),
       .function = std::move(function),
       .comparison = comparison.value_or(Comparison::equal)});
}

ExpressionPtr ExpressionLowering::make_builtin_call(std::string_view name,
                                                    ExpressionList arguments) {
  std::vector<Type> argument_types;
  std::ranges::transform(arguments, std::back_inserter(argument_types), &Expression::type);
  return make_call(is_letter(name[0]) ? context_.functions->resolve_function(name, argument_types)
                                      : context_.functions->resolve_operator(name, argument_types),
                   std::move(arguments));
}

ResolvedFunction ExpressionLowering::replace_operator(const ResolvedFunction& function,
                                                      std::string_view name) const {
  return context_.functions->resolve_operator(name, function.argument_types);
}

ExpressionPtr ExpressionLowering::make_row(ExpressionList fields, RecordShape shape) {
  return finish_expression({.kind = ExpressionKind::row_constructor,
                            .type = types::record,
                            .arguments = std::move(fields),
                            .record_shape = std::move(shape)});
}

ExpressionPtr ExpressionLowering::make_relation_row(
    const Relation& relation, absl::FunctionRef<ExpressionPtr(ColumnIndex)> get_column) {
  ExpressionList fields;
  for (ColumnIndex index = 0; const Column& column : relation.columns) {
    if (column.is_visible()) {
      fields.push_back(get_column(index));
    }
    ++index;
  }
  return make_row(std::move(fields), relation.make_row_shape());
}

ExpressionPtr ExpressionLowering::select_field(const ExpressionPtr& record, std::size_t position,
                                               Type type, Oid relation_oid,
                                               ColumnIndex column_index) {
  if (record->kind == ExpressionKind::row_constructor) {
    return relabel_expression(record->arguments[position], type);
  }
  return finish_expression({.kind = ExpressionKind::field_selection,
                            .type = type,
                            .arguments = {record},
                            .index = static_cast<std::uint32_t>(position),
                            .record_shape = std::make_shared<std::vector<RecordField>>(
                                1, RecordField{{}, type, relation_oid, column_index})});
}

ExpressionPtr ExpressionLowering::make_negation(ExpressionPtr condition) {
  return finish_expression(ExpressionKind::logical_not, types::boolean, {std::move(condition)});
}

ExpressionPtr ExpressionLowering::make_junction(ExpressionKind kind, ExpressionList conditions) {
  const bool deciding_value = kind == ExpressionKind::logical_or;
  ExpressionList terms;
  for (ExpressionPtr& condition : conditions) {
    if (!condition->is_constant() || condition->value.is_null()) {
      terms.push_back(std::move(condition));
    } else if (condition->value.get_bool() == deciding_value) {
      return std::move(condition);
    }
  }
  if (terms.empty()) {
    return make_constant(Value::from_bool(!deciding_value), types::boolean);
  }
  return terms.size() == 1 ? terms[0] : finish_expression(kind, types::boolean, std::move(terms));
}

ExpressionPtr ExpressionLowering::make_let(
    const ExpressionPtr& value, absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> make_body) {
  if (is_inlinable(*value)) {
    return make_body(value);
  }
  const ExpressionPtr body =
      make_body(make_expression({.kind = ExpressionKind::let_value, .type = value->type}));
  return finish_expression(ExpressionKind::let, body->type, {value, body});
}

}  // namespace quorate::sql
