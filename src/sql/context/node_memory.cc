#include "sql/context/node_memory.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

namespace quorate::sql {
namespace {

// Usage is rounded down to this, so an ordinary request never touches the shared counter.
constexpr std::int64_t charge_step = std::int64_t{64} * 1024;
constexpr Duration measurement_lifetime = std::chrono::milliseconds(5);
// For a storage that has stalled.
constexpr Duration loan_timeout = std::chrono::seconds(10);

}  // namespace

NodeMemory::NodeMemory(std::size_t query_memory_size, FreeMemoryMeter measure_free_memory,
                       std::shared_ptr<CacheLoan> cache_loan)
    : rows{.capacity = query_memory_size},
      plans{.capacity = query_memory_size / 4},
      prepared_statements{.capacity = query_memory_size / 4},
      settings{.capacity = query_memory_size / 4},
      // Buffered writes are part of a request's usage, and have as much memory as queries.
      request_share_(static_cast<std::int64_t>(2 * query_memory_size)),
      measure_free_memory_(std::move(measure_free_memory)),
      cache_loan_(std::move(cache_loan)) {}

bool NodeMemory::add_request_bytes(std::int64_t byte_count, std::int64_t upcoming_size,
                                   absl::FunctionRef<void()> check_interrupts) {
  const std::int64_t total = request_byte_count_ += byte_count;
  // The margin below the budget covers an eighth of the share, whatever the caches hold.
  const std::int64_t unmeasured_size =
      std::max(request_share_ - cache_loan_->borrowed_size, request_share_ / 8);
  if (total <= unmeasured_size || !measure_free_memory_ || has_room()) {
    return true;
  }
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + loan_timeout;
  bool is_admitted = false;
  cache_loan_->awaited_size += upcoming_size;
  const absl::Cleanup end_wait = [&] { cache_loan_->awaited_size -= upcoming_size; };
  while (!is_admitted && cache_loan_->borrowed_size > 0 &&
         SystemClock().get_monotonic_time() < deadline) {
    // Otherwise the waiting requests would keep each other out.
    request_byte_count_ -= upcoming_size;
    upcoming_byte_count_ -= upcoming_size;
    sleep_for(4 * measurement_lifetime);
    upcoming_byte_count_ += upcoming_size;
    request_byte_count_ += upcoming_size;
    check_interrupts();
    is_admitted = has_room();
  }
  return is_admitted || request_byte_count_ <= request_share_ - cache_loan_->borrowed_size;
}

bool NodeMemory::has_room() {
  const std::lock_guard lock(mutex_);
  const std::int64_t total = request_byte_count_;
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (total > max_request_byte_count_ || current_time - measurement_time_ > measurement_lifetime) {
    max_request_byte_count_ = total - upcoming_byte_count_ + measure_free_memory_();
    measurement_time_ = current_time;
  }
  return total <= max_request_byte_count_;
}

std::int64_t RequestMemory::get_usage() const {
  return usage_offset_ + get_allocated_size_();
}

void RequestMemory::set_upcoming_size(std::int64_t byte_count) {
  if (byte_count != upcoming_size_) {
    node_memory_.add_upcoming_bytes(byte_count - std::exchange(upcoming_size_, byte_count));
  }
}

void RequestMemory::check_usage(std::size_t upcoming_size,
                                absl::FunctionRef<void()> check_interrupts) {
  const auto upcoming = static_cast<std::int64_t>(upcoming_size);
  // Recursive routines can fill most of the stack. Its first pages belong to the pool of stacks.
  constexpr std::size_t pooled_stack_size = std::size_t{256} << 10U;
  const std::int64_t stack_size =
      get_current_fiber() == nullptr
          ? 0
          : std::max<std::int64_t>(std::int64_t{fiber_stack_size - pooled_stack_size} -
                                       static_cast<std::int64_t>(get_remaining_stack_size()),
                                   0);
  const std::int64_t byte_count =
      (std::max<std::int64_t>(get_usage(), 0) + stack_size + upcoming) / charge_step * charge_step;
  const std::int64_t growth = byte_count - std::exchange(charged_byte_count_, byte_count);
  set_upcoming_size(upcoming / charge_step * charge_step);
  if (growth < 0) {
    node_memory_.remove_request_bytes(-growth);
  } else if (growth > 0) {
    absl::Cleanup forget_upcoming_size = [this] { set_upcoming_size(0); };
    if (!node_memory_.add_request_bytes(growth, upcoming_size_, check_interrupts)) {
      throw SqlError(SqlState::out_of_memory, "out of memory")
          .with_detail(fmt::format("The transaction needs {} bytes, which would exceed the node's "
                                   "memory_budget.",
                                   byte_count));
    }
    std::move(forget_upcoming_size).Cancel();
  }
}

void RequestMemory::reset_usage() {
  usage_offset_ = -get_allocated_size_();
  set_upcoming_size(0);
  if (charged_byte_count_ != 0) {
    node_memory_.remove_request_bytes(std::exchange(charged_byte_count_, 0));
  }
}

}  // namespace quorate::sql
