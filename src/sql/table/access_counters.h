#pragma once

// How often this process has read each index and written each table. Every thread has counters of
// its own, so counting takes no lock and shares no cache line.

#include <array>
#include <cstdint>
#include <map>

#include <absl/container/inlined_vector.h>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

enum class AccessCounter : std::uint8_t {
  // Of an index. The counters of reads come first.
  scans,
  scanned_rows,
  // Of a table. A sequential scan reads the clustered index without a bound.
  sequential_scans,
  sequential_rows,
  inserted_rows,
  updated_rows,
  deleted_rows,
  // Of a database.
  commits,
  rollbacks,
  conflicts,
  deadlocks,
};

// As pg_stat_user_tables names them.
inline constexpr std::pair<std::string_view, AccessCounter> table_counter_columns[] = {
    {"seq_scan", AccessCounter::sequential_scans},
    {"seq_tup_read", AccessCounter::sequential_rows},
    {"idx_scan", AccessCounter::scans},
    {"idx_tup_fetch", AccessCounter::scanned_rows},
    {"n_tup_ins", AccessCounter::inserted_rows},
    {"n_tup_upd", AccessCounter::updated_rows},
    {"n_tup_del", AccessCounter::deleted_rows}};

struct AccessCounts {
  std::array<std::uint64_t, static_cast<std::size_t>(AccessCounter::deadlocks) + 1> values{};

  [[nodiscard]] std::uint64_t operator[](AccessCounter counter) const {
    return values[static_cast<std::size_t>(counter)];
  }
  AccessCounts& operator+=(const AccessCounts& other);
  void serialize(auto& archive) {
    for (std::uint64_t& value : values) {
      archive(value);
    }
  }
};

// By the OID of an index, a table or a database.
using AccessCountMap = std::map<Oid, AccessCounts>;

// Occasionally forgets the thread's objects that `catalog` has dropped, unless that is null.
void count_access(const Catalog* catalog, Oid oid, AccessCounter counter, std::uint64_t count = 1);
// The calls of count_access() for work that may be discarded without a trace.
class AccessJournal {
 public:
  void add_access(Oid oid, AccessCounter counter, std::uint64_t count);
  // Performs those calls.
  void count_accesses(const Catalog* catalog) const;

 private:
  struct Access {
    Oid oid;
    AccessCounter counter;
    std::uint64_t count;
  };

  absl::InlinedVector<Access, 16> accesses_;
};

// The sum over all threads. It may include dropped objects.
[[nodiscard]] AccessCountMap collect_access_counts();
// Returns `counts` as the role may see them. The counts of reads are zero if any table's policies
// apply to it, because they would tell it how many hidden rows a condition has matched.
[[nodiscard]] AccessCountMap select_visible_counts(AccessCountMap counts, const Catalog& catalog,
                                                   Oid role_oid);
[[nodiscard]] AccessCounts find_access_counts(const AccessCountMap& counts, Oid oid);
// Includes its indexes.
[[nodiscard]] AccessCounts sum_table_counts(const AccessCountMap& counts, const Relation& table);

}  // namespace quorate::sql
