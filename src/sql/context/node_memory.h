#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include <absl/functional/function_ref.h>

#include "common/cache_loan.h"
#include "common/time.h"
#include "runtime/fiber.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Returns the bytes by which the process may still grow; negative past its budget.
using FreeMemoryMeter = std::function<std::int64_t()>;

// The memory account of a node's clients. Thread-safe. See journal/memory-account.md.
class NodeMemory {
 public:
  // Without `measure_free_memory` only the pools are limited.
  NodeMemory(std::size_t query_memory_size, FreeMemoryMeter measure_free_memory,
             std::shared_ptr<CacheLoan> cache_loan);

  // Adds to the bytes that requests hold. Returns false if they now exceed their share, and the
  // process has no room either once all upcoming bytes are allocated. Waits while the caches have
  // borrowed that room. The caller has passed `upcoming_size` of these bytes to
  // add_upcoming_bytes(). The bytes stay added if `check_interrupts` throws to end the wait.
  [[nodiscard]] bool add_request_bytes(std::int64_t byte_count, std::int64_t upcoming_size,
                                       absl::FunctionRef<void()> check_interrupts);
  void remove_request_bytes(std::int64_t byte_count) { request_byte_count_ -= byte_count; }
  // `byte_count` is negative once they are allocated, or refused.
  void add_upcoming_bytes(std::int64_t byte_count) { upcoming_byte_count_ += byte_count; }
  [[nodiscard]] std::int64_t get_request_byte_count() const { return request_byte_count_; }

  // Sorts, hash tables and stored rows. They spill as it fills.
  QueryMemoryPool rows;
  // Plans that prepared statements keep. Without room, they take theirs from the plan cache.
  QueryMemoryPool plans;
  // Names, texts and result types of prepared statements.
  QueryMemoryPool prepared_statements;
  // Every large copy of a session's settings.
  QueryMemoryPool settings;

 private:
  [[nodiscard]] bool has_room();

  const std::int64_t request_share_;
  const FreeMemoryMeter measure_free_memory_;
  const std::shared_ptr<CacheLoan> cache_loan_;
  std::atomic<std::int64_t> request_byte_count_ = 0;
  std::mutex mutex_;
  // The request_byte_count_ at which the process is full, as measured at measurement_time_.
  std::int64_t max_request_byte_count_ = 0;
  MonotonicTime measurement_time_;
  // The part of request_byte_count_ that is not resident yet, and so escapes a measurement.
  std::atomic<std::int64_t> upcoming_byte_count_ = 0;
};

// What one connection's current request or transaction has allocated and not freed, as the
// allocator counts it, so that no operator or function can escape the count. Not thread-safe.
class RequestMemory {
 public:
  // Work outside a fiber passes get_thread_allocated_size, and then calls reset_usage().
  explicit RequestMemory(NodeMemory& node_memory,
                         std::int64_t (*get_allocated_size)() = get_fiber_allocated_size)
      : node_memory_(node_memory), get_allocated_size_(get_allocated_size) {}
  RequestMemory(const RequestMemory&) = delete;
  RequestMemory& operator=(const RequestMemory&) = delete;
  ~RequestMemory() { reset_usage(); }

  // Throws 53200 if the usage, with `upcoming_size` more, has grown and the node has no room.
  // Calls `check_interrupts` while it waits for memory.
  void check_usage(std::size_t upcoming_size, absl::FunctionRef<void()> check_interrupts = [] {});
  // Call when the connection's fiber ends, because the next one counts from zero.
  void finish_fiber() {
    usage_offset_ = get_usage();
    set_upcoming_size(0);
  }
  // Call between transactions.
  void reset_usage();

 private:
  [[nodiscard]] std::int64_t get_usage() const;
  void set_upcoming_size(std::int64_t byte_count);

  NodeMemory& node_memory_;
  std::int64_t (*get_allocated_size_)();
  std::int64_t usage_offset_ = 0;
  std::int64_t charged_byte_count_ = 0;
  // That of the last check. The request has allocated those bytes by its next one.
  std::int64_t upcoming_size_ = 0;
};

}  // namespace quorate::sql
