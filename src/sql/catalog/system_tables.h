#pragma once

// pg_catalog and information_schema, computed from the catalog on each scan.

#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

void add_system_tables(std::vector<Relation>& tables);

}  // namespace quorate::sql
