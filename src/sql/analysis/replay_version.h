#pragma once

#include "common/cluster_version.h"
#include "sql/analysis/resolved_query.h"
#include "sql/catalog/catalog.h"

namespace quorate::sql {

// Returns the earliest cluster version whose release resolves the text of `query` to the same tree,
// or refuses it. That is latest_cluster_version unless every part of `query` is on an explicit
// list. A release that changes the type or the result of a listed form must remove it from the
// list. See journal/replay-between-releases.md.
[[nodiscard]] ClusterVersion get_min_replay_version(const ResolvedQuery& query,
                                                    const Catalog& catalog);

}  // namespace quorate::sql
