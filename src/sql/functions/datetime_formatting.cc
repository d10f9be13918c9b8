// to_char() of dates, times and intervals.

#include <algorithm>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/functions/datetime_format.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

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
  // A negative interval keeps the width of its sign.
  const NumberField twelve_hour_field =
      hour % 12 == 0 ? NumberField{12, hour < 0 ? 3 : 2} : NumberField{hour % 12, 2};
  const std::pair<std::string_view, NumberField> common_fields[] = {
      {"MM", {month, 2}},          {"DD", {day, 2}},          {"HH24", {hour, 2}},
      {"HH12", twelve_hour_field}, {"HH", twelve_hour_field}, {"MI", {seconds / 60 % 60, 2}},
      {"SS", {seconds % 60, 2}},   {"SSSS", {seconds, 1}},    {"SSSSS", {seconds, 1}}};
  for (const auto& [name, field] : common_fields) {
    if (name == keyword) {
      return field;
    }
  }
  const std::int64_t day_of_year = fields.date ? *fields.date - join_date({year, 1, 1}) + 1
                                               : (year * 12 + month) * days_per_month + day;
  const std::int64_t century = !fields.date ? year / 100
                               : year > 0   ? (year + 99) / 100
                                            : year / 100 - 1;
  const std::pair<std::string_view, NumberField> period_fields[] = {
      {"DDD", {day_of_year, 3}},
      {"W", {(day - 1) / 7 + 1, 1}},
      {"WW", {(day_of_year - 1) / 7 + 1, 2}},
      {"Q", {(month - 1) / 3 + 1, 1}},
      {"CC", {century, 2}}};
  for (const auto& [name, field] : period_fields) {
    if (name == keyword) {
      return field;
    }
  }
  if (!fields.date) {
    if (keyword == "J" || (keyword.starts_with('I') && keyword != "ID")) {
      throw_unsupported(fmt::format("the format field \"{}\" for an interval", keyword));
    }
    return std::nullopt;
  }
  const std::int64_t date = *fields.date;
  const IsoWeek iso_week = get_iso_week(date);
  if (keyword == "I" || keyword.starts_with("IY")) {
    return get_year_field(display_year(iso_week.year), keyword.size());
  }
  const std::pair<std::string_view, NumberField> calendar_fields[] = {
      {"IDDD", {date - get_iso_year_start(iso_week.year) + 1, 3}},
      {"D", {get_weekday(date) + 1, 1}},
      {"ID", {(get_weekday(date) + 6) % 7 + 1, 1}},
      {"IW", {iso_week.week, 2}},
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

std::string format_ordinal_suffix(const FormatToken& token, std::int64_t value) {
  return token.ordinal_suffix.empty() ? ""
                                      : match_case(get_ordinal_suffix(value), token.ordinal_suffix);
}

std::string format_text_field(const FormatToken& token, const BrokenDownTime& fields) {
  static constexpr std::string_view roman_months[] = {"I",   "II",   "III", "IV", "V",  "VI",
                                                      "VII", "VIII", "IX",  "X",  "XI", "XII"};
  const std::string_view keyword = token.keyword;
  const auto format_name = [&](std::string_view name, std::size_t width) {
    return fmt::format("{:<{}}", match_case(name, token.text),
                       token.is_fill_mode || (token.is_translated && keyword != "RM") ? 0 : width);
  };
  const bool has_periods = keyword.ends_with('.');
  if (keyword == "AM" || keyword == "PM" || keyword.ends_with(".M.")) {
    const bool is_afternoon = fields.time / microseconds_per_hour % 24 >= 12;
    return format_name(fmt::format("{}{}", is_afternoon ? 'P' : 'A', has_periods ? ".M." : "M"), 0);
  }
  const std::int64_t year = fields.calendar_date.year;
  if (keyword == "Y,YYY") {
    const std::int64_t display_year = year > 0 || !fields.date ? year : 1 - year;
    return fmt::format("{},{:03}{}", display_year / 1000, display_year % 1000,
                       format_ordinal_suffix(token, display_year));
  }
  if (const int month = fields.calendar_date.month; keyword == "RM") {
    // An interval's negative months count back from December, and whole years are its two ends.
    const int index = month > 0 ? month - 1 : month < 0 ? 12 + month : year > 0 ? 11 : 0;
    return month == 0 && year == 0 ? "" : format_name(roman_months[index], 4);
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
  if (keyword == "TZ") {
    return format_name(fields.zone_abbreviation, 0);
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
  return format_name(year > 0 ? (has_periods ? "A.D." : "AD") : (has_periods ? "B.C." : "BC"), 0);
}

std::string format_token(const FormatToken& token, const BrokenDownTime& fields) {
  if (token.keyword.empty() || token.keyword == "FX") {
    return std::string(token.keyword.empty() ? token.text : "");
  }
  if (const std::size_t digit_count = count_fraction_digits(token.keyword)) {
    const std::int64_t fraction =
        fields.time % microseconds_per_second / get_power_of_ten(6 - digit_count);
    return fmt::format("{:0{}}{}", fraction, digit_count, format_ordinal_suffix(token, fraction));
  }
  if (token.keyword == "Q" && fields.calendar_date.month == 0) {
    return "";
  }
  const std::optional<NumberField> field = get_number_field(token.keyword, fields);
  if (!field) {
    return format_text_field(token, fields);
  }
  // Only in days and weeks does a minus sign count toward the width.
  const int sign_width = field->value < 0 && token.keyword.find_first_of("DW") == 0 ? 1 : 0;
  std::string text = field->value < 0 ? "-" : "";
  append_integer(text, std::abs(field->value),
                 token.is_fill_mode ? 0 : static_cast<std::size_t>(field->width - sign_width));
  return text + format_ordinal_suffix(token, field->value);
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
      fields.offset_seconds = call.context.get_settings().time_zone.get_offset_at_utc(timestamp);
      fields.zone_abbreviation = call.context.get_settings().time_zone.get_abbreviation(timestamp);
      timestamp += fields.offset_seconds * microseconds_per_second;
    }
    fields.date = get_date_part(timestamp);
    fields.calendar_date = split_date(*fields.date);
    fields.time = get_time_part(timestamp);
  }
  std::string output;
  for (const FormatToken& token : get_format_tokens(call.get_string(1))) {
    output += format_token(token, fields);
  }
  return Value::from_string(output);
}

// Reads the first argument according to the format in the second.
}  // namespace

void register_datetime_formatting(FunctionRegistry& registry) {
  using namespace types;
  for (const Type type : {timestamp, timestamptz, interval}) {
    registry.add_function("to_char", {type, text}, text, format_datetime, stable_options);
  }
}

}  // namespace quorate::sql
