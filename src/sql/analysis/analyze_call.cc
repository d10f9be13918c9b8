#include <algorithm>
#include <array>

#include "sql/analysis/expression_analyzer.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/extensions.h"
#include "sql/functions/registry.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_argument_count = 100;
constexpr std::size_t max_grouping_argument_count = 31;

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

ValueFunction get_value_function(PgQuery__SQLValueFunctionOp operation) {
  switch (operation) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return ValueFunction::current_date;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return ValueFunction::current_timestamp;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N:
      return ValueFunction::localtime;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return ValueFunction::localtimestamp;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
      return ValueFunction::current_role;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
      return ValueFunction::current_user;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      return ValueFunction::user;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return ValueFunction::session_user;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return ValueFunction::current_catalog;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return ValueFunction::current_schema;
    default:
      throw_unsupported("CURRENT_TIME, whose type is time with time zone,");
  }
}

// Whether an array that follows VARIADIC stands for its elements. Throws 42883 unless it then has
// the position of the variadic parameter.
bool is_variadic_call(std::span<const FunctionDefinition* const> overloads,
                      std::size_t argument_count) {
  const auto variadic = std::ranges::find_if(
      overloads, [](const FunctionDefinition* overload) { return overload->options.is_variadic; });
  if (variadic != overloads.end() && (*variadic)->parameter_types.size() != argument_count) {
    throw_sql_error(SqlState::undefined_function, "function {} takes VARIADIC only as argument {}",
                    (*variadic)->name, (*variadic)->parameter_types.size());
  }
  return variadic != overloads.end();
}

}  // namespace

std::string_view ExpressionAnalyzer::get_unqualified_name(NodeList name) const {
  const std::string_view last_part = get_string(*name.back());
  if (name.size() > 1) {
    const Schema& schema =
        context_.catalog->resolve_schema(get_string(*name[name.size() - 2]), context_.search_path);
    if (schema.oid != pg_catalog_schema_oid && schema.oid != information_schema_oid &&
        schema.oid != quorate_schema_oid && !is_extension_function(last_part)) {
      throw_sql_error(SqlState::undefined_function, "function or operator {}.{} does not exist",
                      schema.name, last_part);
    }
  }
  return last_part;
}

