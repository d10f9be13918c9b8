#pragma once

#include "sql/session/session_state.h"

namespace quorate::sql {

// The allow-list of DetachedCommit, for a commit with `replay_policy` at the end of a request: the
// short first attempt of an implicit transaction that has only read and written rows, and that the
// connection can run again after a rejection.
[[nodiscard]] bool can_detach_commit(SessionState& session, ReplayPolicy replay_policy);

}  // namespace quorate::sql
