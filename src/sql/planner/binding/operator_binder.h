#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

// Binds operators, comparisons of rows and arrays, and subqueries in expressions.
class OperatorBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  ExpressionPtr bind_operation(const PgQuery__AExpr& operation);
  ExpressionPtr make_operator(std::string_view name, ExpressionList operands);
  ExpressionPtr bind_subquery(const PgQuery__SubLink& link);
  BoundQuery bind_subquery_body(const Node& select);
  ExpressionPtr make_subquery(Subquery subquery, Type type, ExpressionList operands = {});

 private:
  ResolvedFunction resolve_predicate_operator(std::string_view name, Type left, Type right);
  ExpressionPtr make_row_comparison(std::string_view name, const ExpressionList& left,
                                    const ExpressionList& right);
  ExpressionPtr make_distinct_test(const ExpressionPtr& left, const ExpressionPtr& right);
  ExpressionPtr make_array_comparison(std::string_view name, const ExpressionPtr& left,
                                      const ExpressionPtr& array, bool is_any);
  ExpressionPtr bind_comparison(std::string_view name, const Node& left, const Node& right);
  ExpressionPtr bind_in_list(const PgQuery__AExpr& operation, std::string_view name);
  ExpressionPtr bind_between(const PgQuery__AExpr& operation);
  ExpressionPtr bind_null_if(const PgQuery__AExpr& operation);
  ExpressionPtr make_quantified_subquery(std::string_view name, ExpressionList operands,
                                         const BoundQuery& query, bool is_any);
};

}  // namespace quorate::sql
