#include "sql/executor/execution.h"

#include <array>

#include "common/assert.h"
#include "sql/catalog/privileges.h"
#include "sql/executor/plan_instance.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/user_types.h"

namespace quorate::sql {
namespace {

std::string_view get_command_name(CommandKind command) {
  constexpr std::array<std::string_view, 6> names = {"SELECT", "INSERT", "UPDATE",
                                                     "DELETE", "MERGE",  "EXPLAIN"};
  return names.at(static_cast<std::size_t>(command));
}

}  // namespace

Execution::Execution(std::shared_ptr<const Plan> plan, std::span<const Value> parameters,
                     StatementContext& context)
    : plan_(select_plan_variant(std::move(plan), parameters, context)) {
  QUORATE_ASSERT(parameters.size() == plan_->parameter_types.size(),
                 "the plan takes {} parameters, not {}", plan_->parameter_types.size(),
                 parameters.size());
  const PlanBody& body = *plan_->body;
  if (plan_->is_writing && context.is_read_only) {
    throw_sql_error(SqlState::read_only_sql_transaction,
                    "cannot execute {} in a read-only transaction",
                    body.command == CommandKind::select && body.common_tables.empty()
                        ? "SELECT FOR UPDATE"
                        : get_command_name(body.command));
  }
  for (const auto& [index, domain] : plan_->parameter_domains) {
    const EvaluationScope scope(*context.evaluation);
    check_domain_constraints(parameters[index], domain, *context.evaluation);
  }
  instance_.reset(static_cast<PlanInstance*>(body.instance_pool.take_instance().release()));
  if (instance_ == nullptr) {
    instance_ = std::make_unique<PlanInstance>(*plan_);
  }
  instance_->authorization.check_role(body, context);
  if (plan_->is_writing) {
    require_assumed_role(context);
  }
  instance_->expect_full_read(false);
  instance_->start(parameters, context);
}

Execution::Execution(Execution&&) noexcept = default;

Execution& Execution::operator=(Execution&& other) noexcept {
  std::swap(plan_, other.plan_);
  std::swap(instance_, other.instance_);
  return *this;
}

Execution::~Execution() {
  if (instance_ != nullptr) {
    instance_->reset();
    plan_->body->instance_pool.put_instance(std::move(instance_));
  }
}

void Execution::expect_full_read() {
  instance_->expect_full_read(true);
}

void Execution::set_max_row_count(std::uint64_t row_count) {
  instance_->set_max_row_count(row_count);
}

bool Execution::is_batch() const {
  return instance_->batch_plan.has_value();
}

bool Execution::is_batch_of_keys_or_rows() const {
  const std::optional<BatchPlan>& plan = instance_->batch_plan;
  return plan && plan->input_kind != BatchPlan::InputKind::entries;
}

void Execution::set_batch_handler(BatchHandler& handler) {
  if (handler.begin_batch(instance_->batch_plan ? &*instance_->batch_plan : nullptr)) {
    instance_->batch_handler = &handler;
  }
}

bool Execution::next() {
  const EvaluationScope scope(*instance_->frame.evaluation);
  const bool has_row = instance_->next();
  if (!has_row && plan_->is_writing) {
    return false;
  }
  std::size_t row_size = 0;
  for (const Value& value : has_row ? get_row() : std::span<const Value>()) {
    row_size += value.get_heap_size();
  }
  if (row_size >= EvaluationScope::large_value_size) [[unlikely]] {
    // The row's text, which stays buffered for as long as the client does not read it.
    EvaluationScope::check_limits(2 * row_size);
  } else if (const auto& check_memory = instance_->frame.evaluation->check_memory) {
    // A cursor or portal may stay at this row or at the end, and keep the blocks of its scans.
    check_memory(0);
  }
  return has_row;
}

std::span<const Value> Execution::get_row() const {
  return instance_->get_row();
}

std::uint64_t Execution::get_row_count() const {
  return instance_->get_row_count();
}

void append_command_tag(std::string& output, CommandKind command, std::uint64_t row_count) {
  output.append(get_command_name(command));
  if (command != CommandKind::explain) {
    output.append(command == CommandKind::insert ? " 0 " : " ");
    output.append(fmt::format_int(row_count).c_str());
  }
}

}  // namespace quorate::sql
