#pragma once

#include <filesystem>
#include <string>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "server/errors.h"
#include "storage/checkpoint_files.h"

namespace quorate {

// Returns up to 16 KiB, without a byte-order mark and surrounding white space. `key` names the file
// in the OperationError.
inline std::string read_secret_file(std::string_view key, const std::filesystem::path& path) {
  const absl::StatusOr<std::string> text = read_file(path, 0, 16384);
  if (!text.ok()) {
    throw OperationError("{}: {}", key, get_message(text.status()));
  }
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(*text, "\xEF\xBB\xBF")));
}

}  // namespace quorate
