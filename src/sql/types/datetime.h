#pragma once

// Calendar arithmetic and ISO output. A date counts days, and a timestamp microseconds, from
// 2000-01-01 in the proleptic Gregorian calendar. The extreme integers are the two infinities.

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/integer.h"
#include "sql/types/time_zone.h"
#include "sql/types/value.h"

namespace quorate::sql {

inline constexpr std::int64_t microseconds_per_second = 1'000'000;
inline constexpr std::int64_t microseconds_per_minute = 60 * microseconds_per_second;
inline constexpr std::int64_t microseconds_per_hour = 60 * microseconds_per_minute;
inline constexpr std::int64_t microseconds_per_day = 24 * microseconds_per_hour;
// 1970-01-01 as a date, and the Julian day number of 2000-01-01.
inline constexpr std::int64_t unix_epoch_date = -10957;
inline constexpr std::int64_t epoch_julian_day = 2'451'545;

inline constexpr std::int64_t infinite_date = std::numeric_limits<std::int32_t>::max();
inline constexpr std::int64_t negative_infinite_date = std::numeric_limits<std::int32_t>::min();
inline constexpr std::int64_t infinite_timestamp = std::numeric_limits<std::int64_t>::max();
inline constexpr std::int64_t negative_infinite_timestamp =
    std::numeric_limits<std::int64_t>::min();

inline constexpr std::string_view month_names[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
inline constexpr std::string_view weekday_names[] = {"Sunday",   "Monday", "Tuesday", "Wednesday",
                                                     "Thursday", "Friday", "Saturday"};

// Year 0 is 1 BC.
struct CalendarDate {
  std::int64_t year = 2000;
  int month = 1;
  int day = 1;
};

struct IsoWeek {
  std::int64_t year;
  int week;
};

[[nodiscard]] constexpr bool is_finite_date(std::int64_t date) {
  return date != infinite_date && date != negative_infinite_date;
}
[[nodiscard]] constexpr bool is_finite_timestamp(std::int64_t timestamp) {
  return timestamp != infinite_timestamp && timestamp != negative_infinite_timestamp;
}
[[nodiscard]] constexpr std::int64_t get_date_part(std::int64_t timestamp) {
  return divide_floor(timestamp, microseconds_per_day);
}
[[nodiscard]] constexpr std::int64_t get_time_part(std::int64_t timestamp) {
  return get_floor_remainder(timestamp, microseconds_per_day);
}
// Sunday is 0.
[[nodiscard]] constexpr int get_weekday(std::int64_t date) {
  return static_cast<int>(get_floor_remainder(date + 6, 7));
}

[[nodiscard]] CalendarDate split_date(std::int64_t date);
// Precondition: the month is 1 to 12. Does not check the range of the result.
[[nodiscard]] std::int64_t join_date(const CalendarDate& calendar_date);
[[nodiscard]] int count_days_in_month(std::int64_t year, int month);
[[nodiscard]] bool is_valid_date(const CalendarDate& calendar_date);
[[nodiscard]] IsoWeek get_iso_week(std::int64_t date);
// The Monday of week 1.
[[nodiscard]] std::int64_t get_iso_year_start(std::int64_t iso_year);

// Each returns its argument, or throws 22008 outside PostgreSQL's range of finite values.
[[nodiscard]] std::int64_t check_date_range(std::int64_t date);
[[nodiscard]] std::int64_t check_timestamp_range(Int128 timestamp);
[[nodiscard]] std::int64_t make_timestamp(std::int64_t date, std::int64_t time);

// These keep infinities.
[[nodiscard]] std::int64_t convert_date_to_timestamp(std::int64_t date);
[[nodiscard]] std::int64_t convert_timestamp_to_date(std::int64_t timestamp);
[[nodiscard]] std::int64_t convert_utc_to_local(std::int64_t timestamp, const TimeZone& zone);
[[nodiscard]] std::int64_t convert_local_to_utc(std::int64_t timestamp, const TimeZone& zone);
// Rounds half away from zero to `precision` fractional digits of a second.
[[nodiscard]] std::int64_t round_microseconds(std::int64_t microseconds, int precision);

// `type` is date, time, timestamp or timestamptz. Parsing does not apply type.typmod.
[[nodiscard]] std::int64_t parse_datetime(std::string_view text, Type type,
                                          const EvaluationContext& context);
// `is_json` selects the XML Schema form, with "T" and minutes in the offset.
void append_datetime(std::string& output, std::int64_t value, Type type, const TimeZone& zone,
                     bool is_json = false);
// Prints "HH:MM:SS[.ffffff]" for any number of hours.
void append_time(std::string& output, std::uint64_t microseconds);
void append_zone_offset(std::string& output, std::int32_t offset_seconds, bool requires_minutes);

}  // namespace quorate::sql
