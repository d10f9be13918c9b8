#pragma once

#include <string_view>

#include "sql/session/session.h"

namespace quorate::sql {

// For a Query message of a replication connection. Returns false if `text` is SQL.
[[nodiscard]] bool try_run_replication_command(Session::State& session, std::string_view text);

}  // namespace quorate::sql
