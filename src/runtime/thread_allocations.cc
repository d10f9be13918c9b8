#include "runtime/thread_allocations.h"

#include <cstddef>

#include <jemalloc/jemalloc.h>

// Null in tests and under sanitizers.
#pragma weak mallctl

namespace quorate {
namespace {

constinit thread_local std::int64_t transferred_size = 0;

const std::uint64_t* find_thread_counter(const char* name) {
  static constexpr std::uint64_t zero = 0;
  const std::uint64_t* counter = &zero;
  if (std::size_t size = sizeof(counter); mallctl != nullptr) {
    mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0);
  }
  return counter;
}

}  // namespace

std::int64_t get_thread_allocated_size() {
  thread_local const std::uint64_t* const allocated = find_thread_counter("thread.allocatedp");
  thread_local const std::uint64_t* const freed = find_thread_counter("thread.deallocatedp");
  return static_cast<std::int64_t>(*allocated - *freed) + transferred_size;
}

void add_thread_allocated_size(std::int64_t byte_count) {
  transferred_size += byte_count;
}

}  // namespace quorate
