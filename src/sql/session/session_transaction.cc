#include "sql/session/session_transaction.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "sql/session/error_mapping.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// The retry of any further search certifies the rows that it rejects.
constexpr std::size_t max_search_count = 1024;

[[noreturn]] void throw_late_read_consistency() {
  throw SqlError(SqlState::active_sql_transaction,
                 "quorate.read_consistency must be set before the transaction's first query");
}

}  // namespace

void SessionTransaction::begin_rerun(SequenceNumber barrier_sequence_number) {
  rerun_barrier_ = barrier_sequence_number;
  EvaluationContext& evaluation = environment_.get_evaluation();
  evaluation.statement_time = SystemClock().get_wall_time();
  ensure_active(evaluation.statement_time);
}

void SessionTransaction::fail_block(const TransactionSettings::Checkpoint* savepoint) {
  status_ = TransactionStatus::failed;
  if (savepoint != nullptr) {
    settings_.roll_back_to(*savepoint);
    return;
  }
  failed_settings_ = share_mode_settings();
  discard_attempt();
  id_.reset();
  settings_.finish_transaction(/*is_committed=*/false);
}

void SessionTransaction::finish_transaction(bool is_committed) {
  discard_attempt();
  if (is_committed || is_in_block()) {
    id_.reset();
  }
  settings_.finish_transaction(is_committed);
  failed_settings_ = nullptr;
  attempt_error_ = nullptr;
  rerun_barrier_.reset();
  status_ = TransactionStatus::idle;
  is_active_ = false;
}

std::uint64_t SessionTransaction::assign_id() {
  if (!id_) {
    id_ = std::make_unique<ActiveTransactionId>(*environment_.get_engine().transaction_ids,
                                                *environment_.get_context().transaction, client_);
  }
  return id_->get_id().value;
}

Transaction SessionTransaction::take_snapshot(SnapshotRequest request,
                                              std::optional<AttemptKind> attempt_kind) {
  const Settings& settings = environment_.get_settings();
  request.is_linearizable = request.is_linearizable || rerun_barrier_;
  const SequenceNumber min_sequence_number =
      settings.min_position != 0 ? wait_for_min_position(request.is_for_write) : SequenceNumber();
  Transaction snapshot = environment_.get_engine().transaction_manager.begin(
      {.isolation_level = settings.get_isolation_level(),
       .is_linearizable = request.is_linearizable,
       .barrier_sequence_number = rerun_barrier_.value_or(SequenceNumber()),
       .allows_stale_reads = settings.allows_stale_reads && !request.is_linearizable,
       .starts_with_write = request.is_for_write,
       .client = &client_,
       .session_locks = attempt_kind ? &locks_ : nullptr,
       .attempt_kind = attempt_kind.value_or(AttemptKind::first),
       .is_replayable =
           is_in_block() ? settings.replays_transactions : settings.retries_implicit_transactions,
       .local_replayer = settings.replays_transactions && !environment_.has_temporary_schema()
                             ? &replayer_
                             : nullptr,
       .confirmation_scope = is_in_block() && settings.replays_transactions
                                 ? ConfirmationScope::last_command
                                 : ConfirmationScope::transaction,
       .imported_snapshot = imported_snapshot_});
  // The node may have discarded its data since the wait.
  if (min_sequence_number && imported_snapshot_ == nullptr &&
      snapshot.get_snapshot_sequence_number() < min_sequence_number) [[unlikely]] {
    throw NotSyncedError();
  }
  if (unconfirmed_login_) [[unlikely]] {
    check_login(snapshot);
  }
  if (rerun_barrier_) {
    rerun_barrier_ = snapshot.get_snapshot_sequence_number();
  }
  return snapshot;
}

SequenceNumber SessionTransaction::wait_for_min_position(bool is_for_write) {
  if (const ClientPosition position{environment_.get_settings().min_position};
      position != reached_position_) {
    reached_sequence_number_ = environment_.get_engine().transaction_manager.wait_for_position(
        position, {.starts_with_write = is_for_write, .client = &client_});
    reached_position_ = position;
  }
  return reached_sequence_number_;
}

