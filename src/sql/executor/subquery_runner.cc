#include "sql/executor/subquery_runner.h"

#include "sql/executor/scan_worker.h"
#include "sql/types/array.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

SubqueryRunner::SubqueryRunner(const Subquery& subquery, PlanInstance& instance)
    : subquery_(subquery),
      instance_(instance),
      root_(instance.create_operator(*subquery.root)),
      correlation_key_(subquery.free_slots),
      row_(subquery.outputs.size()),
      own_rows_(instance, subquery.is_hashable ? row_.size() : 0, row_.size()),
      own_rows_with_nulls_(instance, row_.size()) {
  if (subquery.free_slots.empty() && subquery.kind != SubqueryKind::exists) {
    root_.expect_full_read();
  }
  if (const SharedResult* shared = instance.find_shared_result(&subquery)) {
    is_borrowing_ = true;
    value_ = shared->value;
    has_stored_rows_ = shared->rows != nullptr;
    rows_ = shared->rows;
    rows_with_nulls_ = shared->rows_with_nulls;
  }
}

std::optional<SharedResult> SubqueryRunner::share_result() {
  if (!subquery_.free_slots.empty()) {
    return std::nullopt;
  }
  return has_stored_rows_ && rows_->is_resident() && rows_with_nulls_->is_resident()
             ? SharedResult{.rows = rows_, .rows_with_nulls = rows_with_nulls_}
             : SharedResult{.value = value_};
}

Value SubqueryRunner::evaluate(const ExpressionList& operands) {
  const bool is_repeated = refresh_correlation();
  if (subquery_.kind != SubqueryKind::any && subquery_.kind != SubqueryKind::all) {
    if (!value_) {
      value_ = compute_value();
    }
    return *value_;
  }
  absl::InlinedVector<Value, 2> values(operands.size());
  evaluate_expressions(operands, instance_.frame, values.data());
  // Storing the rows pays only if they will be used again.
  if (!has_stored_rows_ && (is_repeated || subquery_.free_slots.empty())) {
    store_rows();
  }
  if (has_stored_rows_ && subquery_.is_hashable) {
    return probe_rows(values);
  }

  const bool deciding_value = subquery_.kind == SubqueryKind::any;
  Value result = Value::from_bool(!deciding_value);
  if (!has_stored_rows_) {
    root_.open();
  }
  for (std::size_t index = 0; has_stored_rows_ ? index < rows_->get_row_count() : read_row();
       ++index) {
    instance_.get_context().check_interrupts();
    Value comparison = compare_with_row(values, has_stored_rows_ ? rows_->get_row(index) : row_);
    if (comparison.is_null()) {
      result = Value();
    } else if (comparison.get_bool() == deciding_value) {
      return comparison;
    }
  }
  return result;
}

void SubqueryRunner::visit_rows(absl::FunctionRef<void(std::span<const Value>)> visitor) {
  // A scan that starts only once needs no hash table.
  const bool is_repeated = refresh_correlation();
  if (!has_stored_rows_ && (is_repeated || subquery_.is_volatile)) {
    store_rows();
  }
  if (!has_stored_rows_) {
    for (root_.open(); read_row();) {
      visitor(row_);
    }
  }
  for (std::size_t index = 0; index < rows_->get_row_count(); ++index) {
    instance_.get_context().check_interrupts();
    visitor(rows_->get_row(index));
  }
}

void SubqueryRunner::reset() {
  correlation_key_.reset();
  std::ranges::fill(row_, Value());
  drop_results();
}

void SubqueryRunner::drop_results() {
  value_.reset();
  has_stored_rows_ = false;
  own_rows_.clear();
  own_rows_with_nulls_.clear();
}

bool SubqueryRunner::refresh_correlation() {
  if (is_borrowing_) {
    if (!value_ && !has_stored_rows_) {
      throw WorkerRefusalError();
    }
    return true;
  }
  if (correlation_key_.refresh(instance_.frame) &&
      (!subquery_.is_volatile || subquery_.free_slots.empty())) {
    return true;
  }
  drop_results();
  return false;
}

bool SubqueryRunner::read_row() {
  if (!root_.next()) {
    return false;
  }
  evaluate_expressions(subquery_.outputs, instance_.frame, row_.data());
  return true;
}

void SubqueryRunner::store_rows() {
  for (root_.open(); read_row();) {
    if (!subquery_.is_hashable) {
      rows_->insert_row(row_);
    } else if (rows_->insert_unique_row(row_).second && contains_null(row_)) {
      rows_with_nulls_->append_row(row_);
    }
  }
  has_stored_rows_ = true;
}

