#include <algorithm>
#include <array>
#include <limits>

#include "sql/analysis/column_names.h"
#include "sql/analysis/expression_analyzer.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/analysis/type_names.h"
#include "sql/types/array.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

ResolvedPtr analyze_constant(const PgQuery__AConst& constant) {
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make_resolved_constant(Value::from_integer(constant.ival->ival), types::int4);
    case PG_QUERY__A__CONST__VAL_FVAL: {
      TypedValue number = parse_number_literal(constant.fval->fval);
      return make_resolved_constant(std::move(number.value), number.type);
    }
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make_resolved_constant(Value::from_bool(constant.boolval->boolval != 0),
                                    types::boolean);
    case PG_QUERY__A__CONST__VAL_SVAL:
      return make_resolved_constant(Value::from_string(constant.sval->sval), types::unknown,
                                    constant.location);
    case PG_QUERY__A__CONST__VAL_BSVAL:
      return make_resolved_constant(parse_text_value(constant.bsval->bsval, types::bit, {}),
                                    types::bit);
    default:
      return make_resolved_constant({}, types::unknown);
  }
}

// Conditional evaluation cannot apply to a set-returning function.
Clause forbid_set_functions(Clause clause, std::string_view construct) {
  if (std::exchange(clause.allows_set_functions, false)) {
    clause.name = construct;
  }
  return clause;
}

}  // namespace

ResolvedPtr make_value_test(ValueTest test, ResolvedPtr operand) {
  return make_resolved({.kind = ResolvedKind::value_test,
                        .type = types::boolean,
                        .arguments = {std::move(operand)},
                        .index = static_cast<std::uint32_t>(test)});
}

ResolvedPtr ExpressionAnalyzer::analyze_expression(const Node& node) {
  check_stack_space();
  context_.check_interrupts();
  try {
    return dispatch_expression(node);
  } catch (SqlError& error) {
    coercer_.set_error_position(error, get_node_location(node));
    throw;
  }
}

ResolvedPtr ExpressionAnalyzer::analyze_in_clause(const Node& node, Clause clause) {
  const ScopedAssignment current_clause(get_scope().clause, clause);
  return analyze_expression(node);
}

ResolvedPtr ExpressionAnalyzer::analyze_condition(const Node* node, Clause clause) {
  if (node == nullptr) {
    return nullptr;
  }
  const ResolvedPtr condition = analyze_in_clause(*node, clause);
  try {
    return coercer_.coerce_argument(condition, types::boolean,
                                    clause.name == "JOIN conditions" ? "JOIN/ON" : clause.name);
  } catch (SqlError& error) {
    coercer_.set_error_position(error, get_node_location(*node));
    throw;
  }
}

ResolvedPtr ExpressionAnalyzer::analyze_row_count(const Node* node, std::string_view clause_name) {
  if (node == nullptr) {
    return nullptr;
  }
  ResolvedPtr count = coercer_.coerce_argument(analyze_in_clause(*node, {.name = clause_name}),
                                               types::int8, clause_name);
  require_no_variables(*count, clause_name);
  return count;
}

void ExpressionAnalyzer::require_no_variables(const ResolvedExpression& value,
                                              std::string_view clause_name) const {
  if (reads_ranges(value, get_scope().ranges)) {
    throw_sql_error(SqlState::invalid_column_reference, "argument of {} must not contain variables",
                    clause_name);
  }
}

ResolvedList ExpressionAnalyzer::analyze_expressions(NodeList nodes) {
  ResolvedList expressions;
  expressions.reserve(nodes.size());
  for (const Node* node : nodes) {
    expressions.push_back(analyze_expression(*node));
  }
  return expressions;
}

