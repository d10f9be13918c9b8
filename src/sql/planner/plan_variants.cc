#include "sql/planner/plan_variants.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/planner/plan_body.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_variant_count = 8;

bool has_replaced_statistics(const Plan& plan) {
  return std::ranges::any_of(
      plan.body->assumptions.tables,
      [](const PlanAssumptions::Table& table) { return table.statistics.expired(); });
}

}  // namespace

PlanVariants::PlanVariants(const PlanOptions& options)
    : text_(options.statement_text),
      parameter_type_hints_(options.parameter_type_hints.begin(),
                            options.parameter_type_hints.end()) {
  if (options.literal_context != nullptr) {
    literal_context_ = *options.literal_context;
  }
}

std::shared_ptr<const Plan> PlanVariants::find_or_create_plan(std::span<const Value> parameters,
                                                              StatementContext& context) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const PlanList> known_plans = plans_;
  lock.unlock();
  for (const std::shared_ptr<const Plan>& plan : *known_plans) {
    if (plan->body->assumptions.are_satisfied(parameters, context)) {
      return plan;
    }
  }
  const std::int64_t initial_size = get_fiber_allocated_size();
  PlanList plans = {create_plan(*parse_statements(text_).at(0).node, context,
                                {.parameter_type_hints = parameter_type_hints_,
                                 .source_text = text_,
                                 .literal_context = literal_context_ ? &*literal_context_ : nullptr,
                                 .parameter_values = parameters})};
  const std::size_t memory_size =
      estimate_plan_memory(get_fiber_allocated_size() - initial_size, text_);
  std::shared_ptr<const Plan> variant = plans.front();
  if (context.plan_variant_pool != nullptr &&
      !variant->body->variant_charge.try_charge(*context.plan_variant_pool, memory_size)) {
    plans.clear();
  }
  lock.lock();
  for (const std::shared_ptr<const Plan>& plan : *plans_) {
    if (plans.size() < max_variant_count && !has_replaced_statistics(*plan)) {
      plans.push_back(plan);
    }
  }
  plans_ = std::make_shared<const PlanList>(std::move(plans));
  return variant;
}

}  // namespace quorate::sql
