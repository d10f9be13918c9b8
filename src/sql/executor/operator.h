#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/expression/evaluator.h"
#include "sql/expression/plan_node.h"
#include "storage/snapshot.h"

namespace quorate::sql {

class IndexCursor;
class PlanInstance;
class RowHashTable;
class RowStore;

// The result of an uncorrelated subquery or hash table, which the session lends to its workers. It
// does not change until the execution ends. All is null if the session has yet to compute it, or
// has spilled it.
struct SharedResult {
  std::optional<Value> value;
  RowHashTable* rows = nullptr;
  RowStore* rows_with_nulls = nullptr;
  // Of a driving scan that intersects two indexes. It lasts only until the scan starts again.
  const std::vector<bool>* row_bitmap = nullptr;
};

// An aggregate that the workers of the scans below it should apply to each of their key ranges.
struct PartialAggregation {
  const AggregateNode* aggregate = nullptr;
  // Set by such a scan whenever it yields a row: to a partial row, or to none if it fills its
  // slots.
  std::span<Value>* current_row = nullptr;
  // What the operators in between would compute, from the lowest up.
  std::vector<Assignment> assignments;
};

// How a ParallelScan, or one of its workers, directs the driving scan.
struct ScanControl {
  static constexpr std::uint64_t never = UINT64_MAX;

  const PlanNode* node = nullptr;
  // Replaces the scan's own range at the next open().
  std::optional<KeyRange> keys;
  // The next open() continues with the range of the key set's next element.
  bool resumes = false;
  // Once PlanInstance::storage_work has reached this, the scan calls try_hand_over between two
  // entries, with their count since open(). It ends if that returns true.
  std::uint64_t handover_work = never;
  std::function<bool(const IndexCursor& cursor, std::uint64_t entry_count)> try_hand_over;
};

[[nodiscard]] inline ScanDirection get_scan_direction(const ScanNode& scan) {
  return scan.is_backward ? ScanDirection::reverse : ScanDirection::forward;
}

// The run-time state of one plan node. It writes each row to the node's slots.
//
// An operator may rely on its slots and its children's keeping their values between calls, so a
// parent that overwrites them restores them before it calls next() again.
class Operator {
 public:
  explicit Operator(PlanInstance& plan_instance);
  Operator(const Operator&) = delete;
  Operator& operator=(const Operator&) = delete;
  virtual ~Operator() = default;

  // Starts, or restarts with the current values of the node's free slots.
  virtual void open() = 0;
  // Moves to the next row. Not called again after it returns false, until open().
  [[nodiscard]] virtual bool next() = 0;
  // Drops what belongs to the finished execution. The instance calls it on every operator.
  virtual void reset() {}

  // For a parent that rejects most rows, before the first open(): next() need assign only
  // `early_slots`, and complete_row() assigns the rest.
  virtual void defer_slots([[maybe_unused]] const SlotSet& early_slots) {}
  virtual void complete_row() {}
  // The parent will always read on to the end.
  virtual void expect_full_read() {}
  // Before the first open(). An operator that passes it on must pass on partial rows.
  virtual void push_aggregation([[maybe_unused]] const PartialAggregation& aggregation) {}
  // For a scan: as open(), but skips the entries below these values of the index's first keys.
  // Returns false, without an effect, if it cannot.
  virtual bool try_open_from([[maybe_unused]] std::span<const Value> leading_keys) { return false; }
  // For a LookupNode or a driving scan. Nullopt if workers should run it themselves. See
  // prepare_workers().
  virtual std::optional<SharedResult> share_result([[maybe_unused]] double remaining_ratio) {
    return std::nullopt;
  }

 protected:
  void save_slots(std::span<const Slot> slots, Value* output) const {
    for (const Slot slot : slots) {
      *output++ = frame.slots[slot];
    }
  }
  void restore_slots(std::span<const Slot> slots, const Value* values) {
    for (const Slot slot : slots) {
      frame.slots[slot] = *values++;
    }
  }
  void assign_nulls(std::span<const Slot> slots) {
    for (const Slot slot : slots) {
      frame.slots[slot] = Value();
    }
  }
  void assign_slots(std::span<const Slot> slots, const ExpressionList& expressions) {
    for (std::size_t index = 0; index < slots.size(); ++index) {
      frame.slots[slots[index]] = evaluate_expression(*expressions[index], frame);
    }
  }

  PlanInstance& instance;
  Frame& frame;
};

// The values of the outer slots that a stored result was computed from.
class CorrelationKey {
 public:
  explicit CorrelationKey(const SlotSet& slots) : slots_(slots), values_(slots.size()) {}

  // Records the current values. Returns true if they are those of the previous call.
  bool refresh(const Frame& frame);
  void reset();

 private:
  SlotSet slots_;
  std::vector<Value> values_;
  bool is_set_ = false;
};

// `node` outlives the operator. Children come from PlanInstance::create_operator().
using OperatorPtr = std::unique_ptr<Operator>;
OperatorPtr make_scan_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_join_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_lookup_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_aggregate_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_sort_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_window_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_lock_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_modify_operator(const PlanNode& node, PlanInstance& instance);
OperatorPtr make_view_modify_operator(const PlanNode& node, PlanInstance& instance);
// SetOperationNode, WorkTableScanNode and CommonTableScanNode.
OperatorPtr make_set_operator(const PlanNode& node, PlanInstance& instance);
// Every other node.
OperatorPtr make_row_operator(const PlanNode& node, PlanInstance& instance);

}  // namespace quorate::sql
