#include "sql/types/datetime.h"

#include <chrono>
#include <cstdlib>

#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// The calendar repeats every 400 years. std::chrono has 16-bit years, so it is given one cycle.
constexpr std::int64_t days_per_cycle = 146'097;
constexpr std::int64_t years_per_cycle = 400;

constexpr std::int64_t min_date = -epoch_julian_day;
constexpr std::int64_t end_date = 2'147'483'494 - epoch_julian_day;
constexpr std::int64_t end_timestamp_date = 109'203'528 - epoch_julian_day;

// Returns whether the date is BC.
bool append_date_fields(std::string& output, std::int64_t date) {
  const CalendarDate fields = split_date(date);
  append_integer(output, fields.year > 0 ? fields.year : 1 - fields.year, 4);
  output += '-';
  append_integer(output, fields.month, 2);
  output += '-';
  append_integer(output, fields.day, 2);
  return fields.year <= 0;
}

}  // namespace

CalendarDate split_date(std::int64_t date) {
  const std::chrono::year_month_day fields(std::chrono::sys_days(
      std::chrono::days(get_floor_remainder(date, days_per_cycle) - unix_epoch_date)));
  return {int{fields.year()} + divide_floor(date, days_per_cycle) * years_per_cycle,
          static_cast<int>(unsigned{fields.month()}), static_cast<int>(unsigned{fields.day()})};
}

std::int64_t join_date(const CalendarDate& calendar_date) {
  const std::int64_t year_offset = calendar_date.year - 2000;
  const std::chrono::year year(2000 +
                               static_cast<int>(get_floor_remainder(year_offset, years_per_cycle)));
  const std::chrono::sys_days first_day = year / calendar_date.month / 1;
  return first_day.time_since_epoch().count() + unix_epoch_date + calendar_date.day - 1 +
         divide_floor(year_offset, years_per_cycle) * days_per_cycle;
}

int count_days_in_month(std::int64_t year, int month) {
  const std::chrono::year year_in_cycle(static_cast<int>(year % years_per_cycle));
  return static_cast<int>(unsigned{(year_in_cycle / month / std::chrono::last).day()});
}

bool is_valid_date(const CalendarDate& calendar_date) {
  return calendar_date.month >= 1 && calendar_date.month <= 12 && calendar_date.day >= 1 &&
         calendar_date.day <= count_days_in_month(calendar_date.year, calendar_date.month);
}

std::int64_t get_iso_year_start(std::int64_t iso_year) {
  const std::int64_t fourth_day = join_date({iso_year, 1, 4});
  return fourth_day - (get_weekday(fourth_day) + 6) % 7;
}

IsoWeek get_iso_week(std::int64_t date) {
  const std::int64_t thursday = date - (get_weekday(date) + 6) % 7 + 3;
  const std::int64_t year = split_date(thursday).year;
  return {year, static_cast<int>((date - get_iso_year_start(year)) / 7) + 1};
}

std::int64_t check_date_range(std::int64_t date) {
  if (date < min_date || date >= end_date) {
    throw_sql_error(SqlState::datetime_field_overflow, "date out of range");
  }
  return date;
}

std::int64_t check_timestamp_range(Int128 timestamp) {
  if (timestamp < min_date * microseconds_per_day ||
      timestamp >= end_timestamp_date * microseconds_per_day) {
    throw_sql_error(SqlState::datetime_field_overflow, "timestamp out of range");
  }
  return static_cast<std::int64_t>(timestamp);
}

std::int64_t make_timestamp(std::int64_t date, std::int64_t time) {
  return check_timestamp_range(Int128{date} * microseconds_per_day + time);
}

std::int64_t convert_date_to_timestamp(std::int64_t date) {
  if (!is_finite_date(date)) {
    return date > 0 ? infinite_timestamp : negative_infinite_timestamp;
  }
  return make_timestamp(date, 0);
}

std::int64_t convert_timestamp_to_date(std::int64_t timestamp) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp > 0 ? infinite_date : negative_infinite_date;
  }
  return get_date_part(timestamp);
}

std::int64_t convert_utc_to_local(std::int64_t timestamp, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp;
  }
  return check_timestamp_range(Int128{timestamp} +
                               zone.get_offset_at_utc(timestamp) * microseconds_per_second);
}

std::int64_t convert_local_to_utc(std::int64_t timestamp, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp;
  }
  return check_timestamp_range(Int128{timestamp} -
                               zone.get_offset_at_local(timestamp) * microseconds_per_second);
}

std::int64_t round_microseconds(std::int64_t microseconds, int precision) {
  std::int64_t unit = 1;
  for (int digit_index = precision; digit_index < 6; ++digit_index) {
    unit *= 10;
  }
  const Int128 biased = Int128{microseconds} + (microseconds < 0 ? -unit / 2 : unit / 2);
  return check_integer_range(biased / unit * unit, types::int8);
}

void append_time(std::string& output, std::uint64_t microseconds) {
  const auto seconds = static_cast<std::int64_t>(microseconds / microseconds_per_second);
  append_integer(output, seconds / 3600, 2);
  output += ':';
  append_integer(output, seconds / 60 % 60, 2);
  output += ':';
  append_integer(output, seconds % 60, 2);
  if (const auto fraction = static_cast<std::int64_t>(microseconds % microseconds_per_second)) {
    output += '.';
    append_integer(output, fraction, 6);
    output.resize(output.find_last_not_of('0') + 1);
  }
}

void append_zone_offset(std::string& output, std::int32_t offset_seconds, bool requires_minutes) {
  const int magnitude = std::abs(offset_seconds);
  output += offset_seconds < 0 ? '-' : '+';
  append_integer(output, magnitude / 3600, 2);
  if (requires_minutes || magnitude % 3600 != 0) {
    output += ':';
    append_integer(output, magnitude / 60 % 60, 2);
  }
  if (magnitude % 60 != 0) {
    output += ':';
    append_integer(output, magnitude % 60, 2);
  }
}

void append_datetime(std::string& output, std::int64_t value, Type type, const TimeZone& zone,
                     bool is_json) {
  if (type.is(types::time)) {
    append_time(output, static_cast<std::uint64_t>(value));
    return;
  }
  const bool is_date = type.is(types::date);
  if (is_date ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    output += value > 0 ? "infinity" : "-infinity";
    return;
  }
  const bool has_zone = type.is(types::timestamptz);
  const std::int32_t offset_seconds = has_zone ? zone.get_offset_at_utc(value) : 0;
  const std::int64_t local_value = value + offset_seconds * microseconds_per_second;
  const bool is_bc = append_date_fields(output, is_date ? value : get_date_part(local_value));
  if (!is_date) {
    output += is_json ? 'T' : ' ';
    append_time(output, static_cast<std::uint64_t>(get_time_part(local_value)));
  }
  if (has_zone) {
    append_zone_offset(output, offset_seconds, is_json);
  }
  if (is_bc) {
    output += " BC";
  }
}

}  // namespace quorate::sql
