#pragma once

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/catalog.h"

namespace quorate::sql {

// Throws 42803 unless the keys of the grouped `query` determine every value above the grouping.
// Sets query.grouping_index_oids.
void check_grouped_query(ResolvedQuery& query, const Catalog& catalog);

// Text of cluster version 3 may use an expression where only a cast of it is a key. Makes each such
// expression a key of the same sets, which does not change the groups.
void add_implied_keys(ResolvedQuery& query, const Catalog& catalog);

[[noreturn]] void throw_ungrouped_column(std::string_view qualified_name);

}  // namespace quorate::sql
