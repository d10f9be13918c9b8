#include <algorithm>

#include "sql/functions/ordered_set_aggregates.h"
#include "sql/planner/binder.h"
#include "sql/types/interval.h"

namespace quorate::sql {
namespace {

// Bits of WindowDef.frame_options. Each bit for the end of the frame follows that for its start.
constexpr unsigned explicit_frame_bit = 0x1;
constexpr unsigned rows_bit = 0x4;
constexpr unsigned groups_bit = 0x8;
constexpr unsigned start_current_row_bit = 0x200;
constexpr unsigned start_preceding_bit = 0x800;
constexpr unsigned start_following_bit = 0x2000;
constexpr unsigned exclude_current_row_bit = 0x8000;
constexpr unsigned exclude_group_bit = 0x10000;
constexpr unsigned exclude_ties_bit = 0x20000;

FrameBoundKind get_start_kind(unsigned options) {
  return (options & start_current_row_bit) != 0 ? FrameBoundKind::current_row
         : (options & start_preceding_bit) != 0 ? FrameBoundKind::preceding
         : (options & start_following_bit) != 0 ? FrameBoundKind::following
                                                : FrameBoundKind::unbounded;
}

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
         left.function.argument_types == right.function.argument_types &&
         are_expression_lists_equal(left.arguments, right.arguments) &&
         std::ranges::none_of(left.arguments, &Expression::is_volatile) &&
         are_optional_expressions_equal(left.filter, right.filter) && left.unit == right.unit &&
         left.exclusion == right.exclusion && left.start.kind == right.start.kind &&
         left.end.kind == right.end.kind &&
         are_optional_expressions_equal(left.start.offset, right.start.offset) &&
         are_optional_expressions_equal(left.end.offset, right.end.offset);
}

}  // namespace

void register_window_functions(FunctionRegistry& registry) {
  register_ordered_set_aggregates(registry);
  for (const char* name : {"row_number", "rank", "dense_rank"}) {
    registry.add_window_function(name, {}, types::int8);
  }
  for (const char* name : {"percent_rank", "cume_dist"}) {
    registry.add_window_function(name, {}, types::float8);
  }
  registry.add_window_function("ntile", {types::int4}, types::int4);
  for (const char* name : {"lag", "lead"}) {
    registry.add_window_function(name, {types::anyelement}, types::anyelement);
    registry.add_window_function(name, {types::anyelement, types::int4}, types::anyelement);
    registry.add_window_function(name, {types::anycompatible, types::int4, types::anycompatible},
                                 types::anycompatible);
  }
  for (const char* name : {"first_value", "last_value"}) {
    registry.add_window_function(name, {types::anyelement}, types::anyelement);
  }
  registry.add_window_function("nth_value", {types::anyelement, types::int4}, types::anyelement);
}

