#pragma once

#include <cstdint>

namespace quorate {

// The bytes that the calling thread has allocated, less those that it has freed. Zero in programs
// that do not link jemalloc.
[[nodiscard]] std::int64_t get_thread_allocated_size();

}  // namespace quorate
