#pragma once

// The checksummed, versioned framing of manifests, segment headers and sync markers.

#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/file_system.h"
#include "common/status_macros.h"

namespace quorate {

// The bytes that a record has besides its body.
inline constexpr std::size_t record_prefix_size = 16;

std::string frame_record(std::string_view body, std::uint32_t format_version = 1);
// The bytes that frame_record() puts before `body`.
std::string make_record_prefix(std::string_view body, std::uint32_t format_version = 1);

// Returns DataLoss if the record is truncated or corrupt, and FailedPrecondition if its format
// version exceeds max_format_version. `path` is for messages.
absl::StatusOr<std::string> read_record_body(File& file, std::uint64_t offset,
                                             std::string_view path,
                                             std::uint32_t max_format_version = 1);

// Writes a file's only record. If that fails at a bad sector, which the kernel must read to write a
// part of it, empties the file and writes the record again.
absl::Status overwrite_record(File& file, std::string_view prefix, std::string_view body);

template <typename T>
absl::StatusOr<T> decode_record_body(std::string_view body, std::uint64_t offset,
                                     std::string_view path) {
  try {
    return decode<T>(body);
  } catch (const DecodeError& error) {
    return absl::DataLossError(
        fmt::format("\"{}\" has a malformed record at offset {}: {}", path, offset, error.what()));
  }
}

template <typename T>
absl::StatusOr<T> read_record(File& file, std::uint64_t offset, std::string_view path,
                              std::uint32_t max_format_version = 1) {
  QUORATE_DECLARE_OR_RETURN(body, read_record_body(file, offset, path, max_format_version));
  return decode_record_body<T>(body, offset, path);
}

}  // namespace quorate
