#pragma once

// Inside this directory, a failed file operation or checksum throws. TableStore and its snapshots
// turn the exception into a status.

#include <string_view>
#include <utility>

#include <absl/status/statusor.h>

#include "common/codec.h"

namespace quorate::tables {

// StatusOr::value() throws the same type.
using TableError = absl::BadStatusOrAccess;

inline void throw_if_error(absl::Status status) {
  if (!status.ok()) [[unlikely]] {
    throw TableError(std::move(status));
  }
}

[[noreturn]] inline void throw_damage(std::string_view path, std::string_view problem) {
  throw TableError(absl::DataLossError(fmt::format("\"{}\" {}", path, problem)));
}

absl::Status catch_error(const auto& operation) {
  try {
    operation();
    return absl::OkStatus();
  } catch (const TableError& error) {
    return error.status();
  } catch (const DecodeError& error) {
    return absl::DataLossError(fmt::format("a table file is malformed: {}", error.what()));
  }
}

}  // namespace quorate::tables
