#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

// Binds calls, and records those of aggregates and set-returning functions in their scope.
class FunctionBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  ExpressionPtr bind_function_call(const PgQuery__FuncCall& call);
  ExpressionPtr bind_value_function(const PgQuery__SQLValueFunction& function);
  ExpressionList bind_call_arguments(const PgQuery__FuncCall& call, std::string_view name);
  ResolvedFunction resolve_call(std::string_view name, ExpressionList& arguments);
  ExpressionPtr make_call(ResolvedFunction function, ExpressionList arguments);
  ExpressionPtr make_named_call(std::string_view name, ExpressionList arguments = {});
  ExpressionPtr bind_grouping_call(const PgQuery__GroupingFunc& call);
  PlanNodePtr add_set_function_nodes(PlanNodePtr input, std::vector<PendingSetFunction> functions);

 private:
  ExpressionPtr add_aggregate(const PgQuery__FuncCall& call, ResolvedFunction function,
                              ExpressionList arguments);
  Scope& find_aggregate_scope(const SlotSet& argument_slots, std::string_view subject);
  ExpressionPtr add_set_function(ResolvedFunction function, ExpressionList arguments);
};

}  // namespace quorate::sql
