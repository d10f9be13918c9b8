#include "sql/session/transaction_commands.h"

#include "sql/ddl/temporary_objects.h"
#include "sql/ddl/transient_routines.h"
#include "sql/parser/nodes.h"
#include "sql/session/audit/audit_events.h"
#include "sql/session/notifications/session_listener.h"
#include "sql/session/portals/cursor_commands.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/replay/session_row_replayer.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/report_transactions.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/statements/frame_runner.h"
#include "sql/table/access_counters.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

void finish_transaction(SessionState& session, bool is_committed) {
  if (session.transaction.is_active()) {
    count_access(nullptr, session.environment.get_context().database_oid,
                 is_committed ? AccessCounter::commits : AccessCounter::rollbacks);
  }
  if (session.online_change || session.effects.contains(Effect::schema_change) ||
      session.effects.contains(Effect::separate_commit) ||
      session.effects.contains(Effect::sequence_assignment)) [[unlikely]] {
    session.transaction.record_separate_commits();
  }
  session.audit_event_keys.clear();
  session.environment.get_schema().direct_draws.clear();
  // The rollback of an implicit transaction may precede its rerun.
  if (is_committed || session.transaction.is_in_block()) {
    release_described_catalog(session);
  }
  session.portals.finish_transaction(is_committed);
  session.transaction.finish_transaction(is_committed);
  if (session.listener) [[unlikely]] {
    session.listener->finish_transaction(is_committed);
  }
  if (session.feed) [[unlikely]] {
    session.feed->finish_transaction();
  }
  session.savepoints.clear();
  session.replay_log.clear_entries();
  session.online_change = nullptr;
  session.write_lock_timeout.reset();
  finalize_unnamed_types(session, is_committed);
}

void check_deferred_constraints(SessionState& session) try {
  const auto run_checks = [&session] { session.environment.get_schema().run_deferred_checks(); };
  if (session.transaction.find_attempt()->is_read_committed() ||
      session.environment.get_schema().has_deferred_triggers()) {
    run_with_snapshot(session, /*is_for_write=*/true, [&] {
      if (session.environment.get_schema().has_deferred_triggers()) {
        session.transaction.find_attempt()->record_effect(Effect::write);
      }
      run_checks();
    });
  } else {
    run_checks();
  }
} catch (const SqlError& error) {
  session.transaction.confirm_error(error);
  throw;
}

// A commit waits for the locks on its writes, so it obeys a routine that has made all of them.
std::optional<Duration> find_routine_lock_timeout(SessionState& session) {
  const Transaction* attempt = session.transaction.find_attempt();
  const auto& recorded = session.write_lock_timeout;
  return recorded && attempt != nullptr &&
                 recorded->write_count == attempt->get_write_position().write_count
             ? std::optional(recorded->timeout)
             : std::nullopt;
}

// Applies quorate.force_retry, so it may throw RetryRequest.
ReplayPolicy prepare_commit(const SessionState& session) {
  const RetryState state = session.get_retry_state();
  const ForcedRetry forced = session.environment.get_settings().forced_retry;
  constexpr RetryReason reason = RetryReason::forced_transaction_retry;
  if (forced == ForcedRetry::transaction && state.transaction_retry_count == 0 &&
      choose_recovery(reason, state) == Recovery::retry_transaction) [[unlikely]] {
    throw RetryRequest(reason, Recovery::retry_transaction);
  }
  const ReplayPolicy policy = choose_replay_policy(state);
  if (policy == ReplayPolicy::never || forced < ForcedRetry::replay) [[likely]] {
    return policy;
  }
  return forced == ForcedRetry::rounds ? ReplayPolicy::always_with_rounds
         : forced == ForcedRetry::rows ? ReplayPolicy::always_with_rows
                                       : ReplayPolicy::always;
}

std::string run_begin_command(SessionState& session, const PgQuery__TransactionStmt& command) {
  if (session.transaction.is_in_block()) {
    session.send_notice(
        {SqlState::active_sql_transaction, "there is already a transaction in progress"});
  }
  session.transaction.confirm_answers();
  apply_transaction_modes(session, QUORATE_NODES(command, options), "");
  session.transaction.begin_block();
  session.restart_point.discard_point();
  return command.kind == PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START ? "START TRANSACTION"
                                                                           : "BEGIN";
}

