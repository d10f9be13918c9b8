#pragma once

#include <string_view>

#include <fmt/format.h>

namespace quorate::simulation {

// Records the violation for the runner and ends the worker process. `property` is P1 to P5,
// "exactly-once", "clock", "expiry-clock", "progress" or "replay".
[[noreturn]] void report_violation(std::string_view property, std::string_view description);

}  // namespace quorate::simulation

#define QUORATE_EXPECT(condition, property, ...)                                   \
  do {                                                                             \
    if (!(condition)) [[unlikely]] {                                               \
      ::quorate::simulation::report_violation(property, fmt::format(__VA_ARGS__)); \
    }                                                                              \
  } while (false)
