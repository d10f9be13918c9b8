#pragma once

#include <cstdint>

namespace quorate {

// Returns a nonzero value from the kernel's generator, at the cost of one system call. Code that
// the simulator runs uses a seeded generator instead.
[[nodiscard]] std::uint64_t generate_random_id();

}  // namespace quorate
