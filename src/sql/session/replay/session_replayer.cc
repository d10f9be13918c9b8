#include "sql/session/replay/session_replayer.h"

#include "runtime/fiber.h"
#include "sql/session/replay/statement_replayer.h"
#include "sql/session/session_state.h"

namespace quorate::sql {

bool SessionReplayer::replay_command(Transaction& replay, CommandId command) {
  // A deferred check may hold values of the first execution.
  if (choose_replay_policy(session_.get_retry_state()) == ReplayPolicy::never ||
      session_.environment.get_schema().has_deferred_checks()) {
    return false;
  }
  const std::optional<std::string> encoded = session_.replay_log.encode_with_result(command);
  return encoded && run_commands(replay, *encoded).has_value();
}

StatementRerun SessionReplayer::make_update_rerun(const Portal& portal) {
  std::optional<std::string> encoded = session_.replay_log.encode_portal(portal, {.row_count = 1});
  if (!encoded || session_.environment.has_temporary_schema()) {
    return nullptr;
  }
  return [this, commands = *std::move(encoded)](Transaction& replay) {
    return run_commands(replay, commands).has_value();
  };
}

std::optional<std::string> SessionReplayer::run_commands(Transaction& replay,
                                                         std::string_view encoded_commands) {
  bool is_interrupted = false;
  const auto check_budget = [&] {
    check_time_slice();
    is_interrupted = true;
    session_.monitor.throw_if_interrupted();
    is_interrupted = false;
  };
  try {
    return StatementReplayer(session_.environment.get_engine())
        .execute_commands(replay, encoded_commands, latest_cluster_version, check_budget);
  } catch (const std::exception&) {
    if (is_interrupted) {
      throw;
    }
    return std::nullopt;
  }
}

}  // namespace quorate::sql
