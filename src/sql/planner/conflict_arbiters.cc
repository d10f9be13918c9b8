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
  ExpressionList conditions;
  for (const ExpressionPtr& condition : target.conditions) {
    conditions.push_back(parameters.empty()
                             ? condition
                             : rewrite_expression(condition, [&](const ExpressionPtr& part) {
                                 return is_known(*part)
                                            ? make_constant(evaluate_expression(*part, frame),
                                                            part->type)
                                            : nullptr;
                               }));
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