ResolvedPtr ExpressionAnalyzer::analyze_function_call(const PgQuery__FuncCall& call,
                                                      bool is_from_item) {
  const auto is_placeholder = [this](const Node* node) {
    return coercer_.is_output_placeholder(*node);
  };
  if (std::ranges::any_of(QUORATE_NODES(call, args), is_placeholder)) [[unlikely]] {
    std::vector<Node*> inputs(call.args, call.args + call.n_args);
    std::erase_if(inputs, is_placeholder);
    PgQuery__FuncCall input_call = call;
    input_call.args = inputs.data();
    input_call.n_args = inputs.size();
    return analyze_function_call(input_call, is_from_item);
  }
  RoutineCall routine = analyze_routine_call(call, /*is_procedure=*/false);
  const std::string_view name = routine.function
                                    ? routine.function->definition->name
                                    : get_unqualified_name(QUORATE_NODES(call, funcname));
  ResolvedList arguments =
      routine.arguments ? std::move(*routine.arguments) : analyze_call_arguments(call, name);
  if (routine.function) {
    if (routine.function->definition->kind != FunctionKind::aggregate ||
        call.agg_within_group != 0) {
      reject_aggregate_syntax(call, name);
    }
  } else if (call.agg_within_group != 0) {
    if (!is_ordered_set_aggregate(name)) {
      throw_unsupported(fmt::format("WITHIN GROUP with function {}", name));
    }
    for (const ResolvedPtr& argument : arguments) {
      if (reads_ranges(*argument, get_scope().ranges)) {
        throw_unsupported(fmt::format("a direct argument of {} that reads a column", name));
      }
    }
    for (const Node* node : QUORATE_NODES(call, agg_order)) {
      arguments.push_back(analyze_expression(*node->sort_by->node));
    }
  } else if (is_ordered_set_aggregate(name)) {
    throw_sql_error(SqlState::wrong_object_type,
                    "WITHIN GROUP is required for ordered-set aggregate {}", name);
  }
  // A type's name can be called like a function.
  if (arguments.size() == 1 && !routine.function &&
      context_.functions->get_overloads(name).empty()) {
    if (const std::optional<Type> type = find_builtin_type(name)) {
      if (ResolvedPtr result =
              coercer_.try_coerce(arguments[0], *type, CastContext::explicit_cast)) {
        reject_aggregate_syntax(call, name);
        return result;
      }
    }
  }

  ResolvedFunction function =
      routine.function ? *routine.function : coercer_.resolve_call(name, arguments);
  switch (function.definition->kind) {
    case FunctionKind::scalar:
      reject_aggregate_syntax(call, name);
      return make_resolved(
          {.kind = ResolvedKind::function_call,
           .notation = call.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX
                           ? Notation::keywords
                           : Notation::standard,
           .type = function.result_type,
           .arguments = std::move(arguments),
           .call = std::make_shared<const CallDetails>(CallDetails{function}),
           .record_shape = routine.fields});
    case FunctionKind::set_returning:
      reject_aggregate_syntax(call, name);
      return make_set_call(std::move(function), std::move(arguments), routine.fields, is_from_item);
    case FunctionKind::aggregate:
      if (arguments.empty() && call.agg_star == 0) {
        throw_sql_error(SqlState::wrong_object_type,
                        "{}(*) must be used to call a parameterless aggregate function", name);
      }
      if (call.over == nullptr) {
        return make_aggregate_call(call, std::move(function), std::move(arguments));
      }
      break;
    case FunctionKind::window:
      if (call.over == nullptr) {
        throw_sql_error(SqlState::wrong_object_type, "window function {} requires an OVER clause",
                        name);
      }
      break;
  }
  return make_window_call(call, std::move(function), std::move(arguments));
}

ResolvedPtr ExpressionAnalyzer::analyze_value_function(const PgQuery__SQLValueFunction& function) {
  constexpr std::array time_types = {types::date, types::timestamptz, types::time,
                                     types::timestamp};
  const ValueFunction variant = get_value_function(function.op);
  const auto index = static_cast<std::uint32_t>(variant);
  Type type = variant <= ValueFunction::localtimestamp
                  ? time_types.at(index)
                  : context_.functions->resolve_function(get_underlying_function_name(variant), {})
                        .result_type;
  if (function.typmod >= 0) {
    type = apply_type_modifiers(type, std::array{function.typmod});
  }
  return make_resolved({.kind = ResolvedKind::value_function, .type = type, .index = index});
}

