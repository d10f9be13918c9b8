// Operators with at most one input and little state.

#include "common/assert.h"
#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {
namespace {

class SingleRowOperator final : public Operator {
 public:
  using Operator::Operator;

  void open() override { has_row_ = true; }
  bool next() override { return std::exchange(has_row_, false); }

 private:
  bool has_row_ = false;
};

class ValuesOperator final : public Operator {
 public:
  ValuesOperator(const ValuesNode& values, PlanInstance& plan_instance)
      : Operator(plan_instance), values_(values) {}

  void open() override { next_row_index_ = 0; }
  bool next() override {
    instance.get_context().check_interrupts();
    if (next_row_index_ == values_.rows.size()) {
      return false;
    }
    assign_slots(values_.slots, values_.rows[next_row_index_++]);
    return true;
  }

 private:
  const ValuesNode& values_;
  std::size_t next_row_index_ = 0;
};

template <typename Details>
class UnaryOperator : public Operator {
 public:
  UnaryOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        details(std::get<Details>(node.details)),
        input(plan_instance.create_operator(*node.children[0])) {}

  void open() override { input.open(); }

 protected:
  const Details& details;
  Operator& input;
};

class FilterOperator final : public UnaryOperator<FilterNode> {
 public:
  FilterOperator(const PlanNode& node, PlanInstance& plan_instance)
      : UnaryOperator(node, plan_instance) {
    input.defer_slots(collect_slots(details.conditions));
  }

  void defer_slots(const SlotSet& early_slots) override {
    SlotSet slots = collect_slots(details.conditions);
    slots.insert_all(early_slots);
    input.defer_slots(slots);
    is_deferring_ = true;
  }
  void complete_row() override { input.complete_row(); }
  void expect_full_read() override { input.expect_full_read(); }

  bool next() override {
    while (input.next()) {
      if (test_conditions(details.conditions, frame)) {
        if (!is_deferring_) {
          input.complete_row();
        }
        return true;
      }
    }
    return false;
  }

 private:
  bool is_deferring_ = false;
};

class OneTimeFilterOperator final : public UnaryOperator<FilterNode> {
 public:
  using UnaryOperator::UnaryOperator;

  void open() override {
    is_passing_ = test_conditions(details.conditions, frame);
    if (is_passing_) {
      input.open();
    }
  }
  bool next() override { return is_passing_ && input.next(); }

 private:
  bool is_passing_ = false;
};

class ProjectOperator final : public UnaryOperator<ProjectNode> {
 public:
  using UnaryOperator::UnaryOperator;

  void open() override {
    if (details.assigns_at_start) [[unlikely]] {
      evaluate_assignments();
    }
    UnaryOperator::open();
  }
  bool next() override {
    if (!input.next()) {
      return false;
    }
    if (!details.assigns_at_start && (partial_row_ == nullptr || partial_row_->empty())) {
      evaluate_assignments();
    }
    return true;
  }
  void expect_full_read() override { input.expect_full_read(); }
  void push_aggregation(const PartialAggregation& aggregation) override {
    partial_row_ = aggregation.current_row;
    PartialAggregation extended = aggregation;
    extended.assignments.insert(extended.assignments.begin(), details.assignments.begin(),
                                details.assignments.end());
    input.push_aggregation(extended);
  }

 private:
  void evaluate_assignments() {
    for (const Assignment& assignment : details.assignments) {
      frame.slots[assignment.slot] = evaluate_expression(*assignment.expression, frame);
    }
  }

  const std::span<Value>* partial_row_ = nullptr;
};

// Detects where a run of rows with equal keys ends.
class RunDetector {
 public:
  explicit RunDetector(const ExpressionList& keys)
      : keys_(keys), previous_values_(keys.size()), values_(keys.size()) {}

  // Returns true if the current row is the first one, or differs from the previous one.
  bool add_row(Frame& frame) {
    evaluate_expressions(keys_, frame, values_.data());
    previous_values_.swap(values_);
    return !std::exchange(has_previous_row_, true) || !are_rows_equal(values_, previous_values_);
  }
  void reset() {
    has_previous_row_ = false;
    std::ranges::fill(previous_values_, Value());
    std::ranges::fill(values_, Value());
  }

 private:
  const ExpressionList& keys_;
  std::vector<Value> previous_values_;
  std::vector<Value> values_;
  bool has_previous_row_ = false;
};

class UniqueOperator final : public UnaryOperator<UniqueNode> {
 public:
  using UnaryOperator::UnaryOperator;

  void open() override {
    runs_.reset();
    input.open();
  }
  bool next() override {
    while (input.next()) {
      if (runs_.add_row(frame)) {
        return true;
      }
    }
    return false;
  }
  void reset() override { runs_.reset(); }

 private:
  RunDetector runs_{details.keys};
};

class LimitOperator final : public UnaryOperator<LimitNode> {
 public:
  LimitOperator(const PlanNode& node, PlanInstance& plan_instance)
      : UnaryOperator(node, plan_instance) {
    if (is_deferring_) {
      input.defer_slots({});
    }
  }

