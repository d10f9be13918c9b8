#pragma once

#include <cstddef>
#include <string_view>
#include <utility>

#include "runtime/fiber.h"
#include "sql/types/evaluation_context.h"

namespace quorate::sql {

// While it exists, code of this fiber that builds large values, and has no context of its own,
// obeys the time and memory limits of `context`. Use it only where an error still aborts the
// transaction.
class EvaluationScope {
 public:
  // Smaller values are covered by the checks between rows.
  static constexpr std::size_t large_value_size = std::size_t{64} << 10U;

  explicit EvaluationScope(EvaluationContext& context)
      : outer_context_(std::exchange(fiber_local_pointer, &context)) {}
  EvaluationScope(const EvaluationScope&) = delete;
  EvaluationScope& operator=(const EvaluationScope&) = delete;
  ~EvaluationScope() { fiber_local_pointer = outer_context_; }

  // Both may suspend the fiber, or throw.
  static void check_interrupts() {
    if (const EvaluationContext* context = find_context();
        context != nullptr && context->check_interrupts) {
      context->check_interrupts();
    }
  }
  // Call before allocating `upcoming_size` bytes.
  static void check_limits(std::size_t upcoming_size) {
    constexpr int step_count = 16;
    if (has_time_slice_expired_after(step_count)) {
      check_interrupts();
    }
    if (const EvaluationContext* context = find_context();
        context != nullptr && context->check_memory) {
      context->check_memory(upcoming_size);
    }
  }
  // As check_limits(), but only for a large allocation.
  static void check_allocation(std::size_t upcoming_size) {
    if (upcoming_size >= large_value_size) [[unlikely]] {
      check_limits(upcoming_size);
    }
  }
  // Passes `bytes` to `visit` in consecutive parts, and checks for interrupts between them.
  static void visit_chunks(std::string_view bytes, const auto& visit) {
    for (; bytes.size() > large_value_size; bytes.remove_prefix(large_value_size)) {
      visit(bytes.substr(0, large_value_size));
      check_interrupts();
    }
    visit(bytes);
  }

  [[nodiscard]] static const EvaluationContext* find_context() {
    return static_cast<const EvaluationContext*>(fiber_local_pointer);
  }

 private:
  void* outer_context_;
};

// Applies the limits of the EvaluationScope to a loop over the characters of a value.
class StepCounter {
 public:
  // May suspend the fiber, or throw, but only after large_value_size steps.
  void count_step(std::size_t output_size = 0) {
    constexpr std::size_t check_interval = 4096;
    ++step_count_;
    if (step_count_ % check_interval == 0 && step_count_ >= EvaluationScope::large_value_size)
        [[unlikely]] {
      EvaluationScope::check_limits(output_size);
    }
  }

 private:
  std::size_t step_count_ = 0;
};

}  // namespace quorate::sql
