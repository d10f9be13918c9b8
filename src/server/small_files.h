#pragma once

// These functions throw OperationError.

#include <filesystem>
#include <string>
#include <string_view>

#include "common/file_system.h"

namespace quorate {

// Atomically and durably creates or replaces a small file.
void write_file_atomically(FileSystem& files, const std::string& name, std::string_view contents);
// Returns a file's only line, without surrounding whitespace. Empty if the file is missing.
std::string read_line(FileSystem& files, std::string_view name);

inline bool has_files(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory) && !std::filesystem::is_empty(directory);
}

}  // namespace quorate
