#include "sql/catalog/maintenance_scope.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/privileges.h"

namespace quorate::sql {
namespace {

// The cursors of a routine end with its call.
constexpr EffectLimit maintenance_limit{{Effect::routine_call, Effect::session_object},
                                        "maintenance"};

// Nobody can cancel work without a client. Its routines may take this long per call on average,
constexpr std::chrono::milliseconds max_mean_call_duration{100};
// and exceed that by this much in total.
constexpr std::chrono::seconds max_excess_duration{10};
// A longer interval between two checks is a pause of the process.
constexpr std::chrono::seconds max_charged_interval{1};

}  // namespace

MaintenanceScope::MaintenanceScope(StatementContext& context, Oid owner_oid)
    : context_(context),
      session_(SchemaSession::from_context(context)),
      outer_runner_(session_.get_routine_runner()),
      // A cascade can rewrite another role's table. Its functions must not resolve names in the
      // search path or the temporary schema of this session.
      image_(has_privileges_of_role(*context.catalog, context.role_oid, owner_oid)
                 ? outer_runner_.capture_session()
                 : SessionImage()),
      outer_routine_depth_(context.routine_depth),
      identity_(context, {.role_oid = owner_oid,
                          .defining_role_oid = owner_oid,
                          .search_path = image_.search_path,
                          .effect_limit = maintenance_limit}) {
  const EvaluationContext& outer = *context.evaluation;
  EvaluationContext& evaluation = restricted_evaluation_;
  evaluation.settings = outer.settings;
  evaluation.transaction_time = outer.transaction_time;
  evaluation.statement_time = outer.statement_time;
  evaluation.catalog = outer.catalog;
  evaluation.check_interrupts = [this, &outer] {
    if (outer.check_interrupts) {
      outer.check_interrupts();
    }
    charge_routine_time();
  };
  evaluation.check_memory = [this, &outer](std::size_t upcoming_size) {
    if (outer.check_memory) {
      outer.check_memory(upcoming_size);
    }
    charge_routine_time();
  };
  evaluation.set_service(&session_);
  evaluation.set_service(this);
  exchange_services();
}

void MaintenanceScope::run_outside(absl::FunctionRef<void()> body) {
  const auto exchange_state = [this] {
    exchange_services();
    identity_.exchange_identity();
  };
  exchange_state();
  const absl::Cleanup restrict_again = exchange_state;
  body();
}

void MaintenanceScope::exchange_services() {
  std::swap(context_.evaluation, evaluation_);
  session_.exchange_routine_runner(runner_);
}

void MaintenanceScope::begin_routine_call() {
  if (image_.has_client()) {
    return;
  }
  charge_time_ = SystemClock().get_monotonic_time();
  excess_duration_ -= std::min<MonotonicTime::duration>(excess_duration_, max_mean_call_duration);
}

void MaintenanceScope::charge_routine_time() {
  if (image_.has_client() || context_.routine_depth == outer_routine_depth_) {
    return;
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  excess_duration_ += std::min<MonotonicTime::duration>(
      current_time - std::exchange(charge_time_, current_time), max_charged_interval);
  if (excess_duration_ > max_excess_duration) {
    throw_sql_error(SqlState::query_canceled,
                    "a function in work without a client took {} s more than {} ms per call",
                    max_excess_duration.count(), max_mean_call_duration.count());
  }
}

}  // namespace quorate::sql
