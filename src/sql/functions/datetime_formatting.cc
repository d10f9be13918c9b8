// to_char() of dates, times and intervals, to_date() and to_timestamp().

#include <algorithm>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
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

struct Token {
  // Empty for literal text.
  std::string_view keyword;
  // The keyword as written, or one literal character.
  std::string_view text;
  bool is_fill_mode = false;
  // "TH", "th" or empty.
  std::string_view ordinal_suffix;
};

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

std::vector<Token> parse_format(std::string_view format) {
  std::vector<Token> tokens;
  bool is_quoted = false;
  while (!format.empty()) {
    Token token;
    if (consume_character(format, '"')) {
      is_quoted = !is_quoted;
      continue;
    }
    if (!is_quoted) {
      token.is_fill_mode = starts_with_keyword(format, "FM") || starts_with_keyword(format, "TM");
      format.remove_prefix(token.is_fill_mode ? 2 : 0);
      const auto* keyword =
          std::ranges::find_if(keywords, std::bind_front(starts_with_keyword, format));
      token.keyword = keyword == std::end(keywords) ? "" : *keyword;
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

// Keeps the thread's latest format, because parsing it costs more than applying it. The result is
// valid until the next call.
const std::vector<Token>& get_format_tokens(std::string_view format) {
  thread_local std::string cached_format;
  thread_local std::vector<Token> cached_tokens;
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

// For an interval, `calendar_date` holds its years, months and days, and `date` is unset.
struct BrokenDownTime {
  std::optional<std::int64_t> date;
  CalendarDate calendar_date;
  std::int64_t time = 0;
  std::int32_t offset_seconds = 0;
  std::string zone_abbreviation;
};

struct NumberField {
  std::int64_t value;
  int width;
};

std::int64_t get_power_of_ten(std::size_t exponent) {
  return exponent == 0 ? 1 : 10 * get_power_of_ten(exponent - 1);
}

// The digits of MS, US and FF1 to FF6; 0 for other keywords.
std::size_t count_fraction_digits(std::string_view keyword) {
  if (keyword.starts_with("FF")) {
    return static_cast<std::size_t>(keyword[2] - '0');
  }
  return keyword == "MS" ? 3 : keyword == "US" ? 6 : 0;
}

NumberField get_year_field(std::int64_t year, std::size_t digit_count) {
  return {digit_count == 4 ? year : year % get_power_of_ten(digit_count),
          static_cast<int>(digit_count)};
}

std::optional<NumberField> get_number_field(std::string_view keyword,
                                            const BrokenDownTime& fields) {
  const std::int64_t seconds = fields.time / microseconds_per_second;
  const std::int64_t hour = seconds / 3600;
  const auto [year, month, day] = fields.calendar_date;
  const auto display_year = [&](std::int64_t value) {
    return fields.date && value <= 0 ? 1 - value : value;
  };
  if (keyword.find_first_not_of('Y') == std::string_view::npos) {
    return get_year_field(display_year(year), keyword.size());
  }
  const std::pair<std::string_view, NumberField> common_fields[] = {
      {"MM", {month, 2}},
      {"DD", {day, 2}},
      {"HH24", {hour, 2}},
      {"HH12", {hour % 12 == 0 ? 12 : hour % 12, 2}},
      {"HH", {hour % 12 == 0 ? 12 : hour % 12, 2}},
      {"MI", {seconds / 60 % 60, 2}},
      {"SS", {seconds % 60, 2}},
      {"SSSS", {seconds, 1}},
      {"SSSSS", {seconds, 1}}};
  for (const auto& [name, field] : common_fields) {
    if (name == keyword) {
      return field;
    }
  }
  if (!fields.date) {
    return std::nullopt;
  }
  const std::int64_t date = *fields.date;
  const IsoWeek iso_week = get_iso_week(date);
  if (keyword == "I" || keyword.starts_with("IY")) {
    return get_year_field(display_year(iso_week.year), keyword.size());
  }
  const std::int64_t day_of_year = date - join_date({year, 1, 1}) + 1;
  const std::pair<std::string_view, NumberField> calendar_fields[] = {
      {"DDD", {day_of_year, 3}},
      {"IDDD", {date - get_iso_year_start(iso_week.year) + 1, 3}},
      {"D", {get_weekday(date) + 1, 1}},
      {"ID", {(get_weekday(date) + 6) % 7 + 1, 1}},
      {"W", {(day + 6) / 7, 1}},
      {"WW", {(day_of_year + 6) / 7, 2}},
      {"IW", {iso_week.week, 2}},
      {"Q", {(month + 2) / 3, 1}},
      {"CC", {year > 0 ? (year + 99) / 100 : year / 100 - 1, 2}},
      {"J", {date + epoch_julian_day, 1}}};
  for (const auto& [name, field] : calendar_fields) {
    if (name == keyword) {
      return field;
    }
  }
  return std::nullopt;
}

std::string_view get_ordinal_suffix(std::int64_t value) {
  const std::int64_t last_digit = std::abs(value) / 10 % 10 == 1 ? 0 : std::abs(value) % 10;
  return last_digit == 1 ? "st" : last_digit == 2 ? "nd" : last_digit == 3 ? "rd" : "th";
}

// Gives `name` the letter case of `model`: upper, lower or unchanged.
std::string match_case(std::string_view name, std::string_view model) {
  if (absl::ascii_islower(model[0])) {
    return convert_to_lower_case(name);
  }
  return absl::ascii_islower(model[1]) ? std::string(name)
                                       : absl::AsciiStrToUpper(std::string(name));
}

std::string format_text_field(const Token& token, const BrokenDownTime& fields) {
  static constexpr std::string_view roman_months[] = {"I",   "II",   "III", "IV", "V",  "VI",
                                                      "VII", "VIII", "IX",  "X",  "XI", "XII"};
  const std::string_view keyword = token.keyword;
  const auto format_name = [&](std::string_view name, std::size_t width) {
    return fmt::format("{:<{}}", match_case(name, token.text), token.is_fill_mode ? 0 : width);
  };
  const bool has_periods = keyword.ends_with('.');
  if (keyword == "AM" || keyword == "PM" || keyword.ends_with(".M.")) {
    const bool is_afternoon = fields.time / microseconds_per_hour % 24 >= 12;
    return format_name(fmt::format("{}{}", is_afternoon ? 'P' : 'A', has_periods ? ".M." : "M"), 0);
  }
  if (!fields.date) {
    throw_sql_error(SqlState::invalid_datetime_format,
                    "invalid format specification \"{}\" for an interval value", token.text);
  }
  const auto month_index = static_cast<std::size_t>(fields.calendar_date.month - 1);
  if (keyword == "MONTH" || keyword == "MON") {
    return keyword == "MON" ? format_name(month_names[month_index].substr(0, 3), 0)
                            : format_name(month_names[month_index], 9);
  }
  if (keyword == "DAY" || keyword == "DY") {
    const std::string_view name = weekday_names[get_weekday(*fields.date)];
    return keyword == "DY" ? format_name(name.substr(0, 3), 0) : format_name(name, 9);
  }
  if (keyword == "RM" || keyword == "TZ") {
    return keyword == "RM" ? format_name(roman_months[month_index], 4)
                           : format_name(fields.zone_abbreviation, 0);
  }
  if (keyword.starts_with("TZ") || keyword == "OF") {
    const int minutes = std::abs(fields.offset_seconds) / 60;
    const std::string hours =
        fmt::format("{}{:0{}}", fields.offset_seconds < 0 ? '-' : '+', minutes / 60,
                    token.is_fill_mode && keyword == "OF" ? 1 : 2);
    return keyword == "TZM"                        ? fmt::format("{:02}", minutes % 60)
           : keyword == "TZH" || minutes % 60 == 0 ? hours
                                                   : fmt::format("{}:{:02}", hours, minutes % 60);
  }
  const std::int64_t year = fields.calendar_date.year;
  if (keyword == "Y,YYY") {
    const std::int64_t display_year = year > 0 ? year : 1 - year;
    return fmt::format("{},{:03}", display_year / 1000, display_year % 1000);
  }
  return format_name(year > 0 ? (has_periods ? "A.D." : "AD") : (has_periods ? "B.C." : "BC"), 0);
}

std::string format_token(const Token& token, const BrokenDownTime& fields) {
  if (token.keyword.empty() || token.keyword == "FX") {
    return std::string(token.keyword.empty() ? token.text : "");
  }
  if (const std::size_t digit_count = count_fraction_digits(token.keyword)) {
    return fmt::format("{:0{}}",
                       fields.time % microseconds_per_second / get_power_of_ten(6 - digit_count),
                       digit_count);
  }
  const std::optional<NumberField> field = get_number_field(token.keyword, fields);
  if (!field) {
    return format_text_field(token, fields);
  }
  // Only in DD does a minus sign count toward the width.
  const bool is_unpadded = token.is_fill_mode || (field->value < 0 && token.keyword == "DD");
  std::string text = field->value < 0 ? "-" : "";
  append_integer(text, std::abs(field->value),
                 is_unpadded ? 0 : static_cast<std::size_t>(field->width));
  if (!token.ordinal_suffix.empty()) {
    text += match_case(get_ordinal_suffix(field->value), token.ordinal_suffix);
  }
  return text;
}

Value format_datetime(const FunctionCall& call) {
  const bool is_interval = call[0].get_kind() == ValueKind::interval;
  if (call.get_string(1).empty() || (!is_interval && !is_finite_timestamp(call.get_integer(0)))) {
    return {};
  }
  BrokenDownTime fields;
  if (is_interval) {
    const Interval interval = call[0].get_interval();
    fields.calendar_date = {interval.months / 12, interval.months % 12, interval.days};
    fields.time = interval.microseconds;
  } else {
    std::int64_t timestamp = call.get_integer(0);
    if (call.function.argument_types[0].is(types::timestamptz)) {
      fields.offset_seconds = call.context.time_zone.get_offset_at_utc(timestamp);
      fields.zone_abbreviation = call.context.time_zone.get_abbreviation(timestamp);
      timestamp += fields.offset_seconds * microseconds_per_second;
    }
    fields.date = get_date_part(timestamp);
    fields.calendar_date = split_date(*fields.date);
    fields.time = get_time_part(timestamp);
  }
  std::string output;
  for (const Token& token : get_format_tokens(call.get_string(1))) {
    output += format_token(token, fields);
  }
  return Value::from_string(output);
}

// Reads the first argument according to the format in the second.
class FormattedInputParser {
 public:
  explicit FormattedInputParser(const FunctionCall& call)
      : call_(call), input_(call.get_string(0)) {}

  Value parse_value() {
    const std::vector<Token>& tokens = get_format_tokens(call_.get_string(1));
    for (std::size_t index = 0; index < tokens.size(); ++index) {
      const Token& token = tokens[index];
      const bool is_separator = token.keyword.empty() && !absl::ascii_isalnum(token.text[0]);
      if (!is_separator) {
        consume_while(input_, is_whitespace);
      }
      if (input_.empty()) {
        break;
      }
      if (!token.keyword.empty()) {
        parse_field(token, index + 1 < tokens.size() ? tokens[index + 1] : Token{});
      } else if (!is_separator || !absl::ascii_isalnum(input_[0])) {
        was_minus_skipped_ = consume_prefix(input_, get_character_size(input_[0])) == "-";
      }
    }
    return build_value();
  }

 private:
  [[noreturn]] void throw_invalid_value(const Token& token) const {
    throw_sql_error(SqlState::invalid_datetime_format, "invalid value \"{}\" for \"{}\"",
                    input_.substr(0, find_character_offset(input_, token.text.size())), token.text);
  }

  // A field has a fixed width only if another number follows it directly.
  std::string_view consume_digits(const Token& token, const Token& next_token, std::size_t width) {
    const bool is_fixed_width = !token.is_fill_mode && token.ordinal_suffix.empty() &&
                                !next_token.keyword.empty() &&
                                (count_fraction_digits(next_token.keyword) > 0 ||
                                 get_number_field(next_token.keyword, {.date = 0}));
    if (input_.find_first_of("+-") == 0) {
      throw_unsupported(fmt::format("a signed value for the format field \"{}\"", token.text));
    }
    std::size_t remaining_count = is_fixed_width ? width : input_.size();
    const std::string_view digits =
        consume_while(input_, [&](char digit) { return is_digit(digit) && remaining_count-- > 0; });
    if (digits.empty() || (is_fixed_width && digits.size() < width)) {
      throw_invalid_value(token);
    }
    if (digits.size() > 9) {
      throw_field_overflow();
    }
    consume_prefix(input_, token.ordinal_suffix.size());
    return digits;
  }

  int consume_name(const Token& token, std::span<const std::string_view> names, std::size_t size) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      const std::string name = convert_to_lower_case(names[index].substr(0, size));
      if (convert_to_lower_case(input_.substr(0, name.size())) == name) {
        input_.remove_prefix(name.size());
        return static_cast<int>(index);
      }
    }
    throw_invalid_value(token);
  }

  void parse_field(const Token& token, const Token& next_token) {
    const std::string_view keyword = token.keyword;
    const auto consume_number = [&](std::size_t width = 2) {
      return static_cast<int>(parse_integer(consume_digits(token, next_token, width), types::int4));
    };
    if (keyword == "YYYY") {
      date_.year = consume_number(4);
    } else if (keyword == "YY") {
      const int year = consume_number();
      date_.year = year + (year < 70     ? 2000
                           : year < 100  ? 1900
                           : year < 520  ? 2000
                           : year < 1000 ? 1000
                                         : 0);
    } else if (keyword == "MM") {
      date_.month = std::max(consume_number(), 1);
    } else if (keyword == "MON" || keyword == "MONTH") {
      date_.month = consume_name(token, month_names, keyword == "MON" ? 3 : 9) + 1;
    } else if (keyword == "DY" || keyword == "DAY") {
      consume_name(token, weekday_names, keyword == "DY" ? 3 : 9);
    } else if (keyword == "DD") {
      date_.day = std::max(consume_number(), 1);
    } else if (keyword == "DDD") {
      day_of_year_ = consume_number(3);
    } else if (keyword.starts_with("HH")) {
      hour_ = consume_number();
      uses_twelve_hours_ |= keyword != "HH24";
    } else if (keyword == "MI" || keyword == "SS") {
      (keyword == "MI" ? minute_ : second_) = consume_number();
    } else if (keyword == "MS" || keyword == "US") {
      const std::size_t width = count_fraction_digits(keyword);
      const std::string_view digits = consume_digits(token, next_token, width);
      microsecond_ +=
          parse_integer(digits, types::int4) * get_power_of_ten(6 - std::min(width, digits.size()));
    } else if (keyword == "AM" || keyword == "PM") {
      is_afternoon_ = consume_name(token, std::array<std::string_view, 2>{"AM", "PM"}, 2) == 1;
      uses_twelve_hours_ = true;
    } else if (keyword == "AD" || keyword == "BC") {
      is_bc_ = consume_name(token, std::array<std::string_view, 2>{"AD", "BC"}, 2) == 1;
    } else if (keyword == "TZH") {
      offset_sign_ = consume_sign(input_) || was_minus_skipped_ ? -1 : 1;
      offset_hours_ = consume_number();
    } else if (keyword == "TZM") {
      offset_sign_ = offset_sign_ == 0 ? 1 : offset_sign_;
      offset_minutes_ = consume_number();
    } else {
      throw_unsupported(fmt::format("reading the format field \"{}\"", token.text));
    }
    was_minus_skipped_ = false;
  }

  [[noreturn]] void throw_field_overflow() const {
    throw_sql_error(SqlState::datetime_field_overflow, "date/time field value out of range: \"{}\"",
                    call_.get_string(0));
  }

  Value build_value() {
    if (uses_twelve_hours_) {
      if (hour_ < 1 || hour_ > 12) {
        throw_sql_error(SqlState::invalid_datetime_format,
                        "hour \"{}\" is invalid for the 12-hour clock", hour_);
      }
      hour_ = hour_ % 12 + (is_afternoon_ ? 12 : 0);
    }
    date_.year = is_bc_ && date_.year > 0 ? 1 - date_.year : date_.year;
    if (!is_valid_date(date_) || hour_ > 23 || minute_ > 59 || second_ > 59 ||
        microsecond_ >= microseconds_per_second || offset_hours_ > 15 || offset_minutes_ > 59) {
      throw_field_overflow();
    }
    const std::int64_t date =
        day_of_year_ > 0 ? join_date({date_.year, 1, day_of_year_}) : join_date(date_);
    if (split_date(date).year != date_.year) {
      throw_field_overflow();
    }
    if (call_.function.result_type.is(types::date)) {
      return Value::from_integer(check_date_range(date));
    }
    const std::int64_t local_timestamp = make_timestamp(
        date, ((hour_ * 60 + minute_) * 60 + second_) * microseconds_per_second + microsecond_);
    return Value::from_integer(convert_local_to_utc(
        local_timestamp,
        offset_sign_ == 0
            ? call_.context.time_zone
            : TimeZone::from_offset(offset_sign_ * (offset_hours_ * 60 + offset_minutes_) * 60)));
  }

  const FunctionCall& call_;
  std::string_view input_;
  CalendarDate date_{.year = 0};
  int day_of_year_ = 0;
  int hour_ = 0;
  int minute_ = 0;
  int second_ = 0;
  std::int64_t microsecond_ = 0;
  // 0 if the input has no offset.
  int offset_sign_ = 0;
  int offset_hours_ = 0;
  int offset_minutes_ = 0;
  bool uses_twelve_hours_ = false;
  bool is_afternoon_ = false;
  bool is_bc_ = false;
  bool was_minus_skipped_ = false;
};

Value parse_formatted(const FunctionCall& call) {
  return FormattedInputParser(call).parse_value();
}

}  // namespace

void register_datetime_formatting(FunctionRegistry& registry) {
  using namespace types;
  for (const Type type : {timestamp, timestamptz, interval}) {
    registry.add_function("to_char", {type, text}, text, format_datetime, stable_options);
  }
  registry.add_function("to_date", {text, text}, date, parse_formatted, stable_options);
  registry.add_function("to_timestamp", {text, text}, timestamptz, parse_formatted, stable_options);
}

}  // namespace quorate::sql
