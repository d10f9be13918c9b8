#pragma once

#include <string_view>

#include <absl/status/status.h>

namespace quorate::tables {

// Checks every checksum of the table file or the copy of the manifest that is called `name`.
absl::Status verify_file_contents(std::string_view name, std::string_view contents);

}  // namespace quorate::tables
