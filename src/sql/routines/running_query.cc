#include "sql/routines/running_query.h"

#include "sql/routines/routine_runtime.h"

namespace quorate::sql {

RunningQuery::RunningQuery(RoutineRuntime& runtime, PreparedPointer prepared,
                           std::span<const Value> parameters, bool is_volatile)
    : runtime_(runtime), prepared_(std::move(prepared)) {
  StatementContext& context = runtime.context;
  if (prepared_->plan->is_writing) {
    runtime.require_write_access(is_volatile);
  }
  std::optional<StatementFrame> frame;
  if (is_volatile || !context.transaction->is_in_query()) {
    frame.emplace(*context.transaction, &view_.emplace(*context.transaction));
  }
  execution_.emplace(prepared_->plan, parameters, context);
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
  return execution_->next();
}

}  // namespace quorate::sql
