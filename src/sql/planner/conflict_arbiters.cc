#include "sql/planner/conflict_arbiters.h"

#include "sql/expression/evaluator.h"
#include "sql/planner/predicates.h"

namespace quorate::sql {

std::vector<const Index*> select_arbiters(const ConflictTarget& target,
                                          std::span<const Value> parameters,
                                          EvaluationContext& context) {
  Frame frame{.parameters = parameters.data(), .evaluation = &context};
  const auto is_known = [](const Expression& part) {
    return part.is_foldable && part.is_invariant;
  };
  const auto find_value = [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (is_known(*part)) {
      return make_constant(evaluate_expression(*part, frame), part->type);
    }
    // An argument that these never reach must raise no error.
    const bool is_conditional =
        part->kind == ExpressionKind::case_when || part->kind == ExpressionKind::coalesce;
    return is_conditional ? part : nullptr;
  };
  ExpressionList conditions;
  for (const ExpressionPtr& condition : target.conditions) {
    conditions.push_back(parameters.empty() ? condition
                                            : rewrite_expression(condition, find_value));
  }
  std::vector<const Index*> arbiters;
  for (const BoundIndex& index : target.candidates) {
    if (is_implied(index.predicate_conjuncts, conditions, [&](const ExpressionPtr& condition) {
          return is_known(*condition) && test_condition(*condition, frame);
        })) {
      arbiters.push_back(index.index);
    }
  }
  if (arbiters.empty()) {
    throw_missing_arbiter();
  }
  return arbiters;
}

void throw_missing_arbiter() {
  throw SqlError(SqlState::invalid_column_reference,
                 "there is no unique or exclusion constraint matching the ON CONFLICT "
                 "specification");
}

}  // namespace quorate::sql
