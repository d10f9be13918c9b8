#include "sql/session/statements/frame_runner.h"

#include <exception>
#include <optional>
#include <tuple>

#include <absl/cleanup/cleanup.h>

#include "sql/parser/nodes.h"
#include "sql/planner/plan_body.h"
#include "sql/session/error_mapping.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/statements/point_writes.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// A speculative run holds back this much output, so that it can run again.
constexpr std::size_t max_held_output_size = std::size_t{4} << 20U;

// Whether a newer catalog could make the statement succeed.
bool is_schema_error(const SqlError& error) {
  return (get_error_class(error) == "42" && error.sqlstate != SqlState::syntax_error) ||
         error.sqlstate == SqlState::invalid_schema_name ||
         error.sqlstate == SqlState::dependent_objects_still_exist || error.routine == "enum_in";
}

// A node that cannot take a linearizable snapshot still reports `schema_error` to a read.
void take_current_snapshot(bool is_for_write, const std::exception_ptr& schema_error,
                           absl::FunctionRef<void(SnapshotRequest)> take_snapshot) {
  try {
    take_snapshot({.is_for_write = is_for_write, .is_linearizable = true});
  } catch (const TransactionError&) {
    if (is_for_write) {
      throw;
    }
    std::rethrow_exception(schema_error);
  }
}

// Only a point write may run before the block's predecessors are stable, and only an insertion
// before the parents of its pending inserts are locked. `statement` may be null.
void resolve_pending_writes(SessionState& session, const CompiledStatement* statement) {
  Transaction* attempt = session.transaction.find_attempt();
  if (attempt == nullptr || !attempt->get_locks().has_pending_writes() ||
      attempt->is_in_statement()) [[likely]] {
    return;
  }
  TransactionLocks& locks = attempt->get_locks();
  const PointWriteKind kind =
      statement != nullptr ? classify_point_write(*statement) : PointWriteKind::none;
  if (kind == PointWriteKind::none) {
    locks.get_transfers().resolve_updates();
  }
  if (kind != PointWriteKind::insertion) {
    locks.resolve_pending_parents();
  }
}

// Construct it after SessionTransaction::open_attempt().
class FrameRunner final : public RetryController {
 public:
  // `portal` may be null.
  FrameRunner(SessionState& session, bool is_for_write, Portal* portal)
      : session_(session),
        transaction_(session.transaction),
        portal_(portal),
        is_for_write_(is_for_write),
        began_at_read_committed_(get_attempt().is_read_committed()),
        is_portal_resumed_(portal != nullptr && portal->has_produced_rows()),
        has_earlier_view_(portal != nullptr && portal->view),
        was_snapshot_used_(transaction_.has_used_snapshot),
        can_replace_snapshot_(!transaction_.has_run_query &&
                              !transaction_.is_snapshot_linearizable()),
        output_position_(session.channel.get_output_position()),
        subtransaction_(session),
        variables_(session.environment.get_evaluation().variables) {}

  void run_action(absl::FunctionRef<void()> action) {
    while (const std::optional<RetryReason> reason = try_action(action)) {
      const bool starts_final_run = leads_to_final_run(*reason);
      if (starts_final_run && run_ == StatementRun::speculative) {
        get_attempt().get_locks().record_expected_keys();
      }
      discard_run();
      prepare_retry(*reason, starts_final_run);
    }
    if (retry_count_ > 0 || run_ == StatementRun::final) {
      get_attempt().get_locks().release_unused_locks();
      get_attempt().get_locks().finish_statement();
    }
  }

  void run_opening(absl::FunctionRef<void()> action) {
    is_opening_ = true;
    run_action(action);
  }

  void run_planning(absl::FunctionRef<void()> action) {
    is_planning_ = true;
    run_action(action);
  }

  [[nodiscard]] RetryState get_retry_state(RetryReason reason) const override {
    RetryState state = session_.get_retry_state();
    state.statement_retry_count = retry_count_;
    state.is_final_run = requires_final_run_;
    state.is_statement_output_buffered = is_output_buffered(output_position_);
    // A view that gives only an error may be replaced unnoticed.
    if (is_portal_resumed_ || (reason != RetryReason::schema_error && is_view_observable())) {
      state.statement_effects = {Effect::portal_resumption};
    }
    return state;
  }

