#pragma once

#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/session/engine/engine.h"
#include "sql/session/monitoring/statement_statistics.h"

namespace quorate::sql {

struct StatementEntry {
  Oid role_oid = 0;
  Oid database_oid = 0;
  std::uint64_t query_id = 0;
  StatementTotals totals;

  void serialize(auto& archive) { archive(role_oid, database_oid, query_id, totals); }
};

// Those that have taken the most time on this node, in descending order. Thread-safe.
[[nodiscard]] std::vector<StatementEntry> list_slowest_statements(Engine::State& engine,
                                                                  std::size_t max_count);
// pg_stat_statements.
[[nodiscard]] Relation make_node_statements_view();
// quorate.statement_statistics.
[[nodiscard]] Relation make_cluster_statements_view();

}  // namespace quorate::sql
