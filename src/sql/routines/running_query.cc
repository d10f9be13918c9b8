#include "sql/routines/running_query.h"

#include <absl/cleanup/cleanup.h>

#include "sql/routines/routine_runtime.h"

namespace quorate::sql {

RunningQuery::RunningQuery(RoutineRuntime& runtime, PreparedPointer prepared,
                           std::span<const Value> parameters, bool is_volatile,
                           std::uint64_t max_row_count)
    : runtime_(runtime), prepared_(std::move(prepared)), max_row_count_(max_row_count) {
  if (prepared_->plan->is_writing) {
    runtime.require_write_access(is_volatile);
    parameters_.assign(parameters.begin(), parameters.end());
  } else {
    open_execution(parameters, is_volatile);
  }
  runtime.running_plans.push_back(prepared_->plan.get());
}

RunningQuery::~RunningQuery() {
  std::vector<const Plan*>& plans = runtime_.running_plans;
  *std::find(plans.rbegin(), plans.rend(), prepared_->plan.get()) = plans.back();
  plans.pop_back();
}

void RunningQuery::open_execution(std::span<const Value> parameters, bool is_volatile) {
  StatementContext& context = runtime_.context;
  std::optional<StatementFrame> frame;
  if (is_volatile || !context.transaction->is_in_query()) {
    frame.emplace(*context.transaction, &view_.emplace(*context.transaction));
  }
  execution_.emplace(prepared_->select_plan_for_view(context), parameters, context);
  execution_->set_max_row_count(max_row_count_);
}

bool RunningQuery::advance() {
  return execution_ ? advance_execution() : run_writing_plan();
}

bool RunningQuery::advance_execution() {
  std::optional<StatementFrame> frame;
  if (view_) {
    frame.emplace(*runtime_.context.transaction, &*view_);
  }
  return execution_->next();
}

bool RunningQuery::run_writing_plan() {
  bool has_row = false;
  runtime_.host->run_write([&] {
    absl::Cleanup close_execution = [this] {
      execution_.reset();
      view_.reset();
    };
    open_execution(parameters_, /*is_volatile=*/true);
    has_row = advance_execution();
    std::move(close_execution).Cancel();
  });
  // The remaining rows are buffered.
  view_.reset();
  parameters_.clear();
  return has_row;
}

}  // namespace quorate::sql
