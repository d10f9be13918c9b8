// to_date() and to_timestamp() of text.

#include <algorithm>
#include <charconv>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/functions/datetime_format.h"
#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

bool is_separator(char character) {
  return is_whitespace(character) || absl::ascii_ispunct(character);
}

// As in PostgreSQL, a field that is zero counts as absent.
class FormattedInputParser {
 public:
  explicit FormattedInputParser(const FunctionCall& call)
      : call_(call), input_(call.get_string(0)) {}

  Value parse_value() {
    const std::vector<FormatToken>& tokens = get_format_tokens(call_.get_string(1));
    for (std::size_t index = 0; index < tokens.size() && !input_.empty(); ++index) {
      const FormatToken& token = tokens[index];
      if (index == 0 || !token.keyword.empty()) {
        surplus_count_ += std::ssize(consume_while(input_, is_whitespace));
      }
      if (token.keyword.empty()) {
        skip_literal(token);
      } else {
        parse_field(token, index + 1 < tokens.size() ? tokens[index + 1] : FormatToken{});
        surplus_count_ = std::ssize(consume_while(input_, is_whitespace));
      }
    }
    return build_value();
  }

 private:
  [[noreturn]] void throw_invalid_value(const FormatToken& token) const {
    throw_sql_error(SqlState::invalid_datetime_format, "invalid value \"{}\" for \"{}\"",
                    input_.substr(0, find_character_offset(input_, token.text.size())), token.text);
  }

  [[noreturn]] void throw_field_overflow() const {
    throw_sql_error(SqlState::datetime_field_overflow, "date/time field value out of range: \"{}\"",
                    call_.get_string(0));
  }

  void skip_characters(std::size_t count) {
    input_.remove_prefix(find_character_offset(input_, count));
  }

  // A separator matches any separator or nothing, and other text matches any character.
  void skip_literal(const FormatToken& token) {
    const bool expects_separator = !token.is_quoted && is_separator(token.text[0]);
    if (expects_separator ? !input_.empty() && is_separator(input_[0]) : surplus_count_ <= 0) {
      skip_characters(1);
    } else {
      --surplus_count_;
    }
  }

  static void assign_field(std::int64_t& field, std::int64_t value, const FormatToken& token) {
    if (field != 0 && field != value) {
      throw_sql_error(SqlState::invalid_datetime_format,
                      "conflicting values for \"{}\" field in formatting string", token.text);
    }
    field = value;
  }

  // Whether `token` is a digit or an unsigned number.
  static bool starts_with_digit(const FormatToken& token) {
    if (token.keyword.empty()) {
      return !token.text.empty() && is_digit(token.text[0]);
    }
    static constexpr std::string_view textual_prefixes[] = {"A",  "B",   "P",  "DAY", "DY",
                                                            "FX", "MON", "OF", "RM",  "TZ"};
    return token.keyword == "TZM" ||
           std::ranges::none_of(textual_prefixes, [&](std::string_view prefix) {
             return token.keyword.starts_with(prefix);
           });
  }

  // Returns the number of digits. A field has a fixed width only if a digit follows it directly.
  std::size_t parse_number(std::int64_t& field, const FormatToken& token,
                           const FormatToken& next_token, std::size_t width) {
    const bool is_fixed_width =
        !token.is_fill_mode && token.ordinal_suffix.empty() && starts_with_digit(next_token);
    consume_while(input_, is_whitespace);
    if (input_.find_first_of("+-") == 0) {
      throw_unsupported(fmt::format("a signed value for the format field \"{}\"", token.text));
    }
    std::size_t remaining_count = is_fixed_width ? width : input_.size();
    const std::string_view digits =
        consume_while(input_, [&](char digit) { return is_digit(digit) && remaining_count-- > 0; });
    if (digits.empty() || (is_fixed_width && digits.size() < width)) {
      throw_invalid_value(token);
    }
    int value = 0;
    if (std::from_chars(digits.data(), digits.data() + digits.size(), value).ec != std::errc()) {
      throw_field_overflow();
    }
    assign_field(field, value, token);
    skip_characters(token.keyword.starts_with("TZ") ? 0 : token.ordinal_suffix.size());
    return digits.size();
  }