void SessionTransaction::refresh_for_min_position(bool is_for_write) {
  const SequenceNumber min_sequence_number = wait_for_min_position(is_for_write);
  if (attempt_->get_snapshot_sequence_number() < min_sequence_number &&
      (imported_snapshot_ != nullptr || !attempt_->refresh_snapshot() ||
       attempt_->get_snapshot_sequence_number() < min_sequence_number)) {
    throw SqlError(SqlState::active_sql_transaction,
                   "the transaction's snapshot precedes quorate.min_sequence_number, and a cursor, "
                   "an export or an import has fixed it")
        .with_hint("Set quorate.min_sequence_number before the transaction's first query.");
  }
}

void SessionTransaction::record_attempt_snapshot() {
  last_sequence_number_ = std::max(last_sequence_number_, attempt_->get_snapshot_sequence_number());
}

SequenceNumber SessionTransaction::get_last_sequence_number() {
  if (std::exchange(has_separate_commits_, false)) {
    last_sequence_number_ =
        std::max(last_sequence_number_,
                 environment_.get_engine().transaction_manager.get_applied_sequence_number());
  }
  if (attempt_) {
    record_attempt_snapshot();
  }
  return last_sequence_number_;
}

void SessionTransaction::check_login(Transaction& snapshot) {
  Engine::State& engine = environment_.get_engine();
  const std::shared_ptr<const Catalog> catalog = engine.schema_service.get_catalog(snapshot);
  if (!unconfirmed_login_->are_accepted_by(catalog->find_role(unconfirmed_login_->role_oid))) {
    engine.sessions.terminate_session(client_.get_process_id());
    throw SqlError(SqlState::invalid_authorization_specification,
                   "the session logged in on a node without a quorum, with a role or password that "
                   "has been revoked");
  }
}

void SessionTransaction::confirm_login(bool is_for_write) {
  if (!unconfirmed_login_) {
    return;
  }
  try {
    Transaction snapshot = environment_.get_engine().transaction_manager.begin(
        {.is_linearizable = true, .starts_with_write = is_for_write, .client = &client_});
    check_login(snapshot);
    unconfirmed_login_.reset();
  } catch (const NotSyncedError&) {
    if (is_for_write) {
      throw;
    }
  }
}

void SessionTransaction::open_attempt(SnapshotRequest request) {
  if (attempt_error_) {
    std::rethrow_exception(attempt_error_);
  }
  confirm_login(request.is_for_write);
  request.is_linearizable =
      request.is_linearizable || rerun_barrier_ || environment_.get_settings().is_linearizable;
  if (attempt_ && request.is_linearizable && !is_snapshot_linearizable_) {
    if (has_run_query) {
      throw_late_read_consistency();
    }
    if (!has_used_snapshot) {
      discard_attempt();
    }
  }
  bool needs_attempt = !attempt_;
  if (attempt_ && !has_run_query) {
    attempt_->set_isolation_level(environment_.get_settings().get_isolation_level());
    needs_attempt = has_used_snapshot && !request.has_view && !refresh_for_first_query(request);
  }
  if (needs_attempt) {
    begin_attempt(request);
  }
  StatementContext& context = environment_.get_context();
  context.is_in_block = is_in_block();
  context.is_read_only = is_read_only();
  context.is_retried_search = context.certifies_skipping_search = false;
  const Settings& settings = environment_.get_settings();
  context.is_snapshot_current = is_snapshot_linearizable_ && !is_in_block();
  if (settings.get_isolation_level() != IsolationLevel::serializable) {
    const bool locks_writes = is_in_block() && !settings.replays_transactions;
    attempt_->enable_write_locks(locks_writes);
    if (request.searches_rows && !context.is_snapshot_current &&
        !(locks_writes && attempt_->is_read_committed())) {
      context.is_snapshot_current = attempt_->refresh_after_lost_search();
    }
  }
  attach_attempt(request);
}

