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
#include <absl/numeric/int128.h>

#include "sql/session/portal.h"
#include "sql/session/prepared_statements.h"
#include "sql/session/replay_log.h"
#include "sql/session/restart_point.h"
#include "sql/session/session.h"
#include "sql/session/session_transaction.h"
#include "sql/session/statement_environment.h"
#include "sql/session/statement_monitor.h"

namespace quorate::sql {

// The parts of a session. It is a service of its EvaluationContext.
struct Session::State {
  State(Engine::State& engine, ClientChannel& client_channel);

  // Starts timing a message or statement, and an implicit transaction if none is active. First
  // completes `online_change`, which is then not alone.
  void begin_work();
  // Sends a WARNING for SQLSTATE classes 01 and 25, otherwise a NOTICE, if the settings allow.
  void send_notice(const SqlError& notice);
  void send_command_complete(std::string_view tag);
  // Makes an error take the place of the last CommandComplete, if that ends the buffered output.
  void retract_command_complete();
  // Nullopt removes the statement.
  void replace_prepared_statement(std::string_view name,
                                  std::optional<PreparedStatement> statement);
  // The transaction has an effect that cannot be undone, so it must not run again.
  void forbid_rerun();
  // See EvaluationContext::begin_irreversible_effect.
  void begin_irreversible_effect();
  // Whether statements share a transaction on purpose: in a block, or in one Query message.
  [[nodiscard]] bool is_in_statement_group() const {
    return transaction.is_in_block() || has_multiple_statements;
  }

  ClientChannel& channel;
  StatementEnvironment environment;
  StatementMonitor monitor;
  SessionTransaction transaction;
  PortalSet portals;
  PreparedStatementSet prepared_statements;
  RestartPoint restart_point{*this};
  ReplayLog replay_log{environment, channel};
  // The unnamed statement, if that was a table description. It outlasts a Query message.
  StatementPointer unnamed_table_description;
  bool is_unnamed_table_description_bound = false;
  // The latest unnamed statements that the client has described.
  struct UnnamedDescription {
    // Of the text and the type hints.
    absl::uint128 digest;
    std::uint64_t catalog_version = 0;
    // Has no text, type hints or plan body.
    StatementPointer statement;
    // Otherwise a restart may have retracted the description.
    bool is_from_earlier_request = false;
    bool is_bound = false;
    // A later Bind may have either these types or the current ones: a connection pooler may have
    // sent its Describe to another session.
    bool is_expired = false;
  };
  std::vector<UnnamedDescription> unnamed_descriptions;
  // The transaction's only statement so far, if it has left a scan or rewrite for after the commit.
  StatementPointer online_change;
  // Counts the calls of forbid_rerun().
  std::uint32_t irreversible_effect_count = 0;
  bool has_multiple_statements = false;
  // The transaction has executed the unnamed statement with its unconfirmed types.
  bool has_run_unnamed_write = false;
  // The statements that the latest transaction has started.
  std::uint64_t statement_count = 0;
  // The output positions of the current statement's CommandComplete, if it has been sent.
  std::optional<std::uint64_t> completion_begin;
  std::uint64_t completion_end = 0;
  // The role that logged in.
  Oid authenticated_role_oid = 0;
  // What RESET returns to.
  std::shared_ptr<const Settings> startup_settings;
  // What the client has been told.
  std::shared_ptr<const Settings> reported_settings;
};

using SessionState = Session::State;

}  // namespace quorate::sql
