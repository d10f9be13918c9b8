#include <algorithm>

#include "sql/analysis/expression_analyzer.h"
#include "sql/analysis/tree_traversal.h"

namespace quorate::sql {
namespace {

// Bits of WindowDef.frame_options. Each bit for the end of the frame follows that for its start.
constexpr unsigned explicit_frame_bit = 0x1;
constexpr unsigned rows_bit = 0x4;
constexpr unsigned groups_bit = 0x8;
constexpr unsigned between_bit = 0x10;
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

// The type of a RANGE offset from a key of `key_type`.
std::optional<Type> find_offset_type(Type key_type) {
  switch (key_type.oid) {
    case types::int2.oid:
    case types::int4.oid:
    case types::int8.oid:
      return types::int8;
    case types::float4.oid:
    case types::float8.oid:
      return types::float8;
    case types::numeric.oid:
      return types::numeric;
    case types::date.oid:
    case types::time.oid:
    case types::timestamp.oid:
    case types::timestamptz.oid:
    case types::interval.oid:
      return types::interval;
    default:
      return std::nullopt;
  }
}

}  // namespace

ResolvedPtr ExpressionAnalyzer::make_window_call(const PgQuery__FuncCall& call,
                                                 ResolvedFunction function,
                                                 ResolvedList arguments) {
  const Scope& scope = get_scope();
  if (!scope.clause.allows_windows) {
    throw_sql_error(SqlState::windowing_error, "window functions are not allowed in {}",
                    scope.clause.name);
  }
  if (call.agg_distinct != 0 || call.n_agg_order > 0) {
    throw_sql_error(SqlState::feature_not_supported, "{} is not implemented for window functions",
                    call.agg_distinct != 0 ? "DISTINCT" : "aggregate ORDER BY");
  }
  for (const ResolvedPtr& argument : arguments) {
    if (contains_kind(*argument, ResolvedKind::window_call)) {
      throw SqlError(SqlState::windowing_error, "window function calls cannot be nested");
    }
    if (contains_kind(*argument, ResolvedKind::set_call)) {
      throw SqlError(SqlState::feature_not_supported,
                     "window function calls cannot contain set-returning function calls");
    }
  }
  if (call.agg_filter != nullptr && function.definition->kind != FunctionKind::aggregate) {
    throw SqlError(SqlState::feature_not_supported,
                   "FILTER is not implemented for non-aggregate window functions");
  }
  CallDetails details{.function = std::move(function),
                      .filter = analyze_condition(call.agg_filter, {.name = "FILTER"})};

  analyze_named_windows();
  std::vector<WindowDefinition>& windows = scope.query->windows;
  std::size_t index = 0;
  if (*call.over->name != '\0') {
    index = resolve_window_name(call.over->name);
  } else {
    WindowDefinition window = analyze_window(*call.over);
    while (index < windows.size() && !are_equivalent(windows[index], window)) {
      ++index;
    }
    if (index == windows.size()) {
      windows.push_back(std::move(window));
    }
  }
  scope.query->has_window_calls = true;
  return make_resolved_call(ResolvedKind::window_call, std::move(details), std::move(arguments),
                            index);
}

void ExpressionAnalyzer::analyze_named_windows() {
  std::vector<WindowDefinition>& windows = get_scope().query->windows;
  for (const Node* node : std::exchange(get_scope().window_definitions, {})) {
    const std::string_view name = node->window_def->name;
    if (std::ranges::count(windows, name, &WindowDefinition::name) > 0) {
      throw_sql_error(SqlState::windowing_error, "window \"{}\" is already defined", name);
    }
    windows.push_back(analyze_window(*node->window_def));
  }
}

std::size_t ExpressionAnalyzer::resolve_window_name(std::string_view name) const {
  const std::vector<WindowDefinition>& windows = get_scope().query->windows;
  const auto window = std::ranges::find(windows, name, &WindowDefinition::name);
  if (window == windows.end()) {
    throw_sql_error(SqlState::undefined_object, "window \"{}\" does not exist", name);
  }
  return window - windows.begin();
}

WindowDefinition ExpressionAnalyzer::analyze_window(const PgQuery__WindowDef& definition) {
  context_.check_interrupts();
  const ScopedAssignment clause(get_scope().clause,
                                {.name = "window definitions", .allows_aggregates = true});
  WindowDefinition window{.name = definition.name, .base_name = definition.refname};
  if (!window.base_name.empty()) {
    const WindowDefinition& base =
        get_scope().query->windows[resolve_window_name(window.base_name)];
    if (definition.n_partition_clause > 0 ||
        (definition.n_order_clause > 0 && !base.order_keys.empty())) {
      throw_sql_error(SqlState::windowing_error, "cannot override {} clause of window \"{}\"",
                      definition.n_partition_clause > 0 ? "PARTITION BY" : "ORDER BY", base.name);
    }
    if (base.has_frame_clause) {
      throw_sql_error(SqlState::windowing_error,
                      "cannot copy window \"{}\" because it has a frame clause", base.name);
    }
    window.partition_keys = base.partition_keys;
    window.order_keys = base.order_keys;
    window.inherits_order = !base.order_keys.empty();
  }
  for (const Node* node : QUORATE_NODES(definition, partition_clause)) {
    window.partition_keys.push_back(coercer_.resolve_unknown_type(analyze_expression(*node)));
    coercer_.require_comparable_type(window.partition_keys.back()->type, "equality");
  }
  if (definition.n_order_clause > 0) {
    window.order_keys = analyze_sort_keys(QUORATE_NODES(definition, order_clause));
  }

  const auto options = static_cast<unsigned>(definition.frame_options);
  window.has_frame_clause = (options & explicit_frame_bit) != 0;
  window.has_frame_end = (options & between_bit) != 0;
  window.unit = (options & rows_bit) != 0     ? FrameUnit::rows
                : (options & groups_bit) != 0 ? FrameUnit::groups
                                              : FrameUnit::range;
  window.exclusion = (options & exclude_current_row_bit) != 0 ? FrameExclusion::current_row
                     : (options & exclude_group_bit) != 0     ? FrameExclusion::group
                     : (options & exclude_ties_bit) != 0      ? FrameExclusion::ties
                                                              : FrameExclusion::none;
  if (window.unit == FrameUnit::groups && window.order_keys.empty()) {
    throw SqlError(SqlState::windowing_error, "GROUPS mode requires an ORDER BY clause");
  }
  window.start = {get_start_kind(options), analyze_frame_offset(definition.start_offset, window)};
  window.end = {get_start_kind(options >> 1U), analyze_frame_offset(definition.end_offset, window)};
  return window;
}

ResolvedPtr ExpressionAnalyzer::analyze_frame_offset(const Node* offset,
                                                     const WindowDefinition& window) {
  if (offset == nullptr || window.unit != FrameUnit::range) {
    return analyze_row_count(offset, window.unit == FrameUnit::rows ? "ROWS" : "GROUPS");
  }
  if (window.order_keys.size() != 1) {
    throw SqlError(SqlState::windowing_error,
                   "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  const ResolvedPtr value = analyze_in_clause(*offset, {.name = "window RANGE"});
  require_no_variables(*value, "RANGE");
  const Type key_type = window.order_keys[0].value->type;
  const std::optional<Type> offset_type = find_offset_type(key_type);
  if (!offset_type) {
    throw_unsupported(fmt::format("RANGE with offset PRECEDING/FOLLOWING for column type {}",
                                  coercer_.describe_type(key_type)));
  }
  if (ResolvedPtr result = coercer_.try_coerce(value, *offset_type, CastContext::implicit)) {
    return result;
  }
  throw_unsupported(
      fmt::format("RANGE with offset PRECEDING/FOLLOWING for column type {} and offset type {}",
                  coercer_.describe_type(key_type), coercer_.describe_type(value->type)));
}

}  // namespace quorate::sql
