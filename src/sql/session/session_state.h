#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "sql/session/monitoring/statement_monitor.h"
#include "sql/session/portals/portal.h"
#include "sql/session/prepared/described_catalog.h"
#include "sql/session/prepared/prepared_statements.h"
#include "sql/session/replay/replay_log.h"
#include "sql/session/replay/session_replayer.h"
#include "sql/session/restart_point.h"
#include "sql/session/routines/routine_snapshots.h"
#include "sql/session/session.h"
#include "sql/session/session_transaction.h"
#include "sql/session/statements/statement_environment.h"
#include "sql/session/subtransaction.h"
#include "transaction/commit/detached_commit.h"

namespace quorate::sql {

class SessionListener;
struct FeedSession;

// The parts of a session. It is a service of its EvaluationContext.
struct Session::State {
  State(Engine::State& engine, ClientChannel& client_channel);

  // Starts timing a message or statement, and an implicit transaction if none is active. First
  // completes `online_change`, which is then not alone. A later statement of a Query message passes
  // that message's statement_time.
  void begin_work(std::optional<WallTime> statement_time = std::nullopt);
  // Sends a WARNING for SQLSTATE classes 01 and 25, otherwise a NOTICE, if the settings allow.
  void send_notice(const SqlError& notice);
  void send_command_complete(std::string_view tag);
  // Makes an error take the place of the last CommandComplete, if that ends the buffered output.
  void retract_command_complete();
  // Nullopt removes the statement.
  void replace_prepared_statement(std::string_view name,
                                  std::optional<PreparedStatement> statement);
  // Adds to the effects of the transaction and its active frames. Call it before the effect.
  void record_effect(Effect effect);
  // Omits the running statement.
  [[nodiscard]] RetryState get_retry_state() const;
  // See Session.
  [[nodiscard]] bool can_restart() const {
    return choose_recovery(RetryReason::conflict, get_retry_state()) == Recovery::retry_transaction;
  }
  // Whether statements share a transaction on purpose: in a block, or in one Query message.
  [[nodiscard]] bool is_in_statement_group() const {
    return transaction.is_in_block() || has_multiple_statements;
  }

  ClientChannel& channel;
  StatementEnvironment environment;
  StatementMonitor monitor;
  SessionReplayer replayer{*this};
  SessionTransaction transaction;
  DetachedCommit detached_commit;
  SavepointStack savepoints{*this};
  PortalSet portals;
  RoutineSnapshots routine_snapshots{*this};
  // The running query, until its reads are prefetched. Otherwise null.
  const Portal* unprefetched_portal = nullptr;
  PreparedStatementSet prepared_statements;
  RestartPoint restart_point{*this};
  ReplayLog replay_log{environment, channel};
  // Null before the transaction's first Describe of a statement. It outlasts a rerun.
  std::unique_ptr<DescribedCatalog> described_catalog;
  // That of an earlier transaction, if it has may_be_outdated. Only a binary COPY consults it.
  std::unique_ptr<DescribedCatalog> outdated_catalog;
  // The transaction's only statement so far, if it has left a scan or rewrite for after the commit.
  StatementPointer online_change;
  // Null before the first LISTEN.
  std::shared_ptr<SessionListener> listener;
  // Null until the session uses replication slots or exported snapshots.
  std::shared_ptr<FeedSession> feed;
  // Of the latest transaction. They outlast its rollback, which may precede a retry.
  EffectSet effects;
  bool has_multiple_statements = false;
  bool allows_detached_commits = false;
  // The transaction has executed the unnamed statement with its unconfirmed types.
  bool has_run_unnamed_write = false;
  // The statements that the latest transaction has started.
  std::uint64_t statement_count = 0;
  // Of the outermost frame that runs or has run last.
  int statement_retry_count = 0;
  // The output positions of the current statement's CommandComplete or PortalSuspended, if that has
  // been sent.
  std::optional<std::uint64_t> completion_begin;
  std::uint64_t completion_end = 0;
  // Set if routines with this lock_timeout have made the first `write_count` writes.
  struct WriteLockTimeout {
    Duration timeout;
    std::uint64_t write_count = 0;
  };
  std::optional<WriteLockTimeout> write_lock_timeout;
  // Of the events that the transaction has written, and perhaps rolled back.
  std::vector<std::string> audit_event_keys;
  // The role that logged in.
  Oid authenticated_role_oid = 0;
  // What RESET returns to.
  std::shared_ptr<const Settings> startup_settings;
  // What the client has been told.
  std::shared_ptr<const Settings> reported_settings;
};

using SessionState = Session::State;

}  // namespace quorate::sql