ResolvedList ExpressionAnalyzer::analyze_call_arguments(const PgQuery__FuncCall& call,
                                                        std::string_view name) {
  const NodeList nodes = QUORATE_NODES(call, args);
  if (nodes.size() > max_argument_count) {
    throw_sql_error(SqlState::too_many_arguments,
                    "cannot pass more than {} arguments to a function", max_argument_count);
  }
  // Release 0.3 expanded the array for any function.
  const bool expands_array =
      call.func_variadic != 0 &&
      (options_.stored_text_rules != nullptr ||
       is_variadic_call(context_.functions->get_overloads(name), nodes.size()));
  ResolvedList arguments;
  const FunctionDefinition* named_overload = nullptr;
  for (const Node* node : nodes) {
    if (node->node_case != PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) {
      if (named_overload != nullptr) {
        throw SqlError(SqlState::syntax_error, "positional argument cannot follow named argument");
      }
      if (!expands_array || node != nodes.back()) {
        arguments.push_back(analyze_expression(*node));
      } else if (node->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR) {
        ResolvedList elements = analyze_expressions(QUORATE_NODES(*node->a_array_expr, elements));
        coercer_.coerce_to_common_type(elements, "ARRAY");
        arguments.insert(arguments.end(), elements.begin(), elements.end());
      } else {
        throw_unsupported("VARIADIC with an argument other than ARRAY[...]");
      }
      continue;
    }
    const std::string_view parameter_name = node->named_arg_expr->name;
    const auto& overloads = context_.functions->get_overloads(name);
    if (overloads.empty()) {
      // The resolution of the call reports whether PostgreSQL has the function.
      arguments.push_back(analyze_expression(*node->named_arg_expr->arg));
      continue;
    }
    std::optional<std::size_t> position;
    for (const FunctionDefinition* overload : overloads) {
      const auto match = std::ranges::find(overload->parameter_names, parameter_name);
      if (match != overload->parameter_names.end()) {
        position = match - overload->parameter_names.begin();
        named_overload = overload;
      }
    }
    if (!position || (*position < arguments.size() && arguments[*position] != nullptr)) {
      throw_sql_error(SqlState::undefined_function, "function {}({} => ...) does not exist", name,
                      parameter_name);
    }
    arguments.resize(std::max(arguments.size(), *position + 1));
    arguments[*position] = analyze_expression(*node->named_arg_expr->arg);
  }
  for (std::size_t index = 0; named_overload != nullptr && index < arguments.size(); ++index) {
    if (arguments[index] != nullptr) {
      continue;
    }
    const std::vector<std::string>& defaults = named_overload->default_literals;
    const std::size_t required_count = named_overload->parameter_types.size() - defaults.size();
    if (index < required_count) {
      throw_sql_error(SqlState::undefined_function,
                      "function {} without argument \"{}\" does not exist", name,
                      named_overload->parameter_names[index]);
    }
    arguments[index] = make_resolved_constant(Value::from_string(defaults[index - required_count]),
                                              types::unknown);
  }
  return arguments;
}

KeyOrder ExpressionAnalyzer::analyze_key_order(const PgQuery__SortBy& sort, Type type) {
  coercer_.require_comparable_type(type, "ordering");
  bool is_descending = sort.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  if (sort.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING) {
    const std::string_view name = get_unqualified_name(QUORATE_NODES(sort, use_op));
    if (name != "<" && name != ">") {
      throw_sql_error(SqlState::wrong_object_type, "operator {} is not a valid ordering operator",
                      name);
    }
    is_descending = name == ">";
  }
  return {.is_descending = is_descending,
          .nulls_first = sort.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                             ? is_descending
                             : sort.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST};
}

std::vector<ResolvedSortKey> ExpressionAnalyzer::analyze_sort_keys(NodeList nodes) {
  std::vector<ResolvedSortKey> keys;
  for (const Node* node : nodes) {
    const ResolvedPtr expression =
        coercer_.resolve_unknown_type(analyze_expression(*node->sort_by->node));
    keys.push_back({expression, analyze_key_order(*node->sort_by, expression->type)});
  }
  return keys;
}

ResolvedPtr ExpressionAnalyzer::make_aggregate_call(const PgQuery__FuncCall& call,
                                                    ResolvedFunction function,
                                                    ResolvedList arguments) {
  CallDetails details{.function = std::move(function),
                      .is_distinct = call.agg_distinct != 0,
                      .order_keys = analyze_sort_keys(QUORATE_NODES(call, agg_order))};
  if (details.is_distinct) {
    for (ResolvedPtr& argument : arguments) {
      argument = coercer_.resolve_unknown_type(argument);
      coercer_.require_comparable_type(argument->type, "equality");
    }
    for (ResolvedSortKey& key : details.order_keys) {
      const auto argument = std::ranges::find_if(arguments, [&](const ResolvedPtr& candidate) {
        // The sort key lacks the conversion to the parameter's type.
        return are_equivalent(*candidate, *key.value, get_clause_equivalence()) ||
               (candidate->is_implicit_cast() && is_relabeling(*candidate) &&
                are_equivalent(*candidate->arguments[0], *key.value));
      });
      if (argument == arguments.end()) {
        throw SqlError(SqlState::invalid_column_reference,
                       "in an aggregate with DISTINCT, ORDER BY expressions must appear in "
                       "argument list");
      }
      key.value = *argument;
    }
  }
  details.filter = analyze_condition(call.agg_filter, {.name = "FILTER"});

  ResolvedList inputs = arguments;
  std::ranges::transform(details.order_keys, std::back_inserter(inputs), &ResolvedSortKey::value);
  if (details.filter != nullptr) {
    inputs.push_back(details.filter);
  }
  const std::size_t levels_up = assign_aggregate_level(inputs, "aggregate functions");
  return make_resolved_call(ResolvedKind::aggregate_call, std::move(details), std::move(arguments),
                            levels_up);
}

