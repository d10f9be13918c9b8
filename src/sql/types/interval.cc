#include "sql/types/interval.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "sql/types/datetime.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Bits of a typmod's field mask.
constexpr std::int32_t month_bit = 1 << 1;
constexpr std::int32_t year_bit = 1 << 2;
constexpr std::int32_t day_bit = 1 << 3;
constexpr std::int32_t hour_bit = 1 << 10;
constexpr std::int32_t minute_bit = 1 << 11;
constexpr std::int32_t second_bit = 1 << 12;
constexpr std::int32_t all_fields_mask = 0x7FFF;
constexpr std::int32_t full_precision = 0xFFFF;

struct QualifierField {
  std::int32_t bit;
  TimeUnit unit;
  std::string_view name;
};

constexpr QualifierField qualifier_fields[] = {
    {year_bit, TimeUnit::year, "year"},       {month_bit, TimeUnit::month, "month"},
    {day_bit, TimeUnit::day, "day"},          {hour_bit, TimeUnit::hour, "hour"},
    {minute_bit, TimeUnit::minute, "minute"}, {second_bit, TimeUnit::second, "second"}};

std::int32_t get_field_mask(std::int32_t typmod) {
  return typmod < 0 ? all_fields_mask : typmod >> 16;
}

const QualifierField& get_smallest_field(std::int32_t typmod) {
  const QualifierField* smallest_field = &qualifier_fields[5];
  for (const QualifierField& field : qualifier_fields) {
    if ((get_field_mask(typmod) & field.bit) != 0) {
      smallest_field = &field;
    }
  }
  return *smallest_field;
}

[[noreturn]] void throw_interval_out_of_range() {
  throw_sql_error(SqlState::datetime_field_overflow, "interval out of range");
}

// Applies `scale`, carrying fractions of months into days and fractions of days into the time.
Interval scale_interval(const Interval& interval, const std::function<double(double)>& scale) {
  const auto round_to_microseconds = [](double value) { return std::rint(value * 1e6) / 1e6; };
  const double months = scale(interval.months);
  const double days = scale(interval.days);
  if (!(std::abs(months) < 0x1p31) || !(std::abs(days) < 0x1p31)) {
    throw_interval_out_of_range();
  }
  const double carried_days = round_to_microseconds((months - std::trunc(months)) * days_per_month);
  double carried_seconds = round_to_microseconds(
      (days - std::trunc(days) + carried_days - std::trunc(carried_days)) * 86'400);
  const double whole_days = std::trunc(carried_seconds / 86'400);
  carried_seconds -= whole_days * 86'400;
  const double microseconds =
      std::rint(scale(static_cast<double>(interval.microseconds)) + carried_seconds * 1e6);
  if (!(microseconds >= -0x1p63 && microseconds < 0x1p63)) {
    throw_interval_out_of_range();
  }
  return make_interval(
      static_cast<std::int64_t>(months),
      static_cast<std::int64_t>(std::trunc(days) + whole_days + std::trunc(carried_days)),
      static_cast<std::int64_t>(microseconds));
}

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  using enum TimeUnit;
  static constexpr std::pair<std::string_view, TimeUnit> spellings[] = {
      {"day days d", day},
      {"hour hours h hr hrs", hour},
      {"minute minutes m min mins", minute},
      {"second seconds s sec secs", second},
      {"month months mon mons", month},
      {"year years y yr yrs", year},
      {"week weeks w", week},
      {"quarter qtr", quarter},
      {"millisecon ms msec msecs msecond mseconds", millisecond},
      {"microsecon us usec usecs usecond useconds", microsecond},
      {"decade decades dec decs", decade},
      {"century centuries c cent", century},
      {"millennium millennia mil mils", millennium}};
  static const auto units = [] {
    absl::flat_hash_map<std::string, TimeUnit> result;
    for (const auto& [names, unit] : spellings) {
      for (const auto spelling : absl::StrSplit(std::string(names), ' ')) {
        result.emplace(spelling, unit);
      }
    }
    return result;
  }();
  // PostgreSQL compares only the first ten letters.
  const auto entry = units.find(std::string(name.substr(0, 10)));
  return entry != units.end() ? std::optional(entry->second) : std::nullopt;
}

std::int32_t make_interval_typmod(std::int32_t field_mask, std::int32_t precision) {
  if (field_mask <= 0 || field_mask > all_fields_mask) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid INTERVAL type modifier");
  }
  if (field_mask == all_fields_mask && precision < 0) {
    return -1;
  }
  return (field_mask << 16) | (precision < 0 ? full_precision : precision);
}

std::int32_t get_day_interval_typmod() {
  return make_interval_typmod(day_bit, -1);
}

std::string format_interval_typmod(std::int32_t typmod) {
  std::string text;
  if (const std::int32_t field_mask = get_field_mask(typmod); field_mask != all_fields_mask) {
    const QualifierField& last_field = get_smallest_field(typmod);
    for (const QualifierField& field : qualifier_fields) {
      if ((field_mask & field.bit) != 0 && &field != &last_field) {
        text = fmt::format(" {} to", field.name);
        break;
      }
    }
    text.append(" ").append(last_field.name);
  }
  if ((typmod & full_precision) != full_precision) {
    text += fmt::format("({})", typmod & full_precision);
  }
  return text;
}

