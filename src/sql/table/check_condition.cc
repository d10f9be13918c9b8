#include "sql/table/check_condition.h"

#include "sql/definitions/stored_definition.h"
#include "sql/expression/expression.h"
#include "sql/table/violations.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/transaction.h"

namespace quorate::sql {

CheckCondition::CheckCondition(const Relation& table, const Constraint& constraint,
                               StatementContext& context)
    : expression_(lower_standalone_expression(
          *load_expression(constraint.check_expression, table, types::boolean, context), &table,
          context)),
      depends_on_session_(expression_.volatility != Volatility::immutable ||
                          expression_.root->calls_routine) {}

Value CheckCondition::evaluate_in_session(std::span<const Value> row,
                                          StatementContext& context) const {
  EvaluationContext& evaluation = *context.evaluation;
  const ScopedAssignment check(evaluation.is_in_check, true);
  // Release 0.5.0 uses the default settings, and all nodes must accept the same rows.
  const ScopedAssignment defaults(
      evaluation.uses_default_settings,
      evaluation.uses_default_settings ||
          context.transaction->get_cluster_version() < ClusterVersion::v6);
  return expression_.evaluate(row, evaluation);
}

RetypedCheck::RetypedCheck(const Relation& old_table, const Relation& new_table,
                           const Constraint& constraint, StatementContext& context)
    : table_(&new_table), constraint_(&constraint), condition_(new_table, constraint, context) {
  if (const Constraint* old_constraint = old_table.find_constraint(constraint.oid);
      old_constraint != nullptr && old_constraint->is_validated &&
      !old_condition_.emplace(old_table, *old_constraint, context).depends_on_session()) {
    old_condition_.reset();
  }
}

void RetypedCheck::require_valid_row(std::span<const Value> old_row, std::span<const Value> new_row,
                                     StatementContext& context) const {
  if (!condition_.accepts_row(new_row, context) &&
      (!old_condition_ || old_condition_->accepts_row(old_row, context))) {
    throw_existing_check_violation(context, *table_, *constraint_);
  }
}

}  // namespace quorate::sql
