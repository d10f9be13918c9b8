#include <algorithm>
#include <limits>

#include "sql/expression/constant_folding.h"
#include "sql/planner/binder.h"
#include "sql/planner/syntax_tree.h"

namespace quorate::sql {
namespace {

ExpressionPtr bind_constant(const PgQuery__AConst& constant) {
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make_constant(Value::from_integer(constant.ival->ival), types::int4);
    case PG_QUERY__A__CONST__VAL_FVAL: {
      TypedValue number = parse_number_literal(constant.fval->fval);
      return make_constant(std::move(number.value), number.type);
    }
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make_constant(Value::from_bool(constant.boolval->boolval != 0), types::boolean);
    case PG_QUERY__A__CONST__VAL_SVAL:
      return make_constant(Value::from_string(constant.sval->sval), types::unknown,
                           constant.location);
    case PG_QUERY__A__CONST__VAL_BSVAL:
      throw_unsupported("type bit");
    default:
      return make_constant({}, types::unknown);
  }
}

// Conditional evaluation cannot apply to a set-returning function.
template <typename Bind>
ExpressionPtr forbid_set_functions(Scope& scope, std::string_view construct, const Bind& bind) {
  const bool was_allowed = scope.clause.allows_set_functions;
  const ScopedAssignment allowed(scope.clause.allows_set_functions, false);
  const ScopedAssignment name(scope.clause.name, was_allowed ? construct : scope.clause.name);
  return bind();
}

}  // namespace

ExpressionPtr Binder::bind_expression(const Node& node) {
  check_stack_space();
  context_.check_interrupts();
  try {
    return track_implicit_casts(share_subquery(dispatch_expression(node), node), node);
  } catch (SqlError& error) {
    set_error_position(error, get_node_location(node));
    throw;
  }
}

ExpressionPtr Binder::share_subquery(const ExpressionPtr& expression, const Node& node) {
  // A list of rows after IN becomes a subquery too.
  const bool is_candidate = node.node_case == PG_QUERY__NODE__NODE_SUB_LINK ||
                            (node.node_case == PG_QUERY__NODE__NODE_A_EXPR &&
                             node.a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_IN);
  if (!is_candidate || !scope_->shares_subqueries) {
    return expression;
  }
  bool has_subquery = false;
  bool is_volatile = expression->is_volatile();
  visit_expression(*expression, [&](const Expression& part) {
    has_subquery |= part.subquery != nullptr;
    is_volatile |= part.subquery != nullptr && part.subquery->is_volatile;
  });
  if (!has_subquery || is_volatile) {
    return expression;
  }
  const auto [entry, is_new] =
      scope_->shared_subqueries.try_emplace(pack_without_locations(node), expression);
  body_.has_shared_subquery |= !is_new && open_views_.empty();
  return entry->second;
}

ExpressionPtr Binder::bind_in_clause(const Node& node, Clause clause) {
  const ScopedAssignment current_clause(scope_->clause, clause);
  ExpressionPtr expression = bind_expression(node);
  // A FILTER clause can itself be in an unreachable branch.
  if (clause.name != "FILTER") {
    record_constant_parts(expression);
  }
  return expression;
}

void Binder::record_constant_parts(const ExpressionPtr& expression) {
  // PostgreSQL discards unused subqueries and their unused outputs without evaluating them.
  if (scope_->parent == nullptr && open_views_.empty() && !is_in_stored_expression_) {
    collect_constant_parts(expression, body_.constant_parts);
  }
}

ExpressionPtr Binder::bind_condition(const Node& node, Clause clause) {
  const ScopedAssignment join_condition(
      scope_->join_condition,
      clause.name == "WHERE" || clause.name == "JOIN conditions" ? &node : nullptr);
  const ExpressionPtr condition = bind_in_clause(node, clause);
  try {
    return coerce_argument(condition, types::boolean,
                           clause.name == "JOIN conditions" ? "JOIN/ON" : clause.name);
  } catch (SqlError& error) {
    set_error_position(error, get_node_location(node));
    throw;
  }
}

ExpressionList Binder::bind_expressions(NodeList nodes) {
  ExpressionList expressions;
  expressions.reserve(nodes.size());
  for (const Node* node : nodes) {
    expressions.push_back(bind_expression(*node));
  }
  return expressions;
}

