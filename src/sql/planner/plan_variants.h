#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "sql/planner/plan.h"

namespace quorate::sql {

// The plans of one cached statement that were made for the values of recent executions.
// Thread-safe.
class PlanVariants {
 public:
  // A longer text takes too long to parse on an event loop, and keeps its first plan.
  static constexpr std::size_t max_text_size = std::size_t{16} << 10U;

  // Copies what `options` refers to.
  explicit PlanVariants(const PlanOptions& options);
  ~PlanVariants();

  // Returns a plan whose assumptions hold. `context` has the catalog and search path of the
  // statement's first plan.
  [[nodiscard]] std::shared_ptr<const Plan> find_or_create_plan(std::span<const Value> parameters,
                                                                StatementContext& context);

 private:
  using PlanList = std::vector<std::shared_ptr<const Plan>>;

  [[nodiscard]] std::size_t estimate_plan_size() const;

  std::string text_;
  std::vector<Type> parameter_type_hints_;
  std::shared_ptr<const StatementVariables> variables_;
  std::optional<EvaluationContext> literal_context_;
  std::mutex mutex_;
  // Newest first. Replaced as a whole, because testing assumptions may suspend the fiber.
  std::shared_ptr<const PlanList> plans_ = std::make_shared<PlanList>();
};

}  // namespace quorate::sql
