#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>

#include <absl/container/inlined_vector.h>

namespace quorate::sql {

// An index into an execution's array of values. Every column that a plan reads or computes has its
// own slot, so operators pass rows without copying, and a subquery reads its outer row in place.
using Slot = std::uint32_t;

// Iterates in ascending order.
class SlotSet {
 public:
  void insert(Slot slot) {
    const auto* position = std::ranges::lower_bound(slots_, slot);
    if (position == slots_.end() || *position != slot) {
      slots_.insert(position, slot);
    }
  }
  void insert_all(const SlotSet& other) {
    if (other.empty()) {
      return;
    }
    Storage merged;
    std::ranges::set_union(slots_, other.slots_, std::back_inserter(merged));
    slots_ = std::move(merged);
  }

  [[nodiscard]] SlotSet get_difference(const SlotSet& other) const {
    return select_slots(other, false);
  }
  [[nodiscard]] SlotSet get_intersection(const SlotSet& other) const {
    return select_slots(other, true);
  }
  [[nodiscard]] bool contains(Slot slot) const { return std::ranges::binary_search(slots_, slot); }
  [[nodiscard]] bool intersects(const SlotSet& other) const {
    return std::ranges::any_of(slots_, [&](Slot slot) { return other.contains(slot); });
  }
  [[nodiscard]] bool is_subset_of(const SlotSet& other) const {
    return std::ranges::all_of(slots_, [&](Slot slot) { return other.contains(slot); });
  }

  [[nodiscard]] bool empty() const { return slots_.empty(); }
  [[nodiscard]] std::size_t size() const { return slots_.size(); }
  [[nodiscard]] const Slot* begin() const { return slots_.begin(); }
  [[nodiscard]] const Slot* end() const { return slots_.end(); }

 private:
  using Storage = absl::InlinedVector<Slot, 4>;

  [[nodiscard]] SlotSet select_slots(const SlotSet& other, bool is_in_other) const {
    SlotSet result;
    for (const Slot slot : slots_) {
      if (other.contains(slot) == is_in_other) {
        result.slots_.push_back(slot);
      }
    }
    return result;
  }

  Storage slots_;
};

}  // namespace quorate::sql
