#pragma once

#include <cstdint>
#include <random>

namespace quorate {

// Returns a nonzero value from the system's entropy source. Code that the simulator runs uses a
// seeded generator instead.
[[nodiscard]] inline std::uint64_t generate_random_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(1)(entropy);
}

}  // namespace quorate
