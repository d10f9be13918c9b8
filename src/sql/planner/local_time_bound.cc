#include "sql/planner/local_time_bound.h"

#include <algorithm>

#include "sql/types/datetime.h"

namespace quorate::sql {
namespace {

template <bool is_lower>
Value compute_local_time_bound(const FunctionCall& call) {
  std::int64_t time = call.get_integer(0);
  const bool is_date = call.function.result_type.is(types::date);
  if (!is_finite_timestamp(time)) {
    return Value::from_integer(!is_date ? time : time > 0 ? infinite_date : negative_infinite_date);
  }
  if (call.function.argument_types[0].is(types::timestamptz)) {
    // Near a change of offset, local times convert with the offset of either side.
    const TimeZone& zone = call.context.get_settings().time_zone;
    const auto [least_offset, greatest_offset] = std::minmax(
        {zone.get_offset_at_utc(time - 2 * microseconds_per_day), zone.get_offset_at_utc(time),
         zone.get_offset_at_utc(time + 2 * microseconds_per_day)});
    time += (is_lower ? least_offset : greatest_offset) * microseconds_per_second;
  }
  return Value::from_integer(is_date ? get_date_part(time) : time);
}

}  // namespace

std::optional<Restriction> match_widened_restriction(const Expression& condition,
                                                     const Expression& key,
                                                     const SlotSet& row_slots) {
  if (condition.kind != ExpressionKind::comparison ||
      (!key.type.is(types::date) && !key.type.is(types::timestamp))) {
    return std::nullopt;
  }
  for (const ExpressionPtr& side : condition.arguments) {
    if (side->kind == ExpressionKind::cast && !side->cast.applies_typmod &&
        (side->type.is(types::timestamp) || side->type.is(types::timestamptz)) &&
        are_expressions_equal(*side->arguments[0], key)) {
      std::optional<Restriction> restriction = match_restriction(condition, *side, row_slots);
      return restriction && restriction->operand->type.is(side->type) ? restriction : std::nullopt;
    }
  }
  return std::nullopt;
}

ExpressionPtr make_local_time_bound(const ExpressionPtr& limit, Type key_type, bool is_lower) {
  static const FunctionDefinition lower_definition{
      .name = "local_lower_bound",
      .options = {.volatility = Volatility::stable},
      .scalar_function = compute_local_time_bound<true>};
  static const FunctionDefinition upper_definition{
      .name = "local_upper_bound",
      .options = {.volatility = Volatility::stable},
      .scalar_function = compute_local_time_bound<false>};
  return make_expression(
      {.kind = ExpressionKind::function,
       .type = key_type,
       .arguments = {limit},
       .function = {.definition = is_lower ? &lower_definition : &upper_definition,
                    .argument_types = {limit->type},
                    .result_type = key_type}});
}

}  // namespace quorate::sql