void SessionTransaction::attach_direct_transaction(Transaction& transaction) {
  StatementContext& context = environment_.get_context();
  context.is_read_only = is_read_only();
  context.is_in_block = context.is_snapshot_current = context.needs_read_validation = false;
  context.is_retried_search = context.certifies_skipping_search = false;
  environment_.attach_transaction(transaction);
}

void SessionTransaction::replace_attempt(const std::shared_ptr<const Snapshot>& snapshot) {
  discard_attempt();
  const ScopedAssignment imported(imported_snapshot_, snapshot ? &snapshot : nullptr);
  open_attempt({.is_linearizable = !snapshot});
}

bool SessionTransaction::refresh_for_first_query(SnapshotRequest request) {
  // Waits for a barrier if necessary, and throws if the node's state refuses a new snapshot.
  std::ignore = take_snapshot(request);
  is_refresh_due_ = false;
  try {
    if (attempt_->refresh_snapshot()) {
      is_snapshot_linearizable_ = request.is_linearizable;
    } else if (request.is_linearizable && !is_snapshot_linearizable_) {
      throw_late_read_consistency();
    }
  } catch (const ConflictError&) {
    // A schema object has changed. Another attempt would not have the locks.
    if (attempt_->get_locks().get_request_count() > 0) {
      throw;
    }
    return false;
  }
  return true;
}

void SessionTransaction::begin_attempt(SnapshotRequest request) {
  const bool may_client_retry =
      !is_read_only() &&
      (is_in_block() ||
       (request.is_for_write && !environment_.get_settings().retries_implicit_transactions));
  Transaction attempt = take_snapshot(request, may_client_retry ? AttemptKind::client_retriable
                                               : rerun_barrier_ ? AttemptKind::server_rerun
                                                                : AttemptKind::first);
  // Not discard_attempt(), which would undo SET CONSTRAINTS.
  if (attempt_) {
    environment_.detach_transaction();
  }
  attempt_.emplace(std::move(attempt));
  deferred_conflict_ = nullptr;
  is_snapshot_linearizable_ = request.is_linearizable;
  is_refresh_due_ = follows_separate_commit_ = false;
  if (!searches_.empty()) {
    searches_ = {};
  }
  has_write_statement_ = environment_.get_context().needs_read_validation = false;
  has_only_created_table = false;
  environment_.get_context().write_targets = {};
}

void SessionTransaction::run_with_attempt_catalog(SnapshotRequest request,
                                                  absl::FunctionRef<void()> action) {
  try {
    attach_attempt(request);
  } catch (const ConflictError&) {
    if (!is_in_block()) {
      throw;
    }
    deferred_conflict_ = std::current_exception();
    environment_.attach_transaction(*attempt_);
  }
  try {
    action();
  } catch (const SqlError&) {
    throw_deferred_conflict();
    throw;
  }
}

void SessionTransaction::throw_deferred_conflict() {
  if (deferred_conflict_) [[unlikely]] {
    std::rethrow_exception(std::exchange(deferred_conflict_, nullptr));
  }
}

void SessionTransaction::attach_attempt(SnapshotRequest request) {
  if (!request.has_view) {
    throw_deferred_conflict();
  }
  has_write_statement_ |= request.is_for_write;
  is_error_confirmed_ = false;
  if (std::exchange(is_refresh_due_, false) && !request.has_view && attempt_->is_read_committed()) {
    std::ignore = take_snapshot(request);
    std::ignore = attempt_->refresh_snapshot();
  }
  if (follows_separate_commit_ && !request.has_view && !attempt_->is_in_statement()) [[unlikely]] {
    follows_separate_commit_ = false;
    try {
      std::ignore = attempt_->refresh_snapshot();
    } catch (const ConflictError&) {  // NOLINT(bugprone-empty-catch)
      // The attempt keeps its snapshot.
    }
  }
  if (!request.has_view && environment_.get_settings().min_position != 0 &&
      !attempt_->is_in_statement()) [[unlikely]] {
    refresh_for_min_position(request.is_for_write);
  }
  // At READ COMMITTED, a view keeps its snapshot, but the routines that it calls take later ones.
  if (!request.has_view || attempt_->is_read_committed()) {
    attempt_->refresh_after_grants(request.is_for_write);
  }
  if (!request.has_view) {
    if (environment_.get_settings().forced_retry == ForcedRetry::refresh) [[unlikely]] {
      std::ignore = attempt_->refresh_snapshot();
    }
  }
  environment_.attach_transaction(*attempt_);
}

