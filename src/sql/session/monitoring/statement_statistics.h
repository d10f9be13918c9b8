#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/time.h"
#include "sql/context/statement_context.h"
#include "sql/session/prepared/compiled_statement.h"

namespace quorate::sql {

// Replaces the numbers and strings in the first 8 KiB of `text` by further parameters, and drops
// comments and repeated white space.
[[nodiscard]] std::string normalize_query(std::string_view text);

// A row of pg_stat_statements.
struct StatementTotals {
  void add_totals(const StatementTotals& other);

  std::uint64_t call_count = 0;
  std::uint64_t row_count = 0;
  Duration total_duration{};
  Duration min_duration = Duration::max();
  Duration max_duration{};
  // In square microseconds.
  double squared_duration_sum = 0;
  std::string query;
};

// The completed statements of one thread's sessions. Thread-safe.
class StatementStatistics {
 public:
  // The role, the database and CompiledStatement::query_id.
  using Key = std::tuple<Oid, Oid, std::uint64_t>;
  // At this count, the quarter that has taken the least time is dropped.
  static constexpr std::size_t max_entry_count = 1000;

  void record_call(const StatementContext& context, const CompiledStatement& statement,
                   Duration duration, std::uint64_t row_count);
  void add_entries_to(std::map<Key, StatementTotals>& totals);
  void remove_entries();

 private:
  void evict_entries();

  std::mutex mutex_;
  absl::flat_hash_map<Key, StatementTotals> entries_;
};

}  // namespace quorate::sql
