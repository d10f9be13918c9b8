#pragma once

#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Adds quorate.progress and the pg_stat_progress views.
void add_progress_views(std::vector<Relation>& tables);

}  // namespace quorate::sql
