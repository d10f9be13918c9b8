#pragma once

// Shared by the JSON function files.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/functions/function.h"
#include "sql/types/json.h"
#include "sql/types/text.h"

namespace quorate::sql {

// Argument `index`, of type json or jsonb, without surrounding whitespace.
[[nodiscard]] inline std::string_view get_json_argument(const FunctionCall& call,
                                                        std::size_t index) {
  return trim_whitespace(call.get_string(index));
}

// Validates newly built text, which also enforces the depth limit, and normalizes it for jsonb.
[[nodiscard]] Value make_json_value(std::string_view text, Type json_type);

// The array index that a path element names, if it is an integer.
[[nodiscard]] std::optional<std::int64_t> parse_path_index(std::string_view text);

}  // namespace quorate::sql
