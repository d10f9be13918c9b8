#include <algorithm>

#include "sql/planner/binder.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_argument_count = 100;

bool is_ordered_set_aggregate(std::string_view name) {
  return name == "percentile_cont" || name == "percentile_disc" || name == "mode";
}

void reject_aggregate_syntax(const PgQuery__FuncCall& call, std::string_view name) {
  const std::string_view syntax = call.agg_star != 0           ? "*"
                                  : call.agg_distinct != 0     ? "DISTINCT"
                                  : call.agg_within_group != 0 ? "WITHIN GROUP"
                                  : call.n_agg_order > 0       ? "ORDER BY"
                                  : call.agg_filter != nullptr ? "FILTER"
                                  : call.over != nullptr       ? "OVER"
                                                               : "";
  if (!syntax.empty()) {
    throw_sql_error(SqlState::wrong_object_type,
                    "{} specified, but {} is not an aggregate function", syntax, name);
  }
}

bool are_aggregates_equal(const AggregateCall& left, const AggregateCall& right) {
  const auto are_keys_equal = [](const SortKey& first, const SortKey& second) {
    return first.order == second.order &&
           are_expressions_equal(*first.expression, *second.expression);
  };
  return left.function.definition == right.function.definition &&
         left.function.argument_types == right.function.argument_types &&
         left.is_distinct == right.is_distinct &&
         are_expression_lists_equal(left.arguments, right.arguments) &&
         std::ranges::equal(left.order_keys, right.order_keys, are_keys_equal) &&
         (left.filter == nullptr || right.filter == nullptr
              ? left.filter == right.filter
              : are_expressions_equal(*left.filter, *right.filter));
}

}  // namespace

ExpressionPtr Binder::bind_function_call(const PgQuery__FuncCall& call) {
  const std::string_view name = get_unqualified_name(QUORATE_NODES(call, funcname), catalog_);
  ExpressionList arguments = bind_call_arguments(call, name);
  if (call.agg_within_group != 0) {
    if (!is_ordered_set_aggregate(name)) {
      throw_unsupported(fmt::format("WITHIN GROUP with function {}", name));
    }
    if (collect_slots(arguments).intersects(scope_->input_slots)) {
      throw_unsupported(fmt::format("a direct argument of {} that reads a column", name));
    }
    for (const Node* node : QUORATE_NODES(call, agg_order)) {
      arguments.push_back(bind_expression(*node->sort_by->node));
    }
  } else if (is_ordered_set_aggregate(name)) {
    throw_sql_error(SqlState::wrong_object_type,
                    "WITHIN GROUP is required for ordered-set aggregate {}", name);
  }

  // A type's name can be called like a function.
  if (arguments.size() == 1 && context_.functions->get_overloads(name).empty()) {
    if (const std::optional<Type> type = find_builtin_type(name)) {
      if (ExpressionPtr result = try_coerce(arguments[0], *type, CastContext::explicit_cast)) {
        reject_aggregate_syntax(call, name);
        return result;
      }
    }
  }

  ResolvedFunction function = resolve_call(name, arguments);
  switch (function.definition->kind) {
    case FunctionKind::scalar:
      reject_aggregate_syntax(call, name);
      return make_call(std::move(function), std::move(arguments));
    case FunctionKind::set_returning:
      reject_aggregate_syntax(call, name);
      return add_set_function(std::move(function), std::move(arguments));
    case FunctionKind::aggregate:
      if (arguments.empty() && call.agg_star == 0) {
        throw_sql_error(SqlState::wrong_object_type,
                        "{}(*) must be used to call a parameterless aggregate function", name);
      }
      if (call.over == nullptr) {
        return add_aggregate(call, std::move(function), std::move(arguments));
      }
      break;
    case FunctionKind::window:
      if (call.over == nullptr) {
        throw_sql_error(SqlState::wrong_object_type, "window function {} requires an OVER clause",
                        name);
      }
      break;
  }
  return add_window_call(call, std::move(function), std::move(arguments));
}

ExpressionPtr Binder::bind_value_function(const PgQuery__SQLValueFunction& function) {
  const auto convert_now = [&](Type type, bool has_precision) {
    if (has_precision) {
      type = apply_type_modifiers(type, std::array{function.typmod});
    }
    return coerce(make_named_call("now"), type, CastContext::explicit_cast);
  };
  switch (function.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return convert_now(types::date, false);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return convert_now(types::timestamptz, function.typmod >= 0);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N:
      return convert_now(types::time, function.typmod >= 0);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return convert_now(types::timestamp, function.typmod >= 0);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      return make_named_call("current_user");
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return make_named_call("session_user");
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return make_named_call("current_database");
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return make_named_call("current_schema");
    default:
      throw_unsupported("CURRENT_TIME, whose type is time with time zone,");
  }
}