ResolvedPtr ExpressionAnalyzer::dispatch_expression(const Node& node) {
  Clause& clause = get_scope().clause;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return analyze_constant(*node.a_const);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return analyze_column_or_call(*node.column_ref).value;
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return coercer_.make_parameter(*node.param_ref);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return analyze_operation(*node.a_expr);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return analyze_boolean_operation(*node.bool_expr);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return analyze_function_call(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return analyze_value_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return analyze_grouping_call(*node.grouping_func);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return analyze_type_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return analyze_collation(*node.collate_clause);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return analyze_subquery(*node.sub_link);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return make_value_test(node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL
                                 ? ValueTest::is_null
                                 : ValueTest::is_not_null,
                             analyze_expression(*node.null_test->arg));
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return analyze_boolean_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_CASE_EXPR: {
      const ScopedAssignment restricted(clause, forbid_set_functions(clause, "CASE"));
      return analyze_case(*node.case_expr);
    }
    case PG_QUERY__NODE__NODE_COALESCE_EXPR: {
      const ScopedAssignment restricted(clause, forbid_set_functions(clause, "COALESCE"));
      return analyze_choice(ResolvedKind::coalesce, QUORATE_NODES(*node.coalesce_expr, args),
                            "COALESCE");
    }
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR: {
      const bool is_greatest = node.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
      return analyze_choice(is_greatest ? ResolvedKind::greatest : ResolvedKind::least,
                            QUORATE_NODES(*node.min_max_expr, args),
                            is_greatest ? "GREATEST" : "LEAST");
    }
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return analyze_array(*node.a_array_expr, std::nullopt);
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return analyze_row(*node.row_expr);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return analyze_indirection(*node.a_indirection->arg,
                                 QUORATE_NODES(*node.a_indirection, indirection));
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      throw SqlError(SqlState::syntax_error, "DEFAULT is not allowed in this context");
    case PG_QUERY__NODE__NODE_CURRENT_OF_EXPR:
      throw_unsupported("WHERE CURRENT OF");
    case PG_QUERY__NODE__NODE_XML_EXPR:
    case PG_QUERY__NODE__NODE_XML_SERIALIZE:
      throw_unsupported("XML");
    default:
      throw_unsupported(fmt::format("an expression of kind {}", get_node_name(node)));
  }
}

ResolvedPtr ExpressionAnalyzer::analyze_type_cast(const PgQuery__TypeCast& cast) {
  const Type type = coercer_.resolve_type(*cast.type_name);
  ResolvedPtr operand =
      cast.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && is_array_type(type)
          ? analyze_array(*cast.arg->a_array_expr, get_element_type(type))
          : analyze_expression(*cast.arg);
  if (type.is(types::anyarray) && is_array_type(operand->type)) {
    return operand;
  }
  // ROW(...)::record is compared as one value, in which NULL fields are equal.
  if (operand->kind == ResolvedKind::row_constructor && type.is(types::record)) {
    return make_resolved({.kind = ResolvedKind::cast,
                          .type = type,
                          .arguments = {operand},
                          .record_shape = operand->record_shape});
  }
  return coercer_.coerce_exactly(operand, type);
}

ResolvedPtr ExpressionAnalyzer::analyze_collation(const PgQuery__CollateClause& clause) {
  const ResolvedPtr operand = analyze_expression(*clause.arg);
  // Earlier releases ignored the clause, and so accepted conflicts.
  const Type type = options_.stored_text_rules != nullptr
                        ? operand->type.get_base_type()
                        : apply_collation(&clause, operand->type, context_);
  const std::string_view name = get_string(*QUORATE_NODES(clause, collname).back());
  return make_resolved({.kind = ResolvedKind::collation,
                        .type = type,
                        .arguments = {operand},
                        .value = Value::from_string(name)});
}

ResolvedPtr ExpressionAnalyzer::analyze_boolean_operation(const PgQuery__BoolExpr& operation) {
  const bool is_negation = operation.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR;
  const bool is_conjunction = operation.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  const std::string_view name = is_negation ? "NOT" : is_conjunction ? "AND" : "OR";
  ResolvedList operands;
  for (const Node* node : QUORATE_NODES(operation, args)) {
    operands.push_back(coercer_.coerce_argument(analyze_expression(*node), types::boolean, name));
  }
  return make_resolved(is_negation      ? ResolvedKind::logical_not
                       : is_conjunction ? ResolvedKind::logical_and
                                        : ResolvedKind::logical_or,
                       types::boolean, std::move(operands));
}

