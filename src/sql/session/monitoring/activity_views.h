#pragma once

#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/session/monitoring/session_registry.h"

namespace quorate::sql {

// Adds pg_stat_activity, quorate.sessions and pg_stat_statements.
void add_activity_views(std::vector<Relation>& tables);

// An inet, or NULL for a session without a socket.
[[nodiscard]] Value make_client_address(const std::string& client_address);

}  // namespace quorate::sql
