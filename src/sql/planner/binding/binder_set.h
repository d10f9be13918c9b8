#pragma once

#include "sql/planner/binding/assignment_binder.h"
#include "sql/planner/binding/column_binder.h"
#include "sql/planner/binding/expression_binder.h"
#include "sql/planner/binding/from_binder.h"
#include "sql/planner/binding/function_binder.h"
#include "sql/planner/binding/grouping_binder.h"
#include "sql/planner/binding/modify_binder.h"
#include "sql/planner/binding/operator_binder.h"
#include "sql/planner/binding/select_binder.h"
#include "sql/planner/binding/set_operation_binder.h"
#include "sql/planner/binding/window_binder.h"

namespace quorate::sql {

// One binder for each part of the grammar.
struct BinderSet {
  BinderSet(BindingContext& context, TypeCoercer& coercer)
      : expressions(context, coercer, *this),
        columns(context, coercer, *this),
        operators(context, coercer, *this),
        functions(context, coercer, *this),
        windows(context, coercer, *this),
        from_items(context, coercer, *this),
        queries(context, coercer, *this),
        groupings(context, coercer, *this),
        set_operations(context, coercer, *this),
        modifications(context, coercer, *this),
        assignments(context, coercer, *this) {}
  BinderSet(const BinderSet&) = delete;
  BinderSet& operator=(const BinderSet&) = delete;
  ~BinderSet() = default;

  BoundQuery bind_statement(const Node& statement) {
    return statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT
               ? queries.bind_query(*statement.select_stmt)
               : modifications.bind_modification(statement);
  }

  ExpressionBinder expressions;
  ColumnBinder columns;
  OperatorBinder operators;
  FunctionBinder functions;
  WindowBinder windows;
  FromBinder from_items;
  SelectBinder queries;
  GroupingBinder groupings;
  SetOperationBinder set_operations;
  ModifyBinder modifications;
  AssignmentBinder assignments;
};

}  // namespace quorate::sql