void SessionTransaction::record_search(std::uint64_t fingerprint) {
  if (searches_.size() < max_search_count) {
    searches_.insert(fingerprint);
  }
  environment_.get_context().is_retried_search = lost_searches_.contains(fingerprint);
}

void SessionTransaction::confirm_error(const SqlError& error) {
  if (attempt_ && (has_write_statement_ || attempt_->requires_certification()) &&
      may_depend_on_snapshot(error) && !std::exchange(is_error_confirmed_, true)) {
    environment_.get_context().needs_read_validation = true;
    confirm_answers();
  }
}

void SessionTransaction::confirm_answers() {
  StatementContext& context = environment_.get_context();
  if (attempt_ && std::exchange(context.needs_read_validation, false) &&
      !context.are_reads_current()) {
    attempt_->validate_reads(ReadScope::certified);
  }
}

CommitResult SessionTransaction::commit_with_record(CommitOptions options) {
  // A replay may write where the first execution has not, and has only the retained rows.
  options.replay_policy = ReplayPolicy::never;
  if (attempt_->has_writes()) {
    write_commit_record(*attempt_, id_->get_id());
    return attempt_->commit(options);
  }
  // As a write of the attempt, the record would make the commit certify a read-only transaction.
  CommitResult result = attempt_->commit(options);
  commit_record_separately(environment_.get_engine().transaction_manager, client_, id_->get_id());
  return result;
}

std::optional<std::string> SessionTransaction::commit_attempt(const CommitOptions& options) {
  if (attempt_error_) {
    std::rethrow_exception(attempt_error_);
  }
  if (!attempt_ && (id_ || (is_in_block() && locks_.has_advisory_locks()))) {
    open_attempt({});
  }
  if (!attempt_) {
    return std::nullopt;
  }
  if (attempt_->requires_certification() || attempt_->has_writes()) {
    confirm_login(/*is_for_write=*/true);
  }
  CommitResult result = id_ ? commit_with_record(options) : attempt_->commit(options);
  record_attempt_snapshot();
  record_commit(result.sequence_number);
  if (has_write_statement_) {
    searches_ = lost_searches_ = {};
  }
  environment_.detach_transaction();
  attempt_.reset();
  has_used_snapshot = has_run_query = false;
  return std::move(result.replay_result);
}

void SessionTransaction::discard_attempt() {
  if (attempt_) {
    record_attempt_snapshot();
    environment_.get_schema().finish_rollback();
    environment_.detach_transaction();
    attempt_.reset();
  }
  has_used_snapshot = has_run_query = false;
}

void SessionTransaction::confirm_releases() {
  if (!is_active_) {
    id_.reset();
  }
  if (locks_.take_unconfirmed_release()) {
    environment_.get_engine().transaction_manager.wait_for_submissions(&client_);
  }
  if (!attempt_) {
    environment_.get_schema().run_cleanup_tasks();
  }
}

void SessionTransaction::invalidate_attempt(std::exception_ptr error) {
  discard_attempt();
  attempt_error_ = std::move(error);
}

void SessionTransaction::change_settings(bool is_local, absl::FunctionRef<void(Settings&)> change) {
  if (attempt_) {
    attempt_->record_effect(Effect::setting_change);
  }
  settings_.change_settings(is_local, change);
}

}  // namespace quorate::sql
