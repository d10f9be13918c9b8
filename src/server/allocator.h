#pragma once

#include <cstdint>

namespace quorate {

// Sets how jemalloc trades memory for speed in this process. Does nothing under another allocator.
// Call before a node's threads start. See journal/storage-cpu.md.
void configure_allocator(std::uint64_t memory_budget);

// The bytes by which the process may grow before it nears `memory_budget`; negative beyond that.
// Returns the allocator's unused pages to the kernel first if they make the difference.
[[nodiscard]] std::int64_t measure_free_memory(std::uint64_t memory_budget);

}  // namespace quorate
