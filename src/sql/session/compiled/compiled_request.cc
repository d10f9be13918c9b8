#include "sql/session/compiled/compiled_request.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "common/assert.h"
#include "sql/session/portals/bind_parameters.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/session_state.h"
#include "sql/session/transaction_commands.h"
#include "sql/table/access_counters.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/direct_workspace.h"
#include "transaction/limits.h"

namespace quorate::sql {
namespace {

// Nothing may be flushed, because the general path would send it again.
constexpr std::size_t max_output_size = std::size_t{32} << 10U;
// Bounds the work that the general path repeats: about 2,000 rows, or a millisecond.
constexpr int max_interrupt_check_count = 8;

// Requests of one shape that keep giving up, such as the writes of a hot row, skip the attempt. One
// that gives up costs about as much as one that completes saves.
class Backoff {
 public:
  [[nodiscard]] bool take_turn() {
    skipped_count_ -= skipped_count_ > 0 ? 1 : 0;
    return skipped_count_ == 0;
  }
  void record_result(bool is_complete) {
    score_ = static_cast<std::uint8_t>(std::clamp(score_ + (is_complete ? -1 : 1), 0, max_score));
    if (!is_complete && score_ > free_score) {
      skipped_count_ = static_cast<std::uint8_t>(1U << static_cast<unsigned>(score_ - free_score));
    }
  }

 private:
  static constexpr int free_score = 4;
  static constexpr int max_score = free_score + 7;

