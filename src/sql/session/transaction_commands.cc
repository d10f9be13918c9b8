#include "sql/session/transaction_commands.h"

#include "sql/parser/nodes.h"
#include "sql/session/setting_commands.h"
#include "sql/session/statement_types.h"

namespace quorate::sql {
namespace {

void finish_transaction(SessionState& session, bool is_committed) {
  // The rollback of an implicit transaction may precede its rerun.
  if (is_committed || session.transaction.is_in_block()) {
    release_described_catalog(session);
  }
  session.portals.finish_transaction(is_committed);
  session.transaction.finish_transaction(is_committed);
  session.replay_log.clear_entries();
  session.online_change = nullptr;
  finalize_unnamed_types(session, is_committed);
}

// After a conflict, an implicit transaction first restarts here, because the rejection serves as a
// barrier: if it now fails or writes nothing, as a resend does, it needs no second round trip.
// Later attempts alternate, because the sequencer may decline every replay.
ReplayPolicy choose_replay_policy(const SessionState& session) {
  if (!session.restart_point.can_restart()) {
    return session.environment.get_settings().replays_transactions
               ? ReplayPolicy::if_hot_or_conflicting
               : ReplayPolicy::never;
  }
  const int restart_count = session.restart_point.get_restart_count();
  return restart_count == 0       ? ReplayPolicy::if_hot
         : restart_count % 2 == 1 ? ReplayPolicy::always
                                  : ReplayPolicy::never;
}

std::string run_begin_command(SessionState& session, const PgQuery__TransactionStmt& command) {
  if (session.transaction.is_in_block()) {
    session.send_notice(
        {SqlState::active_sql_transaction, "there is already a transaction in progress"});
  }
  session.transaction.confirm_answers();
  apply_transaction_modes(session, QUORATE_NODES(command, options), "");
  session.transaction.begin_block();
  session.restart_point.forbid_restart();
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
    session.restart_point.forbid_restart();
    copy_transaction_modes(session, *settings);
  }
  return commits ? "COMMIT" : "ROLLBACK";
}

}  // namespace

void commit_transaction(SessionState& session) {
  try {
    if (Transaction* attempt = session.transaction.find_attempt();
        attempt != nullptr && session.restart_point.is_attempt_linearizable()) {
      attempt->waive_certification();
    }
    if (const std::optional<std::string> replay_result =
            session.transaction.commit_attempt({choose_replay_policy(session), &session.replay_log,
                                                session.monitor.get_remaining_time()})) {
      session.replay_log.replace_output(*replay_result);
    }
  } catch (...) {
    roll_back_transaction(session);
    throw;
  }
  session.restart_point.forbid_restart();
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
      session.transaction.create_savepoint(command.savepoint_name,
                                           session.portals.get_created_count());
      return "SAVEPOINT";
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE:
      require_block(session, "RELEASE SAVEPOINT");
      // SET TRANSACTION READ ONLY ends with its savepoint.
      if (const auto settings = session.transaction.release_savepoint(command.savepoint_name);
          settings->is_read_only != session.environment.get_settings().is_read_only) {
        copy_transaction_modes(session, *settings);
      }
      return "RELEASE";
    case PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO: {
      require_block(session, "ROLLBACK TO SAVEPOINT");
      const std::uint64_t portal_count =
          session.transaction.roll_back_to_savepoint(command.savepoint_name);
      session.portals.close_portals_if(
          [portal_count](const Portal& portal) { return portal.creation_index >= portal_count; });
      return "ROLLBACK";
    }
    default:
      throw_unsupported("two-phase commit");
  }
}

}  // namespace quorate::sql