 private:
  [[nodiscard]] Transaction& get_attempt() const { return *transaction_.find_attempt(); }
  [[nodiscard]] bool is_utility() const {
    return portal_ != nullptr && portal_->statement->kind == StatementKind::utility;
  }
  [[nodiscard]] bool is_output_buffered(std::uint64_t position) const {
    return position >= session_.channel.get_flushed_position();
  }
  [[nodiscard]] bool follows_other_statement() const {
    return has_earlier_view_ && session_.statement_count > portal_->view_statement_count + 1;
  }
  // Whether the client could tell the portal's view from a new one.
  [[nodiscard]] bool is_view_observable() const {
    return has_earlier_view_ && (portal_->is_cursor || follows_other_statement() ||
                                 !is_output_buffered(portal_->view_output_position));
  }

  [[nodiscard]] bool is_fetch() const { return is_portal_resumed_ || is_view_observable(); }

  // Returns the reason for a retry, or nullopt after success.
  std::optional<RetryReason> try_action(absl::FunctionRef<void()> action) {
    try {
      run_frame(action);
      return std::nullopt;
    } catch (const RetryRequest& request) {
      if (request.recovery != Recovery::retry_statement) {
        throw;
      }
      return request.reason;
    } catch (const ConflictError&) {
      // After ROLLBACK TO, the stale reads of this statement would otherwise fail the commit.
      RetryState state = get_retry_state(RetryReason::conflict);
      state.statement_effects |= effects_;
      if (session_.savepoints.find_innermost() != nullptr && can_discard_statement(state)) {
        discard_run();
      }
      throw;
    }
  }

  [[nodiscard]] bool leads_to_final_run(RetryReason reason) const {
    const Transaction& attempt = get_attempt();
    if (run_ != StatementRun::speculative) {
      return run_ == StatementRun::final && attempt.is_read_committed();
    }
    // Without write locks, these three only need a later snapshot.
    return attempt.are_write_locks_enabled() ||
           (reason != RetryReason::schema_error && reason != RetryReason::implicit_lock &&
            reason != RetryReason::long_statement);
  }

  // A query has nothing to speculate on, and a fetch cannot run again.
  [[nodiscard]] StatementRun choose_run() const {
    if (!get_attempt().is_read_committed()) {
      return StatementRun::optimistic;
    }
    return requires_final_run_ || !is_for_write_ || is_fetch() ? StatementRun::final
                                                               : StatementRun::speculative;
  }

  [[nodiscard]] bool may_flush_output(std::size_t byte_count) const {
    Transaction& attempt = get_attempt();
    if (!attempt.is_speculating()) {
      return true;
    }
    if (byte_count >= max_held_output_size) {
      attempt.request_retry(RetryReason::abandoned_speculation);
    }
    return byte_count >= max_held_output_size;
  }

  void run_frame(absl::FunctionRef<void()> action) {
    session_.statement_retry_count = retry_count_;
    StatementContext& context = session_.environment.get_context();
    context.has_empty_skipping_search = false;
    if (context.is_in_block) {
      get_attempt().set_receive_count(session_.channel.get_receive_count());
    }
    const ScopedAssignment can_refresh(context.can_refresh_snapshot, began_at_read_committed_);
    const ScopedAssignment can_replace_catalog(context.can_replace_catalog,
                                               portal_ != nullptr && !is_utility());
    const auto check_flush = [this](std::size_t byte_count) {
      return may_flush_output(byte_count);
    };
    const absl::FunctionRef<bool(std::size_t)> flush_check = check_flush;
    const ScopedAssignment may_flush(session_.channel.may_flush,
                                     began_at_read_committed_ ? &flush_check : nullptr);
    if (began_at_read_committed_ && is_fetch()) [[unlikely]] {
      prepare_fetch();
    }
    const StatementFrame frame(get_attempt(), open_view(), this);
    const absl::Cleanup record_effects = [&] {
      effects_ = frame.get_effects();
      session_.effects |= effects_;
      if (began_at_read_committed_) {
        run_ = get_attempt().get_statement_run();
      }
    };
    if (began_at_read_committed_) [[unlikely]] {
      begin_read_committed_run();
    }
    if (follows_other_statement()) {
      get_attempt().record_effect(Effect::outdated_view);
    }
    const bool runs_writing_routine = portal_ != nullptr && is_for_write_ && !is_opening_ &&
                                      portal_->statement->calls_writing_routine;
    try {
      runs_writing_routine ? run_as_write(session_, action) : action();
    } catch (const SqlError& error) {
      handle_error(error);
      throw;
    }
    validate_routine_reads();
    if (const EffectSet effects = frame.get_effects();
        effects.contains(Effect::routine_call) &&
        (effects.contains(Effect::write) || effects.contains(Effect::lock_grant))) [[unlikely]] {
      // The statements of routines leave this to their caller.
      context.confirm_statement();
    }
    force_recovery();
    if (get_attempt().is_read_committed()) [[unlikely]] {
      finish_read_committed_run();
    }
  }

