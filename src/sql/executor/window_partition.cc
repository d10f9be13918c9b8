#include "sql/executor/window_partition.h"

#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {

WindowPartition::WindowPartition(const WindowNode& window, ExpressionList columns,
                                 std::vector<GuardedColumns> guards, Operator& input,
                                 PlanInstance& instance)
    : window_(window),
      columns_(std::move(columns)),
      guards_(std::move(guards)),
      keys_(window.partition_keys),
      input_(input),
      frame_(instance.frame),
      rows_(instance, columns_.size() + window.saved_slots.size()),
      group_starts_(instance),
      input_row_(columns_.size() + window.saved_slots.size()) {
  std::ranges::transform(window.order_keys, std::back_inserter(keys_), &SortKey::expression);
  key_values_.resize(keys_.size());
  previous_key_values_.resize(keys_.size());
}

void WindowPartition::open() {
  clear_rows();
  position = -1;
  has_pending_row_ = has_read_row_ = is_input_exhausted_ = false;
  input_.open();
}

bool WindowPartition::advance() {
  if (!has_row(++position)) {
    clear_rows();
    return buffer_next_row();
  }
  if (group_index + 1 < get_group_count() && group_starts_[group_index + 1] == position) {
    ++group_index;
  }
  return true;
}

void WindowPartition::reset() {
  clear_rows();
  for (std::vector<Value>* values : {&input_row_, &key_values_, &previous_key_values_}) {
    std::ranges::fill(*values, Value());
  }
}

Position WindowPartition::find_group_start(Position index) {
  while (index >= get_group_count() && buffer_next_row()) {
  }
  return index <= 0 ? 0 : index < get_group_count() ? group_starts_[index] : get_buffered_count();
}

bool WindowPartition::buffer_next_row() {
  has_pending_row_ = has_pending_row_ || read_input_row();
  const bool is_first = get_buffered_count() == 0;
  if (!has_pending_row_ ||
      (!is_first && !are_rows_equal(std::span(key_values_).first(window_.partition_keys.size()),
                                    previous_key_values_))) {
    return false;
  }
  if (is_first || !are_rows_equal(key_values_, previous_key_values_)) {
    group_starts_.append_element(get_buffered_count());
  }
  rows_.append_row(input_row_);
  has_pending_row_ = false;
  return true;
}

bool WindowPartition::read_input_row() {
  if (is_input_exhausted_) {
    return false;
  }
  const std::span<Value> saved_values = std::span(input_row_).subspan(columns_.size());
  // The input expects its slots as it left them.
  for (std::size_t index = 0; has_read_row_ && index < saved_values.size(); ++index) {
    frame_.slots[window_.saved_slots[index]] = std::move(saved_values[index]);
  }
  has_read_row_ = input_.next();
  is_input_exhausted_ = !has_read_row_;
  if (is_input_exhausted_) {
    return false;
  }
  previous_key_values_.swap(key_values_);
  evaluate_expressions(keys_, frame_, key_values_.data());
  std::size_t column = 0;
  const auto evaluate_until = [&](std::size_t end, bool is_needed) {
    for (; column < end; ++column) {
      input_row_[column] = is_needed ? evaluate_expression(*columns_[column], frame_) : Value();
    }
  };
  for (const auto& [first, filter] : guards_) {
    evaluate_until(first, /*is_needed=*/true);
    input_row_[filter] = evaluate_expression(*columns_[filter], frame_);
    evaluate_until(filter, input_row_[filter].is_true());
    ++column;
  }
  evaluate_until(columns_.size(), /*is_needed=*/true);
  for (std::size_t index = 0; index < saved_values.size(); ++index) {
    saved_values[index] = frame_.slots[window_.saved_slots[index]];
  }
  return true;
}

void WindowPartition::clear_rows() {
  rows_.clear();
  group_starts_.clear();
  position = group_index = 0;
}

}  // namespace quorate::sql
