// See FallbackNode.

#include <algorithm>

#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {
namespace {

// The work that the first input may do without a match, as a fraction of the fallback's cost.
// Matches raise that limit, by the fallback's whole cost for all that the parent needs.
constexpr double initial_work_fraction = 0.5;
constexpr double speculative_work_fraction = 0.15;

class FallbackOperator final : public Operator {
 public:
  FallbackOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        details_(std::get<FallbackNode>(node.details)),
        first_input_(plan_instance.create_operator(*node.children[0])),
        fallback_input_(plan_instance.create_operator(*node.children[1])),
        fallback_cost_(std::min(node.children[1]->estimate.get_total_cost(), 1e12)),
        row_key_(details_.row_keys.size()),
        yielded_keys_(plan_instance, row_key_.size(), row_key_.size()) {}

  void open() override {
    reset();
    remaining_work_ = fallback_cost_ *
                      (details_.is_speculative ? speculative_work_fraction : initial_work_fraction);
    uses_fallback_ = details_.is_speculative && !instance.allows_extra_reads();
    is_first_input_open_ = false;
    if (uses_fallback_) {
      fallback_input_.open();
    }
  }

  bool next() override {
    if (!uses_fallback_) {
      const bool has_row = read_first_input();
      // What follows the early end of the scan may come from an incomplete batch of a sort.
      if (!frame.slots[details_.work_limit_slot].is_null()) {
        if (has_row) {
          remaining_work_ += fallback_cost_ / std::max(details_.row_limit, 1.0);
          yielded_keys_.insert_unique_row(evaluate_row_key());
        }
        return has_row;
      }
      uses_fallback_ = true;
      fallback_input_.open();
    }
    while (fallback_input_.next()) {
      if (yielded_keys_.find_row(evaluate_row_key()) == RowHashTable::no_row) {
        return true;
      }
    }
    return false;
  }

  void reset() override {
    yielded_keys_.clear();
    std::ranges::fill(row_key_, Value());
  }

  void defer_slots(const SlotSet& early_slots) override {
    SlotSet slots = collect_slots(details_.row_keys);
    slots.insert_all(early_slots);
    first_input_.defer_slots(slots);
  }
  void complete_row() override {
    if (!uses_fallback_) {
      first_input_.complete_row();
    }
  }

 private:
  // The parent's own work between calls does not count.
  bool read_first_input() {
    const std::uint64_t initial_work = instance.storage_work;
    frame.slots[details_.work_limit_slot] = Value::from_integer(static_cast<std::int64_t>(
        std::min(static_cast<double>(initial_work) + remaining_work_, 1e18)));
    if (!std::exchange(is_first_input_open_, true)) {
      first_input_.open();
    }
    const bool has_row = first_input_.next();
    remaining_work_ -= static_cast<double>(instance.storage_work - initial_work);
    return has_row;
  }

  std::span<const Value> evaluate_row_key() {
    evaluate_expressions(details_.row_keys, frame, row_key_.data());
    return row_key_;
  }

  const FallbackNode& details_;
  Operator& first_input_;
  Operator& fallback_input_;
  double fallback_cost_;
  std::vector<Value> row_key_;
  RowHashTable yielded_keys_;
  double remaining_work_ = 0;
  bool is_first_input_open_ = false;
  bool uses_fallback_ = false;
};

}  // namespace

OperatorPtr make_fallback_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<FallbackOperator>(node, instance);
}

}  // namespace quorate::sql
