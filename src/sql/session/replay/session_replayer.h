#pragma once

#include "sql/session/session.h"
#include "transaction/locks/lock_transfers.h"
#include "transaction/options.h"

namespace quorate::sql {

struct Portal;

// Runs a statement of a session's ReplayLog on the session's own fiber.
class SessionReplayer final : public LocalReplayer {
 public:
  explicit SessionReplayer(Session::State& session) : session_(session) {}

  bool replay_command(Transaction& replay, CommandId command) override;
  // For a running UPDATE that has changed one row. Null if it cannot run again.
  [[nodiscard]] StatementRerun make_update_rerun(const Portal& portal);

  // As ReplayExecutor::execute_commands(), on this node. Throws only the client's interruption.
  [[nodiscard]] std::optional<std::string> run_commands(Transaction& replay,
                                                        std::string_view encoded_commands);

 private:
  Session::State& session_;
};

}  // namespace quorate::sql