ResolvedPtr ExpressionAnalyzer::analyze_boolean_test(const PgQuery__BooleanTest& test) {
  constexpr std::array tests = {ValueTest::is_true,    ValueTest::is_not_true,
                                ValueTest::is_false,   ValueTest::is_not_false,
                                ValueTest::is_unknown, ValueTest::is_not_unknown};
  return make_value_test(
      tests.at(test.booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE),
      coercer_.coerce_argument(analyze_expression(*test.arg), types::boolean, "IS"));
}

ResolvedPtr ExpressionAnalyzer::analyze_case(const PgQuery__CaseExpr& expression) {
  ResolvedList arguments;
  ResolvedPtr subject;
  if (expression.arg != nullptr) {
    arguments.push_back(coercer_.resolve_unknown_type(analyze_expression(*expression.arg)));
    subject = make_placeholder(0, arguments[0]->type);
  }
  ResolvedList conditions;
  // The default result comes first when the common type is chosen.
  ResolvedList results(1);
  for (const Node* node : QUORATE_NODES(expression, args)) {
    ResolvedPtr condition = analyze_expression(*node->case_when->expr);
    if (subject != nullptr) {
      condition = coercer_.make_operator("=", {subject, condition});
    }
    conditions.push_back(coercer_.coerce_argument(condition, types::boolean, "CASE/WHEN"));
    results.push_back(analyze_expression(*node->case_when->result));
  }
  results[0] = expression.defresult != nullptr ? analyze_expression(*expression.defresult)
                                               : make_resolved_constant({}, types::unknown);
  const Type type = coercer_.coerce_to_common_type(results, "CASE");
  for (std::size_t index = 0; index < conditions.size(); ++index) {
    arguments.insert(arguments.end(), {conditions[index], results[index + 1]});
  }
  arguments.push_back(results[0]);
  return make_resolved(subject != nullptr ? ResolvedKind::simple_case : ResolvedKind::searched_case,
                       type, std::move(arguments));
}

ResolvedPtr ExpressionAnalyzer::analyze_choice(ResolvedKind kind, NodeList nodes,
                                               std::string_view construct) {
  ResolvedList arguments = analyze_expressions(nodes);
  const Type type = coercer_.coerce_to_common_type(arguments, construct);
  if (kind != ResolvedKind::coalesce) {
    coercer_.require_comparable_type(type, "ordering");
  }
  return make_resolved(kind, type, std::move(arguments));
}

ResolvedPtr ExpressionAnalyzer::analyze_array(const PgQuery__AArrayExpr& array,
                                              std::optional<Type> element_type) {
  ResolvedList elements;
  for (const Node* node : QUORATE_NODES(array, elements)) {
    elements.push_back(node->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR
                           ? analyze_array(*node->a_array_expr, element_type)
                           : analyze_expression(*node));
  }
  const bool has_subarrays = std::ranges::any_of(
      get_types(elements), [this](Type type) { return coercer_.is_subarray_type(type); });
  if (element_type) {
    if (!is_vector_type(*element_type) && has_subarrays) {
      element_type = get_array_type(*element_type);
    }
    for (ResolvedPtr& element : elements) {
      element = coercer_.coerce_exactly(element, *element_type);
    }
  } else if (elements.empty()) {
    throw SqlError(SqlState::indeterminate_datatype, "cannot determine type of empty array")
        .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
  } else {
    element_type = coercer_.coerce_to_common_type(elements, "ARRAY");
  }
  return make_resolved(ResolvedKind::array_constructor,
                       has_subarrays || is_domain_type(*element_type)
                           ? coercer_.resolve_stacked_type(*element_type)
                           : get_array_type(*element_type),
                       std::move(elements));
}

