#include "sql/session/routines/procedure_commands.h"

#include "sql/analysis/analysis.h"
#include "sql/routines/activation.h"
#include "sql/session/error_mapping.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/statements/frame_runner.h"
#include "sql/session/transaction_commands.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/errors.h"

namespace quorate::sql {
namespace {

// Each part of a body between its COMMITs and ROLLBACKs is a statement of a transaction of its own.
// A part that runs again starts from a copy of the activation.
class ProcedureRunner {
 public:
  ProcedureRunner(SessionState& session, Portal& portal)
      : session_(session),
        portal_(portal),
        context_(session.environment.get_context()),
        allows_transaction_end_(!session.is_in_statement_group()) {}

  Value run_procedure() {
    const ScopedAssignment outlasts_transaction(portal_.outlasts_transaction, true);
    run_part();
    if (ending_) {
      end_transaction();
      while (ending_) {
        run_later_transaction();
      }
    }
    return activation_->take_result();
  }

 private:
  Activation create_activation() {
    RoutineRuntime& runtime = RoutineRuntime::from_context(*context_.evaluation);
    if (portal_.statement->kind == StatementKind::do_block) {
      return {runtime, try_compile_block(*portal_.statement->parsed.node, context_)};
    }
    revalidate_portal(session_, portal_);
    Execution arguments(portal_.statement->plan, portal_.parameters, context_);
    std::ignore = arguments.next();
    return {runtime, portal_.statement->plan->procedure->function, arguments.get_row()};
  }

  void run_part() {
    const auto run_body = [this] {
      session_.transaction.mark_snapshot_used();
      const EvaluationScope scope(*context_.evaluation);
      const ScopedAssignment can_replace_catalog(context_.can_replace_catalog, true);
      const QueryFrame frame(*context_.transaction);
      Activation activation = checkpoint_ ? *checkpoint_ : create_activation();
      ending_ = activation.run_body(allows_transaction_end_);
      activation_ = std::move(activation);
    };
    const bool is_for_write = !session_.transaction.is_read_only();
    run_with_snapshot(session_, is_for_write,
                      [&] { is_for_write ? run_as_write(session_, run_body) : run_body(); });
  }

  // Throws ConflictError instead of an error that stale rows have caused.
  void run_confirmed_part() {
    try {
      run_part();
    } catch (const SqlError& error) {
      session_.transaction.confirm_error(error);
      throw;
    }
  }

  void end_transaction() {
    // The last part belongs to the pipeline. Without one, it commits here, where it can run again.
    if (!ending_ && session_.channel.may_continue_pipeline()) {
      return session_.restart_point.discard_point();
    }
    const std::shared_ptr<const Settings> settings = session_.environment.share_settings();
    if (!ending_ || ending_->is_commit) {
      commit_transaction(session_);
    } else {
      session_.transaction.confirm_answers();
      roll_back_transaction(session_);
      session_.restart_point.discard_point();
    }
    if (ending_) {
      checkpoint_ = activation_;
      chained_settings_ = ending_->is_chained ? settings : nullptr;
    }
  }

  void run_later_transaction() {
    const SessionVariables variables = context_.evaluation->variables;
    const std::uint64_t output_position = session_.channel.get_output_position();
    for (int retry_count = 0;; ++retry_count) {
      session_.effects = {};
      session_.transaction.ensure_active(SystemClock().get_wall_time());
      if (chained_settings_) {
        copy_transaction_modes(session_, *chained_settings_);
      }
      // The isolation level must be known before the part takes its snapshot.
      if (const PgQuery__VariableSetStmt* command = checkpoint_->find_transaction_modes()) {
        apply_transaction_modes(session_, QUORATE_NODES(*command, args), "");
      }
      const auto can_retry = [&] {
        RetryState state = session_.get_retry_state();
        state.has_restart_point = session_.environment.get_settings().retries_implicit_transactions;
        state.transaction_retry_count = retry_count;
        return choose_recovery(RetryReason::conflict, state) == Recovery::retry_transaction;
      };
      SequenceNumber barrier_sequence_number;
      try {
        run_confirmed_part();
        if (session_.environment.get_settings().forced_retry != ForcedRetry::transaction ||
            retry_count > 0 || !can_retry()) {
          return end_transaction();
        }
      } catch (const ConflictError& conflict) {
        if (!can_retry()) {
          throw convert_current_exception(session_.environment.get_catalog())
              .with_hint(
                  "The earlier transactions of the routine have ended, and stay as they are.");
        }
        barrier_sequence_number = conflict.barrier_sequence_number;
      }
      roll_back_transaction(session_);
      session_.channel.retract_output(
          std::max(output_position, session_.channel.get_flushed_position()));
      context_.evaluation->variables = variables;
      session_.transaction.begin_rerun(barrier_sequence_number);
    }
  }

  SessionState& session_;
  Portal& portal_;
  StatementContext& context_;
  bool allows_transaction_end_;
  // As of the last end of a transaction.
  std::optional<Activation> checkpoint_;
  std::shared_ptr<const Settings> chained_settings_;
  // As of the end of the last part.
  std::optional<Activation> activation_;
  Activation::TransactionEnd ending_;
};

}  // namespace

void run_procedure_command(SessionState& session, Portal& portal) {
  const Value outputs = ProcedureRunner(session, portal).run_procedure();
  if (portal.statement->plan == nullptr || portal.statement->plan->procedure_result == nullptr) {
    return;
  }
  if (outputs.is_null()) {
    throw SqlError(SqlState::no_data_found, "the last statement of the procedure returned no row");
  }
  portal.rows_plan = portal.statement->plan->procedure_result;
  portal.rows.append_row(outputs.get_elements(), session.environment.get_context());
}

}  // namespace quorate::sql
