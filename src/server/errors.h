#pragma once

#include <stdexcept>
#include <string>
#include <utility>

#include <absl/status/statusor.h>
#include <fmt/format.h>

namespace quorate {

// A command or a node's start failed. The message is for the operator.
class OperationError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit OperationError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

inline std::string get_message(const absl::Status& status) {
  return std::string(status.message());
}

inline void require_ok(const absl::Status& status) {
  if (!status.ok()) {
    throw OperationError("{}", get_message(status));
  }
}

template <typename T>
T require_value(absl::StatusOr<T> result) {
  require_ok(result.status());
  return *std::move(result);
}

}  // namespace quorate
