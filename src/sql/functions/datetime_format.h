#pragma once

// The format strings of to_char(), to_date() and to_timestamp().

#include <cstdint>
#include <string_view>
#include <vector>

namespace quorate::sql {

struct FormatToken {
  // Empty for literal text.
  std::string_view keyword;
  // The keyword as written, or one literal character.
  std::string_view text;
  bool is_fill_mode = false;
  // TM, which only leaves names unpadded, because there are no translations.
  bool is_translated = false;
  bool is_quoted = false;
  // "TH", "th" or empty.
  std::string_view ordinal_suffix;
};

// Keeps the thread's latest format, because parsing it costs more than applying it. The result is
// valid until the next call. Throws 54000.
[[nodiscard]] const std::vector<FormatToken>& get_format_tokens(std::string_view format);

// The digits of MS, US and FF1 to FF6; 0 for other keywords.
[[nodiscard]] std::size_t count_fraction_digits(std::string_view keyword);

[[nodiscard]] constexpr std::int64_t get_power_of_ten(std::size_t exponent) {
  return exponent == 0 ? 1 : 10 * get_power_of_ten(exponent - 1);
}

}  // namespace quorate::sql
