#pragma once

// The text forms that the commands share.

#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"

namespace quorate {

using Table = std::vector<std::vector<std::string>>;

// The first row has the most cells.
void print_table(const Table& rows);

[[nodiscard]] std::string format_time(WallTime time);
// Accepts RFC 3339, and the text of a timestamptz. Throws OperationError, naming the option.
[[nodiscard]] WallTime parse_time(std::string_view option_name, const std::string& text);

}  // namespace quorate
