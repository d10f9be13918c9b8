#pragma once

#include <algorithm>
#include <string>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace quorate {

// For an argument of a command that a message suggests.
inline std::string quote_for_shell(const std::string& text) {
  const bool is_plain = std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("/._-", character);
  });
  return is_plain ? text : fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

}  // namespace quorate
