#pragma once

#include <string_view>

#include <fmt/format.h>

namespace quorate {

// Prints the location, condition and message to standard error, then aborts.
[[noreturn]] void fail_assertion(const char* file, int line, const char* condition,
                                 std::string_view message);

// Text printed after every assertion failure on this thread, such as a simulation's seed.
// `context` must outlive its use.
void set_assertion_context(std::string_view context);

}  // namespace quorate

// Checks an invariant in every build type. Invalid input is an error, never an assertion.
#define QUORATE_ASSERT(condition, ...)                                                     \
  do {                                                                                     \
    if (!(condition)) [[unlikely]] {                                                       \
      ::quorate::fail_assertion(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                      \
  } while (false)

#define QUORATE_UNREACHABLE(...) \
  ::quorate::fail_assertion(__FILE__, __LINE__, "unreachable", fmt::format(__VA_ARGS__))