ResolvedPtr ExpressionAnalyzer::analyze_row(const PgQuery__RowExpr& row, StarPosition position) {
  check_stack_space();
  std::vector<NamedValue> columns;
  for (const Node* node : QUORATE_NODES(row, args)) {
    if (node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
      columns.push_back({.value = analyze_row(*node->row_expr, position)});
    } else {
      append_expanded_columns(columns, *node, position);
    }
  }
  ResolvedExpression result{.kind = ResolvedKind::row_constructor, .type = types::record};
  std::ranges::transform(columns, std::back_inserter(result.arguments), &NamedValue::value);
  result.record_shape = make_row_shape(result.arguments);
  return make_resolved(std::move(result));
}

ResolvedPtr ExpressionAnalyzer::analyze_indirection(const Node& base, NodeList steps) {
  const RangeEntry* entry = steps.empty() ? nullptr : names_.find_record_entry(base);
  const ScopeColumn* column =
      entry != nullptr ? find_named_column(entry->columns, get_string(*steps[0])) : nullptr;
  ResolvedPtr result = column != nullptr ? column->make_reference()
                       : base.node_case == PG_QUERY__NODE__NODE_ROW_EXPR && !steps.empty()
                           ? analyze_row(*base.row_expr, StarPosition::selected_row)
                           : analyze_expression(base);
  steps = steps.subspan(column != nullptr ? 1 : 0);
  while (!steps.empty()) {
    const NodeList subscripts(steps.begin(), std::ranges::find_if(steps, [](const Node* node) {
                                return node->node_case != PG_QUERY__NODE__NODE_A_INDICES;
                              }));
    if (!subscripts.empty() && is_array_type(result->type)) {
      result = analyze_array_subscripts(result, subscripts);
      steps = steps.subspan(subscripts.size());
      continue;
    }
    const Node* step = std::exchange(steps, steps.subspan(1)).front();
    if (!subscripts.empty()) {
      result = analyze_subscript(result, *step->a_indices);
      continue;
    }
    if (step->node_case == PG_QUERY__NODE__NODE_A_STAR) {
      throw_unsupported("row expansion via \"*\" in this context");
    }
    const std::string_view name = get_string(*step);
    if (!is_row_type(result->type)) {
      throw_sql_error(SqlState::wrong_object_type,
                      "column notation .{} applied to type {}, which is not a composite type", name,
                      coercer_.describe_type(result->type));
    }
    const RecordShape shape = names_.find_shape(*result);
    if (shape == nullptr) {
      throw_unsupported("selecting a field of a record whose columns are not known");
    }
    const auto field = std::ranges::find(*shape, name, &RecordField::name);
    if (field == shape->end()) {
      throw_sql_error(SqlState::undefined_column,
                      "could not identify column \"{}\" in record data type", name);
    }
    result = names_.select_field(result, field - shape->begin());
  }
  return result;
}

ResolvedPtr ExpressionAnalyzer::analyze_subscript(const ResolvedPtr& container,
                                                  const PgQuery__AIndices& indices) {
  if (container->type.is(types::jsonb)) {
    if (indices.is_slice != 0) {
      throw SqlError(SqlState::datatype_mismatch, "jsonb subscript does not support slices");
    }
    return make_resolved(ResolvedKind::subscript, types::jsonb,
                         {container, analyze_json_subscript(*indices.uidx)});
  }
  const bool is_point = container->type.is(types::point);
  if (!is_point && !container->type.is(types::name)) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "cannot subscript type {} because it does not support subscripting",
                    coercer_.describe_type(container->type));
  }
  if (indices.is_slice != 0) {
    throw_unsupported("a slice of a name or a point");
  }
  return make_resolved(ResolvedKind::subscript, is_point ? types::float8 : types::internal_char,
                       {container, analyze_array_position(*indices.uidx)});
}