  void begin_read_committed_run() {
    session_.routine_snapshots.begin_run();
    const StatementRun run = choose_run();
    get_attempt().begin_run(run);
    if (run == StatementRun::speculative && !is_planning_ && !is_opening_ &&
        session_.environment.get_settings().forced_retry == ForcedRetry::final_run) {
      get_attempt().request_retry(RetryReason::forced_statement_retry);
    }
  }

  // The portal's view is older than the command, unlike those of its volatile routines.
  void prepare_fetch() {
    const std::shared_ptr<const Plan>& plan = portal_->statement->plan;
    if (plan == nullptr || !plan->body->calls_routine) {
      return;
    }
    // A refresh must not change what the running plan uses.
    session_.environment.get_context().catalog->repeat_reads(plan->body->catalog_reads);
    if (portal_->statement->calls_writing_routine && !session_.transaction.is_read_only()) {
      get_attempt().enable_write_locks(true);
      get_attempt().wait_for_barrier();
      session_.environment.get_context().is_snapshot_current = true;
    }
  }

  void validate_routine_reads() {
    // Later runs are left to the commit, whose conflicts lead to implicit locks.
    constexpr int max_retry_count = 2;
    Transaction& attempt = get_attempt();
    // A retry of the whole transaction would queue for its locks again.
    if (attempt.has_reads_after_grant() &&
        (began_at_read_committed_ || session_.restart_point.is_attempt_linearizable()) &&
        !session_.transaction.is_in_block() && session_.statement_count == 1 &&
        retry_count_ < max_retry_count && attempt.has_stale_reads()) [[unlikely]] {
      attempt.request_retry(RetryReason::changed_rows);
    }
  }

  void finish_read_committed_run() {
    if (portal_ != nullptr && portal_->view) {
      // A writing plan has confirmed itself before its first row.
      get_attempt().lock_statement_writes(StatementValidation::none);
    } else {
      session_.environment.get_context().confirm_statement();
    }
    if ((is_planning_ || !is_for_write_) &&
        !get_attempt().get_statement_effects().contains(Effect::write)) {
      get_attempt().forget_schema_reads(subtransaction_.get_savepoint());
    }
  }

  const ReadView* open_view() {
    if (portal_ == nullptr || is_utility()) {
      return nullptr;
    }
    if (!portal_->view) {
      Transaction& attempt = get_attempt();
      portal_->view.emplace(attempt, portal_->write_position.value_or(attempt.get_write_position()),
                            portal_->is_named);
      portal_->view_output_position = output_position_;
      portal_->view_statement_count = session_.statement_count;
    }
    return &*portal_->view;
  }