std::string run_end_command(SessionState& session, bool is_commit, bool is_chained) {
  SessionTransaction& transaction = session.transaction;
  if (is_chained) {
    require_block(session, is_commit ? "COMMIT AND CHAIN" : "ROLLBACK AND CHAIN");
  } else if (!transaction.is_in_block()) {
    session.send_notice(
        {SqlState::no_active_sql_transaction, "there is no transaction in progress"});
  }
  const std::shared_ptr<const Settings> settings = transaction.share_mode_settings();
  const bool commits = is_commit && transaction.get_status() != TransactionStatus::failed;
  if (commits) {
    commit_transaction(session);
  } else {
    if (!transaction.is_in_block()) {
      transaction.confirm_answers();
    }
    roll_back_transaction(session);
  }
  if (is_chained) {
    transaction.ensure_active(session.environment.get_evaluation().statement_time);
    transaction.begin_block();
    session.effects = {};
    session.restart_point.discard_point();
    copy_transaction_modes(session, *settings);
  }
  return commits ? "COMMIT" : "ROLLBACK";
}

}  // namespace

void commit_transaction(SessionState& session) {
  session.monitor.begin_commit();
  try {
    if (Transaction* attempt = session.transaction.find_attempt();
        attempt != nullptr && session.restart_point.is_attempt_linearizable()) {
      attempt->waive_certification();
    }
    // A cursor's functions see the writes of deferred triggers, and can defer further checks.
    do {
      if (session.environment.get_schema().has_deferred_checks()) {
        check_deferred_constraints(session);
      }
    } while (!session.portals.get_named_portals().empty() && materialize_holdable_cursors(session));
    if (StatementContext& context = session.environment.get_context();
        session.environment.has_temporary_schema() &&
        session.transaction.find_attempt() != nullptr &&
        session.transaction.find_attempt()->has_writes()) [[unlikely]] {
      if (has_commit_actions(context)) {
        run_with_snapshot(session, /*is_for_write=*/true, [&] { run_commit_actions(context); });
      }
      // No write may follow the omission, and an identifier's commit record would.
      if (!session.transaction.find_id()) {
        omit_transient_routines(*session.transaction.find_attempt(), context);
      }
    }
    if (!session.audit_event_keys.empty()) [[unlikely]] {
      stamp_audit_events(session);
    }
    if (session.listener) [[unlikely]] {
      session.listener->prepare_commit();
    }
    uncertify_report_source(session);
    const ScopedAssignment lock_timeout(session.monitor.lock_timeout_override,
                                        find_routine_lock_timeout(session));
    SessionRowReplayer row_replayer(session);
    if (const std::optional<std::string> replay_result = session.transaction.commit_attempt(
            {.replay_policy = prepare_commit(session),
             .command_encoder = &session.replay_log,
             .replay_timeout = session.monitor.get_remaining_time(),
             .row_replayer = &row_replayer})) {
      session.replay_log.replace_output(*replay_result);
    }
  } catch (...) {
    roll_back_transaction(session);
    throw;
  }
  finish_committed_transaction(session);
}

void finish_committed_transaction(SessionState& session) {
  session.restart_point.discard_point();
  finish_transaction(session, true);
  session.environment.get_schema().finish_commit();
}

void roll_back_transaction(SessionState& session) {
  finish_transaction(session, false);
}

void require_block(const SessionState& session, std::string_view command_name) {
  if (!session.transaction.is_in_block()) {
    throw_sql_error(SqlState::no_active_sql_transaction,
                    "{} can only be used in transaction blocks", command_name);
  }
}

std::string run_transaction_command(SessionState& session,
                                    const PgQuery__TransactionStmt& command) {
  switch (command.kind) {
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN:
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START:
      return run_begin_command(session, command);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT:
      return run_end_command(session, true, command.chain != 0);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK:
      return run_end_command(session, false, command.chain != 0);
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT:
      require_block(session, "SAVEPOINT");
      session.savepoints.create_savepoint(command.savepoint_name);
      return "SAVEPOINT";
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      require_block(session, "RELEASE SAVEPOINT");
      // SET TRANSACTION READ ONLY ends with its savepoint.
      if (const auto settings = session.savepoints.release_savepoint(command.savepoint_name);
          settings->is_read_only != session.environment.get_settings().is_read_only) {
        copy_transaction_modes(session, *settings);
      }
      return "RELEASE";
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO:
      require_block(session, "ROLLBACK TO SAVEPOINT");
      session.savepoints.roll_back_to(command.savepoint_name);
      session.transaction.begin_block();
      return "ROLLBACK";
    default:
      throw_unsupported("two-phase commit");
  }
}

}  // namespace quorate::sql