ResolvedPtr ExpressionAnalyzer::analyze_array_subscripts(const ResolvedPtr& array, NodeList steps) {
  check_dimension_count(steps.size());
  const bool is_slice =
      std::ranges::any_of(steps, [](const Node* step) { return step->a_indices->is_slice != 0; });
  const Type element_type = get_element_type(array->type);
  ResolvedExpression result{.kind = is_slice ? ResolvedKind::slice : ResolvedKind::subscript,
                            .type = is_slice ? get_array_type(element_type) : element_type,
                            .arguments = {array}};
  const auto add_position = [&](const Node* node, std::int32_t default_value) {
    result.index |=
        node == nullptr && default_value != 1 ? 1U << (result.arguments.size() - 1) : 0U;
    result.arguments.push_back(
        node != nullptr ? analyze_array_position(*node)
                        : make_resolved_constant(Value::from_integer(default_value), types::int4));
  };
  for (const Node* step : steps) {
    if (is_slice) {
      // Beside a slice, [n] means [1:n].
      add_position(step->a_indices->lidx, step->a_indices->is_slice != 0 ? INT32_MIN : 1);
    }
    add_position(step->a_indices->uidx, INT32_MAX);
  }
  return make_resolved(std::move(result));
}

ResolvedPtr ExpressionAnalyzer::analyze_json_subscript(const Node& node) {
  const ResolvedPtr key = coercer_.resolve_unknown_type(analyze_expression(node));
  for (const Type type : {types::int4, types::text}) {
    if (ResolvedPtr result = coercer_.try_coerce(key, type, CastContext::implicit)) {
      return result;
    }
  }
  // Earlier releases accepted a key of any type.
  if (options_.stored_text_rules != nullptr) {
    return coercer_.coerce_exactly(key, types::text);
  }
  throw SqlError(SqlState::datatype_mismatch, fmt::format("subscript type {} is not supported",
                                                          coercer_.describe_type(key->type)))
      .with_hint("jsonb subscript must be coercible to either integer or text.");
}

ResolvedPtr ExpressionAnalyzer::analyze_array_position(const Node& node) {
  if (ResolvedPtr position =
          coercer_.try_coerce(analyze_expression(node), types::int4, CastContext::assignment)) {
    return position;
  }
  throw SqlError(SqlState::datatype_mismatch, "array subscript must have type integer");
}

void ExpressionAnalyzer::expand_record(std::vector<NamedValue>& columns, const Node& base,
                                       NodeList steps, StarPosition position) {
  if (const RangeEntry* entry = steps.empty() ? names_.find_record_entry(base) : nullptr) {
    return names_.append_all_columns(columns, *entry, position);
  }
  const ResolvedPtr record = analyze_indirection(base, steps);
  if (names_.find_shape(*record) == nullptr) {
    throw_sql_error(SqlState::wrong_object_type, "type {} is not composite",
                    coercer_.describe_type(record->type));
  }
  names_.expand_record(columns, record, position);
}

void ExpressionAnalyzer::append_expanded_columns(std::vector<NamedValue>& columns, const Node& node,
                                                 StarPosition position) {
  if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
    const NodeList parts = QUORATE_NODES(*node.column_ref, fields);
    try {
      if (const ResolvedPtr variable =
              ends_with_star(parts) ? names_.try_resolve_variable(*node.column_ref) : nullptr) {
        names_.expand_record(columns, variable, position);
      } else if (ends_with_star(parts)) {
        names_.expand_star(columns, parts.first(parts.size() - 1), position);
      } else {
        columns.push_back(analyze_column_or_call(*node.column_ref));
        columns.back().name = get_string(*parts.back());
      }
    } catch (SqlError& error) {
      coercer_.set_error_position(error, node.column_ref->location);
      throw;
    }
    return;
  }
  if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION) {
    const NodeList steps = QUORATE_NODES(*node.a_indirection, indirection);
    if (ends_with_star(steps)) {
      return expand_record(columns, *node.a_indirection->arg, steps.first(steps.size() - 1),
                           position);
    }
  }
  NamedValue& column =
      columns.emplace_back(NamedValue{derive_column_name(node), analyze_expression(node)});
  // The syntax alone does not name `(SELECT * ...)`.
  walk_expressions(*column.value, [&](const ResolvedExpression& part, std::size_t) {
    if (column.name.empty() && part.query != nullptr &&
        part.get_variant<SubqueryForm>() == SubqueryForm::scalar) {
      column.name = part.query->targets[0].name;
    }
    return column.name.empty() && part.query == nullptr;
  });
}

}  // namespace quorate::sql
