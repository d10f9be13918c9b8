#pragma once

// The first pass of date, time and interval input. A token's meaning can depend on later tokens,
// and which error a malformed text gets depends on where its tokens end.

#include <array>
#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "sql/types/text.h"

namespace quorate::sql {

enum class DatetimeTokenKind : std::uint8_t {
  number,         // 12, 1.5, .5
  clock_time,     // 04:05:06.7
  signed_number,  // -8, +05:30, -1-2
  word,           // january, -infinity
  compound,       // 1999-01-08, 8-jan-99, europe/berlin, utc+3
};

struct DatetimeToken {
  DatetimeTokenKind kind = DatetimeTokenKind::word;
  // In lower case, and not empty.
  std::string_view text;
};

// Owns the text of its tokens.
class DatetimeTokenList {
 public:
  static constexpr std::size_t max_token_count = 25;
  static constexpr std::size_t max_byte_count = 256;

  DatetimeTokenList() = default;
  DatetimeTokenList(const DatetimeTokenList&) = delete;
  DatetimeTokenList& operator=(const DatetimeTokenList&) = delete;

  // Returns false if `text` is malformed, or if its tokens, with one more byte for each, exceed
  // `byte_limit`. Call it once. Precondition: byte_limit <= max_byte_count.
  [[nodiscard]] bool split_text(std::string_view text, std::size_t byte_limit);
  [[nodiscard]] std::span<const DatetimeToken> get_tokens() const {
    return {tokens_.data(), token_count_};
  }

 private:
  std::array<char, max_byte_count> bytes_;
  std::array<DatetimeToken, max_token_count> tokens_;
  std::size_t token_count_ = 0;
};

enum class DatetimeKeywordKind : std::uint8_t {
  month,         // `value` is 1 to 12
  weekday,       // never checked against the date
  meridiem,      // `value` is 1 for PM
  era,           // `value` is 1 for BC
  relative_day,  // `value` is the number of days after today
  now,
  midnight_utc,
  epoch,
  infinity,  // `value` is its sign
  time_separator,
  field_label,  // `value` is 1 if the next number can be that field
  daylight_saving,
  filler,
};

struct DatetimeKeyword {
  DatetimeKeywordKind kind;
  int value = 0;
};

// `word` is in lower case. Time zones and the units of intervals are not keywords.
[[nodiscard]] std::optional<DatetimeKeyword> find_datetime_keyword(std::string_view word);

// Consumes an optionally signed integer. Without one, it consumes nothing and returns zero.
// Returns nullopt if the value does not fit.
template <typename Integer>
[[nodiscard]] std::optional<Integer> consume_integer(std::string_view& input) {
  const std::size_t offset = input.size() > 1 && input[0] == '+' && is_digit(input[1]) ? 1 : 0;
  Integer value = 0;
  const auto [end, error] =
      std::from_chars(input.data() + offset, input.data() + input.size(), value);
  input.remove_prefix(static_cast<std::size_t>(end - input.data()));
  return error == std::errc::result_out_of_range ? std::nullopt : std::optional(value);
}

// `text` is empty, or a point and any number of digits. Otherwise returns nullopt.
[[nodiscard]] std::optional<double> parse_fraction(std::string_view text);

struct ClockTime {
  std::int64_t hours = 0;
  int minutes = 0;
  int seconds = 0;
  std::int64_t microseconds = 0;
};

// Reads "H:M", "H:M:S[.f]" or "M:S.f"; with `omits_hours`, two numbers are always "M:S". The hours
// have no upper limit. Fails with invalid_argument or result_out_of_range.
[[nodiscard]] std::errc parse_clock_time(std::string_view text, bool omits_hours, ClockTime& time);

// Reads "+8", "-0800" or "+05:30:15". Fails like parse_clock_time().
[[nodiscard]] std::errc parse_zone_offset(std::string_view text, std::int32_t& offset_seconds);

}  // namespace quorate::sql
