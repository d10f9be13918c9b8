#pragma once

#include <cstdint>

namespace quorate {

// Sets how jemalloc trades memory for speed in this process. Does nothing under another allocator.
// Call before a node's threads start. See journal/storage-cpu.md.
void configure_allocator(std::uint64_t memory_budget);

}  // namespace quorate
