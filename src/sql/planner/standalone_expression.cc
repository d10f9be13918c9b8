#include "sql/planner/standalone_expression.h"

#include "sql/catalog/privileges.h"
#include "sql/expression/evaluator.h"
#include "sql/parser/parser.h"
#include "sql/planner/binder.h"
#include "sql/types/evaluation_scope.h"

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

std::optional<Type> find_named_type(QualifiedName name, const StatementContext& context) {
  if (name.schema.empty() || name.schema == "pg_catalog") {
    if (const std::optional<Type> type = find_builtin_type(name.name)) {
      return type;
    }
  }
  if (const EnumDescriptor* enumeration = context.catalog->find_enum(name, context.search_path)) {
    return Type{enumeration->oid};
  }
  if (name.name.starts_with('_')) {
    if (const EnumDescriptor* enumeration =
            context.catalog->find_enum({name.schema, name.name.substr(1)}, context.search_path)) {
      return get_array_type(Type{enumeration->oid});
    }
  }
  return std::nullopt;
}

StandaloneExpression bind_table_text(std::string_view expression_text, StatementContext& context,
                                     const Relation& table, std::optional<Type> target_type) {
  StandaloneExpression expression = bind_standalone_expression(
      expression_text, context, {.table = &table, .target_type = target_type});
  expression.root = apply_default_settings(expression.root);
  return expression;
}

StandaloneExpression bind_column_text(std::string_view expression_text, StatementContext& context,
                                      const Relation& table, const Column& column) {
  return column.generation == ColumnGeneration::stored
             ? bind_table_text(expression_text, context, table, column.type)
             : bind_standalone_expression(expression_text, context,
                                          {.table = &table, .target_type = column.type});
}

}  // namespace

StandaloneExpression bind_standalone_expression(const Node& expression, StatementContext& context,
                                                const ExpressionOptions& options) {
  const EvaluationScope scope(*context.evaluation);
  PlanBody body;
  Binder binder(context, {.allows_parameters = false, .source_text = options.source_text}, body);
  const ExpressionPtr root = binder.bind_standalone(expression, options);
  return {.type = root->type,
          .volatility = root->volatility,
          .column_positions = {root->slots.begin(), root->slots.end()},
          .root = root};
}

StandaloneExpression bind_standalone_expression(std::string_view expression_text,
                                                StatementContext& context,
                                                const ExpressionOptions& options) {
  ExpressionOptions options_without_text = options;
  options_without_text.source_text = {};
  return bind_standalone_expression(*parse_expression(expression_text).node, context,
                                    options_without_text);
}

Type resolve_type_name(const PgQuery__TypeName& type_name, const StatementContext& context) {
  if (type_name.setof != 0 || type_name.pct_type != 0) {
    throw_unsupported("SETOF or %TYPE in a type name");
  }
  const NodeList parts = QUORATE_NODES(type_name, names);
  const QualifiedName name{parts.size() > 1 ? get_string(*parts[parts.size() - 2]) : "",
                           get_string(*parts.back())};
  std::optional<Type> type = find_named_type(name, context);
  if (!type) {
    if (!name.schema.empty()) {
      std::ignore = context.catalog->resolve_schema(name.schema);
    }
    if (context.catalog->find_relation(name, context.search_path) != nullptr) {
      throw_unsupported(fmt::format("using the row type of \"{}\"", name.name));
    }
    throw_sql_error(SqlState::undefined_object, "type \"{}{}\" does not exist", name.to_string(),
                    type_name.n_array_bounds > 0 ? "[]" : "");
  }
  std::vector<std::int32_t> modifiers;
  for (const Node* node : QUORATE_NODES(type_name, typmods)) {
    if (node->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        node->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw SqlError(SqlState::syntax_error,
                     "type modifiers must be simple constants or identifiers");
    }
    modifiers.push_back(node->a_const->ival->ival);
  }
  type = apply_type_modifiers(*type, modifiers);
  return type_name.n_array_bounds > 0 ? get_array_type(*type) : *type;
}

std::optional<Oid> require_type_usage(const PgQuery__TypeName& type_name,
                                      const StatementContext& context) {
  const NodeList parts = QUORATE_NODES(type_name, names);
  const std::string_view schema_name = parts.size() > 1 ? get_string(*parts[parts.size() - 2]) : "";
  // The grammar qualifies many built-in types.
  if (schema_name.empty() || schema_name == "pg_catalog") {
    return std::nullopt;
  }
  const Schema& schema = context.catalog->resolve_schema(schema_name);
  require_privilege(*context.catalog, context.role_oid, schema, Privilege::usage);
  return schema.oid;
}

std::string derive_column_name(const Node& expression) {
  return std::string(derive_name(&expression).name);
}

const StoredExpressionBinder& get_stored_expression_binder() {
  static constexpr StoredExpressionBinder binder{bind_table_text, bind_column_text};
  return binder;
}

}  // namespace quorate::sql