ExpressionList Binder::bind_call_arguments(const PgQuery__FuncCall& call, std::string_view name) {
  const NodeList nodes = QUORATE_NODES(call, args);
  if (nodes.size() > max_argument_count) {
    throw_sql_error(SqlState::too_many_arguments,
                    "cannot pass more than {} arguments to a function", max_argument_count);
  }
  ExpressionList arguments;
  bool has_named_argument = false;
  for (const Node* node : nodes) {
    if (node->node_case != PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) {
      if (has_named_argument) {
        throw SqlError(SqlState::syntax_error, "positional argument cannot follow named argument");
      }
      if (call.func_variadic == 0 || node != nodes.back()) {
        arguments.push_back(bind_expression(*node));
      } else if (node->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR) {
        ExpressionList elements = bind_expressions(QUORATE_NODES(*node->a_array_expr, elements));
        coerce_to_common_type(elements, "ARRAY");
        arguments.insert(arguments.end(), elements.begin(), elements.end());
      } else {
        throw_unsupported("VARIADIC with an argument other than ARRAY[...]");
      }
      continue;
    }
    has_named_argument = true;
    const std::string_view parameter_name = node->named_arg_expr->name;
    std::optional<std::size_t> position;
    for (const FunctionDefinition* overload : context_.functions->get_overloads(name)) {
      const auto match = std::ranges::find(overload->parameter_names, parameter_name);
      if (match != overload->parameter_names.end()) {
        position = match - overload->parameter_names.begin();
      }
    }
    if (!position || (*position < arguments.size() && arguments[*position] != nullptr)) {
      throw_sql_error(SqlState::undefined_function, "function {}({} => ...) does not exist", name,
                      parameter_name);
    }
    arguments.resize(std::max(arguments.size(), *position + 1));
    arguments[*position] = bind_expression(*node->named_arg_expr->arg);
  }
  for (ExpressionPtr& argument : arguments) {
    if (argument == nullptr) {
      if (name != "make_interval") {
        throw_unsupported(fmt::format("omitting a leading argument of function {}", name));
      }
      argument = make_constant(Value::from_integer(0), types::int4);
    }
  }
  return arguments;
}

ResolvedFunction Binder::resolve_call(std::string_view name, ExpressionList& arguments) {
  ResolvedFunction function =
      context_.functions->resolve_function(name, get_types(arguments), get_type_catalog());
  coerce_arguments(arguments, function);
  return function;
}

ExpressionPtr Binder::make_call(ResolvedFunction function, ExpressionList arguments) {
  body_.has_setval_call |= function.definition->name == "setval";
  body_.has_nextval_call |= function.definition->name == "nextval";
  const std::optional<Comparison> comparison = function.definition->comparison;
  const Type type = function.result_type;
  return finish_expression(
      {.kind = comparison ? ExpressionKind::comparison : ExpressionKind::function,
       .type = type,
       .arguments = std::move(arguments),
       .function = std::move(function),
       .comparison = comparison.value_or(Comparison::equal)});
}

ExpressionPtr Binder::make_named_call(std::string_view name, ExpressionList arguments) {
  ResolvedFunction function = resolve_call(name, arguments);
  return make_call(std::move(function), std::move(arguments));
}

ExpressionPtr Binder::add_aggregate(const PgQuery__FuncCall& call, ResolvedFunction function,
                                    ExpressionList arguments) {
  AggregateCall aggregate{.function = std::move(function),
                          .arguments = std::move(arguments),
                          .is_distinct = call.agg_distinct != 0,
                          .order_keys = bind_sort_keys(QUORATE_NODES(call, agg_order))};
  ExpressionList inputs = get_key_expressions(aggregate.order_keys);
  if (aggregate.is_distinct) {
    for (ExpressionPtr& argument : aggregate.arguments) {
      argument = normalize_casts(resolve_unknown_type(argument));
      require_comparable_type(argument->type, "equality");
    }
    for (const ExpressionPtr& key : inputs) {
      if (!find_expression(aggregate.arguments, *normalize_casts(key))) {
        throw SqlError(SqlState::invalid_column_reference,
                       "in an aggregate with DISTINCT, ORDER BY expressions must appear in "
                       "argument list");
      }
    }
  }
  if (call.agg_filter != nullptr) {
    aggregate.filter = bind_condition(*call.agg_filter, {.name = "FILTER"});
    inputs.push_back(aggregate.filter);
  }
  inputs.insert(inputs.end(), aggregate.arguments.begin(), aggregate.arguments.end());

  const SlotSet input_slots = collect_slots(inputs);
  Scope& scope = find_aggregate_scope(input_slots, "aggregate functions");
  if (input_slots.intersects(scope.collect_aggregate_slots())) {
    throw SqlError(SqlState::grouping_error, "aggregate function calls cannot be nested");
  }
  if (input_slots.intersects(scope_->collect_window_slots())) {
    throw SqlError(SqlState::grouping_error,
                   "aggregate function calls cannot contain window function calls");
  }
  if (scope_->reads_set_function(input_slots)) {
    throw SqlError(SqlState::feature_not_supported,
                   "aggregate function calls cannot contain set-returning function calls");
  }

  const Type type = aggregate.function.result_type;
  if (std::ranges::none_of(inputs, &Expression::is_volatile)) {
    for (const AggregateCall& existing : scope.aggregates) {
      if (are_aggregates_equal(existing, aggregate)) {
        return make_slot_reference(existing.slot, type);
      }
    }
  }
  aggregate.slot = allocate_slot();
  scope.aggregates.push_back(std::move(aggregate));
  return make_slot_reference(scope.aggregates.back().slot, type);
}

