#pragma once

// The checksummed, versioned framing of manifests, segment headers and sync markers.

#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/file_system.h"
#include "common/status_macros.h"

namespace quorate {

std::string frame_record(std::string_view body);

// Returns DataLoss if the record is truncated or corrupt, and FailedPrecondition if it has another
// format version. `path` is for messages.
absl::StatusOr<std::string> read_record_body(File& file, std::uint64_t offset,
                                             std::string_view path);

template <typename T>
absl::StatusOr<T> read_record(File& file, std::uint64_t offset, std::string_view path) {
  QUORATE_DECLARE_OR_RETURN(body, read_record_body(file, offset, path));
  try {
    return decode<T>(body);
  } catch (const DecodeError& error) {
    return absl::DataLossError(
        fmt::format("\"{}\" has a malformed record at offset {}: {}", path, offset, error.what()));
  }
}

}  // namespace quorate
