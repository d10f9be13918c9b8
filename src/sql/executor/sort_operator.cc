#include "sql/executor/parallel_scan.h"
#include "sql/executor/record_key_check.h"
#include "sql/executor/sorter.h"

namespace quorate::sql {
namespace {

void append_sort_key(std::string& output, const SortKey& key, Frame& frame) {
  Value storage;
  append_key(output, evaluate_in_place(*key.expression, frame, storage), key.order);
}

// `input` may compute the key in a slot.
bool needs_record_check(const Expression& key, const PlanNode& input) {
  if (const auto* projection = input.find_details<ProjectNode>();
      projection != nullptr && key.is_slot()) {
    const auto source = std::ranges::find(projection->assignments, key.index, &Assignment::slot);
    if (source != projection->assignments.end()) {
      return may_mix_field_types(*source->expression);
    }
  }
  return may_mix_field_types(key);
}

// Sorts one batch at a time. Without presorted keys the whole input is one batch; with them, a
// batch ends where they change.
class SortOperator final : public Operator {
 public:
  SortOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        sort_(std::get<SortNode>(node.details)),
        input_(plan_instance.create_operator(*node.children[0])) {
    if (sort_.bound_slot) {
      input_.defer_slots(collect_slots(get_key_expressions(sort_.keys)));
    }
    if (std::ranges::any_of(sort_.keys, [&](const SortKey& key) {
          return needs_record_check(*key.expression, *node.children[0]);
        })) {
      record_check_.emplace(plan_instance, sort_.keys.size());
      key_values_.resize(sort_.keys.size());
    }
    if (sort_.presorted_key_count > 0) {
      return;
    }
    input_.expect_full_read();
    if (auto* scan = dynamic_cast<ParallelScan*>(&input_);
        scan != nullptr && sort_.bound_slot && !record_check_) {
      scan->set_reducer(
          std::bind_front(&SortOperator::keep_first_rows, this, std::cref(*node.children[0])),
          sort_);
    }
  }

  void open() override {
    // Stops the workers, which read bound_.
    input_.open();
    const bool has_bound = sort_.bound_slot && !frame.slots[*sort_.bound_slot].is_null();
    bound_ = has_bound ? frame.slots[*sort_.bound_slot].get_integer() : no_bound;
    has_pending_row_ = false;
    sort_batch();
  }

  bool next() override {
    while (!sorter_.next()) {
      if (!has_pending_row_) {
        return false;
      }
      sort_batch();
    }
    sorter_.read_row(output_row_);
    for (std::size_t index = 0; index < output_row_.size(); ++index) {
      frame.slots[sort_.saved_slots[index]] = std::move(output_row_[index]);
    }
    return true;
  }

  void reset() override {
    sorter_.clear();
    std::ranges::fill(input_row_, Value());
    if (record_check_) {
      record_check_->clear();
      std::ranges::fill(key_values_, Value());
    }
  }

 private:
  static constexpr std::uint64_t no_bound = UINT64_MAX;
  static constexpr std::uint64_t min_unbounded_batch_size = 16;

  // Runs on the workers. Rows with equal keys keep their order.
  void keep_first_rows(const PlanNode& input_node, PlanInstance& worker, Operator& input,
                       RangeRows& rows) const {
    // Few ranges have more rows than this, so sorting them would drop none.
    constexpr std::uint64_t max_useful_bound = 8192;
    if (bound_ > max_useful_bound) {
      copy_all_rows(input_node, worker, input, rows);
      return;
    }
    Sorter sorter(worker);
    sorter.set_bound(bound_, sort_.includes_ties);
    std::string key;
    std::vector<Value> row(input_node.output_slots.size());
    for (; input.next(); key.clear()) {
      for (const SortKey& sort_key : sort_.keys) {
        append_sort_key(key, sort_key, worker.frame);
      }
      if (sorter.accepts_key(key)) {
        input.complete_row();
        std::ranges::transform(input_node.output_slots, row.begin(),
                               [&](Slot slot) { return worker.frame.slots[slot]; });
        sorter.add_row(key, row);
      }
    }
    for (sorter.sort(); sorter.next(); rows.finish_row()) {
      if (rows.get_row_count() >= bound_ && !(sort_.includes_ties && sorter.get_key() == key)) {
        break;
      }
      key = sorter.get_key();
      sorter.read_row(row);
      for (Value& value : row) {
        rows.append_value(std::move(value));
      }
    }
  }

  void sort_batch() {
    sorter_.clear();
    sorter_.set_bound(bound_, sort_.includes_ties);
    std::uint64_t row_count = 0;
    if (std::exchange(has_pending_row_, false)) {
      // The input expects its slots as it left them.
      restore_slots(sort_.saved_slots, input_row_.data());
      sorter_.add_row(key_, input_row_);
      add_checked_key();
      ++row_count;
    }
    const std::uint64_t min_row_count = bound_ != no_bound ? bound_ : min_unbounded_batch_size;
    for (; input_.next(); ++row_count) {
      has_pending_row_ = encode_key() && row_count >= min_row_count;
      if (!has_pending_row_) {
        add_checked_key();
      }
      if (!has_pending_row_ && !sorter_.accepts_key(key_)) {
        continue;
      }
      if (sort_.bound_slot) {
        input_.complete_row();
      }
      save_slots(sort_.saved_slots, input_row_.data());
      if (has_pending_row_) {
        break;
      }
      sorter_.add_row(key_, input_row_);
    }
    if (record_check_) {
      record_check_->verify_keys();
    }
    sorter_.sort();
  }

  void add_checked_key() {
    if (record_check_) [[unlikely]] {
      record_check_->add_key(key_, key_values_);
    }
  }

  // Returns true if the presorted keys differ from those of the previous row.
  bool encode_key() {
    bool starts_group = false;
    key_.clear();
    for (std::size_t index = 0; index < sort_.keys.size(); ++index) {
      const SortKey& key = sort_.keys[index];
      if (record_check_) [[unlikely]] {
        key_values_[index] = evaluate_expression(*key.expression, frame);
        append_key(key_, key_values_[index], key.order);
      } else {
        append_sort_key(key_, key, frame);
      }
      if (index + 1 == sort_.presorted_key_count && key_ != group_key_) {
        group_key_ = key_;
        starts_group = true;
      }
    }
    return starts_group;
  }

  const SortNode& sort_;
  Operator& input_;
  Sorter sorter_{instance};
  std::uint64_t bound_ = no_bound;
  std::string key_;
  std::string group_key_;
  std::optional<RecordKeyCheck> record_check_;
  // With record_check_, the values of key_.
  std::vector<Value> key_values_;
  std::vector<Value> input_row_ = std::vector<Value>(sort_.saved_slots.size());
  std::vector<Value> output_row_ = input_row_;
  // key_ and input_row_ hold the first row of the next batch.
  bool has_pending_row_ = false;
};

}  // namespace

OperatorPtr make_sort_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<SortOperator>(node, instance);
}

}  // namespace quorate::sql
