#include "sql/executor/plan_instance.h"

#include <algorithm>
#include <ranges>

#include "common/assert.h"
#include "sql/executor/explain.h"
#include "sql/executor/long_write.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/subquery_runner.h"
#include "sql/expression/constant_folding.h"
#include "sql/table/row_locks.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

class MeasuringOperator final : public Operator {
 public:
  MeasuringOperator(PlanInstance& plan_instance, Operator& measured, NodeStatistics& statistics)
      : Operator(plan_instance),
        measured_(measured),
        statistics_(statistics),
        is_timed_(plan_instance.get_body().explain->shows_timing) {}

  void open() override {
    ++statistics_.start_count;
    const auto start_time = read_clock();
    measured_.open();
    statistics_.elapsed_time += read_clock() - start_time;
  }
  bool next() override {
    const auto start_time = read_clock();
    const bool has_row = measured_.next();
    statistics_.elapsed_time += read_clock() - start_time;
    statistics_.row_count += has_row ? 1 : 0;
    return has_row;
  }
  void reset() override { statistics_ = {}; }
  void expect_full_read() override { measured_.expect_full_read(); }
  bool try_open_from(std::span<const Value> leading_keys) override {
    const bool is_open = measured_.try_open_from(leading_keys);
    statistics_.start_count += is_open ? 1 : 0;
    return is_open;
  }

 private:
  [[nodiscard]] std::chrono::steady_clock::time_point read_clock() const {
    return is_timed_ ? std::chrono::steady_clock::now() : std::chrono::steady_clock::time_point();
  }

  Operator& measured_;
  NodeStatistics& statistics_;
  bool is_timed_;
};

OperatorPtr make_operator(const PlanNode& node, PlanInstance& instance) {
  using Factory = OperatorPtr (*)(const PlanNode&, PlanInstance&);
  const Factory factory =
      std::visit(Overloaded{
                     [](const ScanNode&) { return make_scan_operator; },
                     [](const JoinNode&) { return make_join_operator; },
                     [](const LookupNode&) { return make_lookup_operator; },
                     [](const AggregateNode&) { return make_aggregate_operator; },
                     [](const SortNode&) { return make_sort_operator; },
                     [](const WindowNode&) { return make_window_operator; },
                     [](const ModifyNode&) { return make_modify_operator; },
                     [](const SetOperationNode&) { return make_set_operator; },
                     [](const WorkTableScanNode&) { return make_set_operator; },
                     [](const CommonTableScanNode&) { return make_set_operator; },
                     [](const auto&) { return make_row_operator; },
                 },
                 node.details);
  return factory(node, instance);
}

}  // namespace

PlanInstance::PlanInstance(const Plan& plan)
    : ExecutionState(plan.body->cache_count),
      work_tables(plan.body->work_table_count),
      body_(*plan.body),
      is_writing_(plan.is_writing),
      slots_(body_.slot_names.size()),
      parameters_(plan.parameter_types.size()),
      buffered_rows_(*this, plan.columns.size()),
      output_values_(body_.outputs.size()) {
  if (is_writing_) {
    write_targets = find_write_targets(body_);
    batch_plan = find_batch_plan(body_);
  }
  create_subqueries();
  root_ = &create_operator(*body_.root);
}

PlanInstance::PlanInstance(const PlanBody& body, std::size_t parameter_count,
                           const SharedResults& shared_results)
    : ExecutionState(body.cache_count),
      work_tables(body.work_table_count),
      body_(body),
      is_writing_(false),
      slots_(body.slot_names.size()),
      parameters_(parameter_count),
      shared_results_(&shared_results),
      buffered_rows_(*this, 0) {
  create_subqueries();
}

void PlanInstance::create_subqueries() {
  frame = {.slots = slots_.data(), .parameters = parameters_.data(), .instance = this};
  for (const auto& subquery : body_.subqueries) {
    subquery_runners_.push_back(
        subquery->root != nullptr ? std::make_unique<SubqueryRunner>(*subquery, *this) : nullptr);
  }
  for (const auto& table : body_.common_tables) {
    common_table_stores_.push_back(
        table->root != nullptr ? std::make_unique<CommonTableStore>(*table, *this) : nullptr);
  }
}

