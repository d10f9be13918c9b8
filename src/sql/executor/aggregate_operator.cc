// Grouping. Groups whose rows are adjacent are streamed. Others are hashed while memory lasts; the
// rows of the groups that did not fit are sorted, and then streamed. So are the later rows of
// hashed groups whose states grow, which are suspended until then.

#include "sql/executor/aggregate_input.h"
#include "sql/executor/aggregate_state.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {
namespace {

class AggregateOperator final : public Operator {
 public:
  AggregateOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        aggregate_(std::get<AggregateNode>(node.details)),
        input_(plan_instance.create_operator(*node.children[0])),
        layout_(aggregate_),
        row_(layout_.width),
        current_group_(layout_.group_width),
        groups_(plan_instance, layout_.key_width, layout_.group_width),
        overflow_(plan_instance),
        charge_(plan_instance.memory),
        suspended_charge_(plan_instance.memory) {
    for (const Assignment& key : aggregate_.keys) {
      group_slots_.push_back(key.slot);
    }
    group_slots_.insert(group_slots_.end(), aggregate_.dependent_slots.begin(),
                        aggregate_.dependent_slots.end());
    if (aggregate_.keys.empty() || (!aggregate_.is_input_grouped && !aggregate_.calls.empty())) {
      input_.expect_full_read();
    }
    if (layout_.group_width + aggregate_.calls.size() > 0) {
      input_.push_aggregation({&aggregate_, &partial_row_});
    }
  }

  void expect_full_read() override { input_.expect_full_read(); }

  void open() override {
    reset();
    input_.open();
    phase_ = aggregate_.is_input_grouped ? Phase::streaming : Phase::hashing;
    has_pending_row_ = false;
    is_stream_exhausted_ = false;
    next_group_index_ = 0;
    // An empty grouping set has a row even without input.
    for (std::size_t set_index = 0; set_index < aggregate_.grouping_sets.size(); ++set_index) {
      if (aggregate_.grouping_sets[set_index].empty()) {
        row_[0] = Value::from_integer(static_cast<std::int64_t>(set_index));
        groups_.insert_row(get_group());
        add_states();
      }
    }
  }

  bool next() override {
    if (phase_ == Phase::hashing && hash_rows()) {
      return true;
    }
    if (phase_ == Phase::emitting) {
      while (next_group_index_ < is_suspended_.size() && is_suspended_[next_group_index_]) {
        ++next_group_index_;
      }
      if (next_group_index_ < groups_.get_row_count()) {
        instance.get_context().check_interrupts();
        emit_group(groups_.get_row(next_group_index_), next_group_index_);
        ++next_group_index_;
        return true;
      }
      if (!has_overflow_) {
        return false;
      }
      if (is_suspended_.empty()) {
        groups_.clear();
        charge_.clear();
      } else {
        suspended_states_.swap(states_);
        suspended_charge_.take_bytes(charge_);
      }
      overflow_.sort();
      phase_ = Phase::streaming;
    }
    return stream_group();
  }

  void reset() override {
    states_.clear();
    if (states_.capacity() > max_retained_state_count) {
      states_.shrink_to_fit();
    }
    groups_.clear();
    overflow_.clear();
    has_overflow_ = false;
    charge_.clear();
    state_growth_ = 0;
    is_suspended_ = std::vector<bool>();
    suspended_states_ = std::vector<AggregateState>();
    suspended_charge_.clear();
    std::ranges::fill(row_, Value());
    std::ranges::fill(current_group_, Value());
    key_values_.clear();
  }

 private:
  enum class Phase : std::uint8_t { hashing, emitting, streaming };

  static constexpr std::size_t max_retained_state_count = 256;

  [[nodiscard]] std::span<const Value> get_group() const {
    return std::span(row_).first(layout_.group_width);
  }

