#include "sql/planner/binding/binder.h"

namespace quorate::sql {

ExpressionPtr Binder::bind_standalone(const Node& expression, const ExpressionOptions& options) {
  context_.mark_standalone();
  const BindingContext::NestedScope scope(context_, nullptr);
  if (options.table != nullptr) {
    context_.get_scope().entries.push_back(
        binders_.from_items.make_table_entry(*options.table, options.table->name));
  }
  const ExpressionPtr bound =
      binders_.expressions.bind_in_clause(expression, {.name = options.clause_name});
  if (!options.target_type) {
    return coercer_.resolve_unknown_type(bound);
  }
  if (ExpressionPtr converted =
          coercer_.try_coerce(bound, *options.target_type, CastContext::assignment)) {
    return converted;
  }
  throw SqlError(SqlState::datatype_mismatch,
                 fmt::format("argument of {} must be type {}, not type {}", options.clause_name,
                             context_.describe_type(*options.target_type),
                             context_.describe_type(bound->type)))
      .with_hint("You will need to rewrite or cast the expression.");
}

void Binder::describe_inputs(Plan& plan) {
  plan.parameter_types = coercer_.take_parameter_types();
  plan.has_session_literals = coercer_.has_session_literals();
  plan.literal_input_types = coercer_.take_literal_input_types();
}

}  // namespace quorate::sql
