#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

// Dispatches on the kind of an expression, and binds those that are not names, operators or calls.
class ExpressionBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  ExpressionPtr bind_expression(const Node& node);
  ExpressionPtr bind_in_clause(const Node& node, Clause clause);
  void record_constant_parts(const ExpressionPtr& expression);
  ExpressionPtr bind_condition(const Node& node, Clause clause);
  ExpressionList bind_expressions(NodeList nodes);
  ExpressionPtr bind_indirection(const Node& base, NodeList steps);
  ExpressionPtr bind_array_position(const Node& node);
  ExpressionPtr make_row(const std::vector<ScopeColumn>& fields);
  ExpressionPtr select_field(const ExpressionPtr& record, std::size_t field_index);
  ExpressionPtr make_negation(ExpressionPtr condition);
  ExpressionPtr make_junction(ExpressionKind kind, ExpressionList conditions);
  // Evaluates `value` once, however often the result of `make_body` uses its argument.
  ExpressionPtr make_let(const ExpressionPtr& value,
                         absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> make_body);
  // Binds an expression from the catalog, in which only the columns of `entry` are visible.
  ExpressionPtr bind_stored_expression(std::string_view text, const RangeEntry* entry);

 private:
  ExpressionPtr dispatch_expression(const Node& node);
  ExpressionPtr bind_type_cast(const PgQuery__TypeCast& cast);
  ExpressionPtr bind_collation(const PgQuery__CollateClause& clause);
  ExpressionPtr bind_boolean_operation(const PgQuery__BoolExpr& operation);
  ExpressionPtr bind_boolean_test(const PgQuery__BooleanTest& test);
  ExpressionPtr bind_case(const PgQuery__CaseExpr& expression);
  ExpressionPtr bind_choice(ExpressionKind kind, NodeList nodes, std::string_view construct);
  ExpressionPtr bind_array(const PgQuery__AArrayExpr& array, std::optional<Type> element_type);
  ExpressionPtr bind_row(const PgQuery__RowExpr& row);
  ExpressionPtr bind_subscript(const ExpressionPtr& container, const PgQuery__AIndices& indices);
};

}  // namespace quorate::sql
