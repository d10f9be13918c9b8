#pragma once

#include <cstdint>

namespace quorate {

// Sets how jemalloc trades memory for speed in this process. Does nothing under another allocator.
// Call before a node's threads start. See journal/storage-cpu.md.
void configure_allocator(std::uint64_t memory_budget);

// The bytes by which the process may grow before it nears `memory_budget`; negative beyond that.
// The allocator's unused pages count as free; near the budget, they are returned to the kernel.
[[nodiscard]] std::int64_t measure_free_memory(std::uint64_t memory_budget);

// Returns the allocator's unused pages to the kernel.
void release_unused_pages();

}  // namespace quorate
