#include "sql/functions/datetime_format.h"

#include <algorithm>
#include <functional>
#include <string>

#include <absl/strings/ascii.h>

#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_format_size = 10'000;

// A keyword comes before those that are its prefixes. Each is also valid in lower case.
constexpr std::string_view keywords[] = {
    "A.D.", "A.M.", "AD",  "AM",   "B.C.", "BC",    "CC",   "DAY",   "DDD",  "DD",   "DY",
    "D",    "FF1",  "FF2", "FF3",  "FF4",  "FF5",   "FF6",  "FX",    "HH24", "HH12", "HH",
    "IDDD", "ID",   "IW",  "IYYY", "IYY",  "IY",    "I",    "J",     "MI",   "MM",   "MONTH",
    "MON",  "MS",   "OF",  "P.M.", "PM",   "Q",     "RM",   "SSSSS", "SSSS", "SS",   "TZH",
    "TZM",  "TZ",   "US",  "WW",   "W",    "Y,YYY", "YYYY", "YYY",   "YY",   "Y"};

std::string_view consume_prefix(std::string_view& input, std::size_t size) {
  const std::string_view prefix = input.substr(0, size);
  input.remove_prefix(prefix.size());
  return prefix;
}

bool starts_with_keyword(std::string_view input, std::string_view keyword) {
  if (input.empty() || absl::ascii_toupper(input[0]) != keyword[0]) {
    return false;
  }
  const std::string_view text = input.substr(0, keyword.size());
  const bool is_name = keyword.starts_with("MON") || keyword == "DAY" || keyword == "DY";
  return text == keyword || text == convert_to_lower_case(keyword) ||
         (is_name && text.substr(1) == convert_to_lower_case(keyword.substr(1)));
}

std::vector<FormatToken> parse_format(std::string_view format) {
  std::vector<FormatToken> tokens;
  bool is_quoted = false;
  while (!format.empty()) {
    FormatToken token{.is_quoted = is_quoted};
    if (!is_quoted) {
      token.is_fill_mode = starts_with_keyword(format, "FM");
      token.is_translated = starts_with_keyword(format, "TM");
      format.remove_prefix(token.is_fill_mode || token.is_translated ? 2 : 0);
      const auto* keyword =
          std::ranges::find_if(keywords, std::bind_front(starts_with_keyword, format));
      token.keyword = keyword == std::end(keywords) ? "" : *keyword;
    }
    if (consume_character(format, '"')) {
      is_quoted = !is_quoted;
      continue;
    }
    if (!token.keyword.empty()) {
      token.text = consume_prefix(format, token.keyword.size());
      token.ordinal_suffix = consume_prefix(format, starts_with_keyword(format, "TH") ? 2 : 0);
    } else if (format.empty()) {
      break;
    } else {
      const bool is_escape =
          format.size() > 1 && format[0] == '\\' && (is_quoted || format[1] == '"');
      format.remove_prefix(is_escape ? 1 : 0);
      token.text = consume_prefix(format, get_character_size(format[0]));
    }

    tokens.push_back(token);
  }
  return tokens;
}

}  // namespace

const std::vector<FormatToken>& get_format_tokens(std::string_view format) {
  thread_local std::string cached_format;
  thread_local std::vector<FormatToken> cached_tokens;
  if (format.size() > max_format_size) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "format of {} bytes exceeds the maximum of {} bytes", format.size(),
                    max_format_size);
  }
  if (format != cached_format) {
    cached_format = format;
    cached_tokens = parse_format(cached_format);
  }
  return cached_tokens;
}

std::size_t count_fraction_digits(std::string_view keyword) {
  if (keyword.starts_with("FF")) {
    return static_cast<std::size_t>(keyword[2] - '0');
  }
  return keyword == "MS" ? 3 : keyword == "US" ? 6 : 0;
}

}  // namespace quorate::sql