  bool read_input_row() {
    if (!input_.next()) {
      return false;
    }
    if (!partial_row_.empty()) {
      read_partial_row(partial_row_);
      return true;
    }
    if (is_partial_row()) {
      std::ranges::fill(row_, Value());
    }
    evaluate_group(aggregate_, frame, row_.data() + layout_.first_key);
    for (std::size_t index = 0; index < aggregate_.calls.size(); ++index) {
      const AggregateCall& call = aggregate_.calls[index];
      Value* output = row_.data() + layout_.call_offsets[index];
      if (call.filter != nullptr) {
        *output = Value::from_bool(test_condition(*call.filter, frame));
        if (!output->get_bool()) {
          continue;
        }
      }
      evaluate_call_inputs(call, frame, output + 1);
    }
    return true;
  }

  void read_partial_row(std::span<Value> values) {
    row_.back() = Value::from_bool(true);
    std::ranges::move(values.first(layout_.group_width), row_.begin());
    for (std::size_t index = 0; index < aggregate_.calls.size(); ++index) {
      std::ranges::move(values.subspan(layout_.group_width + 2 * index, 2),
                        &row_[layout_.call_offsets[index]]);
    }
  }

  [[nodiscard]] bool is_partial_row() const { return !row_.back().is_null(); }

  void add_states() {
    for (const AggregateCall& call : aggregate_.calls) {
      states_.emplace_back(call, instance);
    }
    charge_.add_bytes(aggregate_.calls.size() * AggregateState::estimated_size + sizeof(Value));
  }

  void accumulate(std::size_t group_index) {
    AggregateState* states = states_.data() + group_index * aggregate_.calls.size();
    for (std::size_t index = 0; index < aggregate_.calls.size(); ++index) {
      const AggregateCall& call = aggregate_.calls[index];
      const std::size_t offset = layout_.call_offsets[index];
      if (is_partial_row()) {
        if (const std::int64_t row_count = row_[offset].get_integer()) {
          states[index].add_partial_state(call, row_[offset + 1], row_count, instance, charge_);
        }
      } else if (call.filter == nullptr || row_[offset].get_bool()) {
        states[index].add_row(call, std::span(row_).subspan(offset + 1), instance, charge_);
      }
    }
  }

  // Returns true if the row starts a group.
  bool hash_row() {
    const bool suspends_groups =
        !is_suspended_.empty() || (groups_.get_row_count() > max_unsuspended_group_count_ &&
                                   instance.memory.should_spill(state_growth_));
    has_overflow_ = has_overflow_ || suspends_groups || charge_.should_spill();
    const auto [index, is_new] = has_overflow_ ? std::pair(groups_.find_row(row_), false)
                                               : groups_.insert_unique_row(get_group());
    if (suspends_groups) {
      is_suspended_.resize(groups_.get_row_count());
      if (index != RowHashTable::no_row) {
        is_suspended_[index] = true;
      }
    }
    if (index == RowHashTable::no_row || suspends_groups) {
      encoded_key_.clear();
      for (const Value& value : std::span(row_).first(layout_.key_width)) {
        append_key(encoded_key_, value);
      }
      overflow_.add_row(encoded_key_, row_);
      return false;
    }
    if (is_new) {
      add_states();
    }
    const std::size_t previous_size = instance.memory.get_used_byte_count();
    accumulate(index);
    state_growth_ += std::max(instance.memory.get_used_byte_count(), previous_size) - previous_size;
    return is_new;
  }

  void hash_grouping_sets() {
    if (is_partial_row()) {
      hash_row();
      return;
    }
    visit_grouping_sets(aggregate_, row_, key_values_, [this] {
      instance.get_context().check_interrupts();
      hash_row();
    });
  }

  // Without aggregates, a group is complete at its first row: returns true after emitting one.
  bool hash_rows() {
    while (read_input_row()) {
      if (!aggregate_.grouping_sets.empty()) {
        hash_grouping_sets();
      } else if (hash_row() && aggregate_.calls.empty()) {
        emit_group(get_group(), next_group_index_++);
        return true;
      }
    }
    phase_ = Phase::emitting;
    return false;
  }