ExpressionPtr Binder::dispatch_expression(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return bind_constant(*node.a_const);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_column_reference(*node.column_ref).expression;
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return bind_parameter(*node.param_ref);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return bind_operation(*node.a_expr);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return bind_boolean_operation(*node.bool_expr);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_function_call(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return bind_value_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return bind_grouping_call(*node.grouping_func);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return bind_type_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return bind_collation(*node.collate_clause);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return bind_subquery(*node.sub_link);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return finish_expression(node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL
                                   ? ExpressionKind::is_null
                                   : ExpressionKind::is_not_null,
                               types::boolean, {bind_expression(*node.null_test->arg)});
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return bind_boolean_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return forbid_set_functions(*scope_, "CASE", [&] { return bind_case(*node.case_expr); });
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return forbid_set_functions(*scope_, "COALESCE", [&] {
        return bind_choice(ExpressionKind::coalesce, QUORATE_NODES(*node.coalesce_expr, args),
                           "COALESCE");
      });
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR: {
      const bool is_greatest = node.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
      return bind_choice(is_greatest ? ExpressionKind::greatest : ExpressionKind::least,
                         QUORATE_NODES(*node.min_max_expr, args),
                         is_greatest ? "GREATEST" : "LEAST");
    }
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return bind_array(*node.a_array_expr, std::nullopt);
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return bind_row(*node.row_expr);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return bind_indirection(*node.a_indirection->arg,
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

ExpressionPtr Binder::bind_parameter(const PgQuery__ParamRef& reference) {
  if (!allows_parameters_ || reference.number < 1 ||
      static_cast<std::size_t>(reference.number) > max_parameter_count) {
    throw_sql_error(SqlState::undefined_parameter, "there is no parameter ${}", reference.number);
  }
  const auto index = static_cast<std::uint32_t>(reference.number - 1);
  if (index >= parameter_types_.size()) {
    parameter_types_.resize(index + 1, types::unknown);
  }
  ExpressionPtr parameter = make_expression({.kind = ExpressionKind::parameter,
                                             .type = parameter_types_[index],
                                             .index = index,
                                             .location = reference.location});
  if (parameter->type.is(types::unknown)) {
    untyped_parameters_.insert(parameter);
  }
  return parameter;
}

ExpressionPtr Binder::bind_type_cast(const PgQuery__TypeCast& cast) {
  Type type;
  try {
    type = bind_type_name(*cast.type_name);
  } catch (SqlError& error) {
    set_error_position(error, cast.type_name->location);
    throw;
  }
  const ExpressionPtr operand =
      cast.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && is_array_type(type)
          ? bind_array(*cast.arg->a_array_expr, get_element_type(type))
          : bind_expression(*cast.arg);
  return make_identity_cast(coerce(operand, type, CastContext::explicit_cast), type);
}

ExpressionPtr Binder::bind_collation(const PgQuery__CollateClause& clause) {
  ExpressionPtr operand = bind_expression(*clause.arg);
  if (!operand->type.is(types::unknown) && !is_collatable_type(operand->type)) {
    throw_sql_error(SqlState::datatype_mismatch, "collations are not supported by type {}",
                    describe_type(operand->type));
  }
  const std::string_view name = get_string(*QUORATE_NODES(clause, collname).back());
  if (name != "C" && name != "POSIX" && name != "default" && name != "ucs_basic") {
    throw_unsupported(fmt::format("collation \"{}\"", name));
  }
  return operand;
}

ExpressionPtr Binder::bind_boolean_operation(const PgQuery__BoolExpr& operation) {
  const bool is_negation = operation.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR;
  const bool is_conjunction = operation.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  const std::string_view name = is_negation ? "NOT" : is_conjunction ? "AND" : "OR";
  ExpressionList operands;
  for (const Node* node : QUORATE_NODES(operation, args)) {
    operands.push_back(coerce_argument(bind_expression(*node), types::boolean, name));
  }
  if (is_negation) {
    return make_negation(operands[0]);
  }
  return make_junction(is_conjunction ? ExpressionKind::logical_and : ExpressionKind::logical_or,
                       std::move(operands));
}

ExpressionPtr Binder::bind_boolean_test(const PgQuery__BooleanTest& test) {
  const ExpressionPtr operand = coerce_argument(bind_expression(*test.arg), types::boolean, "IS");
  const auto replace_null = [&](bool value) {
    return finish_expression(ExpressionKind::coalesce, types::boolean,
                             {operand, make_constant(Value::from_bool(value), types::boolean)});
  };
  switch (test.booltesttype) {
    case PG_QUERY__BOOL_TEST_TYPE__IS_TRUE:
      return replace_null(false);
    case PG_QUERY__BOOL_TEST_TYPE__IS_NOT_TRUE:
      return make_negation(replace_null(false));
    case PG_QUERY__BOOL_TEST_TYPE__IS_FALSE:
      return make_negation(replace_null(true));
    case PG_QUERY__BOOL_TEST_TYPE__IS_NOT_FALSE:
      return replace_null(true);
    case PG_QUERY__BOOL_TEST_TYPE__IS_UNKNOWN:
      return finish_expression(ExpressionKind::is_null, types::boolean, {operand});
    default:
      return finish_expression(ExpressionKind::is_not_null, types::boolean, {operand});
  }
}

ExpressionPtr Binder::bind_case(const PgQuery__CaseExpr& expression) {
  const auto bind_branches = [&](const ExpressionPtr& subject) {
    ExpressionList conditions;
    // The default result comes first when the common type is chosen.
    ExpressionList results(1);
    for (const Node* node : QUORATE_NODES(expression, args)) {
      ExpressionPtr condition = bind_expression(*node->case_when->expr);
      if (subject != nullptr) {
        condition = make_operator("=", {subject, condition});
      }
      conditions.push_back(coerce_argument(condition, types::boolean, "CASE/WHEN"));
      results.push_back(bind_expression(*node->case_when->result));
    }
    results[0] = expression.defresult != nullptr ? bind_expression(*expression.defresult)
                                                 : make_constant({}, types::unknown);
    const Type type = coerce_to_common_type(results, "CASE");
    ExpressionList arguments;
    for (std::size_t index = 0; index < conditions.size(); ++index) {
      arguments.insert(arguments.end(), {conditions[index], results[index + 1]});
    }
    arguments.push_back(results[0]);
    return finish_expression(ExpressionKind::case_when, type, std::move(arguments));
  };
  if (expression.arg == nullptr) {
    return bind_branches(nullptr);
  }
  return make_let(resolve_unknown_type(bind_expression(*expression.arg)), bind_branches);
}

ExpressionPtr Binder::bind_choice(ExpressionKind kind, NodeList nodes, std::string_view construct) {
  ExpressionList arguments = bind_expressions(nodes);
  const Type type = coerce_to_common_type(arguments, construct);
  if (kind != ExpressionKind::coalesce) {
    require_comparable_type(type, "ordering");
  }
  return finish_expression(kind, type, std::move(arguments));
}

ExpressionPtr Binder::bind_array(const PgQuery__AArrayExpr& array,
                                 std::optional<Type> element_type) {
  ExpressionList elements = bind_expressions(QUORATE_NODES(array, elements));
  if (std::ranges::any_of(get_types(elements), is_array_type)) {
    throw_unsupported("a multidimensional array");
  }
  if (element_type) {
    for (ExpressionPtr& element : elements) {
      element = coerce(element, *element_type, CastContext::explicit_cast);
    }
  } else if (elements.empty()) {
    throw SqlError(SqlState::indeterminate_datatype, "cannot determine type of empty array")
        .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
  } else {
    element_type = coerce_to_common_type(elements, "ARRAY");
  }
  return finish_expression(ExpressionKind::array_constructor, get_array_type(*element_type),
                           std::move(elements));
}

ExpressionPtr Binder::bind_row(const PgQuery__RowExpr& row) {
  std::vector<ScopeColumn> fields;
  for (const Node* node : QUORATE_NODES(row, args)) {
    append_expanded_columns(fields, *node);
  }
  for (std::size_t index = 0; index < fields.size(); ++index) {
    fields[index].name = fmt::format("f{}", index + 1);
  }
  return make_row(fields);
}

ExpressionPtr Binder::bind_indirection(const Node& base, NodeList steps) {
  const RangeEntry* entry = steps.empty() ? nullptr : find_record_entry(base);
  const ScopeColumn* column =
      entry != nullptr ? find_named_column(entry->columns, get_string(*steps[0])) : nullptr;
  ExpressionPtr result = column != nullptr ? use_column(*column) : bind_expression(base);
  steps = steps.subspan(column != nullptr ? 1 : 0);
  for (const Node* step : steps) {
    if (step->node_case == PG_QUERY__NODE__NODE_A_INDICES) {
      if (result->kind == ExpressionKind::subscript || result->kind == ExpressionKind::slice) {
        if (step != steps.front() && !result->type.is(types::jsonb)) {
          throw_unsupported("a multidimensional array subscript");
        }
      }
      result = bind_subscript(result, *step->a_indices);
      continue;
    }
    if (step->node_case == PG_QUERY__NODE__NODE_A_STAR) {
      throw_unsupported("row expansion via \"*\" in this context");
    }
    const std::string_view name = get_string(*step);
    if (!result->type.is(types::record)) {
      throw_sql_error(SqlState::wrong_object_type,
                      "column notation .{} applied to type {}, which is not a composite type", name,
                      describe_type(result->type));
    }
    if (result->record_shape == nullptr) {
      throw_unsupported("selecting a field of a record whose columns are not known");
    }
    const auto field = std::ranges::find(*result->record_shape, name, &RecordField::name);
    if (field == result->record_shape->end()) {
      throw_sql_error(SqlState::undefined_column,
                      "could not identify column \"{}\" in record data type", name);
    }
    result =
        bind_record_field(result, field - result->record_shape->begin(), *step).value().expression;
  }
  return result;
}

ExpressionPtr Binder::bind_subscript(const ExpressionPtr& container,
                                     const PgQuery__AIndices& indices) {
  if (container->type.is(types::jsonb) && indices.is_slice == 0) {
    const ExpressionPtr key = coerce(resolve_unknown_type(bind_expression(*indices.uidx)),
                                     types::text, CastContext::assignment);
    return make_operator("#>", {container, finish_expression(ExpressionKind::array_constructor,
                                                             types::text_array, {key})});
  }
  if (container->type.is(types::name) && indices.is_slice == 0) {
    // The characters of a name are numbered from zero.
    const ExpressionPtr one = make_constant(Value::from_integer(1), types::int4);
    const ExpressionPtr position = make_operator("+", {bind_array_position(*indices.uidx), one});
    return coerce(make_named_call("substr", {coerce(container, types::text), position, one}),
                  types::internal_char, CastContext::explicit_cast);
  }
  if (!is_array_type(container->type)) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "cannot subscript type {} because it does not support subscripting",
                    describe_type(container->type));
  }
  const Type element_type = get_element_type(container->type);
  if (indices.is_slice == 0) {
    return finish_expression(ExpressionKind::subscript, element_type,
                             {container, bind_array_position(*indices.uidx)});
  }
  const auto bind_bound = [&](const Node* node, std::int32_t default_value) {
    return node != nullptr ? bind_array_position(*node)
                           : make_constant(Value::from_integer(default_value), types::int4);
  };
  return finish_expression(
      ExpressionKind::slice, get_array_type(element_type),
      {container, bind_bound(indices.lidx, std::numeric_limits<std::int32_t>::min()),
       bind_bound(indices.uidx, std::numeric_limits<std::int32_t>::max())});
}

ExpressionPtr Binder::bind_array_position(const Node& node) {
  if (ExpressionPtr position =
          try_coerce(bind_expression(node), types::int4, CastContext::assignment)) {
    return position;
  }
  throw SqlError(SqlState::datatype_mismatch, "array subscript must have type integer");
}

ExpressionPtr Binder::make_row(const std::vector<ScopeColumn>& fields) {
  auto shape = std::make_shared<std::vector<RecordField>>();
  ExpressionList arguments;
  for (const ScopeColumn& field : fields) {
    arguments.push_back(field.expression);
    const Type type = field.expression->type;
    shape->push_back({field.name, type.is(types::unknown) ? types::text : type});
  }
  return finish_expression({.kind = ExpressionKind::row_constructor,
                            .type = types::record,
                            .arguments = std::move(arguments),
                            .record_shape = std::move(shape)});
}

ExpressionPtr Binder::select_field(const ExpressionPtr& record, std::size_t field_index) {
  if (record->kind == ExpressionKind::row_constructor) {
    return record->arguments[field_index];
  }
  return finish_expression({.kind = ExpressionKind::field_selection,
                            .type = (*record->record_shape)[field_index].type,
                            .arguments = {record},
                            .index = static_cast<std::uint32_t>(field_index)});
}

ExpressionPtr Binder::make_negation(ExpressionPtr condition) {
  return finish_expression(ExpressionKind::logical_not, types::boolean, {std::move(condition)});
}

ExpressionPtr Binder::make_junction(ExpressionKind kind, ExpressionList conditions) {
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

ExpressionPtr Binder::make_let(const ExpressionPtr& value,
                               absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> make_body) {
  if (is_inlinable(*value)) {
    return make_body(value);
  }
  const ExpressionPtr body = make_body(make_expression({.kind = ExpressionKind::let_value,
                                                        .type = value->type,
                                                        .record_shape = value->record_shape}));
  return finish_expression(ExpressionKind::let, body->type, {value, body});
}

}  // namespace quorate::sql
