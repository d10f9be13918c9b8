#pragma once

#include "sql/session/session.h"
#include "transaction/options.h"

namespace quorate::sql {

// Runs a statement of a session's ReplayLog on the session's own fiber.
class SessionReplayer final : public LocalReplayer {
 public:
  explicit SessionReplayer(Session::State& session) : session_(session) {}

  bool replay_command(Transaction& replay, CommandId command) override;

 private:
  Session::State& session_;
};

}  // namespace quorate::sql
