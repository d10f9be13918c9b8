#pragma once

#include <optional>
#include <string_view>

#include "sql/session/effect_tracker.h"
#include "sql/session/portal.h"
#include "sql/session/prepared_statements.h"
#include "sql/session/replay_log.h"
#include "sql/session/response_sender.h"
#include "sql/session/restart_point.h"
#include "sql/session/session.h"
#include "sql/session/session_transaction.h"
#include "sql/session/statement_environment.h"
#include "sql/session/statement_monitor.h"

namespace quorate::sql {

// The parts of a session, each of which keeps its own state private. It is a service of its
// EvaluationContext.
struct Session::State {
  State(Engine::State& engine, ClientChannel& client_channel);

  // Starts timing a message or statement, and an implicit transaction if none is active.
  void begin_work();
  // Nullopt removes the statement.
  void replace_prepared_statement(std::string_view name,
                                  std::optional<PreparedStatement> statement);

  ClientChannel& channel;
  StatementEnvironment environment;
  StatementMonitor monitor;
  SessionTransaction transaction;
  PortalSet portals;
  PreparedStatementSet prepared_statements;
  RestartPoint restart_point{*this};
  ReplayLog replay_log{environment, channel};
  EffectTracker effects{restart_point, replay_log};
  ResponseSender responses{channel, environment, monitor};
};

using SessionState = Session::State;

}  // namespace quorate::sql
