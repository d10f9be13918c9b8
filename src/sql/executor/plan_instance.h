#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "sql/executor/batch_plan.h"
#include "sql/executor/operator.h"
#include "sql/executor/plan_authorization.h"
#include "sql/executor/row_store.h"
#include "sql/expression/execution_state.h"
#include "sql/planner/plan_body.h"
#include "sql/table/modification_pipeline.h"
#include "sql/types/comparison.h"
#include "transaction/transaction.h"

namespace quorate::sql {

class CommonTableStore;
class SubqueryRunner;

// For EXPLAIN ANALYZE.
struct NodeStatistics {
  std::uint64_t start_count = 0;
  std::uint64_t row_count = 0;
  std::chrono::nanoseconds elapsed_time{};
  // Of a driving scan.
  std::size_t worker_count = 0;
  std::uint64_t worker_range_count = 0;
};
using PlanStatistics = absl::node_hash_map<const PlanNode*, NodeStatistics>;
// By Subquery or by the PlanNode of a LookupNode.
using SharedResults = absl::flat_hash_map<const void*, SharedResult>;

// The operators and slots that run one plan, one execution at a time. Not thread-safe.
class PlanInstance final : public ExecutionState {
 public:
  // `plan` must outlive the instance.
  explicit PlanInstance(const Plan& plan);
  // For a ScanWorker, which creates the operators that it needs. Both must outlive the instance.
  PlanInstance(const PlanBody& body, std::size_t parameter_count,
               const SharedResults& shared_results);
  PlanInstance(const PlanInstance&) = delete;
  PlanInstance& operator=(const PlanInstance&) = delete;
  ~PlanInstance() override;

  [[nodiscard]] Value evaluate_subquery(const Expression& expression) override;

  // These implement Execution.
  void start(std::span<const Value> parameters, StatementContext& context);
  void expect_full_read(bool is_expected) { fully_read_root_ = is_expected ? root_ : nullptr; }
  void set_max_row_count(std::uint64_t row_count) { max_row_count_ = row_count; }
  [[nodiscard]] bool next();
  [[nodiscard]] std::span<const Value> get_row() const { return row_; }
  [[nodiscard]] std::uint64_t get_row_count() const;
  // Releases everything that the execution holds. Uses neither its context nor its transaction.
  void reset();

  // The rest is for operators. The instance owns the result.
  Operator& create_operator(const PlanNode& node);
  // The operator of control.node, below `node`, obeys `control`.
  Operator& create_controlled_operator(const PlanNode& node, ScanControl& control);
  [[nodiscard]] const ScanControl& get_scan_control(const PlanNode& scan) const;
  [[nodiscard]] bool is_fully_read_root(const Operator& candidate) const {
    return &candidate == fully_read_root_;
  }
  // Whether the caller may run other statements between two rows, as with a cursor.
  [[nodiscard]] bool may_be_suspended() const { return fully_read_root_ == nullptr; }
  [[nodiscard]] bool is_worker() const { return shared_results_ != nullptr; }
  // Null unless this is a worker that must not compute the result of `owner` itself.
  [[nodiscard]] const SharedResult* find_shared_result(const void* owner) const;
  [[nodiscard]] const std::vector<Value>& get_parameters() const { return parameters_; }
  [[nodiscard]] const PlanBody& get_body() const { return body_; }
  [[nodiscard]] bool is_writing() const { return is_writing_; }
  // Whether the statement may read more rows than it needs, to be faster. A write, or a later
  // statement of a block, would have them certified.
  [[nodiscard]] bool allows_extra_reads() const {
    return !is_writing_ && (!context_->is_in_block || context_->is_read_only);
  }
  [[nodiscard]] StatementContext& get_context() const { return *context_; }
  [[nodiscard]] SubqueryRunner& get_subquery_runner(const Subquery& subquery) {
    return *subquery_runners_[subquery.index];
  }
  // The innermost WITH query that is computing a row, or null.
  CommonTableStore* running_common_table = nullptr;
  [[nodiscard]] CommonTableStore& get_common_table_store(const CommonTable& table) {
    return *common_table_stores_[table.index];
  }
  // For a search with SKIP LOCKED. Retries the statement unless the snapshot includes every commit
  // from before it, or the search is certified.
  void require_current_snapshot() const;
  // Whether `scan` may read rows that the plan neither changes nor locks.
  [[nodiscard]] bool is_source_scan(const ScanNode& scan) const;
  [[nodiscard]] bool has_source_scan() const;

  Frame frame;
  MemoryAccount memory;
  PlanAuthorization authorization;
  StatementModifications modifications;
  // The first slots of the tables whose rows the plan updates, deletes or locks.
  std::vector<Slot> target_slots;
  // Those among them that are read with SKIP LOCKED.
  std::vector<Slot> skip_locked_slots;
  // Of their scans, in this execution.
  ReadIntent skip_locked_intent = ReadIntent::plain;
  // Rows read from storage, with seeks weighted by their cost.
  std::uint64_t storage_work = 0;
  // These four are for LongWriteScope. A source scan calls request_current_source() once
  // storage_work has reached the first.
  std::uint64_t long_write_work = UINT64_MAX;
  bool has_source_scope = false;
  WriteTargets write_targets;
  std::vector<const ScanNode*> table_scans;
  std::optional<BatchPlan> batch_plan;
  // Of this execution, or null.
  BatchHandler* batch_handler = nullptr;
  // Rows that the top-level statement has changed.
  std::uint64_t modified_row_count = 0;
  // By SetOperationNode::work_table_index.
  std::vector<RowStore*> work_tables;
  absl::flat_hash_map<const PlanNode*, Operator*> sharing_operators;
  // Empty except under EXPLAIN ANALYZE.
  PlanStatistics statistics;

 private:
  enum class State : std::uint8_t { not_started, streaming, buffered, finished };

  // Runs the plan to its end, and buffers the result unless it is being explained.
  void run_to_completion();
  void create_subqueries();
  // Workers borrow from other operators, so they stop first.
  void stop_workers();
  void reset_operators();
  void buffer_explanation();

  const PlanBody& body_;
  bool is_writing_;
  StatementContext* context_ = nullptr;
  State state_ = State::not_started;
  std::vector<Value> slots_;
  std::vector<Value> parameters_;
  const SharedResults* shared_results_ = nullptr;
  // Of the innermost create_controlled_operator().
  ScanControl* scan_control_ = nullptr;
  std::vector<Operator*> parallel_scans_;
  std::vector<OperatorPtr> operators_;
  std::vector<std::unique_ptr<SubqueryRunner>> subquery_runners_;
  std::vector<std::unique_ptr<CommonTableStore>> common_table_stores_;
  Operator* root_ = nullptr;
  const Operator* fully_read_root_ = nullptr;
  RowStore buffered_rows_;
  std::vector<Value> output_values_;
  std::span<const Value> row_;
  std::uint64_t returned_row_count_ = 0;
  std::uint64_t max_row_count_ = UINT64_MAX;
};

}  // namespace quorate::sql
