#pragma once

// The interval type, under IntervalStyle "postgres". Arithmetic throws 22008 on overflow.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/integer.h"
#include "sql/types/time_zone.h"
#include "sql/types/value.h"

namespace quorate::sql {

inline constexpr int days_per_month = 30;

// The units of interval input, extract() and date_trunc(), in increasing size.
enum class TimeUnit : std::uint8_t {
  microsecond,
  millisecond,
  second,
  minute,
  hour,
  day,
  week,
  month,
  quarter,
  year,
  decade,
  century,
  millennium,
};

// Accepts PostgreSQL's plurals and abbreviations, in lower case.
[[nodiscard]] std::optional<TimeUnit> find_time_unit(std::string_view name);

// The modifier of INTERVAL DAY.
[[nodiscard]] std::int32_t get_day_interval_typmod();
// `field_mask` is the parser's encoding of a qualifier such as DAY TO SECOND. `precision` may be
// -1.
[[nodiscard]] std::int32_t make_interval_typmod(std::int32_t field_mask, std::int32_t precision);
[[nodiscard]] std::string format_interval_typmod(std::int32_t typmod);
[[nodiscard]] Interval apply_interval_typmod(Interval interval, std::int32_t typmod);
[[nodiscard]] TimeUnit get_smallest_interval_unit(std::int32_t typmod);
[[nodiscard]] bool is_minute_to_second(std::int32_t typmod);

// `typmod` decides the unit of a bare number; it is not applied to the result.
[[nodiscard]] Interval parse_interval(std::string_view text, std::int32_t typmod);
void append_interval(std::string& output, const Interval& interval);
// The ISO 8601 format with designators, such as "P1Y2DT3.5S".
void append_iso_interval(std::string& output, const Interval& interval);

// Microseconds, counting 30 days per month. This defines the ordering.
[[nodiscard]] Int128 get_interval_span(const Interval& interval);
[[nodiscard]] Interval make_interval(Int128 months, Int128 days, Int128 microseconds);
[[nodiscard]] Interval add_intervals(const Interval& left, const Interval& right);
[[nodiscard]] Interval negate_interval(const Interval& interval);
[[nodiscard]] Interval multiply_interval(const Interval& interval, double factor);
[[nodiscard]] Interval divide_interval(const Interval& interval, double divisor);
// Months and days are added in the local time of `zone`. Keeps infinities.
[[nodiscard]] std::int64_t add_interval_to_timestamp(std::int64_t timestamp,
                                                     const Interval& interval,
                                                     const TimeZone& zone);

}  // namespace quorate::sql