PlanInstance::~PlanInstance() {
  stop_workers();
}

Operator& PlanInstance::create_operator(const PlanNode& node) {
  check_stack_space();
  if (const PlanNode* scan = is_writing_ || is_worker() ? nullptr : find_driving_scan(node);
      scan != nullptr && get_scan_control(*scan).node == nullptr) {
    OperatorPtr parallel_scan = std::make_unique<ParallelScan>(node, *scan, *this);
    parallel_scans_.push_back(parallel_scan.get());
    return *operators_.emplace_back(std::move(parallel_scan));
  }
  OperatorPtr created = make_operator(node, *this);
  Operator& result = *operators_.emplace_back(std::move(created));
  if (batch_plan && batch_plan->input == &node &&
      batch_plan->input_kind == BatchPlan::InputKind::rows) {
    return *operators_.emplace_back(make_batch_input_operator(result, *this));
  }
  if (!body_.explain || !body_.explain->is_analyzing) {
    return result;
  }
  return *operators_.emplace_back(
      std::make_unique<MeasuringOperator>(*this, result, statistics[&node]));
}

Operator& PlanInstance::create_controlled_operator(const PlanNode& node, ScanControl& control) {
  const ScopedAssignment scope(scan_control_, &control);
  return create_operator(node);
}

const ScanControl& PlanInstance::get_scan_control(const PlanNode& scan) const {
  static const ScanControl no_control;
  return scan_control_ != nullptr && scan_control_->node == &scan ? *scan_control_ : no_control;
}

const SharedResult* PlanInstance::find_shared_result(const void* owner) const {
  return is_worker() && shared_results_->contains(owner) ? &shared_results_->at(owner) : nullptr;
}

void PlanInstance::stop_workers() {
  for (Operator* scan : parallel_scans_) {
    scan->reset();
  }
}

void PlanInstance::start(std::span<const Value> parameters, StatementContext& context) {
  QUORATE_ASSERT(is_worker() || context.transaction->is_in_query(),
                 "an execution starts outside a query's frame");
  context_ = &context;
  frame.evaluation = context.evaluation;
  frame.let_value = nullptr;
  memory.open(context);
  std::ranges::copy(parameters, parameters_.begin());
  state_ = State::not_started;
  batch_handler = nullptr;
  modified_row_count = returned_row_count_ = 0;
  max_row_count_ = UINT64_MAX;
}

bool PlanInstance::next() {
  const bool may_set_sequence = body_.has_setval_call && !body_.explain && !context_->is_read_only;
  const bool may_write_sequence = (body_.has_setval_call || body_.has_nextval_call) &&
                                  (!body_.explain || body_.explain->is_analyzing) &&
                                  !context_->is_read_only;
  const bool calls_sequencer =
      may_write_sequence || (body_.has_advisory_lock_call && !body_.explain);
  context_->requires_primary |= state_ == State::not_started
                                    ? is_writing_ || calls_sequencer
                                    : state_ == State::streaming && calls_sequencer;
  if (state_ == State::not_started && (is_writing_ || may_set_sequence)) {
    context_->transaction->require_certification();
  }
  if (state_ == State::not_started) {
    for (const ExpressionPtr& part : body_.constant_parts) {
      evaluate_constant_parts(*part, frame);
    }
    if (body_.explain) {
      buffer_explanation();
    } else if (is_writing_) {
      run_to_completion();
    } else {
      root_->open();
    }
    state_ = body_.explain || is_writing_ ? State::buffered : State::streaming;
  }
  if (state_ == State::streaming && root_->next()) {
    evaluate_expressions(body_.outputs, frame, output_values_.data());
    row_ = output_values_;
  } else if (state_ == State::buffered && returned_row_count_ < buffered_rows_.get_row_count()) {
    row_ = buffered_rows_.get_row(returned_row_count_);
  } else {
    if (std::exchange(state_, State::finished) != State::finished && may_set_sequence) {
      // NULL arguments or missing rows may have prevented the call, and so its own confirmation.
      context_->needs_read_validation = true;
      context_->confirm_statement();
    }
    return false;
  }
  ++returned_row_count_;
  context_->check_interrupts();
  return true;
}

