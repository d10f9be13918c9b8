#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "certification/key_interval_set.h"
#include "sql/executor/scan_worker.h"

namespace quorate::sql {

// The scan whose entries `node` processes row by row. Null if there is none, or it is expected to
// be short.
[[nodiscard]] const PlanNode* find_driving_scan(const PlanNode& node);

// Yields the rows of such a node, in their serial order. The session starts the scan itself. If it
// turns out to be long, background workers run the rest, one key range at a time. Their work is
// speculative: the session scans any range for which a worker has thrown, or in which the
// transaction has written, and so raises every error itself. See journal/parallel-scans.md.
class ParallelScan final : public Operator {
 public:
  ParallelScan(const PlanNode& node, const PlanNode& driving_scan, PlanInstance& plan_instance);
  ~ParallelScan() override;

  // Lets workers omit and reorder rows. `details` has the expressions that `reducer` evaluates.
  void set_reducer(RangeReducer reducer, NodeDetails details);

  void open() override;
  bool try_open_from(std::span<const Value> leading_keys) override;
  bool next() override;
  void reset() override;
  void defer_slots(const SlotSet& early_slots) override;
  void complete_row() override;
  void expect_full_read() override { is_read_in_full_ = true; }
  void push_aggregation(const PartialAggregation& aggregation) override;

 private:
  class WorkerRun;

  [[nodiscard]] bool is_read_in_full() const {
    return is_read_in_full_ || instance.is_fully_read_root(*this);
  }
  void open_input();
  bool try_start_workers(const IndexCursor& cursor, std::uint64_t entry_count);
  bool read_worker_row();
  void stop_workers();
  void continue_in_session();

  const PlanNode& node_;
  ScanControl control_;
  Operator& input_;
  RangeReducer reducer_;
  std::optional<SlotSet> early_slots_;
  std::optional<PartialAggregation> aggregation_;
  // What workers evaluate on behalf of the parents.
  std::vector<NodeDetails> parent_details_;
  bool is_read_in_full_ = false;

  // PlanInstance::storage_work when input_ was last opened.
  std::uint64_t initial_work_ = 0;
  // The recent runs that ended after few ranges. Each doubles the work before the next.
  unsigned short_run_count_ = 0;
  // The keys that the last run has left. The session scans at least session_keys_ of them.
  KeyInterval remaining_keys_;
  KeyInterval session_keys_;
  // Null while the session scans.
  std::unique_ptr<WorkerRun> run_;
};

}  // namespace quorate::sql
