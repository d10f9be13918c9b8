#pragma once

#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Adds pg_stat_database, quorate.table_statistics and quorate.index_statistics.
void add_access_views(std::vector<Relation>& tables);

}  // namespace quorate::sql