Interval apply_interval_typmod(Interval interval, std::int32_t typmod) {
  switch (get_smallest_field(typmod).unit) {
    case TimeUnit::year:
      return {0, 0, interval.months / 12 * 12};
    case TimeUnit::month:
      return {0, 0, interval.months};
    case TimeUnit::day:
      interval.microseconds = 0;
      return interval;
    case TimeUnit::hour:
      interval.microseconds -= interval.microseconds % microseconds_per_hour;
      return interval;
    case TimeUnit::minute:
      interval.microseconds -= interval.microseconds % microseconds_per_minute;
      return interval;
    default:
      interval.microseconds = round_microseconds(interval.microseconds, typmod & full_precision);
      return interval;
  }
}

TimeUnit get_smallest_interval_unit(std::int32_t typmod) {
  return get_smallest_field(typmod).unit;
}

bool is_minute_to_second(std::int32_t typmod) {
  return get_field_mask(typmod) == (minute_bit | second_bit);
}

void append_interval(std::string& output, const Interval& interval) {
  const std::size_t start_size = output.size();
  bool is_previous_negative = false;
  const auto start_field = [&](std::int64_t value) {
    if (output.size() > start_size) {
      output += ' ';
    }
    if (is_previous_negative && value > 0) {
      output += '+';
    }
    is_previous_negative = value < 0;
  };
  const auto append_field = [&](std::int64_t value, std::string_view unit_name) {
    if (value != 0) {
      start_field(value);
      fmt::format_to(std::back_inserter(output), "{} {}{}", value, unit_name,
                     value == 1 ? "" : "s");
    }
  };
  append_field(interval.months / 12, "year");
  append_field(interval.months % 12, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds != 0 || output.size() == start_size) {
    start_field(interval.microseconds);
    const auto bits = static_cast<std::uint64_t>(interval.microseconds);
    output += interval.microseconds < 0 ? "-" : "";
    append_time(output, interval.microseconds < 0 ? 0 - bits : bits);
  }
}

void append_iso_interval(std::string& output, const Interval& interval) {
  const auto append_field = [&](std::int64_t value, char designator) {
    if (value != 0) {
      fmt::format_to(std::back_inserter(output), "{}{}", value, designator);
    }
  };
  output += 'P';
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    output += output.back() == 'P' ? "T0S" : "";
    return;
  }
  output += 'T';
  const std::int64_t minutes = interval.microseconds / (60 * microseconds_per_second);
  append_field(minutes / 60, 'H');
  append_field(minutes % 60, 'M');
  if (const std::int64_t microseconds = interval.microseconds % (60 * microseconds_per_second)) {
    output += fmt::format("{:.6f}", static_cast<double>(microseconds) / microseconds_per_second);
    output.erase(output.find_last_not_of('0') + 1);
    if (output.back() == '.') {
      output.pop_back();
    }
    output += 'S';
  }
}

Int128 get_interval_span(const Interval& interval) {
  return (Int128{interval.months} * days_per_month + interval.days) * microseconds_per_day +
         interval.microseconds;
}

Interval make_interval(Int128 months, Int128 days, Int128 microseconds) {
  const Interval interval{static_cast<std::int64_t>(microseconds), static_cast<std::int32_t>(days),
                          static_cast<std::int32_t>(months)};
  if (interval.months != months || interval.days != days || interval.microseconds != microseconds) {
    throw_interval_out_of_range();
  }
  return interval;
}

Interval add_intervals(const Interval& left, const Interval& right) {
  return make_interval(Int128{left.months} + right.months, Int128{left.days} + right.days,
                       Int128{left.microseconds} + right.microseconds);
}

Interval negate_interval(const Interval& interval) {
  return make_interval(-Int128{interval.months}, -Int128{interval.days},
                       -Int128{interval.microseconds});
}

Interval multiply_interval(const Interval& interval, double factor) {
  return scale_interval(interval, [factor](double value) { return value * factor; });
}

Interval divide_interval(const Interval& interval, double divisor) {
  if (divisor == 0) {
    throw_division_by_zero();
  }
  return scale_interval(interval, [divisor](double value) { return value / divisor; });
}

std::int64_t add_interval_to_timestamp(std::int64_t timestamp, const Interval& interval,
                                       const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) {
    return timestamp;
  }
  if (interval.months != 0) {
    const std::int64_t local_timestamp = convert_utc_to_local(timestamp, zone);
    CalendarDate fields = split_date(get_date_part(local_timestamp));
    const std::int64_t month_index = fields.year * 12 + fields.month - 1 + interval.months;
    fields.year = divide_floor(month_index, 12);
    fields.month = static_cast<int>(get_floor_remainder(month_index, 12)) + 1;
    fields.day = std::min(fields.day, count_days_in_month(fields.year, fields.month));
    timestamp = convert_local_to_utc(
        make_timestamp(join_date(fields), get_time_part(local_timestamp)), zone);
  }
  if (interval.days != 0) {
    timestamp = convert_local_to_utc(
        make_timestamp(interval.days, convert_utc_to_local(timestamp, zone)), zone);
  }
  return check_timestamp_range(Int128{timestamp} + interval.microseconds);
}

}  // namespace quorate::sql
