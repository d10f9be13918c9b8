// Set operations and scans of WITH queries.

#include "sql/executor/plan_instance.h"
#include "sql/executor/subquery_runner.h"
#include "sql/table/partition_reads.h"

namespace quorate::sql {
namespace {

class SetOperator : public Operator {
 public:
  SetOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance), operation(std::get<SetOperationNode>(node.details)) {
    for (const PlanNodePtr& child : node.children) {
      selected_indexes.push_back(inputs.size());
      inputs.push_back(&plan_instance.create_operator(*child));
    }
  }

  void expect_full_read() override {
    for (Operator* input : inputs) {
      input->expect_full_read();
    }
  }

 protected:
  // Assigns selected_indexes.
  void select_inputs() {
    if (operation.select_inputs) {
      std::vector<Value> operands(operation.selection_operands.size());
      evaluate_expressions(operation.selection_operands, frame, operands.data());
      using enum PartitionReads::Purpose;
      const PartitionReads::Purpose purpose = !instance.is_writing() ? query
                                              : instance.get_body().command == CommandKind::select
                                                  ? row_locks
                                                  : write;
      selected_indexes = operation.select_inputs(operands, {instance.get_context(), purpose});
    }
  }
  // Reads the next row of an input into `row`.
  bool read_row(std::size_t input_index, std::vector<Value>& row) {
    if (!inputs[input_index]->next()) {
      return false;
    }
    evaluate_expressions(operation.inputs[input_index], frame, row.data());
    return true;
  }

  const SetOperationNode& operation;
  std::vector<Operator*> inputs;
  std::vector<std::size_t> selected_indexes;
};

class AppendOperator final : public SetOperator {
 public:
  using SetOperator::SetOperator;

  void open() override {
    select_inputs();
    opened_count_ = 0;
    open_next_input();
  }
  bool next() override {
    while (opened_count_ == 0 || !inputs[input_index_]->next()) {
      if (!open_next_input()) {
        return false;
      }
    }
    if (partial_row_ == nullptr || partial_row_->empty()) {
      assign_slots(operation.slots, operation.inputs[input_index_]);
    }
    return true;
  }
  void push_aggregation(const PartialAggregation& aggregation) override {
    partial_row_ = aggregation.current_row;
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      PartialAggregation extended{aggregation.aggregate, aggregation.current_row};
      for (std::size_t column = 0; column < operation.slots.size(); ++column) {
        extended.assignments.push_back({operation.slots[column], operation.inputs[index][column]});
      }
      std::ranges::copy(aggregation.assignments, std::back_inserter(extended.assignments));
      inputs[index]->push_aggregation(extended);
    }
  }

 private:
  bool open_next_input() {
    if (opened_count_ == selected_indexes.size()) {
      return false;
    }
    input_index_ = selected_indexes[opened_count_++];
    inputs[input_index_]->open();
    return true;
  }

  std::size_t opened_count_ = 0;
  const std::span<Value>* partial_row_ = nullptr;
  std::size_t input_index_ = 0;
};

// UNION ALL of sorted inputs. Each input has slots of its own, which hold its current row.
class MergeOperator final : public SetOperator {
 public:
  using SetOperator::SetOperator;

  void open() override {
    heap_.clear();
    current_index_.reset();
    select_inputs();
    for (const std::size_t index : selected_indexes) {
      inputs[index]->open();
      advance_input(index);
    }
  }
  bool next() override {
    if (current_index_) {
      advance_input(*current_index_);
    }
    if (heap_.empty()) {
      return false;
    }
    std::ranges::pop_heap(heap_, std::greater());
    current_index_ = heap_.back().second;
    heap_.pop_back();
    assign_slots(operation.slots, operation.inputs[*current_index_]);
    return true;
  }
  void reset() override { heap_.clear(); }

 private:
  void advance_input(std::size_t index) {
    if (!inputs[index]->next()) {
      return;
    }
    std::string& encoded_key = heap_.emplace_back("", index).first;
    for (const SortKey& key : operation.merge_keys[index]) {
      append_key(encoded_key, evaluate_expression(*key.expression, frame), key.order);
    }
    std::ranges::push_heap(heap_, std::greater());
  }

  // The encoded key and the index of each input that has a row.
  std::vector<std::pair<std::string, std::size_t>> heap_;
  std::optional<std::size_t> current_index_;
};

// INTERSECT and EXCEPT count the rows of the right input, then stream the left.
class CountingSetOperator final : public SetOperator {
 public:
  using SetOperator::SetOperator;

  void open() override {
    reset();
    for (inputs[1]->open(); read_row(1, row_);) {
      increment_counter();
    }
    inputs[0]->open();
  }

  bool next() override {
    while (read_row(0, row_)) {
      if (accept_row()) {
        restore_slots(operation.slots, row_.data());
        return true;
      }
    }
    return false;
  }

  void reset() override {
    rows_.clear();
    counters_.clear();
    std::ranges::fill(row_, Value());
  }