  void handle_error(const SqlError& error) {
    Transaction& attempt = get_attempt();
    StatementContext& context = session_.environment.get_context();
    const bool can_take_snapshot =
        can_replace_snapshot_ ||
        (attempt.is_read_committed() && !context.is_snapshot_current && !is_view_observable());
    if (can_take_snapshot && !schema_error_ && is_schema_error(error)) {
      schema_error_ = std::current_exception();
      attempt.request_retry(RetryReason::schema_error);
    }
    if (!may_depend_on_snapshot(error)) {
      return;
    }
    force_recovery();
    validate_routine_reads();
    if (attempt.is_read_committed() && attempt.get_statement_run() == StatementRun::final &&
        context.is_snapshot_current) {
      return;
    }
    if (attempt.is_read_committed() &&
        (is_for_write_ || attempt.get_statement_effects().contains(Effect::write) ||
         attempt.get_statement_effects().contains(Effect::lock_grant) ||
         (is_utility() && attempt.has_writes()))) {
      context.needs_read_validation = true;
      context.confirm_statement();
      // The connection would otherwise validate the error again.
      context.is_snapshot_current = true;
    } else if (portal_ != nullptr) {
      transaction_.confirm_error(error);
    }
  }

  void force_recovery() {
    const ForcedRetry forced = session_.environment.get_settings().forced_retry;
    if (forced == ForcedRetry::statement && retry_count_ == 0) [[unlikely]] {
      get_attempt().request_retry(RetryReason::forced_statement_retry);
    } else if (forced == ForcedRetry::validation) [[unlikely]] {
      get_attempt().validate_reads(ReadScope::all);
    }
  }

  void discard_run() {
    if (portal_ != nullptr) {
      portal_->rewind();
      has_earlier_view_ = false;
    }
    subtransaction_.discard_work(session_);
    session_.environment.get_evaluation().variables = variables_;
    session_.channel.retract_output(output_position_);
  }

  void prepare_retry(RetryReason reason, bool starts_final_run) {
    ++retry_count_;
    requires_final_run_ = starts_final_run;
    session_.monitor.record_retry();
    session_.environment.get_shard().statement_retry_count.fetch_add(1, std::memory_order_relaxed);
    get_attempt().get_locks().throw_if_lock_lost();
    if (reason == RetryReason::schema_error) {
      take_current_catalog();
    } else {
      refresh_snapshot(reason);
    }
    if (starts_final_run) {
      session_.environment.get_context().is_snapshot_current = true;
      // A replay has one snapshot.
      session_.effects |= is_for_write_ ? EffectSet{Effect::origin_dependency} : EffectSet();
    }
  }

  void refresh_snapshot(RetryReason reason) {
    StatementEnvironment& environment = session_.environment;
    StatementContext& context = environment.get_context();
    if (requires_final_run_) {
      get_attempt().refresh_for_final_run();
    }
    context.is_snapshot_current |= requires_final_run_ || get_attempt().refresh_for_retry(reason);
    context.certifies_skipping_search |=
        reason == RetryReason::uncertified_search && !context.is_snapshot_current;
    environment.attach_transaction(get_attempt());
    if (portal_ != nullptr && is_for_write_ && get_attempt().is_read_committed()) {
      require_unchanged_types(session_, portal_->statement);
    }
  }

  void take_current_catalog() {
    if (!can_replace_snapshot_) {
      take_current_snapshot(is_for_write_, schema_error_, [this](SnapshotRequest) {
        refresh_snapshot(RetryReason::schema_error);
      });
      return;
    }
    get_attempt().get_locks().finish_statement();
    transaction_.has_used_snapshot = was_snapshot_used_;
    transaction_.has_run_query = false;
    take_current_snapshot(is_for_write_, schema_error_,
                          [this](SnapshotRequest request) { transaction_.open_attempt(request); });
    // The attempt may be another one.
    subtransaction_ = Subtransaction(session_);
  }

  SessionState& session_;
  SessionTransaction& transaction_;
  Portal* portal_;
  bool is_for_write_;
  bool began_at_read_committed_;
  bool is_planning_ = false;
  bool is_opening_ = false;
  bool is_portal_resumed_;
  // An earlier message has created the portal's view.
  bool has_earlier_view_;
  bool was_snapshot_used_;
  // No query has used the snapshot, which may lag.
  bool can_replace_snapshot_;
  int retry_count_ = 0;
  bool requires_final_run_ = false;
  // Both are of the last run.
  StatementRun run_ = StatementRun::optimistic;
  EffectSet effects_;
  std::uint64_t output_position_;
  Subtransaction subtransaction_;
  SessionVariables variables_;
  std::exception_ptr schema_error_;
};

}  // namespace