  std::uint8_t score_ = 0;
  std::uint8_t skipped_count_ = 0;
};

Backoff& get_backoff(std::uint64_t shape) {
  constexpr unsigned index_bit_count = 10;
  static constinit thread_local std::array<Backoff, 1U << index_bit_count> backoffs{};
  return backoffs[shape >> (64 - index_bit_count)];
}

}  // namespace

bool CompiledRequest::is_permitted(const Session::State& session) {
  const Settings& settings = session.environment.get_settings();
  return session.transaction.can_begin_directly() &&
         (!session.transaction.is_active() || session.statement_count == 0) &&
         session.allows_detached_commits &&
         settings.request_compilation != RequestCompilation::off &&
         settings.forced_retry == ForcedRetry::off && !session.listener && !session.feed &&
         !session.described_catalog && !session.environment.has_temporary_schema() &&
         !session.monitor.get_record().is_audited.load(std::memory_order_relaxed);
}

bool CompiledRequest::add_prepared_statement(std::string_view name) {
  const PreparedStatement* prepared = session_.prepared_statements.find_statement(name);
  if (prepared == nullptr || prepared->has_unconfirmed_types || prepared->is_table_description) {
    return false;
  }
  // The first Bind fixes the types. Only for the unnamed statement does it need no barrier.
  if (!prepared->is_used || !prepared->has_fixed_types) {
    if (!name.empty()) {
      return false;
    }
    has_new_unnamed_statement_ = true;
  }
  return add_statement(prepared->statement);
}

bool CompiledRequest::add_statement(const StatementPointer& statement) {
  if (!statement->is_compilable || statements_.size() == max_statement_count) {
    return false;
  }
  statements_.push_back(&statement);
  is_writing_ |= statement->is_writing;
  constexpr std::uint64_t golden_ratio = 0x9E3779B97F4A7C15;
  shape_ = (shape_ + statement->query_id + statement->catalog_version) * golden_ratio;
  return true;
}

bool CompiledRequest::is_worthwhile() {
  return session_.environment.get_settings().request_compilation == RequestCompilation::force ||
         get_backoff(shape_).take_turn();
}

bool CompiledRequest::try_run(absl::FunctionRef<void()> handle_messages) {
  EvaluationContext& evaluation = session_.environment.get_evaluation();
  if (!has_begun_work_) {
    session_.begin_work();
  }
  if (!session_.can_restart()) {
    return false;
  }
  output_position_ = session_.channel.get_output_position();
  SessionVariables variables = evaluation.variables;
  const bool is_complete = try_run_statements(handle_messages);
  get_backoff(shape_).record_result(is_complete);
  EngineShard& shard = session_.environment.get_shard();
  (is_complete ? shard.compiled_request_count : shard.abandoned_request_count)
      .fetch_add(1, std::memory_order_relaxed);
  if (!is_complete) {
    evaluation.variables = std::move(variables);
    session_.environment.get_schema().finish_rollback();
    session_.channel.retract_output(output_position_);
    session_.monitor.begin_next_work();
    return false;
  }
  if (has_new_unnamed_statement_) {
    record_unnamed_execution(session_);
  }
  if (session_.detached_commit.is_pending()) {
    session_.effects = {Effect::write};
  } else {
    finish_committed_transaction(session_);
  }
  return true;
}

bool CompiledRequest::try_run_statements(absl::FunctionRef<void()> handle_messages) {
  StatementEnvironment& environment = session_.environment;
  StatementContext& context = environment.get_context();
  DirectWorkspace workspace(environment.get_engine().transaction_manager, session_.monitor,
                            is_writing_);
  if (!workspace.try_begin() || !environment.get_schema().has_catalog_version(
                                    workspace.get_snapshot()->get_catalog_version())) {
    return false;
  }
  Transaction transaction(workspace);
  AccessJournal accesses;
  const EvaluationScope scope(*context.evaluation);
  {
    workspace_ = &workspace;
    context.evaluation->access_journal = &accesses;
    const auto refuse_flush = [](std::size_t /*byte_count*/) { return false; };
    const absl::FunctionRef<bool(std::size_t)> flush_check = refuse_flush;
    const ScopedAssignment may_flush(session_.channel.may_flush, &flush_check);
    session_.monitor.remaining_check_count = max_interrupt_check_count;
    const absl::Cleanup end_statements = [&] {
      session_.monitor.remaining_check_count = 0;
      session_.monitor.unpublished_statement = nullptr;
      session_.unprefetched_portal = nullptr;
      context.evaluation->access_journal = nullptr;
      context.requires_primary = false;
      environment.detach_transaction();
    };
    try {
      session_.transaction.attach_direct_transaction(transaction);
      if (!std::ranges::all_of(statements_, [&](const StatementPointer* statement) {
            return environment.has_current_plan(**statement);
          })) {
        return false;
      }
      handle_messages();
      // The attempt is serializable, which every level permits. But at READ COMMITTED, a write that
      // has skipped a row may have to wait for that row's lock.
      if (context.needs_read_validation &&
          environment.get_settings().get_isolation_level() == IsolationLevel::read_committed) {
        return false;
      }
      if (!workspace.try_finish(session_.detached_commit, session_.monitor.get_work_start_time())) {
        return false;
      }
    } catch (const ConnectionClosedError&) {
      throw;
    } catch (const std::exception& exception) {
      const auto* error = dynamic_cast<const SqlError*>(&exception);
      // A cancellation has been consumed, and a timeout must not start again.
      if (error == nullptr || error->sqlstate != SqlState::query_canceled) {
        return false;
      }
      environment.get_schema().finish_rollback();
      accesses.count_accesses(context.catalog);
      session_.monitor.record_statements(completed_statements_);
      session_.monitor.record_statement(*statements_[completed_statements_.size()]);
      throw;
    }
  }
  QUORATE_ASSERT(completed_statements_.size() == statements_.size() &&
                     session_.channel.get_flushed_position() <= output_position_,
                 "a compiled request has run {} of {} statements, or has flushed its output",
                 completed_statements_.size(), statements_.size());
  accesses.count_accesses(context.catalog);
  session_.monitor.record_statements(completed_statements_);
  session_.statement_count = statements_.size();
  session_.transaction.record_commit(workspace.get_snapshot()->get_sequence_number());
  return true;
}

void CompiledRequest::bind_portal(const BindRequest& request) {
  portal_.statement = *statements_[completed_statements_.size()];
  const Plan& plan = *portal_.statement->plan;
  if (!has_valid_format_count(request) ||
      request.parameters.size() != plan.parameter_types.size() ||
      (request.result_formats.size() > 1 && request.result_formats.size() != plan.columns.size())) {
    workspace_->throw_exceeded();
  }
  portal_.parameters.clear();
  portal_.parameters.reserve(plan.parameter_types.size());
  for (std::size_t index = 0; index < plan.parameter_types.size(); ++index) {
    portal_.parameters.push_back(decode_parameter(request, index, plan.parameter_types[index],
                                                  session_.environment.get_evaluation()));
  }
  if (plan.returns_rows) {
    portal_.result_formats.assign(request.result_formats.begin(), request.result_formats.end());
  }
}

void CompiledRequest::bind_values(std::vector<Value> parameters) {
  portal_.statement = *statements_[completed_statements_.size()];
  portal_.parameters = std::move(parameters);
}

void CompiledRequest::describe_portal() {
  const Plan& plan = *portal_.statement->plan;
  if (plan.returns_rows) {
    record_result_description(session_, plan);
    session_.channel.send_row_description({plan.columns, portal_.result_formats});
  } else {
    session_.channel.send_no_data();
  }
}

void CompiledRequest::execute_portal() {
  const CompiledStatement& statement = *portal_.statement;
  StatementMonitor& monitor = session_.monitor;
  StatementContext& context = session_.environment.get_context();
  monitor.throw_if_interrupted();
  monitor.unpublished_statement = &statement;
  session_.unprefetched_portal = &portal_;
  context.requires_primary = statement.is_writing;
  workspace_->begin_statement();
  std::uint64_t row_count = 0;
  {
    Execution execution(statement.plan, portal_.parameters, context);
    row_count = send_rows(execution);
    // After a conflict, the sequencer replays only the changed rows of a batch.
    if (row_count >= min_batch_row_count && execution.is_batch_of_keys_or_rows()) {
      workspace_->throw_exceeded();
    }
  }
  std::string tag;
  append_command_tag(tag, statement.plan->command, row_count);
  session_.channel.send_command_complete(tag);
  monitor.begin_next_work();
  completed_statements_.push_back(
      {statements_[completed_statements_.size()], monitor.take_usage(), row_count});
}

std::uint64_t CompiledRequest::send_rows(Execution& execution) {
  ClientChannel& channel = session_.channel;
  const RowFormat format{portal_.statement->plan->columns, portal_.result_formats};
  std::uint64_t row_count = 0;
  for (execution.expect_full_read(); execution.next(); ++row_count) {
    channel.send_row(execution.get_row(), format, session_.environment.get_evaluation());
    if (channel.get_output_position() - channel.get_flushed_position() > max_output_size) {
      workspace_->throw_exceeded();
    }
  }
  return portal_.statement->plan->returns_rows ? row_count : execution.get_row_count();
}

}  // namespace quorate::sql