  void open() override {
    skipped_row_count_ = evaluate_count(details.offset, "OFFSET",
                                        SqlState::invalid_row_count_in_result_offset_clause)
                             .value_or(0);
    const std::optional<std::int64_t> count =
        evaluate_count(details.count, "LIMIT", SqlState::invalid_row_count_in_limit_clause);
    if (!count && !details.tie_keys.empty()) {
      throw SqlError(SqlState::invalid_row_count_in_limit_clause,
                     "row count cannot be null in FETCH FIRST ... WITH TIES clause");
    }
    remaining_row_count_ = count.value_or(INT64_MAX);
    is_empty_ = remaining_row_count_ == 0;
    frame.slots[details.bound_slot] =
        remaining_row_count_ < INT64_MAX - skipped_row_count_
            ? Value::from_integer(remaining_row_count_ + skipped_row_count_)
            : Value();
    if (!is_empty_) {
      input.open();
    }
  }

  bool next() override {
    if (remaining_row_count_ == 0) {
      return !is_empty_ && !details.tie_keys.empty() && input.next() && !ties_.add_row(frame);
    }
    for (; skipped_row_count_ > 0; --skipped_row_count_) {
      if (!input.next()) {
        return false;
      }
    }
    if (!input.next()) {
      return false;
    }
    if (is_deferring_) {
      input.complete_row();
    }
    if (--remaining_row_count_ == 0) {
      ties_.add_row(frame);
    }
    return true;
  }

  void reset() override { ties_.reset(); }

 private:
  std::optional<std::int64_t> evaluate_count(const ExpressionPtr& expression,
                                             std::string_view clause_name, SqlState sqlstate) {
    const Value value = expression != nullptr ? evaluate_expression(*expression, frame) : Value();
    if (value.is_null()) {
      return std::nullopt;
    }
    if (value.get_integer() < 0) {
      throw_sql_error(sqlstate, "{} must not be negative", clause_name);
    }
    return value.get_integer();
  }

  // The rows that OFFSET skips are not fetched.
  bool is_deferring_ = details.offset != nullptr && details.tie_keys.empty();
  std::int64_t skipped_row_count_ = 0;
  std::int64_t remaining_row_count_ = 0;
  bool is_empty_ = false;
  RunDetector ties_{details.tie_keys};
};

class SingleValueGenerator final : public RowGenerator {
 public:
  explicit SingleValueGenerator(Value value) : value_(std::move(value)) {}

  bool generate_row(std::span<Value> row) override {
    row[0] = std::move(value_);
    return !std::exchange(is_finished_, true);
  }

 private:
  Value value_;
  bool is_finished_ = false;
};

class SetFunctionOperator final : public UnaryOperator<SetFunctionNode> {
 public:
  using UnaryOperator::UnaryOperator;

  void open() override {
    generators_.clear();
    input.open();
  }

  bool next() override {
    instance.get_context().check_interrupts();
    while (!generate_rows()) {
      if (!input.next()) {
        return false;
      }
      start_generators();
    }
    if (details.ordinality_slot) {
      frame.slots[*details.ordinality_slot] = Value::from_integer(++row_number_);
    }
    return true;
  }

  void reset() override { generators_.clear(); }

 private:
  void start_generators() {
    generators_.clear();
    row_number_ = 0;
    for (const SetFunctionCall& call : details.calls) {
      absl::InlinedVector<Value, 4> arguments(call.arguments.size());
      evaluate_expressions(call.arguments, frame, arguments.data());
      const FunctionDefinition* definition = call.function.definition;
      if (definition == nullptr) {
        generators_.push_back(std::make_unique<SingleValueGenerator>(arguments[0]));
      } else if (definition->options.is_strict && contains_null(arguments)) {
        generators_.emplace_back();
      } else {
        generators_.push_back(
            definition->make_generator({arguments, call.function, *frame.evaluation}));
      }
    }
  }

  bool generate_rows() {
    bool has_row = false;
    for (std::size_t index = 0; index < generators_.size(); ++index) {
      const SetFunctionCall& call = details.calls[index];
      const std::span<Value> row(frame.slots + call.first_slot, call.column_count);
      if (generators_[index] != nullptr && generators_[index]->generate_row(row)) {
        has_row = true;
      } else {
        generators_[index].reset();
        std::ranges::fill(row, Value());
      }
    }
    return has_row;
  }

  // Null for a call that has ended.
  std::vector<std::unique_ptr<RowGenerator>> generators_;
  std::int64_t row_number_ = 0;
};

}  // namespace

OperatorPtr make_row_operator(const PlanNode& node, PlanInstance& instance) {
  const auto create = [&]<typename Concrete>(std::type_identity<Concrete>) -> OperatorPtr {
    return std::make_unique<Concrete>(node, instance);
  };
  return std::visit(
      Overloaded{
          [&](const SingleRowNode&) -> OperatorPtr {
            return std::make_unique<SingleRowOperator>(instance);
          },
          [&](const ValuesNode& values) -> OperatorPtr {
            return std::make_unique<ValuesOperator>(values, instance);
          },
          [&](const FilterNode& filter) {
            return filter.is_one_time ? create(std::type_identity<OneTimeFilterOperator>())
                                      : create(std::type_identity<FilterOperator>());
          },
          [&](const ProjectNode&) { return create(std::type_identity<ProjectOperator>()); },
          [&](const UniqueNode&) { return create(std::type_identity<UniqueOperator>()); },
          [&](const LimitNode&) { return create(std::type_identity<LimitOperator>()); },
          [&](const SetFunctionNode&) { return create(std::type_identity<SetFunctionOperator>()); },
          [&](const LockNode&) { return make_lock_operator(node, instance); },
          [&](const auto&) -> OperatorPtr {
            QUORATE_UNREACHABLE("node type {} has its own factory", node.details.index());
          },
      },
      node.details);
}

}  // namespace quorate::sql