 private:
  // Returns the previous count of row_.
  std::uint64_t increment_counter() {
    const auto [index, is_new] = rows_.insert_unique_row(row_);
    if (is_new) {
      counters_.grow_to(index + 1);
    }
    const std::uint64_t count = counters_[index];
    counters_.set_element(index, count + 1);
    return count;
  }

  bool accept_row() {
    const bool is_intersection = operation.kind == SetOperationKind::intersect;
    if (!is_intersection && !operation.keeps_duplicates) {
      return increment_counter() == 0;
    }
    const std::uint32_t index = rows_.find_row(row_);
    const bool is_matched = index != RowHashTable::no_row && counters_[index] > 0;
    if (is_matched) {
      counters_.set_element(index, operation.keeps_duplicates ? counters_[index] - 1 : 0);
    }
    return is_matched == is_intersection;
  }

  std::vector<Value> row_ = std::vector<Value>(operation.slots.size());
  RowHashTable rows_{instance, row_.size(), row_.size()};
  SpillableArray<std::uint64_t> counters_{instance};
};

class RecursiveUnionOperator final : public SetOperator {
 public:
  using SetOperator::SetOperator;

  void open() override {
    reset();
    input_index_ = 0;
    inputs[0]->open();
  }

  bool next() override {
    while (true) {
      instance.get_context().check_interrupts();
      if (!read_row(input_index_, row_)) {
        if (next_rows_->get_row_count() == 0) {
          return false;
        }
        start_iteration();
      } else if (operation.keeps_duplicates || seen_rows_.insert_unique_row(row_).second) {
        next_rows_->append_row(row_);
        restore_slots(operation.slots, row_.data());
        return true;
      }
    }
  }

  void reset() override {
    working_rows_->clear();
    next_rows_->clear();
    seen_rows_.clear();
    std::ranges::fill(row_, Value());
  }

 private:
  void start_iteration() {
    std::swap(working_rows_, next_rows_);
    next_rows_->clear();
    instance.work_tables[operation.work_table_index] = working_rows_.get();
    frame.slots[operation.iteration_slot] = Value::from_integer(++iteration_count_);
    input_index_ = 1;
    inputs[1]->open();
  }

  std::vector<Value> row_ = std::vector<Value>(operation.slots.size());
  std::unique_ptr<RowStore> working_rows_ = std::make_unique<RowStore>(instance, row_.size());
  std::unique_ptr<RowStore> next_rows_ = std::make_unique<RowStore>(instance, row_.size());
  RowHashTable seen_rows_{instance, row_.size(), row_.size()};
  std::size_t input_index_ = 0;
  std::int64_t iteration_count_ = 0;
};

class WorkTableScanOperator final : public Operator {
 public:
  WorkTableScanOperator(const WorkTableScanNode& scan, PlanInstance& plan_instance)
      : Operator(plan_instance), scan_(scan) {}

  void open() override { next_row_index_ = 0; }
  bool next() override {
    instance.get_context().check_interrupts();
    RowStore& rows = *instance.work_tables[scan_.work_table_index];
    if (next_row_index_ == rows.get_row_count()) {
      return false;
    }
    restore_slots(scan_.slots, rows.get_row(next_row_index_++).data());
    return true;
  }

 private:
  const WorkTableScanNode& scan_;
  std::size_t next_row_index_ = 0;
};

class CommonTableScanOperator final : public Operator {
 public:
  CommonTableScanOperator(const CommonTableScanNode& scan, PlanInstance& plan_instance)
      : Operator(plan_instance), scan_(scan) {}

  void open() override {
    instance.get_common_table_store(*scan_.table).open();
    next_row_index_ = 0;
  }
  bool next() override {
    instance.get_context().check_interrupts();
    const auto row = instance.get_common_table_store(*scan_.table).read_row(next_row_index_++);
    if (row) {
      restore_slots(scan_.slots, row->data());
    }
    return row.has_value();
  }

 private:
  const CommonTableScanNode& scan_;
  std::size_t next_row_index_ = 0;
};

}  // namespace

OperatorPtr make_set_operator(const PlanNode& node, PlanInstance& instance) {
  if (const auto* scan = node.find_details<WorkTableScanNode>()) {
    return std::make_unique<WorkTableScanOperator>(*scan, instance);
  }
  if (const auto* scan = node.find_details<CommonTableScanNode>()) {
    return std::make_unique<CommonTableScanOperator>(*scan, instance);
  }
  switch (std::get<SetOperationNode>(node.details).kind) {
    case SetOperationKind::append:
      if (!std::get<SetOperationNode>(node.details).merge_keys.empty()) {
        return std::make_unique<MergeOperator>(node, instance);
      }
      return std::make_unique<AppendOperator>(node, instance);
    case SetOperationKind::recursive_union:
      return std::make_unique<RecursiveUnionOperator>(node, instance);
    default:
      return std::make_unique<CountingSetOperator>(node, instance);
  }
}

}  // namespace quorate::sql
