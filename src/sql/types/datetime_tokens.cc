#include "sql/types/datetime_tokens.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include "sql/types/datetime.h"

namespace quorate::sql {
namespace {

using enum DatetimeTokenKind;

bool starts_with_any(std::string_view input, std::string_view characters) {
  return !input.empty() && std::ranges::find(characters, input[0]) != characters.end();
}

bool starts_with_digit(std::string_view input) {
  return !input.empty() && is_digit(input[0]);
}

void skip_characters(std::string_view& input, auto is_in_class, std::string_view characters) {
  consume_while(input, [&](char character) {
    return is_in_class(character) || std::ranges::find(characters, character) != characters.end();
  });
}

DatetimeTokenKind consume_numeric_token(std::string_view& input) {
  consume_while(input, is_digit);
  if (input.starts_with(':')) {
    skip_characters(input, is_digit, ":.");
    return clock_time;
  }
  if (!starts_with_any(input, "-/.")) {
    return number;
  }
  const std::string_view separator = input.substr(0, 1);
  input.remove_prefix(1);
  if (consume_while(input, is_digit).empty()) {
    skip_characters(input, absl::ascii_isalnum, separator);
  } else if (input.starts_with(separator)) {
    skip_characters(input, is_digit, separator);
  } else if (separator == ".") {
    return number;
  }
  return compound;
}

DatetimeTokenKind consume_alphabetic_token(std::string_view& input) {
  const std::string_view letters = consume_while(input, is_letter);
  // A number that follows a keyword is a token of its own, as in "T04:05".
  if (starts_with_any(input, "-/.") || ((input.starts_with('+') || starts_with_digit(input)) &&
                                        !find_datetime_keyword(convert_to_lower_case(letters)))) {
    skip_characters(input, absl::ascii_isalnum, "+-/_.:");
    return compound;
  }
  return word;
}

// Precondition: !input.empty(). Returns nullopt if no token starts here.
std::optional<DatetimeTokenKind> consume_token(std::string_view& input) {
  if (is_digit(input[0])) {
    return consume_numeric_token(input);
  }
  if (is_letter(input[0])) {
    return consume_alphabetic_token(input);
  }
  if (consume_character(input, '.')) {
    consume_while(input, is_digit);
    return number;
  }
  if (!consume_character(input, '+') && !consume_character(input, '-')) {
    return std::nullopt;
  }
  consume_while(input, is_whitespace);
  if (starts_with_digit(input)) {
    skip_characters(input, is_digit, ":.-");
    return signed_number;
  }
  return consume_while(input, is_letter).empty() ? std::nullopt : std::optional(word);
}

absl::flat_hash_map<std::string, DatetimeKeyword> build_keyword_table() {
  using enum DatetimeKeywordKind;
  absl::flat_hash_map<std::string, DatetimeKeyword> keywords = {{"sept", {month, 9}},
                                                                {"am", {meridiem, 0}},
                                                                {"pm", {meridiem, 1}},
                                                                {"ad", {era, 0}},
                                                                {"bc", {era, 1}},
                                                                {"yesterday", {relative_day, -1}},
                                                                {"today", {relative_day, 0}},
                                                                {"tomorrow", {relative_day, 1}},
                                                                {"now", {now}},
                                                                {"allballs", {midnight_utc}},
                                                                {"epoch", {epoch}},
                                                                {"infinity", {infinity, 1}},
                                                                {"-infinity", {infinity, -1}},
                                                                {"t", {time_separator}},
                                                                {"dst", {daylight_saving}},
                                                                {"at", {filler}},
                                                                {"on", {filler}}};
  const auto add_name = [&](std::string_view name, DatetimeKeyword keyword) {
    keywords.emplace(convert_to_lower_case(name), keyword);
    keywords.emplace(convert_to_lower_case(name.substr(0, 3)), keyword);
  };
  for (int index = 0; const std::string_view name : month_names) {
    add_name(name, {month, ++index});
  }
  for (const std::string_view name : weekday_names) {
    add_name(name, {weekday});
  }
  for (const char* name : {"tues", "weds", "thur", "thurs"}) {
    keywords.emplace(name, DatetimeKeyword{weekday});
  }
  for (const char* name : {"y", "m", "d", "h", "mm", "s", "j", "jd", "julian"}) {
    keywords.emplace(name, DatetimeKeyword{field_label, 1});
  }
  for (const char* name : {"dow", "doy", "isodow", "isoyear"}) {
    keywords.emplace(name, DatetimeKeyword{field_label, 0});
  }
  return keywords;
}

}  // namespace

bool DatetimeTokenList::split_text(std::string_view text, std::size_t byte_limit) {
  std::size_t byte_count = 0;
  for (consume_while(text, is_whitespace); !text.empty(); consume_while(text, is_whitespace)) {
    if (token_count_ == max_token_count) {
      return false;
    }
    const std::string_view start = text;
    const std::optional<DatetimeTokenKind> kind = consume_token(text);
    if (!kind) {
      // A lone sign has been consumed, and is an error. Other punctuation separates tokens.
      if (text.size() != start.size() || !absl::ascii_ispunct(text[0])) {
        return false;
      }
      text.remove_prefix(1);
      continue;
    }
    const std::size_t offset = byte_count;
    for (const char character : start.substr(0, start.size() - text.size())) {
      if (is_whitespace(character)) {
        continue;
      }
      if (byte_count + token_count_ + 1 >= byte_limit) {
        return false;
      }
      bytes_[byte_count++] = absl::ascii_tolower(character);
    }
    tokens_[token_count_++] = {*kind, {bytes_.data() + offset, byte_count - offset}};
  }
  return true;
}

std::optional<DatetimeKeyword> find_datetime_keyword(std::string_view word) {
  static const auto keywords = build_keyword_table();
  const auto position = keywords.find(absl::string_view(word.data(), word.size()));
  return position != keywords.end() ? std::optional(position->second) : std::nullopt;
}

std::optional<double> parse_fraction(std::string_view text) {
  double fraction = 0;
  if (text.empty()) {
    return fraction;
  }
  if (text[0] != '.' || !std::ranges::all_of(text.substr(1), is_digit)) {
    return std::nullopt;
  }
  fast_float::from_chars(text.data(), text.data() + text.size(), fraction);
  return fraction;
}

std::errc parse_clock_time(std::string_view text, bool omits_hours, ClockTime& time) {
  const std::optional<std::int64_t> first = consume_integer<std::int64_t>(text);
  if (first && !consume_character(text, ':')) {
    return std::errc::invalid_argument;
  }
  const std::optional<int> second = consume_integer<int>(text);
  const bool has_three_numbers = consume_character(text, ':');
  const std::optional<int> third = has_three_numbers ? consume_integer<int>(text) : 0;
  if (!first || !second || !third) {
    return std::errc::result_out_of_range;
  }
  const std::optional<double> fraction = parse_fraction(text);
  if (!fraction) {
    return std::errc::invalid_argument;
  }
  const std::int64_t microseconds = std::llrint(*fraction * microseconds_per_second);
  if (has_three_numbers || (text.empty() && !omits_hours)) {
    time = {*first, *second, *third, microseconds};
  } else {
    time = {0, static_cast<int>(std::min<std::int64_t>(*first, std::numeric_limits<int>::max())),
            *second, microseconds};
  }
  const bool is_in_range =
      time.minutes >= 0 && time.minutes <= 59 && time.seconds >= 0 && time.seconds <= 60;
  return is_in_range ? std::errc() : std::errc::result_out_of_range;
}

std::errc parse_zone_offset(std::string_view text, std::int32_t& offset_seconds) {
  std::string_view rest = text.substr(1);
  const auto consume_part = [&rest] { return consume_integer<int>(rest).value_or(-1); };
  int hours = consume_part();
  int minutes = 0;
  int seconds = 0;
  if (consume_character(rest, ':')) {
    minutes = consume_part();
    seconds = consume_character(rest, ':') ? consume_part() : 0;
  } else if (rest.empty() && text.size() > 3) {
    minutes = hours % 100;
    hours /= 100;
  }
  if (std::min({hours, minutes, seconds}) < 0 || hours > 15 || minutes > 59 || seconds > 59) {
    return std::errc::result_out_of_range;
  }
  offset_seconds = ((hours * 60 + minutes) * 60 + seconds) * (text[0] == '-' ? -1 : 1);
  return rest.empty() ? std::errc() : std::errc::invalid_argument;
}

}  // namespace quorate::sql
