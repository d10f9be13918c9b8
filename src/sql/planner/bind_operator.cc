#include <algorithm>

#include "sql/planner/binder.h"

namespace quorate::sql {
namespace {

bool is_row_syntax(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR;
}

void require_equal_row_widths(std::size_t left_width, std::size_t right_width) {
  if (left_width != right_width) {
    throw SqlError(SqlState::syntax_error, "unequal number of entries in row expressions");
  }
}

void require_subquery_width(std::size_t column_count, std::size_t expected_count) {
  if (column_count != expected_count) {
    throw_sql_error(SqlState::syntax_error, "subquery has too {} columns",
                    column_count > expected_count ? "many" : "few");
  }
}

// Whether `condition`, or one of its terms under AND, passes `test`.
bool has_conjunct(const Node* condition, absl::FunctionRef<bool(const Node&)> test) {
  if (condition == nullptr) {
    return false;
  }
  if (condition->node_case != PG_QUERY__NODE__NODE_BOOL_EXPR ||
      condition->bool_expr->boolop != PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR) {
    return test(*condition);
  }
  return std::ranges::any_of(QUORATE_NODES(*condition->bool_expr, args),
                             [&](const Node* term) { return has_conjunct(term, test); });
}

// Whether PostgreSQL may turn this EXISTS into a join or a hash table. `condition` is the enclosing
// WHERE or ON, or null.
bool is_joinable_exists(const PgQuery__SubLink& link, const Node* condition) {
  const PgQuery__SelectStmt& select = *link.subselect->select_stmt;
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_NONE || select.having_clause != nullptr ||
      select.limit_offset != nullptr) {
    return false;
  }
  const auto is_equality = [](const Node& term) {
    return term.node_case == PG_QUERY__NODE__NODE_A_EXPR &&
           term.a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP &&
           get_string(*QUORATE_NODES(*term.a_expr, name).back()) == "=";
  };
  const auto is_this_test = [&](const Node& term) {
    const bool is_negation = term.node_case == PG_QUERY__NODE__NODE_BOOL_EXPR &&
                             term.bool_expr->boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR;
    const Node& operand = is_negation ? *term.bool_expr->args[0] : term;
    return operand.node_case == PG_QUERY__NODE__NODE_SUB_LINK && operand.sub_link == &link;
  };
  return has_conjunct(select.where_clause, is_equality) || has_conjunct(condition, is_this_test);
}

}  // namespace