ExpressionPtr Binder::add_window_call(const PgQuery__FuncCall& call, ResolvedFunction function,
                                      ExpressionList arguments) {
  if (!scope_->clause.allows_windows) {
    throw_sql_error(SqlState::windowing_error, "window functions are not allowed in {}",
                    scope_->clause.name);
  }
  if (call.agg_distinct != 0 || call.n_agg_order > 0) {
    throw_sql_error(SqlState::feature_not_supported, "{} is not implemented for window functions",
                    call.agg_distinct != 0 ? "DISTINCT" : "aggregate ORDER BY");
  }
  const SlotSet argument_slots = collect_slots(arguments);
  if (argument_slots.intersects(scope_->collect_window_slots())) {
    throw SqlError(SqlState::windowing_error, "window function calls cannot be nested");
  }
  if (scope_->reads_set_function(argument_slots)) {
    throw SqlError(SqlState::feature_not_supported,
                   "window function calls cannot contain set-returning function calls");
  }
  WindowCall window_call{.function = std::move(function), .arguments = std::move(arguments)};
  if (call.agg_filter != nullptr) {
    if (window_call.function.definition->kind != FunctionKind::aggregate) {
      throw SqlError(SqlState::feature_not_supported,
                     "FILTER is not implemented for non-aggregate window functions");
    }
    window_call.filter = bind_condition(*call.agg_filter, {.name = "FILTER"});
  }

  const PgQuery__WindowDef& definition =
      *call.over->name != '\0'
          ? find_window_definition(call.over->name, scope_->window_definitions.size())
          : *call.over;
  const ScopedAssignment clause(scope_->clause,
                                {.name = "window definitions", .allows_aggregates = true});
  WindowNode keys = bind_window_keys(definition);
  bind_window_frame(definition, keys, window_call);

  auto window = std::ranges::find_if(
      scope_->windows, [&](const WindowNode& existing) { return have_equal_keys(existing, keys); });
  if (window == scope_->windows.end()) {
    window = scope_->windows.insert(window, std::move(keys));
  }
  const Type type = window_call.function.result_type;
  for (const WindowCall& existing : window->calls) {
    if (are_calls_equal(existing, window_call)) {
      return make_slot_reference(existing.slot, type);
    }
  }
  window_call.slot =
      allocate_slot(fmt::format("{}() OVER (?)", window_call.function.definition->name));
  window->calls.push_back(std::move(window_call));
  return make_slot_reference(window->calls.back().slot, type);
}

const PgQuery__WindowDef& Binder::find_window_definition(std::string_view name,
                                                         std::size_t limit) const {
  for (const Node* node : scope_->window_definitions.first(limit)) {
    if (name == node->window_def->name) {
      return *node->window_def;
    }
  }
  throw_sql_error(SqlState::undefined_object, "window \"{}\" does not exist", name);
}

WindowNode Binder::bind_window_keys(const PgQuery__WindowDef& definition) {
  check_stack_space();
  WindowNode window;
  if (*definition.refname != '\0') {
    // A definition can only refer to an earlier one.
    const NodeList definitions = scope_->window_definitions;
    const auto self = std::ranges::find(definitions, &definition,
                                        [](const Node* node) { return node->window_def; });
    const PgQuery__WindowDef& base =
        find_window_definition(definition.refname, self - definitions.begin());
    window = bind_window_keys(base);
    if (definition.n_partition_clause > 0 ||
        (definition.n_order_clause > 0 && !window.order_keys.empty())) {
      throw_sql_error(SqlState::windowing_error, "cannot override {} clause of window \"{}\"",
                      definition.n_partition_clause > 0 ? "PARTITION BY" : "ORDER BY", base.name);
    }
    if ((static_cast<unsigned>(base.frame_options) & explicit_frame_bit) != 0) {
      throw_sql_error(SqlState::windowing_error,
                      "cannot copy window \"{}\" because it has a frame clause", base.name);
    }
  }
  for (const Node* node : QUORATE_NODES(definition, partition_clause)) {
    window.partition_keys.push_back(resolve_unknown_type(bind_expression(*node)));
    require_comparable_type(window.partition_keys.back()->type, "equality");
  }
  if (definition.n_order_clause > 0) {
    window.order_keys = bind_sort_keys(QUORATE_NODES(definition, order_clause));
  }
  return window;
}

void Binder::bind_window_frame(const PgQuery__WindowDef& definition, const WindowNode& window,
                               WindowCall& call) {
  const auto options = static_cast<unsigned>(definition.frame_options);
  call.unit = (options & rows_bit) != 0     ? FrameUnit::rows
              : (options & groups_bit) != 0 ? FrameUnit::groups
                                            : FrameUnit::range;
  call.exclusion = (options & exclude_current_row_bit) != 0 ? FrameExclusion::current_row
                   : (options & exclude_group_bit) != 0     ? FrameExclusion::group
                   : (options & exclude_ties_bit) != 0      ? FrameExclusion::ties
                                                            : FrameExclusion::none;
  call.start.kind = get_start_kind(options);
  call.end.kind = get_start_kind(options >> 1U);
  if (call.unit == FrameUnit::groups && window.order_keys.empty()) {
    throw SqlError(SqlState::windowing_error, "GROUPS mode requires an ORDER BY clause");
  }
  if (definition.start_offset != nullptr) {
    bind_frame_offset(*definition.start_offset, window, call.unit, call.start);
  }
  if (definition.end_offset != nullptr) {
    bind_frame_offset(*definition.end_offset, window, call.unit, call.end);
  }
}

