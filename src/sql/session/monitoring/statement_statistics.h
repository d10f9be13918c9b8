#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "common/time.h"
#include "sql/context/statement_context.h"
#include "sql/session/monitoring/statement_usage.h"
#include "sql/session/prepared/compiled_statement.h"

namespace quorate::sql {

// Replaces the numbers and strings in the first 8 KiB of `text` by further parameters, and drops
// comments and repeated white space.
[[nodiscard]] std::string normalize_query(std::string_view text);

// One execution of a statement, with its retries, and with the commit of an implicit transaction
// that it ends.
struct StatementCall {
  Oid role_oid = 0;
  Oid database_oid = 0;
  StatementUsage usage;
  std::uint64_t row_count = 0;
  bool has_failed = false;
};

struct StatementTotals {
  void add_call(const StatementCall& call);
  void add_totals(const StatementTotals& other);
  // Of all calls. At most 25% above the exact value.
  [[nodiscard]] Duration estimate_quantile(double fraction) const;

  // These are of the calls that have succeeded, as in pg_stat_statements.
  std::uint64_t call_count = 0;
  std::uint64_t row_count = 0;
  Duration total_duration{};
  Duration min_duration = Duration::max();
  Duration max_duration{};
  // In square microseconds. Not encoded.
  double squared_duration_sum = 0;

  std::uint64_t error_count = 0;
  // These three are of all calls.
  StatementUsage usage;
  Duration peak_duration{};
  // Four buckets for each power of two.
  std::vector<std::uint64_t> duration_counts;
  std::string query;

  void serialize(auto& archive) {
    archive(call_count, row_count, total_duration, min_duration, max_duration, error_count, usage,
            peak_duration, duration_counts, query);
  }
};

// The completed statements of one thread's sessions. Thread-safe.
class StatementStatistics {
 public:
  // The role, the database and CompiledStatement::query_id.
  using Key = std::tuple<Oid, Oid, std::uint64_t>;
  // At this count, the quarter that has taken the least time is dropped.
  static constexpr std::size_t max_entry_count = 1000;

  void record_call(const CompiledStatement& statement, const StatementCall& call);
  // Adds the usage of `call` to the totals of `statement`, if it has any, but counts no call.
  void record_rerun(const CompiledStatement& statement, const StatementCall& call);
  void add_entries_to(std::map<Key, StatementTotals>& totals);
  void remove_entries();

 private:
  void evict_entries();

  std::mutex mutex_;
  absl::flat_hash_map<Key, StatementTotals> entries_;
};

}  // namespace quorate::sql