ExpressionPtr Binder::bind_operation(const PgQuery__AExpr& operation) {
  const std::string_view name = get_unqualified_name(QUORATE_NODES(operation, name), catalog_);
  switch (operation.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      const ExpressionPtr left = bind_expression(*operation.lexpr);
      return make_array_comparison(name, left, bind_expression(*operation.rexpr),
                                   operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY);
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT: {
      const ExpressionPtr left = bind_expression(*operation.lexpr);
      const ExpressionPtr test = make_distinct_test(left, bind_expression(*operation.rexpr));
      return operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT ? test : make_negation(test);
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return bind_null_if(operation);
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return bind_in_list(operation, name);
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM:
      return bind_between(operation);
    default:
      return operation.lexpr == nullptr ? make_operator(name, {bind_expression(*operation.rexpr)})
                                        : bind_comparison(name, *operation.lexpr, *operation.rexpr);
  }
}

ExpressionPtr Binder::bind_comparison(std::string_view name, const Node& left, const Node& right) {
  const ExpressionPtr left_operand = bind_expression(left);
  if (is_row_syntax(left) && right.node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
      right.sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    const BoundQuery query = bind_subquery_body(*right.sub_link->subselect);
    require_subquery_width(query.columns.size(), left_operand->arguments.size());
    const ExpressionPtr record =
        make_subquery({.root = query.root, .outputs = {make_row(query.columns)}}, types::record);
    ExpressionList fields;
    for (std::size_t index = 0; index < query.columns.size(); ++index) {
      fields.push_back(select_field(record, index));
    }
    return make_row_comparison(name, left_operand->arguments, fields);
  }
  const ExpressionPtr right_operand = bind_expression(right);
  if (is_row_syntax(left) && is_row_syntax(right)) {
    return make_row_comparison(name, left_operand->arguments, right_operand->arguments);
  }
  return make_operator(name, {left_operand, right_operand});
}

ExpressionPtr Binder::make_operator(std::string_view name, ExpressionList operands) {
  ResolvedFunction function =
      context_.functions->resolve_operator(name, get_types(operands), get_type_catalog());
  coerce_arguments(operands, function);
  return make_call(std::move(function), std::move(operands));
}

ResolvedFunction Binder::resolve_predicate_operator(std::string_view name, Type left, Type right) {
  ResolvedFunction function =
      context_.functions->resolve_operator(name, std::array{left, right}, get_type_catalog());
  if (!function.result_type.is(types::boolean)) {
    throw_sql_error(SqlState::wrong_object_type, "operator {} must yield type boolean, not type {}",
                    name, describe_type(function.result_type));
  }
  return function;
}

ExpressionPtr Binder::make_row_comparison(std::string_view name, const ExpressionList& left,
                                          const ExpressionList& right) {
  require_equal_row_widths(left.size(), right.size());
  if (left.empty()) {
    throw SqlError(SqlState::feature_not_supported, "cannot compare rows of zero length");
  }
  const auto compare_field = [&](std::string_view field_operator, std::size_t index) {
    return make_operator(field_operator, {left[index], right[index]});
  };
  if (name == "=" || name == "<>") {
    ExpressionList conditions;
    for (std::size_t index = 0; index < left.size(); ++index) {
      conditions.push_back(compare_field(name, index));
    }
    return make_junction(name == "=" ? ExpressionKind::logical_and : ExpressionKind::logical_or,
                         std::move(conditions));
  }
  if (name != "<" && name != "<=" && name != ">" && name != ">=") {
    throw_unsupported(fmt::format("row comparison operator {}", name));
  }
  // (a, b) > (x, y) becomes a >= x AND (a > x OR (a = x AND b > y)). The first term is redundant,
  // but gives an index range.
  const std::string_view strict_name = name.substr(0, 1);
  ExpressionPtr result = compare_field(name, left.size() - 1);
  for (std::size_t index = left.size() - 1; index-- > 0;) {
    result = make_junction(
        ExpressionKind::logical_or,
        {compare_field(strict_name, index),
         make_junction(ExpressionKind::logical_and, {compare_field("=", index), result})});
  }
  if (left.size() == 1) {
    return result;
  }
  return make_junction(ExpressionKind::logical_and,
                       {compare_field(fmt::format("{}=", strict_name), 0), result});
}

ExpressionPtr Binder::make_distinct_test(const ExpressionPtr& left, const ExpressionPtr& right) {
  if (left->kind == ExpressionKind::row_constructor && right->kind == left->kind) {
    require_equal_row_widths(left->arguments.size(), right->arguments.size());
    ExpressionList tests;
    for (std::size_t index = 0; index < left->arguments.size(); ++index) {
      tests.push_back(make_distinct_test(left->arguments[index], right->arguments[index]));
    }
    return make_junction(ExpressionKind::logical_or, std::move(tests));
  }
  for (const auto& [operand, other] : {std::pair(left, right), std::pair(right, left)}) {
    if (other->is_constant() && other->type.is(types::unknown) && other->value.is_null() &&
        !operand->type.is(types::record)) {
      return finish_expression(ExpressionKind::is_not_null, types::boolean, {operand});
    }
  }
  ResolvedFunction function = resolve_predicate_operator("=", left->type, right->type);
  ExpressionList operands = {left, right};
  coerce_arguments(operands, function);
  return finish_expression({.kind = ExpressionKind::is_distinct,
                            .type = types::boolean,
                            .arguments = std::move(operands),
                            .function = std::move(function)});
}

ExpressionPtr Binder::make_array_comparison(std::string_view name, const ExpressionPtr& left,
                                            const ExpressionPtr& array, bool is_any) {
  const bool is_untyped = array->type.is(types::unknown);
  if (!is_untyped && !is_array_type(array->type)) {
    throw SqlError(SqlState::wrong_object_type, "op ANY/ALL (array) requires array on right side");
  }
  const Type element_type = is_untyped ? types::unknown : get_element_type(array->type);
  ResolvedFunction function = resolve_predicate_operator(name, left->type, element_type);
  if (!is_any && function.definition->comparison == Comparison::not_equal) {
    return make_negation(make_array_comparison("=", left, array, true));
  }
  const Type right_type = function.argument_types[1].drop_typmod();
  ExpressionList operands = {left};
  coerce_arguments(operands, function);
  operands.push_back(right_type.is(element_type) ? array
                                                 : coerce(array, get_array_type(right_type)));
  return finish_expression(
      {.kind = is_any ? ExpressionKind::any_element : ExpressionKind::all_elements,
       .type = types::boolean,
       .arguments = std::move(operands),
       .function = std::move(function)});
}

ExpressionPtr Binder::bind_in_list(const PgQuery__AExpr& operation, std::string_view name) {
  const bool is_in = name == "=";
  const ExpressionPtr left = bind_expression(*operation.lexpr);
  const NodeList nodes = get_list_items(*operation.rexpr);
  const ExpressionList items = bind_expressions(nodes);
  ExpressionList conditions;
  const auto join_conditions = [&] {
    return make_junction(is_in ? ExpressionKind::logical_or : ExpressionKind::logical_and,
                         std::move(conditions));
  };

  if (is_row_syntax(*operation.lexpr) &&
      std::ranges::all_of(nodes, [](const Node* node) { return is_row_syntax(*node); })) {
    // Invariant rows of one type per field become a hashed subquery, which an index can also use.
    std::vector<ExpressionList> rows;
    // The predicate of ON CONFLICT must equal that of an index, which subqueries never do.
    bool is_uniform = !is_standalone_ && !is_in_stored_expression_ &&
                      scope_->clause.name != "index predicates" && items.size() > 1;
    for (const ExpressionPtr& item : items) {
      conditions.push_back(make_row_comparison(name, left->arguments, item->arguments));
      ExpressionList& row = rows.emplace_back();
      for (std::size_t index = 0; is_uniform && index < item->arguments.size(); ++index) {
        const ExpressionPtr& field = item->arguments[index];
        const Type left_type = left->arguments[index]->type;
        const Type type = resolve_predicate_operator("=", left_type, field->type).argument_types[1];
        row.push_back(coerce(field, type.drop_typmod()));
        is_uniform = field->is_invariant && !left_type.is(types::unknown) &&
                     (type.is(rows[0][index]->type) ||
                      (is_integer_type(type) && is_integer_type(rows[0][index]->type)));
      }
    }
    if (!is_uniform) {
      return join_conditions();
    }
    const ExpressionPtr test =
        make_quantified_subquery("=", left->arguments, make_values(std::move(rows)), true);
    return is_in ? test : make_negation(test);
  }

  ExpressionList elements;
  ExpressionList other_items;
  for (const ExpressionPtr& item : items) {
    (item->slots.intersects(scope_->input_slots) ? other_items : elements).push_back(item);
  }
  std::vector<Type> input_types = get_types(elements);
  input_types.insert(input_types.begin(), left->type);
  const std::optional<Type> type = find_common_type(input_types);
  if (elements.size() > 1 && type && !type->is(types::record) && !is_array_type(*type)) {
    for (ExpressionPtr& element : elements) {
      element = coerce(element, type->drop_typmod());
    }
    const ExpressionPtr array =
        finish_expression(ExpressionKind::array_constructor, get_array_type(type->drop_typmod()),
                          std::move(elements));
    conditions.push_back(make_array_comparison(name, left, array, is_in));
  } else {
    other_items = items;
  }
  for (const ExpressionPtr& item : other_items) {
    conditions.push_back(make_operator(name, {left, item}));
  }
  return join_conditions();
}

ExpressionPtr Binder::bind_between(const PgQuery__AExpr& operation) {
  const NodeList bounds = get_list_items(*operation.rexpr);
  const bool is_negated = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN ||
                          operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  const ExpressionPtr subject = bind_expression(*operation.lexpr);
  const ExpressionList limits = bind_expressions(bounds);
  const auto compare_with = [&](std::string_view name, std::size_t index) {
    if (is_row_syntax(*operation.lexpr) && is_row_syntax(*bounds[index])) {
      return make_row_comparison(name, subject->arguments, limits[index]->arguments);
    }
    // The first comparison may have given a parameter its type.
    const bool has_new_type =
        subject->kind == ExpressionKind::parameter && !untyped_parameters_.contains(subject);
    return make_operator(
        name, {has_new_type ? bind_expression(*operation.lexpr) : subject, limits[index]});
  };
  const auto bind_range = [&](std::size_t lower, std::size_t upper) {
    return make_junction(is_negated ? ExpressionKind::logical_or : ExpressionKind::logical_and,
                         {compare_with(is_negated ? "<" : ">=", lower),
                          compare_with(is_negated ? ">" : "<=", upper)});
  };
  ExpressionPtr range = bind_range(0, 1);
  if (operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN ||
      operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN) {
    return range;
  }
  return make_junction(is_negated ? ExpressionKind::logical_and : ExpressionKind::logical_or,
                       {range, bind_range(1, 0)});
}

ExpressionPtr Binder::bind_null_if(const PgQuery__AExpr& operation) {
  ExpressionList operands = {bind_expression(*operation.lexpr), bind_expression(*operation.rexpr)};
  const ResolvedFunction function =
      resolve_predicate_operator("=", operands[0]->type, operands[1]->type);
  const Type left_type = operands[0]->type;
  coerce_arguments(operands, function);
  // PostgreSQL has equality operators between different integer types, so it keeps the left type.
  const Type type = is_integer_type(left_type) && is_integer_type(operands[0]->type)
                        ? left_type
                        : operands[0]->type;
  return make_let(operands[0], [&](const ExpressionPtr& value) {
    return finish_expression(ExpressionKind::case_when, type,
                             {make_call(function, {value, operands[1]}), make_constant({}, type),
                              relabel_expression(value, type)});
  });
}

BoundQuery Binder::bind_subquery_body(const Node& select, bool is_rescanned) {
  if (is_standalone_ || is_in_stored_expression_) {
    throw_sql_error(SqlState::feature_not_supported, "cannot use subquery in {}",
                    scope_->clause.name);
  }
  const ScopedAssignment depth(subquery_depth_, subquery_depth_ + 1);
  return bind_query(*select.select_stmt, {.is_rescanned = is_rescanned});
}

ExpressionPtr Binder::bind_subquery(const PgQuery__SubLink& link) {
  const BoundQuery query = bind_subquery_body(
      *link.subselect, link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK ||
                           !is_joinable_exists(link, scope_->join_condition));
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    return make_subquery({.kind = SubqueryKind::exists, .root = query.root}, types::boolean);
  }
  if (link.testexpr != nullptr) {
    const ExpressionPtr left = bind_expression(*link.testexpr);
    const NodeList name = QUORATE_NODES(link, oper_name);
    return make_quantified_subquery(
        name.empty() ? "=" : get_unqualified_name(name, catalog_),
        is_row_syntax(*link.testexpr) ? left->arguments : ExpressionList{left}, query,
        link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK);
  }
  if (query.columns.size() != 1) {
    throw SqlError(SqlState::syntax_error, "subquery must return only one column");
  }
  const ExpressionPtr& output = query.columns[0].expression;
  const bool is_array = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK;
  return make_subquery({.column_name = query.columns[0].name,
                        .kind = is_array ? SubqueryKind::array : SubqueryKind::scalar,
                        .root = query.root,
                        .outputs = {output}},
                       is_array ? get_array_type(output->type) : output->type);
}

