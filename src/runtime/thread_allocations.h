#pragma once

#include <cstdint>

namespace quorate {

// The bytes that the calling thread has allocated, less those that it has freed. Zero in programs
// that do not link jemalloc.
[[nodiscard]] std::int64_t get_thread_allocated_size();
// Adds `byte_count`, which another thread has allocated for the caller, to that result.
void add_thread_allocated_size(std::int64_t byte_count);

}  // namespace quorate