  bool read_grouped_row() {
    if (!has_overflow_) {
      return read_input_row();
    }
    const bool has_row = overflow_.next();
    if (has_row) {
      overflow_.read_row(row_);
    }
    return has_row;
  }

  bool stream_group() {
    if (is_stream_exhausted_) {
      return false;
    }
    if (has_pending_row_) {
      // The input expects its slots as it left them.
      restore_slots(group_slots_, row_.data() + layout_.first_key);
    } else {
      has_pending_row_ = read_grouped_row();
      if (!has_pending_row_ && layout_.key_width > 0) {
        return false;
      }
    }
    states_.clear();
    charge_.clear();
    const std::size_t suspended_index =
        is_suspended_.empty() ? RowHashTable::no_row : groups_.find_row(row_);
    if (suspended_index == RowHashTable::no_row) {
      add_states();
    } else {
      const std::size_t call_count = aggregate_.calls.size();
      std::ranges::move(
          std::span(suspended_states_).subspan(suspended_index * call_count, call_count),
          std::back_inserter(states_));
    }
    std::ranges::copy(get_group(), current_group_.begin());
    const auto current_key = std::span(current_group_).first(layout_.key_width);
    while (has_pending_row_) {
      accumulate(0);
      has_pending_row_ = read_grouped_row();
      if (!current_key.empty() && !are_rows_equal(current_key, row_)) {
        break;
      }
    }
    is_stream_exhausted_ = !has_pending_row_;
    emit_group(current_group_, 0);
    return true;
  }

  void emit_group(std::span<const Value> group, std::size_t group_index) {
    restore_slots(group_slots_, group.data() + layout_.first_key);
    for (const GroupingCall& call : aggregate_.grouping_calls) {
      std::int64_t absent_keys = 0;
      for (const std::size_t position : call.key_positions) {
        const bool is_absent =
            layout_.first_key > 0 &&
            !std::ranges::binary_search(aggregate_.grouping_sets[group[0].get_integer()], position);
        absent_keys = 2 * absent_keys + (is_absent ? 1 : 0);
      }
      frame.slots[call.slot] = Value::from_integer(absent_keys);
    }
    AggregateState* state = states_.data() + group_index * aggregate_.calls.size();
    for (const AggregateCall& call : aggregate_.calls) {
      frame.slots[call.slot] = (state++)->finish(call, instance, charge_);
    }
  }

  const AggregateNode& aggregate_;
  Operator& input_;
  // See PartialAggregation.
  std::span<Value> partial_row_;
  AggregateInputLayout layout_;
  std::vector<Slot> group_slots_;
  Phase phase_ = Phase::hashing;
  std::vector<Value> row_;
  std::vector<Value> key_values_;
  // One per call and group.
  std::vector<AggregateState> states_;

  std::vector<Value> current_group_;
  bool has_pending_row_ = false;
  bool is_stream_exhausted_ = false;

  RowHashTable groups_;
  std::size_t next_group_index_ = 0;
  bool has_overflow_ = false;
  Sorter overflow_;
  std::string encoded_key_;
  MemoryCharge charge_;

  // A few states with DISTINCT spill by themselves, and mostly have small results.
  std::size_t max_unsuspended_group_count_ =
      std::ranges::all_of(aggregate_.calls, &AggregateCall::is_distinct) ? 8 : 1;
  // The bytes that rows have added to the states of hashed groups.
  std::size_t state_growth_ = 0;
  // By group. Empty until memory is short.
  std::vector<bool> is_suspended_;
  std::vector<AggregateState> suspended_states_;
  MemoryCharge suspended_charge_;
};

}  // namespace

OperatorPtr make_aggregate_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<AggregateOperator>(node, instance);
}

}  // namespace quorate::sql
