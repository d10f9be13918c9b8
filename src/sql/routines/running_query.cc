#include "sql/routines/running_query.h"

#include "sql/routines/routine_runtime.h"

namespace quorate::sql {

RunningQuery::RunningQuery(RoutineRuntime& runtime, PreparedPointer prepared,
                           std::span<const Value> parameters, bool is_volatile,
                           std::uint64_t max_row_count)
    : runtime_(runtime), prepared_(std::move(prepared)) {
  if (prepared_->plan->is_writing) {
    runtime.require_write_access(is_volatile);
  }
  StatementContext& context = runtime_.context;
  std::optional<StatementFrame> frame;
  if (is_volatile || !context.transaction->is_in_query()) {
    frame.emplace(*context.transaction, &view_.emplace(*context.transaction));
  }
  execution_.emplace(prepared_->select_plan_for_view(context), parameters, context);
  execution_->set_max_row_count(max_row_count);
  runtime.running_plans.push_back(prepared_->plan.get());
}

RunningQuery::~RunningQuery() {
  std::vector<const Plan*>& plans = runtime_.running_plans;
  *std::find(plans.rbegin(), plans.rend(), prepared_->plan.get()) = plans.back();
  plans.pop_back();
}

bool RunningQuery::advance() {
  std::optional<StatementFrame> frame;
  if (view_) {
    frame.emplace(*runtime_.context.transaction, &*view_);
  }
  const bool has_row = execution_->next();
  // The remaining rows are buffered.
  if (prepared_->plan->is_writing) {
    frame.reset();
    view_.reset();
  }
  return has_row;
}

}  // namespace quorate::sql