void run_with_catalog(SessionState& session, SnapshotRequest request,
                      absl::FunctionRef<void()> action) {
  StatementEnvironment& environment = session.environment;
  if (const Transaction* attempt = session.transaction.find_query_attempt()) {
    if (attempt->is_read_committed() && !attempt->is_in_statement()) {
      session.transaction.open_attempt({.is_for_write = request.is_for_write});
      plan_in_frame(session, request.is_for_write, action);
    } else {
      session.transaction.run_with_attempt_catalog(request, action);
    }
    return;
  }
  Transaction snapshot = session.transaction.take_snapshot(request);
  const absl::Cleanup detach = [&session] {
    session.environment.get_context().transaction = session.transaction.find_attempt();
  };
  try {
    environment.attach_transaction(snapshot);
    action();
  } catch (const SqlError& error) {
    if (request.is_linearizable || !may_depend_on_snapshot(error)) {
      throw;
    }
    take_current_snapshot(
        request.is_for_write, std::current_exception(),
        [&](SnapshotRequest current) { snapshot = session.transaction.take_snapshot(current); });
    environment.attach_transaction(snapshot);
    action();
  }
}

void run_with_snapshot(SessionState& session, bool is_for_write, absl::FunctionRef<void()> action) {
  resolve_pending_writes(session, nullptr);
  session.transaction.open_attempt({.is_for_write = is_for_write});
  FrameRunner(session, is_for_write, nullptr).run_action(action);
}

void plan_in_frame(SessionState& session, bool is_for_write, absl::FunctionRef<void()> action) {
  FrameRunner(session, is_for_write, nullptr).run_planning(action);
}

void run_as_write(SessionState& session, absl::FunctionRef<void()> action) {
  StatementContext& context = session.environment.get_context();
  const WritePosition start = context.transaction->get_write_position();
  context.transaction->record_effect(Effect::write);
  action();
  if (context.transaction->get_write_position().write_count == start.write_count) {
    if (!context.is_in_block && !context.transaction->is_read_committed()) {
      context.transaction->require_certification();
    }
    context.needs_read_validation = true;
    context.confirm_statement();
  }
}

namespace {

void run_portal_frame(SessionState& session, Portal& portal, bool is_opening,
                      absl::FunctionRef<void()> action) {
  const CompiledStatement& statement = *portal.statement;
  const bool is_for_write = (statement.is_writing || (statement.calls_writing_routine &&
                                                      !session.transaction.is_read_only())) &&
                            !portal.has_produced_rows();
  portal.has_failed = true;
  resolve_pending_writes(session, &statement);
  session.transaction.open_attempt(
      {.is_for_write = is_for_write,
       .has_view = portal.view && portal.view->is_valid(),
       .searches_rows = is_for_write && statement.kind == StatementKind::query &&
                        statement.plan->command != CommandKind::insert});
  // A transaction can replace its attempt until its first query runs.
  if (portal.view && !portal.view->is_valid()) [[unlikely]] {
    portal.rewind();
  }
  const bool is_first_run = !portal.has_produced_rows();
  FrameRunner runner(session, is_for_write, &portal);
  is_opening ? runner.run_opening(action) : runner.run_action(action);
  if (is_first_run) {
    portal.record_locks(*session.transaction.find_attempt());
  }
  portal.record_visible_types(session.environment.get_context());
  portal.has_failed = false;
  if (!portal.execution || !portal.streams_table_rows()) {
    portal.view.reset();
  }
}

}  // namespace

void run_in_portal(SessionState& session, Portal& portal, absl::FunctionRef<void()> action) {
  run_portal_frame(session, portal, /*is_opening=*/false, action);
}

void open_in_portal(SessionState& session, Portal& portal, absl::FunctionRef<void()> action) {
  run_portal_frame(session, portal, /*is_opening=*/true, action);
}

}  // namespace quorate::sql