void Binder::bind_frame_offset(const Node& offset, const WindowNode& window, FrameUnit unit,
                               FrameBound& bound) {
  if (unit != FrameUnit::range) {
    bound.offset = bind_row_count(&offset, unit == FrameUnit::rows ? "ROWS" : "GROUPS");
    return;
  }
  if (window.order_keys.size() != 1) {
    throw SqlError(SqlState::windowing_error,
                   "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  const ExpressionPtr value = bind_in_clause(offset, {.name = "window RANGE"});
  if (value->slots.intersects(scope_->input_slots)) {
    throw SqlError(SqlState::invalid_column_reference,
                   "argument of RANGE must not contain variables");
  }
  // Keys are widened so that adding the offset neither overflows nor wraps around.
  const Type key_type = window.order_keys[0].expression->type;
  Type offset_type = types::interval;
  Type wide_type = key_type.drop_typmod();
  if (is_integer_type(key_type)) {
    offset_type = types::int8;
    wide_type = key_type.is(types::int8) ? types::numeric : types::int8;
  } else if (key_type.is(types::float4) || key_type.is(types::float8)) {
    offset_type = wide_type = types::float8;
  } else if (key_type.is(types::numeric)) {
    offset_type = types::numeric;
  } else if (key_type.is(types::date)) {
    wide_type = types::timestamp;
  } else if (key_type.is(types::time)) {
    wide_type = types::interval;
  } else if (!key_type.is(types::timestamp) && !key_type.is(types::timestamptz) &&
             !key_type.is(types::interval)) {
    throw_unsupported(fmt::format("RANGE with offset PRECEDING/FOLLOWING for column type {}",
                                  describe_type(key_type)));
  }
  bound.offset = try_coerce(value, offset_type, CastContext::implicit);
  if (bound.offset == nullptr) {
    throw_unsupported(
        fmt::format("RANGE with offset PRECEDING/FOLLOWING for column type {} and offset type {}",
                    describe_type(key_type), describe_type(value->type)));
  }
  // As when it is added to a time, the offset's months and days have no effect.
  if (key_type.is(types::time)) {
    const Type day_interval{types::interval.oid, get_day_interval_typmod()};
    bound.offset = make_operator(
        "-", {bound.offset, coerce(bound.offset, day_interval, CastContext::explicit_cast)});
  }
  bound.range_key = coerce(window.order_keys[0].expression, wide_type, CastContext::explicit_cast);
  const bool subtracts =
      (bound.kind == FrameBoundKind::preceding) != window.order_keys[0].order.is_descending;
  bound.range_limit = make_operator(subtracts ? "-" : "+", {bound.range_key, bound.offset});
}

void Binder::check_window_definitions() {
  const NodeList definitions = scope_->window_definitions;
  const ScopedAssignment clause(scope_->clause,
                                {.name = "window definitions", .allows_aggregates = true});
  for (const Node* node : definitions) {
    const PgQuery__WindowDef& definition = *node->window_def;
    if (&find_window_definition(definition.name, definitions.size()) != &definition) {
      throw_sql_error(SqlState::windowing_error, "window \"{}\" is already defined",
                      definition.name);
    }
    bind_window_keys(definition);
  }
}

PlanNodePtr Binder::add_window_nodes(PlanNodePtr input) {
  for (WindowNode& window : scope_->windows) {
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
