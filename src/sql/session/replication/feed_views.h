#pragma once

#include <vector>

#include "sql/session/engine/engine.h"

namespace quorate::sql {

// pg_replication_slots and quorate.subscriptions.
void add_feed_views(std::vector<Relation>& tables);

// Leaves the fields at zero unless the node is synced.
void collect_feed_statistics(Engine::State& engine, EngineStatistics& statistics);

}  // namespace quorate::sql
