#include <algorithm>

#include "sql/planner/query_lowering.h"
#include "sql/types/interval.h"

namespace quorate::sql {
namespace {

bool have_equal_keys(const WindowNode& left, const WindowNode& right) {
  return are_expression_lists_equal(left.partition_keys, right.partition_keys) &&
         are_expression_lists_equal(get_key_expressions(left.order_keys),
                                    get_key_expressions(right.order_keys)) &&
         std::ranges::equal(left.order_keys, right.order_keys, {}, &SortKey::order,
                            &SortKey::order);
}

bool are_optional_expressions_equal(const ExpressionPtr& left, const ExpressionPtr& right) {
  return left == nullptr || right == nullptr ? left == right : are_expressions_equal(*left, *right);
}

bool are_calls_equal(const WindowCall& left, const WindowCall& right) {
  return left.function.definition == right.function.definition &&
         left.function.collation == right.function.collation &&
         left.function.argument_types == right.function.argument_types &&
         are_expression_lists_equal(left.arguments, right.arguments) &&
         std::ranges::none_of(left.arguments, &Expression::is_volatile) &&
         are_optional_expressions_equal(left.filter, right.filter) && left.unit == right.unit &&
         left.exclusion == right.exclusion && left.start.kind == right.start.kind &&
         left.end.kind == right.end.kind &&
         are_optional_expressions_equal(left.start.offset, right.start.offset) &&
         are_optional_expressions_equal(left.end.offset, right.end.offset);
}

// Keys are widened so that adding a RANGE offset neither overflows nor wraps around.
Type get_wide_key_type(Type key_type) {
  switch (key_type.oid) {
    case types::int2.oid:
    case types::int4.oid:
      return types::int8;
    case types::int8.oid:
      return types::numeric;
    case types::float4.oid:
      return types::float8;
    case types::date.oid:
      return types::timestamp;
    case types::time.oid:
      return types::interval;
    default:
      return key_type.drop_typmod();
  }
}

}  // namespace

ExpressionPtr QueryLowering::lower_window_call(const ResolvedExpression& call) {
  const WindowDefinition& definition = level_->query.windows[call.index];
  const ResolvedPtr& filter = call.call->filter;
  WindowCall lowered{.function = lower_function(call),
                     .arguments = lower_arguments(call),
                     .filter = filter != nullptr ? lower_expression(*filter) : nullptr,
                     .unit = definition.unit,
                     .exclusion = definition.exclusion};
  std::vector<WindowNode>& windows = level_->windows;
  const auto [position, is_new] = level_->window_positions.try_emplace(call.index);
  if (is_new) {
    WindowNode keys{lower_expressions(definition.partition_keys),
                    lower_sort_keys(definition.order_keys)};
    const auto existing = std::ranges::find_if(
        windows, [&](const WindowNode& other) { return have_equal_keys(other, keys); });
    position->second = existing - windows.begin();
    if (existing == windows.end()) {
      windows.push_back(std::move(keys));
    }
  }
  WindowNode& window = windows[position->second];
  lowered.start = lower_frame_bound(definition.start, definition.unit, window);
  lowered.end = lower_frame_bound(definition.end, definition.unit, window);
  for (const WindowCall& existing : window.calls) {
    if (are_calls_equal(existing, lowered)) {
      return make_slot_reference(existing.slot, call.type);
    }
  }
  lowered.slot = allocate_slot(fmt::format("{}() OVER (?)", lowered.function.definition->name));
  return make_slot_reference(window.calls.emplace_back(std::move(lowered)).slot, call.type);
}

FrameBound QueryLowering::lower_frame_bound(const ResolvedFrameBound& bound, FrameUnit unit,
                                            const WindowNode& window) {
  // An offset is evaluated before any row.
  const ScopedAssignment without_keys(level_->replaces_keys, false);
  FrameBound result{bound.kind, lower_clause(bound.offset)};
  if (result.offset == nullptr || unit != FrameUnit::range) {
    return result;
  }
  const SortKey& key = window.order_keys[0];
  // As when it is added to a time, the offset's months and days have no effect.
  if (key.expression->type.is(types::time)) {
    const Type day_interval{types::interval.oid, get_day_interval_typmod()};
    result.offset =
        make_builtin_call("-", {result.offset, make_conversion(result.offset, day_interval)});
  }
  const Type wide_type = get_wide_key_type(key.expression->type);
  const bool subtracts = (bound.kind == FrameBoundKind::preceding) != key.order.is_descending;
  result.range_key = make_conversion(key.expression, wide_type);
  result.range_limit = make_builtin_call(
      subtracts ? "-" : "+", {result.range_key, result.offset->type.is(types::interval)
                                                    ? result.offset
                                                    : make_conversion(result.offset, wide_type)});
  return result;
}

PlanNodePtr QueryLowering::add_window_nodes(PlanNodePtr input) {
  for (WindowNode& window : level_->windows) {
    // The sort and the window must see the same value of a volatile key.
    ProjectNode projection;
    SortNode sort;
    const auto add_key = [&](ExpressionPtr& key, KeyOrder order) {
      if (key->is_volatile()) {
        key = assign_to_new_slot(key, projection.assignments);
      }
      sort.keys.push_back({key, order});
    };
    for (ExpressionPtr& key : window.partition_keys) {
      add_key(key, {});
    }
    for (SortKey& key : window.order_keys) {
      add_key(key.expression, key.order);
    }
    if (!projection.assignments.empty()) {
      input = make_node(std::move(projection), {input});
    }
    if (!sort.keys.empty()) {
      input = make_node(std::move(sort), {input});
    }
    input = make_node(std::move(window), {input});
  }
  return input;
}

}  // namespace quorate::sql
