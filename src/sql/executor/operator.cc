#include "sql/executor/operator.h"

#include <algorithm>

#include "sql/executor/plan_instance.h"
#include "sql/types/comparison.h"

namespace quorate::sql {

Operator::Operator(PlanInstance& plan_instance)
    : instance(plan_instance), frame(plan_instance.frame) {}

bool CorrelationKey::refresh(const Frame& frame) {
  bool is_unchanged = std::exchange(is_set_, true);
  Value* value = values_.data();
  for (const Slot slot : slots_) {
    if (!are_values_identical(*value, frame.slots[slot])) {
      *value = frame.slots[slot];
      is_unchanged = false;
    }
    ++value;
  }
  return is_unchanged;
}

void CorrelationKey::reset() {
  is_set_ = false;
  std::ranges::fill(values_, Value());
}

}  // namespace quorate::sql