std::uint64_t PlanInstance::get_row_count() const {
  return body_.command == CommandKind::select || body_.explain ? returned_row_count_
                                                               : modified_row_count;
}

void PlanInstance::require_current_snapshot() const {
  context_->has_empty_skipping_search = true;
  if (context_->certifies_skipping_search) {
    context_->needs_read_validation = true;
  } else if (!context_->is_snapshot_current) {
    context_->transaction->require_retry(RetryReason::uncertified_search);
  }
}

bool PlanInstance::is_source_scan(const ScanNode& scan) const {
  const Slot slot = scan.table->get_root_slot();
  const auto* modify = body_.root->find_details<ModifyNode>();
  return std::ranges::count(target_slots, slot) == 0 ||
         (modify != nullptr && modify->old_row_slot == slot && !scan.has_unique_key());
}

bool PlanInstance::has_source_scan() const {
  return std::ranges::any_of(table_scans,
                             [this](const ScanNode* scan) { return is_source_scan(*scan); });
}

void PlanInstance::run_to_completion() {
  std::optional<PlanLockScope> lock_scope(std::in_place, *context_->transaction);
  LongWriteScope long_write(*this);
  if (!skip_locked_slots.empty()) {
    skip_locked_intent = context_->transaction->prepare_skipping_search();
    // SKIP LOCKED may need this retry later, when setval has forbidden it.
    if (body_.has_setval_call) {
      require_current_snapshot();
    }
  }
  const bool keeps_rows =
      !body_.explain && (body_.command == CommandKind::select || !output_values_.empty());
  for (root_->open(); root_->next();) {
    evaluate_expressions(body_.outputs, frame, output_values_.data());
    if (batch_handler != nullptr) {
      batch_handler->record_result(output_values_);
    }
    if (keeps_rows) {
      buffered_rows_.append_row(output_values_);
    }
    if (body_.command == CommandKind::select && buffered_rows_.get_row_count() == max_row_count_) {
      break;
    }
  }
  // PostgreSQL finishes data-modifying WITH queries last to first.
  for (const auto& table : std::views::reverse(body_.common_tables)) {
    if (table->is_writing && (batch_handler == nullptr || !batch_handler->is_replay())) {
      get_common_table_store(*table).finish_writes();
    }
  }
  long_write.finish_scans();
  modifications.finish_statement(*context_);
  lock_scope.reset();
  context_->confirm_statement();
}

void PlanInstance::buffer_explanation() {
  const auto start_time = std::chrono::steady_clock::now();
  if (body_.explain->is_analyzing) {
    run_to_completion();
  }
  const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
  for (const std::string& line : explain_plan(body_, statistics, elapsed_time, *frame.evaluation)) {
    buffered_rows_.append_row(std::array{Value::from_string(line)});
  }
}

Value PlanInstance::evaluate_subquery(const Expression& expression) {
  return get_subquery_runner(*expression.subquery).evaluate(expression.arguments);
}

void PlanInstance::reset() {
  reset_operators();
  for (std::vector<Value>* values : {&slots_, &parameters_, &output_values_}) {
    for (Value& value : *values) {
      value = Value();
    }
  }
  memory.close();
}

void PlanInstance::reset_operators() {
  stop_workers();
  modifications = {};
  for (const OperatorPtr& plan_operator : operators_) {
    plan_operator->reset();
  }
  for (const auto& runner : subquery_runners_) {
    if (runner != nullptr) {
      runner->reset();
    }
  }
  for (const auto& store : common_table_stores_) {
    if (store != nullptr) {
      store->reset();
    }
  }
  clear_cached_values();
  clear_element_sets();
  buffered_rows_.clear();
}

}  // namespace quorate::sql