std::size_t ExpressionAnalyzer::assign_aggregate_level(const ResolvedList& inputs,
                                                       std::string_view subject) {
  // An aggregate belongs to the innermost query whose columns it reads.
  Scope* scope = &get_scope();
  std::size_t levels_up = 0;
  const auto reads_scope = [&](const ResolvedPtr& input) {
    return reads_ranges(*input, scope->ranges);
  };
  for (; scope != nullptr && std::ranges::none_of(inputs, reads_scope); scope = scope->parent) {
    ++levels_up;
  }
  if (scope == nullptr) {
    scope = &get_scope();
    levels_up = 0;
  }
  if (!scope->clause.allows_aggregates) {
    throw_sql_error(
        SqlState::grouping_error, "{} are not allowed in {}", subject,
        scope->clause.name.empty() ? "FROM clause of their own query level" : scope->clause.name);
  }
  for (const ResolvedPtr& input : inputs) {
    if (contains_aggregate(*input, levels_up)) {
      throw SqlError(SqlState::grouping_error, "aggregate function calls cannot be nested");
    }
    if (contains_kind(*input, ResolvedKind::window_call)) {
      throw SqlError(SqlState::grouping_error,
                     "aggregate function calls cannot contain window function calls");
    }
    if (contains_kind(*input, ResolvedKind::set_call)) {
      throw SqlError(SqlState::feature_not_supported,
                     "aggregate function calls cannot contain set-returning function calls");
    }
  }
  scope->query->has_aggregates = true;
  return levels_up;
}

ResolvedPtr ExpressionAnalyzer::analyze_grouping_call(const PgQuery__GroupingFunc& call) {
  ResolvedList arguments = analyze_expressions(QUORATE_NODES(call, args));
  if (arguments.size() > max_grouping_argument_count) {
    throw SqlError(SqlState::too_many_arguments, "GROUPING must have fewer than 32 arguments");
  }
  const std::size_t levels_up = assign_aggregate_level(arguments, "grouping operations");
  return make_resolved({.kind = ResolvedKind::grouping_call,
                        .type = types::int4,
                        .arguments = std::move(arguments),
                        .index = static_cast<std::uint32_t>(levels_up)});
}

ResolvedPtr ExpressionAnalyzer::make_set_call(ResolvedFunction function, ResolvedList arguments,
                                              RecordShape fields, bool is_from_item) {
  Scope& scope = get_scope();
  if (!scope.clause.allows_set_functions && !is_from_item) {
    throw_sql_error(SqlState::feature_not_supported,
                    "set-returning functions are not allowed in {}", scope.clause.name);
  }
  scope.query->has_set_calls |= !is_from_item;
  ResolvedExpression result =
      *make_resolved_call(ResolvedKind::set_call, {std::move(function)}, std::move(arguments));
  result.record_shape = std::move(fields);
  if (const auto& columns = result.call->function.output_columns; columns.size() > 1) {
    result.record_shape = std::make_shared<const std::vector<RecordField>>(columns);
  }
  return make_resolved(std::move(result));
}

}  // namespace quorate::sql
