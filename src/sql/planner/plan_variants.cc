#include "sql/planner/plan_variants.h"

#include <algorithm>
#include <atomic>
#include <tuple>

#include "sql/parser/parser.h"
#include "sql/planner/plan_body.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_variant_count = 8;
// The plan cache does not see variants. Above this size of all of them, in the whole process, a new
// one is used once and not kept.
constexpr std::size_t max_total_memory_size = std::size_t{32} << 20U;
std::atomic<std::size_t> total_memory_size = 0;

bool has_replaced_statistics(const Plan& plan) {
  return std::ranges::any_of(
      plan.body->assumptions.tables,
      [](const PlanAssumptions::Table& table) { return table.statistics.expired(); });
}

}  // namespace

PlanVariants::PlanVariants(const PlanOptions& options)
    : text_(options.statement_text),
      parameter_type_hints_(options.parameter_type_hints.begin(),
                            options.parameter_type_hints.end()),
      variables_(options.variables) {
  if (options.literal_context != nullptr) {
    literal_context_ = *options.literal_context;
  }
}

PlanVariants::~PlanVariants() {
  total_memory_size -= plans_->size() * estimate_plan_size();
}

std::size_t PlanVariants::estimate_plan_size() const {
  return (std::size_t{16} << 10U) + 128 * text_.size();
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
  context.transaction->reject_direct_mode();
  PlanList plans = {create_plan(*parse_statements(text_).at(0).node, context,
                                {.parameter_type_hints = parameter_type_hints_,
                                 .source_text = text_,
                                 .literal_context = literal_context_ ? &*literal_context_ : nullptr,
                                 .parameter_values = parameters,
                                 .is_variant = true,
                                 .variables = variables_})};
  // Planning has read the same rules without certification.
  std::ignore = plans.front()->body->assumptions.have_host_zone_rules(context);
  lock.lock();
  // A statement that has variants may replace them.
  const std::size_t capacity =
      total_memory_size < max_total_memory_size ? max_variant_count : plans_->size();
  if (capacity == 0) {
    return plans.front();
  }
  for (const std::shared_ptr<const Plan>& plan : *plans_) {
    if (plans.size() < capacity && !has_replaced_statistics(*plan)) {
      plans.push_back(plan);
    }
  }
  total_memory_size += (plans.size() - plans_->size()) * estimate_plan_size();
  plans_ = std::make_shared<const PlanList>(std::move(plans));
  return plans_->front();
}

}  // namespace quorate::sql
