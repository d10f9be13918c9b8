#pragma once

#include <cerrno>
#include <string>
#include <system_error>

namespace quorate::emulator {

// Returns a system call's `result`, or throws std::system_error if it is negative.
template <typename T>
T require_success(T result, const std::string& operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot " + operation);
  }
  return result;
}

}  // namespace quorate::emulator
