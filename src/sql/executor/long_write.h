#pragma once

// A write that reads many rows loses to any concurrent change of them. Where it need not certify
// them, it starts again at once on a snapshot that does not lag. See journal/reports.md.

#include <cstdint>
#include <optional>

#include "sql/planner/plan_body.h"
#include "transaction/source_reads.h"

namespace quorate::sql {

class PlanInstance;

// Sets no WriteTargets::has_current_source.
[[nodiscard]] WriteTargets find_write_targets(const PlanBody& body);

// Before a statement reads a source that may not need certification. Throws RetryRequest unless the
// snapshot is current or the statement cannot run again.
void request_current_source(StatementContext& context);

// Encloses the scans of one execution of a writing plan. Not thread-safe.
class LongWriteScope {
 public:
  // Records the plan's targets. May throw RetryRequest.
  explicit LongWriteScope(PlanInstance& instance);
  LongWriteScope(const LongWriteScope&) = delete;
  LongWriteScope& operator=(const LongWriteScope&) = delete;
  ~LongWriteScope();

  // Call after the last scan, and before the statement's events.
  void finish_scans();

 private:
  PlanInstance& instance_;
  std::uint64_t initial_work_;
  // Set for an implicit READ COMMITTED statement.
  std::optional<MonotonicTime> start_time_;
  // Set for such a statement on a current snapshot.
  std::optional<SourceReadScope> source_reads_;
};

}  // namespace quorate::sql