ExpressionPtr Binder::make_subquery(Subquery subquery, Type type, ExpressionList operands) {
  const RecordShape shape =
      subquery.kind == SubqueryKind::scalar ? subquery.outputs[0]->record_shape : nullptr;
  return make_expression({.kind = ExpressionKind::subquery,
                          .type = type,
                          .arguments = std::move(operands),
                          .record_shape = shape,
                          .subquery = register_subquery(std::move(subquery), body_.subqueries)});
}

ExpressionPtr Binder::make_quantified_subquery(std::string_view name, ExpressionList operands,
                                               const BoundQuery& query, bool is_any) {
  require_subquery_width(query.columns.size(), operands.size());
  if (!is_any && name == "<>") {
    return make_negation(make_quantified_subquery("=", std::move(operands), query, true));
  }
  if (is_any && name == "<>" && operands.size() > 1) {
    return make_negation(make_quantified_subquery("=", std::move(operands), query, false));
  }
  if (name != "=" && operands.size() != 1) {
    throw_unsupported(fmt::format("comparing a row with {} ANY or ALL", name));
  }
  Subquery subquery{.kind = is_any ? SubqueryKind::any : SubqueryKind::all,
                    .root = query.root,
                    .is_hashable = is_any};
  for (std::size_t index = 0; index < operands.size(); ++index) {
    ExpressionList pair = {operands[index], query.columns[index].expression};
    const ResolvedFunction& function = subquery.operators.emplace_back(
        resolve_predicate_operator(name, pair[0]->type, pair[1]->type));
    coerce_arguments(pair, function);
    operands[index] = pair[0];
    subquery.outputs.push_back(pair[1]);
    subquery.is_hashable &= function.definition->comparison == Comparison::equal;
  }
  return make_subquery(std::move(subquery), types::boolean, std::move(operands));
}

}  // namespace quorate::sql