  int consume_name(const FormatToken& token, std::span<const std::string_view> names,
                   std::size_t size) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      const std::string name = convert_to_lower_case(names[index].substr(0, size));
      if (convert_to_lower_case(input_.substr(0, name.size())) == name) {
        input_.remove_prefix(name.size());
        return static_cast<int>(index);
      }
    }
    throw_invalid_value(token);
  }

  void parse_field(const FormatToken& token, const FormatToken& next_token) {
    const std::string_view keyword = token.keyword;
    const auto parse_into = [&](std::int64_t& field, std::size_t width = 2) {
      return parse_number(field, token, next_token, width);
    };
    const auto parse_flag = [&](std::int64_t& field, std::array<std::string_view, 2> names) {
      assign_field(field, consume_name(token, names, 2), token);
    };
    if (keyword == "YYYY") {
      parse_into(year_, 4);
    } else if (keyword == "YY") {
      if (parse_into(year_) < 4) {
        year_ += year_ < 70 ? 2000 : year_ < 100 ? 1900 : year_ < 520 ? 2000 : 1000;
      }
    } else if (keyword == "MM" || keyword == "DD") {
      parse_into(keyword == "MM" ? month_ : day_);
    } else if (keyword == "MON" || keyword == "MONTH") {
      assign_field(month_, consume_name(token, month_names, keyword == "MON" ? 3 : 9) + 1, token);
    } else if (keyword == "DY" || keyword == "DAY") {
      assign_field(weekday_, consume_name(token, weekday_names, keyword == "DY" ? 3 : 9), token);
      ++weekday_;
    } else if (keyword == "DDD") {
      parse_into(day_of_year_, 3);
    } else if (keyword.starts_with("HH")) {
      parse_into(hour_);
      uses_twelve_hours_ |= keyword != "HH24";
    } else if (keyword == "MI" || keyword == "SS") {
      parse_into(keyword == "MI" ? minute_ : second_);
    } else if (keyword == "MS" || keyword == "US") {
      const std::size_t width = count_fraction_digits(keyword);
      std::int64_t& field = keyword == "MS" ? millisecond_ : microsecond_;
      const std::size_t digit_count = parse_into(field, width);
      field *= get_power_of_ten(width - std::min(width, digit_count));
    } else if (keyword == "AM" || keyword == "PM") {
      parse_flag(afternoon_flag_, {"AM", "PM"});
      uses_twelve_hours_ = true;
    } else if (keyword == "AD" || keyword == "BC") {
      parse_flag(bc_flag_, {"AD", "BC"});
    } else if (keyword == "TZH") {
      // A separator of the format may have consumed the sign.
      const bool follows_minus = surplus_count_ > 0 && input_.data()[-1] == '-';
      offset_sign_ =
          (input_.find_first_of("+-") == 0 ? consume_sign(input_) : follows_minus) ? -1 : 1;
      parse_into(offset_hours_);
    } else if (keyword == "TZM") {
      offset_sign_ = offset_sign_ == 0 ? 1 : offset_sign_;
      parse_into(offset_minutes_);
    } else {
      throw_unsupported(fmt::format("reading the format field \"{}\"", token.text));
    }
  }

  [[nodiscard]] std::int64_t build_date() const {
    CalendarDate date{bc_flag_ != 0 && year_ != 0 ? 1 - year_ : year_,
                      static_cast<int>(std::max<std::int64_t>(month_, 1)),
                      static_cast<int>(std::max<std::int64_t>(day_, 1))};
    // The day of the year replaces a month or day of 1.
    if (day_of_year_ != 0 && (date.month == 1 || date.day == 1)) {
      if (year_ == 0 && bc_flag_ == 0) {
        throw SqlError(SqlState::invalid_datetime_format,
                       "cannot calculate day of year without year information");
      }
      CalendarDate derived{date.year, 1, static_cast<int>(day_of_year_)};
      for (; derived.month <= 12 && derived.day > count_days_in_month(date.year, derived.month);
           ++derived.month) {
        derived.day -= count_days_in_month(date.year, derived.month);
      }
      date.month = date.month == 1 ? derived.month : date.month;
      date.day = date.day == 1 ? derived.day : date.day;
    }
    // Without a year, a day past the end of its month is a day of the next.
    if (date.month > 12 || date.day > 31 || (year_ != 0 && !is_valid_date(date))) {
      throw_field_overflow();
    }
    return join_date(date);
  }

  Value build_value() {
    if (uses_twelve_hours_) {
      if (hour_ < 1 || hour_ > 12) {
        throw_sql_error(SqlState::invalid_datetime_format,
                        "hour \"{}\" is invalid for the 12-hour clock", hour_);
      }
      hour_ = hour_ % 12 + 12 * afternoon_flag_;
    }
    const std::int64_t date = build_date();
    const std::int64_t fraction = millisecond_ * 1000 + microsecond_;
    if (hour_ > 23 || minute_ > 59 || second_ > 59 || fraction >= microseconds_per_second) {
      throw_field_overflow();
    }
    if (offset_hours_ > 15 || offset_minutes_ > 59) {
      throw_sql_error(SqlState::invalid_time_zone_displacement_value,
                      "time zone displacement out of range: \"{}\"", call_.get_string(0));
    }
    if (call_.function.result_type.is(types::date)) {
      return Value::from_integer(check_date_range(date));
    }
    const std::int64_t local_timestamp = make_timestamp(
        date, ((hour_ * 60 + minute_) * 60 + second_) * microseconds_per_second + fraction);
    const auto offset_seconds =
        static_cast<std::int32_t>(offset_sign_ * (offset_hours_ * 60 + offset_minutes_) * 60);
    return Value::from_integer(convert_local_to_utc(
        local_timestamp, offset_sign_ == 0 ? call_.context.get_settings().time_zone
                                           : TimeZone::from_offset(offset_seconds)));
  }

  const FunctionCall& call_;
  std::string_view input_;
  // Since the last field: the characters skipped, minus the format's literal characters.
  std::ptrdiff_t surplus_count_ = 0;
  std::int64_t year_ = 0;
  std::int64_t month_ = 0;
  std::int64_t day_ = 0;
  std::int64_t day_of_year_ = 0;
  std::int64_t weekday_ = 0;
  std::int64_t hour_ = 0;
  std::int64_t minute_ = 0;
  std::int64_t second_ = 0;
  std::int64_t millisecond_ = 0;
  std::int64_t microsecond_ = 0;
  std::int64_t afternoon_flag_ = 0;
  std::int64_t bc_flag_ = 0;
  // 0 if the input has no offset.
  int offset_sign_ = 0;
  std::int64_t offset_hours_ = 0;
  std::int64_t offset_minutes_ = 0;
  bool uses_twelve_hours_ = false;
};

Value parse_formatted(const FunctionCall& call) {
  return FormattedInputParser(call).parse_value();
}

}  // namespace

void register_datetime_parsing(FunctionRegistry& registry) {
  using namespace types;
  registry.add_function("to_date", {text, text}, date, parse_formatted, stable_options);
  registry.add_function("to_timestamp", {text, text}, timestamptz, parse_formatted, stable_options);
}

}  // namespace quorate::sql
