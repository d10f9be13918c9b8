#pragma once

#include "sql/planner/binding/binder_set.h"

namespace quorate::sql {

// Resolves the names and types of one statement, and builds its unoptimized tree. All methods throw
// SqlError, after which the binder is unusable.
class Binder {
 public:
  // Allocates slots and records subqueries, privileges and dependencies in `body`.
  Binder(StatementContext& context, const PlanOptions& options, PlanBody& body)
      : context_(context, options.source_text, body), coercer_(context_, options) {}

  BoundQuery bind_statement(const Node& statement) { return binders_.bind_statement(statement); }
  ExpressionPtr bind_standalone(const Node& expression, const ExpressionOptions& options);
  // Assigns the fields of `plan` that describe its parameters and literals. Throws 42P18 if the
  // type of a parameter could not be inferred.
  void describe_inputs(Plan& plan);
  [[nodiscard]] bool is_writing() const { return context_.get_write_count() > 0; }

 private:
  BindingContext context_;
  TypeCoercer coercer_;
  BinderSet binders_{context_, coercer_};
};

}  // namespace quorate::sql
