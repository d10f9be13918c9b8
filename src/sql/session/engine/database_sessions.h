#pragma once

#include "sql/session/session_state.h"

namespace quorate::sql {

// See UtilityClient.
[[nodiscard]] std::size_t count_database_sessions(SessionState& session, Oid database_oid,
                                                  bool terminates_sessions);

}  // namespace quorate::sql