Scope& Binder::find_aggregate_scope(const SlotSet& argument_slots, std::string_view subject) {
  // An aggregate belongs to the innermost query whose columns it reads.
  Scope* scope = scope_;
  while (scope != nullptr && !argument_slots.intersects(scope->input_slots)) {
    scope = scope->parent;
  }
  scope = scope != nullptr ? scope : scope_;
  if (!scope->clause.allows_aggregates) {
    throw_sql_error(
        SqlState::grouping_error, "{} are not allowed in {}", subject,
        scope->clause.name.empty() ? "FROM clause of their own query level" : scope->clause.name);
  }
  return *scope;
}

ExpressionPtr Binder::bind_grouping_call(const PgQuery__GroupingFunc& call) {
  ExpressionList arguments = bind_expressions(QUORATE_NODES(call, args));
  if (arguments.size() > 31) {
    throw SqlError(SqlState::too_many_arguments, "GROUPING must have fewer than 32 arguments");
  }
  Scope& scope = find_aggregate_scope(collect_slots(arguments), "grouping operations");
  for (const auto& [slot, existing_arguments] : scope.grouping_calls) {
    if (are_expression_lists_equal(existing_arguments, arguments)) {
      return make_slot_reference(slot, types::int4);
    }
  }
  scope.grouping_calls.emplace_back(allocate_slot("GROUPING(...)"), std::move(arguments));
  return make_slot_reference(scope.grouping_calls.back().first, types::int4);
}

ExpressionPtr Binder::add_set_function(ResolvedFunction function, ExpressionList arguments) {
  if (!scope_->clause.allows_set_functions) {
    throw_sql_error(SqlState::feature_not_supported,
                    "set-returning functions are not allowed in {}", scope_->clause.name);
  }
  const SlotSet argument_slots = collect_slots(arguments);
  const bool is_volatile = std::ranges::any_of(arguments, &Expression::is_volatile);
  std::optional<Slot> first_slot;
  std::size_t level = 0;
  for (const PendingSetFunction& pending : scope_->set_functions) {
    const SetFunctionCall& call = pending.call;
    if (!is_volatile && call.function.definition == function.definition &&
        call.function.argument_types == function.argument_types &&
        are_expression_lists_equal(call.arguments, arguments)) {
      first_slot = call.first_slot;
    }
    if (pending.is_read_by(argument_slots)) {
      level = std::max(level, pending.level + 1);
    }
  }

  std::vector<ScopeColumn> columns;
  for (const RecordField& field : function.output_columns) {
    const Slot slot = first_slot ? *first_slot + static_cast<Slot>(columns.size())
                                 : allocate_slot(function.definition->name);
    columns.push_back({field.name, make_slot_reference(slot, field.type)});
  }
  if (!first_slot) {
    scope_->set_functions.push_back({{.first_slot = columns[0].expression->index,
                                      .column_count = static_cast<std::uint32_t>(columns.size()),
                                      .function = std::move(function),
                                      .arguments = std::move(arguments)},
                                     level});
  }
  return columns.size() == 1 ? columns[0].expression : make_row(columns);
}

PlanNodePtr Binder::add_set_function_nodes(PlanNodePtr input,
                                           std::vector<PendingSetFunction> functions) {
  std::ranges::sort(functions, {}, [](const PendingSetFunction& function) {
    return std::pair(function.level, function.call.first_slot);
  });
  SetFunctionNode node;
  for (std::size_t index = 0; index < functions.size(); ++index) {
    node.calls.push_back(std::move(functions[index].call));
    if (index + 1 == functions.size() || functions[index + 1].level != functions[index].level) {
      input = make_node(std::exchange(node, {}), {input});
    }
  }
  return input;
}

}  // namespace quorate::sql
