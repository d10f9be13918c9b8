#pragma once

#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Adds pg_stat_activity, quorate.sessions and pg_stat_statements.
void add_activity_views(std::vector<Relation>& tables);

}  // namespace quorate::sql
