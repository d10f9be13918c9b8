#pragma once

#include <string>
#include <vector>

#include "sql/planner/plan_body.h"

namespace quorate::sql {

// Formats a plan's expressions for EXPLAIN, in a notation close to SQL.
class ExpressionPrinter {
 public:
  ExpressionPrinter(const PlanBody& body, const EvaluationContext& context)
      : slot_names_(body.slot_names), context_(context) {}

  // Names the unnamed slots that `node` computes after their expressions. Children come first.
  void name_computed_slots(const PlanNode& node);

  [[nodiscard]] std::string print(const Expression& expression) const;
  [[nodiscard]] std::string print_list(std::span<const ExpressionPtr> expressions,
                                       std::string_view separator = ", ") const;
  [[nodiscard]] std::string print_keys(const std::vector<SortKey>& keys) const;

 private:
  [[nodiscard]] std::string print_constant(const Expression& constant) const;
  [[nodiscard]] std::string print_call(const Expression& call) const;
  [[nodiscard]] std::string print_case(const Expression& expression) const;
  void name_slot(Slot slot, std::string name);

  std::vector<std::string> slot_names_;
  const EvaluationContext& context_;
};

}  // namespace quorate::sql
