#include "sql/analysis/column_names.h"

#include <array>

#include "sql/parser/nodes.h"

namespace quorate::sql {
namespace {

// A name of low confidence, such as a cast's type, gives way to that of an enclosing expression.
struct DerivedName {
  std::string_view name;
  bool is_confident = true;
};

std::string_view get_value_function_name(PgQuery__SQLValueFunctionOp operation) {
  constexpr std::array<std::string_view, 16> names = {
      "?column?",          "current_date", "current_time", "current_time",   "current_timestamp",
      "current_timestamp", "localtime",    "localtime",    "localtimestamp", "localtimestamp",
      "current_role",      "current_user", "user",         "session_user",   "current_catalog",
      "current_schema"};
  return names.at(operation);
}

std::string_view find_last_string(NodeList nodes) {
  std::string_view result;
  for (const Node* node : nodes) {
    result = node->node_case == PG_QUERY__NODE__NODE_STRING ? get_string(*node) : result;
  }
  return result;
}

DerivedName derive_name(const Node* node);

DerivedName derive_subquery_name(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    return {"exists"};
  }
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) {
    return {"array"};
  }
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    return {"?column?", false};
  }
  const PgQuery__SelectStmt* select = link.subselect->select_stmt;
  while (select->larg != nullptr) {
    select = select->larg;
  }
  if (select->n_target_list == 0) {
    return {"column1"};
  }
  const PgQuery__ResTarget& target = *select->target_list[0]->res_target;
  return {*target.name != '\0' ? target.name : derive_name(target.val).name};
}

DerivedName derive_name(const Node* node) {
  const auto prefer_inner = [](const Node* inner, std::string_view fallback) {
    const DerivedName name = derive_name(inner);
    return name.is_confident ? name : DerivedName{fallback, false};
  };
  switch (node != nullptr ? node->node_case : PG_QUERY__NODE__NODE__NOT_SET) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return {find_last_string(QUORATE_NODES(*node->column_ref, fields))};
    case PG_QUERY__NODE__NODE_A_INDIRECTION: {
      const std::string_view field =
          find_last_string(QUORATE_NODES(*node->a_indirection, indirection));
      return field.empty() ? derive_name(node->a_indirection->arg) : DerivedName{field};
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return {find_last_string(QUORATE_NODES(*node->func_call, funcname))};
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return prefer_inner(node->type_cast->arg,
                          find_last_string(QUORATE_NODES(*node->type_cast->type_name, names)));
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return derive_name(node->collate_clause->arg);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return derive_subquery_name(*node->sub_link);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return prefer_inner(node->case_expr->defresult, "case");
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return {"grouping"};
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return {"array"};
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return {"row"};
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return {"coalesce"};
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return {node->min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least"};
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return {get_value_function_name(node->sqlvalue_function->op)};
    case PG_QUERY__NODE__NODE_A_EXPR:
      if (node->a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF) {
        return {"nullif"};
      }
      [[fallthrough]];
    default:
      return {"?column?", false};
  }
}

}  // namespace

std::string derive_column_name(const Node& expression) {
  return std::string(derive_name(&expression).name);
}

}  // namespace quorate::sql
