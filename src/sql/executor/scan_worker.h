#pragma once

// What a background thread needs to run part of a plan over part of its scan. See parallel_scan.h.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "sql/executor/batch_reader.h"
#include "transaction/parallel_ranges.h"

namespace quorate::sql {

// The rows that a worker returns for one key range.
class RangeRows {
 public:
  RangeRows(std::vector<Value>& values, MemoryAccount& memory) : values_(values), charge_(memory) {}

  void append_value(Value value) {
    charge_.add_bytes(sizeof(Value) + value.get_heap_size());
    values_.push_back(std::move(value));
  }
  void append_slots(std::span<const Slot> slots, const Frame& frame) {
    for (const Slot slot : slots) {
      append_value(frame.slots[slot]);
    }
    finish_row();
  }
  void finish_row() { ++row_count_; }
  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }

 private:
  std::vector<Value>& values_;
  MemoryCharge charge_;
  std::size_t row_count_ = 0;
};

// Reads all of `input`, an open operator of `instance`, and appends the output_slots of the rows
// that the session needs.
// Called on several threads at once.
using RangeReducer = std::function<void(PlanInstance& instance, Operator& input, RangeRows& rows)>;

// The RangeReducer that omits nothing. `input` is the operator of `node`.
void copy_all_rows(const PlanNode& node, PlanInstance& instance, Operator& input, RangeRows& rows);

// The state of the session that workers copy or borrow. Immutable while they run.
struct WorkerSetup {
  const PlanBody* body = nullptr;
  const PlanNode* root = nullptr;
  const PlanNode* driving_scan = nullptr;
  // Unless there is an aggregation.
  RangeReducer reduce_rows;
  std::optional<PartialAggregation> aggregation;
  // For Operator::defer_slots().
  std::optional<SlotSet> early_slots;
  Transaction reader;
  // Of these two, only the fields that refer to nothing of the session are set.
  StatementContext context;
  EvaluationContext evaluation;
  std::vector<Value> parameters;
  // For the columns of outer queries.
  std::vector<Value> slots;
  std::vector<std::optional<Value>> cached_values;
  SharedResults shared_results;
};

struct RangeResult {
  std::vector<Value> values;
  std::size_t row_count = 0;
  RecordedReads reads;
  // As PlanInstance::storage_work.
  std::uint64_t storage_work = 0;
  std::size_t memory_size = 0;
  PlanStatistics statistics;
};

// One lane's copy of the operators. Use it on one fiber at a time, and not after an exception.
class ScanWorker {
 public:
  // Both must outlive the worker's last range.
  ScanWorker(const WorkerSetup& setup, const BackgroundTasks& tasks);

  void scan_range(KeyRange keys, RangeResult& result);

 private:
  WorkerClient client_;
  const WorkerSetup& setup_;
  Transaction transaction_;
  EvaluationContext evaluation_;
  StatementContext context_;
  ScanControl control_;
  PlanInstance instance_;
  Operator* root_;
  std::optional<BatchReader> batches_;
};

}  // namespace quorate::sql
