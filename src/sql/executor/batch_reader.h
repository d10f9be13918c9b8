#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/executor/plan_instance.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {

// Reads a worker's rows in batches, each row into slots of its own. Every step then loops over the
// batch, which saves the calls between operators and never reads a value that was just written.
// That changes the order of evaluation, and so which error comes first, but no worker reports one.
class BatchReader {
 public:
  // `input` is the operator of `node`. All must outlive the reader.
  BatchReader(const PlanNode& node, Operator& input, const PartialAggregation& aggregation,
              PlanInstance& instance);

  // Precondition: the driving scan of `input` is set to `keys`.
  void open(KeyRange keys);
  // Each element is one row's slots, for Frame::slots. Empty at the end.
  [[nodiscard]] std::span<Value* const> read_batch();

 private:
  bool try_collect_steps(const PlanNode& node);
  // Reads one row into `slots`, and returns about its bytes. Nullopt at the end.
  std::optional<std::size_t> read_row(Value* slots);
  void apply_conditions(const ExpressionList& conditions);
  void apply_assignments(const std::vector<Assignment>& assignments);

  const PlanNode& node_;
  Operator& input_;
  const PartialAggregation& aggregation_;
  PlanInstance& instance_;
  Frame frame_;
  // Set if `node` consists of a covering scan, filters and projections, which replace `input`.
  const ScanNode* scan_ = nullptr;
  std::optional<IndexCursor> cursor_;
  std::vector<const PlanNode*> steps_;
  std::vector<Value> values_;
  // Into values_, or only the instance's slots.
  std::vector<Value*> all_rows_;
  std::vector<Value*> batch_;
  bool is_exhausted_ = false;
};

}  // namespace quorate::sql