Value SubqueryRunner::compute_value() {
  root_.open();
  if (subquery_.kind == SubqueryKind::exists) {
    return Value::from_bool(root_.next());
  }
  if (subquery_.kind == SubqueryKind::array) {
    std::vector<Value> elements;
    MemoryCharge charge(instance_.memory);
    while (read_row()) {
      charge.add_bytes(sizeof(Value) + row_[0].get_heap_size());
      elements.push_back(std::move(row_[0]));
    }
    // A definition of cluster version 4 may stack the values of a domain over an array.
    if (const Type type = subquery_.outputs[0]->type.get_base_type();
        get_stacked_type(type).is(type)) {
      std::ranges::for_each(elements, require_stackable_array);
      return stack_arrays(elements);
    }
    return Value::from_array(std::move(elements));
  }
  if (!read_row()) {
    return {};
  }
  if (root_.next()) {
    throw SqlError(SqlState::cardinality_violation,
                   "more than one row returned by a subquery used as an expression");
  }
  return std::move(row_[0]);
}

Value SubqueryRunner::probe_rows(std::span<const Value> operands) {
  const bool has_null_operand = contains_null(operands);
  if (!has_null_operand && rows_->find_row(operands) != RowHashTable::no_row) {
    return Value::from_bool(true);
  }
  // Without an equal row, the result is NULL if NULLs keep some row from being unequal.
  const std::size_t candidate_count =
      has_null_operand ? rows_->get_row_count() : rows_with_nulls_->get_row_count();
  for (std::size_t index = 0; index < candidate_count; ++index) {
    instance_.get_context().check_interrupts();
    if (compare_with_row(
            operands, has_null_operand ? rows_->get_row(index) : rows_with_nulls_->get_row(index))
            .is_null()) {
      return {};
    }
  }
  return Value::from_bool(false);
}

Value SubqueryRunner::compare_with_row(std::span<const Value> operands,
                                       std::span<const Value> row) {
  Value result = Value::from_bool(true);
  for (std::size_t index = 0; index < operands.size(); ++index) {
    Value comparison = apply_predicate(subquery_.operators[index], operands[index], row[index],
                                       *instance_.frame.evaluation);
    if (comparison.is_null()) {
      result = Value();
    } else if (!comparison.get_bool()) {
      return comparison;
    }
  }
  return result;
}

CommonTableStore::CommonTableStore(const CommonTable& table, PlanInstance& instance)
    : table_(table),
      instance_(instance),
      frame_(instance.frame),
      root_(instance.create_operator(*table.root)),
      correlation_key_(table.free_slots),
      row_(table.outputs.size()),
      rows_(instance, row_.size()) {}

void CommonTableStore::open() {
  if (!correlation_key_.refresh(frame_)) {
    abandon_paused_readers();
    rows_.clear();
    is_exhausted_ = false;
    run_query([this] { root_.open(); });
  }
  if (CommonTableStore* reader = instance_.running_common_table) {
    readers_.insert(reader);
  }
}

void CommonTableStore::run_query(absl::FunctionRef<void()> action) {
  const ScopedAssignment innermost(instance_.running_common_table, this);
  const ScopedAssignment running(is_running_, true);
  action();
}

void CommonTableStore::abandon_paused_readers() {
  for (CommonTableStore* reader : std::exchange(readers_, {})) {
    if (!reader->is_running_ && !reader->is_exhausted_) {
      reader->correlation_key_.reset();
      reader->abandon_paused_readers();
    }
  }
}

bool CommonTableStore::compute_row() {
  run_query([this] {
    is_exhausted_ = is_exhausted_ || !root_.next();
    if (!is_exhausted_) {
      evaluate_expressions(table_.outputs, frame_, row_.data());
    }
  });
  return !is_exhausted_;
}

std::optional<std::span<const Value>> CommonTableStore::read_row(std::size_t index) {
  if (index < rows_.get_row_count()) {
    return rows_.get_row(index);
  }
  if (!compute_row()) {
    return std::nullopt;
  }
  rows_.append_row(row_);
  return row_;
}

void CommonTableStore::finish_writes() {
  open();
  // RETURNING may write or fail too.
  while (compute_row()) {
  }
}

void CommonTableStore::reset() {
  correlation_key_.reset();
  std::ranges::fill(row_, Value());
  rows_.clear();
}

}  // namespace quorate::sql
