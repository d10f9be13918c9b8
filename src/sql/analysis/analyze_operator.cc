#include <algorithm>

#include "sql/analysis/expression_analyzer.h"
#include "sql/analysis/tree_traversal.h"

namespace quorate::sql {
namespace {

bool is_row(const ResolvedPtr& expression) {
  return expression->kind == ResolvedKind::row_constructor;
}

void require_equal_row_widths(const ResolvedList& left, const ResolvedList& right) {
  if (left.size() != right.size()) {
    throw SqlError(SqlState::syntax_error, "unequal number of entries in row expressions");
  }
}

// Precondition: `conditions` is not empty.
ResolvedPtr join_conditions(bool is_conjunction, ResolvedList conditions,
                            Notation notation = Notation::standard) {
  if (conditions.size() == 1) {
    return conditions[0];
  }
  return make_resolved(
      {.kind = is_conjunction ? ResolvedKind::logical_and : ResolvedKind::logical_or,
       .notation = notation,
       .type = types::boolean,
       .arguments = std::move(conditions)});
}

ResolvedPtr make_subquery(SubqueryForm form, QueryPtr query, Type type,
                          ResolvedList comparisons = {}) {
  RecordShape shape =
      form == SubqueryForm::scalar ? query->targets[0].value->record_shape : nullptr;
  return make_resolved({.kind = ResolvedKind::subquery,
                        .type = type,
                        .arguments = std::move(comparisons),
                        .index = static_cast<std::uint32_t>(form),
                        .query = std::move(query),
                        .record_shape = std::move(shape)});
}

}  // namespace

ResolvedPtr ExpressionAnalyzer::analyze_operation(const PgQuery__AExpr& operation) {
  const std::string_view name = get_unqualified_name(QUORATE_NODES(operation, name));
  switch (operation.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      const ResolvedPtr left = analyze_expression(*operation.lexpr);
      return make_array_comparison(name, left, analyze_expression(*operation.rexpr),
                                   operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY);
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return analyze_distinct_test(operation);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return analyze_null_if(operation);
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return analyze_in_list(operation, name);
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM:
      return analyze_between(operation);
    default:
      return operation.lexpr == nullptr
                 ? coercer_.make_operator(name, {analyze_expression(*operation.rexpr)})
                 : analyze_comparison(name, *operation.lexpr, *operation.rexpr);
  }
}

ResolvedPtr ExpressionAnalyzer::analyze_comparison(std::string_view name, const Node& left,
                                                   const Node& right) {
  const ResolvedPtr left_operand = analyze_expression(left);
  if (is_row(left_operand) && right.node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
      right.sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    return compare_with_subquery(SubqueryForm::row_comparison, name, left_operand->arguments,
                                 analyze_subquery_body(*right.sub_link->subselect));
  }
  return make_comparison(name, left_operand, analyze_expression(right));
}

ResolvedList ExpressionAnalyzer::compare_fields(std::string_view name, const ResolvedList& left,
                                                const ResolvedList& right) {
  require_equal_row_widths(left, right);
  if (left.empty()) {
    throw SqlError(SqlState::feature_not_supported, "cannot compare rows of zero length");
  }
  if (name != "=" && name != "<>" && name != "<" && name != "<=" && name != ">" && name != ">=") {
    throw_unsupported(fmt::format("row comparison operator {}", name));
  }
  ResolvedList comparisons;
  comparisons.reserve(left.size());
  for (std::size_t index = 0; index < left.size(); ++index) {
    comparisons.push_back(coercer_.make_operator(name, {left[index], right[index]}));
  }
  return comparisons;
}

ResolvedPtr ExpressionAnalyzer::make_comparison(std::string_view name, const ResolvedPtr& left,
                                                const ResolvedPtr& right) {
  if (!is_row(left) || !is_row(right)) {
    return coercer_.make_operator(name, {left, right});
  }
  ResolvedList comparisons = compare_fields(name, left->arguments, right->arguments);
  return name == "=" || name == "<>" || comparisons.size() == 1
             ? join_conditions(name == "=", std::move(comparisons))
             : make_resolved(ResolvedKind::row_comparison, types::boolean, std::move(comparisons));
}

ResolvedPtr ExpressionAnalyzer::make_distinct_test(const ResolvedPtr& left,
                                                   const ResolvedPtr& right) {
  if (is_row(left) && is_row(right)) {
    require_equal_row_widths(left->arguments, right->arguments);
    ResolvedList tests;
    for (std::size_t index = 0; index < left->arguments.size(); ++index) {
      tests.push_back(make_distinct_test(left->arguments[index], right->arguments[index]));
    }
    return tests.empty() ? make_resolved_constant(Value::from_bool(false), types::boolean)
                         : join_conditions(false, std::move(tests));
  }
  for (const auto& [operand, other] : {std::pair(left, right), std::pair(right, left)}) {
    if (other->is_constant() && other->type.is(types::unknown) && other->value.is_null() &&
        !is_row_type(operand->type)) {
      return make_value_test(ValueTest::is_not_null, operand);
    }
  }
  return coercer_.make_predicate(ResolvedKind::is_distinct, "=", {left, right});
}

ResolvedPtr ExpressionAnalyzer::analyze_distinct_test(const PgQuery__AExpr& operation) {
  const ResolvedPtr left = analyze_expression(*operation.lexpr);
  ResolvedPtr test = make_distinct_test(left, analyze_expression(*operation.rexpr));
  if (operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT) {
    return test;
  }
  return test->kind == ResolvedKind::value_test
             ? make_value_test(ValueTest::is_null, test->arguments[0])
             : make_resolved(ResolvedKind::logical_not, types::boolean, {test});
}

ResolvedPtr ExpressionAnalyzer::make_array_comparison(std::string_view name,
                                                      const ResolvedPtr& left,
                                                      const ResolvedPtr& array, bool is_any) {
  const bool is_untyped = array->type.is(types::unknown);
  if (!is_untyped && !is_array_type(array->type)) {
    throw SqlError(SqlState::wrong_object_type, "op ANY/ALL (array) requires array on right side");
  }
  const Type element_type = is_untyped ? types::unknown : get_element_type(array->type);
  ResolvedFunction function = coercer_.resolve_predicate(name, left->type, element_type);
  const Type right_type = function.argument_types[1].drop_typmod();
  ResolvedList operands = {left};
  coercer_.coerce_arguments(operands, function);
  operands.push_back(
      right_type.is(element_type) ? array : coercer_.coerce(array, get_array_type(right_type)));
  return make_resolved_call(is_any ? ResolvedKind::any_element : ResolvedKind::all_elements,
                            {std::move(function)}, std::move(operands));
}

ResolvedPtr ExpressionAnalyzer::analyze_in_list(const PgQuery__AExpr& operation,
                                                std::string_view name) {
  const bool is_in = name == "=";
  const ResolvedPtr left = analyze_expression(*operation.lexpr);
  const ResolvedList items = analyze_expressions(get_list_items(*operation.rexpr));
  ResolvedList elements;
  ResolvedList other_items;
  for (const ResolvedPtr& item : items) {
    (reads_ranges(*item, get_scope().ranges) ? other_items : elements).push_back(item);
  }
  std::vector<Type> input_types = get_types(elements);
  input_types.insert(input_types.begin(), left->type);
  const std::optional<Type> type = find_common_type(input_types);
  ResolvedList conditions;
  if (elements.size() > 1 && type && !type->is(types::record) && !is_array_type(*type)) {
    for (ResolvedPtr& element : elements) {
      element = coercer_.coerce_exactly(element, type->drop_typmod());
    }
    const ResolvedPtr array = make_resolved(
        ResolvedKind::array_constructor, get_array_type(type->drop_typmod()), std::move(elements));
    conditions.push_back(make_array_comparison(name, left, array, is_in));
  } else {
    other_items = items;
  }
  for (const ResolvedPtr& item : other_items) {
    context_.check_interrupts();
    conditions.push_back(make_comparison(name, left, item));
  }
  const bool is_row_list =
      is_row(left) && left->arguments.size() > 1 && std::ranges::all_of(items, is_row);
  return join_conditions(!is_in, std::move(conditions),
                         is_row_list ? Notation::row_list : Notation::standard);
}

ResolvedPtr ExpressionAnalyzer::analyze_between(const PgQuery__AExpr& operation) {
  const bool is_negated = operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN ||
                          operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  ResolvedPtr subject = analyze_expression(*operation.lexpr);
  const ResolvedList bounds = analyze_expressions(get_list_items(*operation.rexpr));
  const auto compare_with_bounds = [&](std::size_t lower, std::size_t upper) {
    ResolvedPtr first = make_comparison(is_negated ? "<" : ">=", subject, bounds[lower]);
    // That comparison may have given a parameter its type.
    if (subject->kind == ResolvedKind::parameter) {
      subject = analyze_expression(*operation.lexpr);
    }
    return join_conditions(
        !is_negated,
        {std::move(first), make_comparison(is_negated ? ">" : "<=", subject, bounds[upper])});
  };
  ResolvedPtr range = compare_with_bounds(0, 1);
  if (operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN ||
      operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN) {
    return range;
  }
  return join_conditions(is_negated, {range, compare_with_bounds(1, 0)});
}

ResolvedPtr ExpressionAnalyzer::analyze_null_if(const PgQuery__AExpr& operation) {
  ResolvedExpression result = *coercer_.make_predicate(
      ResolvedKind::null_if, "=",
      {analyze_expression(*operation.lexpr), analyze_expression(*operation.rexpr)});
  // The domain of the argument may forbid NULL.
  result.type = result.arguments[0]->type.get_base_type();
  return make_resolved(std::move(result));
}

ResolvedPtr ExpressionAnalyzer::analyze_subquery(const PgQuery__SubLink& link) {
  QueryPtr query = analyze_subquery_body(*link.subselect);
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    return make_subquery(SubqueryForm::exists, std::move(query), types::boolean);
  }
  if (link.testexpr != nullptr) {
    const ResolvedPtr left = analyze_expression(*link.testexpr);
    const NodeList name = QUORATE_NODES(link, oper_name);
    return compare_with_subquery(
        link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK ? SubqueryForm::any
                                                                   : SubqueryForm::all,
        name.empty() ? "=" : get_unqualified_name(name),
        is_row(left) ? left->arguments : ResolvedList{left}, std::move(query));
  }
  if (query->column_count != 1) {
    throw SqlError(SqlState::syntax_error, "subquery must return only one column");
  }
  const Type type = query->targets[0].value->type;
  return link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK
             ? make_subquery(SubqueryForm::array, std::move(query),
                             coercer_.resolve_stacked_type(type))
             : make_subquery(SubqueryForm::scalar, std::move(query), type);
}

ResolvedPtr ExpressionAnalyzer::compare_with_subquery(SubqueryForm form, std::string_view name,
                                                      const ResolvedList& operands,
                                                      QueryPtr query) {
  if (query->column_count != operands.size()) {
    throw_sql_error(SqlState::syntax_error, "subquery has too {} columns",
                    query->column_count > operands.size() ? "many" : "few");
  }
  ResolvedList columns;
  for (const NamedValue& column : query->get_columns()) {
    ResolvedExpression placeholder = *make_placeholder(columns.size(), column.value->type);
    placeholder.record_shape = column.value->record_shape;
    columns.push_back(make_resolved(std::move(placeholder)));
  }
  const bool is_quantified = form != SubqueryForm::row_comparison;
  if (is_quantified && operands.size() == 1) {
    return make_subquery(
        form, std::move(query), types::boolean,
        {coercer_.make_predicate(ResolvedKind::operator_call, name, {operands[0], columns[0]})});
  }
  if (is_quantified && name != "=" && name != "<>") {
    throw_unsupported(fmt::format("comparing a row with {} ANY or ALL", name));
  }
  return make_subquery(form, std::move(query), types::boolean,
                       compare_fields(name, operands, columns));
}

}  // namespace quorate::sql
