// extract(), date_part() and date_trunc().

#include <cmath>

#include "sql/functions/builtins.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// extract() returns numeric. date_part() returns float8, which PostgreSQL computes separately.
struct FieldValue {
  Value exact;
  double approximate = 0;
};

FieldValue make_field(std::int64_t value) {
  return {make_numeric(value), static_cast<double>(value)};
}

bool is_extract_only_field(std::string_view name) {
  static constexpr std::string_view names[] = {
      "epoch",  "dow", "isodow",   "doy",           "isoyear",
      "julian", "j",   "timezone", "timezone_hour", "timezone_minute"};
  return std::ranges::find(names, name) != std::end(names);
}

// `is_known` tells a unit that the type lacks from a word that is no unit.
[[noreturn]] void throw_invalid_unit(std::string_view name, bool is_known, Type type) {
  throw_sql_error(is_known ? SqlState::feature_not_supported : SqlState::invalid_parameter_value,
                  "unit \"{}\" not {} for type {}", name, is_known ? "supported" : "recognized",
                  format_type(type));
}

// Precondition: unit <= TimeUnit::hour.
FieldValue extract_time_field(TimeUnit unit, std::int64_t microseconds) {
  const std::int64_t within_minute = microseconds % microseconds_per_minute;
  const std::int64_t whole_seconds = within_minute / microseconds_per_second;
  const auto seconds = static_cast<double>(whole_seconds);
  const auto fraction = static_cast<double>(within_minute % microseconds_per_second);
  switch (unit) {
    case TimeUnit::microsecond:
      return make_field(within_minute);
    case TimeUnit::millisecond:
      return {make_numeric(within_minute, 3), seconds * 1000 + fraction / 1000};
    case TimeUnit::second:
      return {make_numeric(within_minute, 6), seconds + fraction / 1e6};
    case TimeUnit::minute:
      return make_field(microseconds / microseconds_per_minute % 60);
    default:
      return make_field(microseconds / microseconds_per_hour);
  }
}

std::int64_t get_years_per_unit(TimeUnit unit) {
  return unit == TimeUnit::millennium ? 1000
         : unit == TimeUnit::century  ? 100
         : unit == TimeUnit::decade   ? 10
                                      : 1;
}

// Years, centuries and millennia are numbered from 1 and from -1, with no 0.
std::int64_t skip_zero(std::int64_t ordinal) {
  return ordinal > 0 ? ordinal : ordinal - 1;
}

std::optional<FieldValue> extract_date_field(std::string_view name, std::optional<TimeUnit> unit,
                                             std::int64_t date) {
  const CalendarDate fields = split_date(date);
  if (!unit) {
    if (name == "dow" || name == "isodow") {
      return make_field(name == "dow" ? get_weekday(date) : (get_weekday(date) + 6) % 7 + 1);
    }
    if (name == "doy") {
      return make_field(date - join_date({fields.year, 1, 1}) + 1);
    }
    return name == "isoyear" ? std::optional(make_field(skip_zero(get_iso_week(date).year)))
                             : std::nullopt;
  }
  switch (*unit) {
    case TimeUnit::day:
      return make_field(fields.day);
    case TimeUnit::week:
      return make_field(get_iso_week(date).week);
    case TimeUnit::month:
      return make_field(fields.month);
    case TimeUnit::quarter:
      return make_field((fields.month + 2) / 3);
    case TimeUnit::decade:
      return make_field(divide_floor(fields.year, 10));
    case TimeUnit::year:
    case TimeUnit::century:
    case TimeUnit::millennium:
      return make_field(skip_zero(divide_floor(fields.year - 1, get_years_per_unit(*unit)) + 1));
    default:
      return std::nullopt;
  }
}

// Fields that grow without bound are infinite, and periodic fields are NULL.
FieldValue extract_infinite_field(std::string_view name, std::optional<TimeUnit> unit,
                                  bool is_positive) {
  if (unit ? *unit < TimeUnit::year
           : name != "epoch" && name != "isoyear" && !name.starts_with('j')) {
    return {};
  }
  return {
      make_special_numeric(is_positive ? NumericClass::infinity : NumericClass::negative_infinity),
      is_positive ? HUGE_VAL : -HUGE_VAL};
}

std::optional<FieldValue> extract_from_date(std::string_view name, std::optional<TimeUnit> unit,
                                            std::int64_t date) {
  if ((unit && *unit <= TimeUnit::hour) || name.starts_with("timezone")) {
    return std::nullopt;
  }
  if (!is_finite_date(date)) {
    return extract_infinite_field(name, unit, date > 0);
  }
  if (name == "epoch") {
    return make_field((date - unix_epoch_date) * 86'400);
  }
  return name.starts_with('j') ? make_field(date + epoch_julian_day)
                               : extract_date_field(name, unit, date);
}

// `zone` is null for a timestamp without time zone.
std::optional<FieldValue> extract_from_timestamp(std::string_view name,
                                                 std::optional<TimeUnit> unit,
                                                 std::int64_t timestamp, const TimeZone* zone) {
  if (!is_finite_timestamp(timestamp)) {
    return extract_infinite_field(name, unit, timestamp > 0);
  }
  if (name == "epoch") {
    const Int128 microseconds = Int128{timestamp} - unix_epoch_date * microseconds_per_day;
    return FieldValue{make_numeric(microseconds, 6), static_cast<double>(microseconds) / 1e6};
  }
  const std::int32_t offset = zone == nullptr ? 0 : zone->get_offset_at_utc(timestamp);
  if (zone != nullptr && name.starts_with("timezone")) {
    return make_field(name == "timezone"       ? offset
                      : name.ends_with("hour") ? offset / 3600
                                               : offset / 60 % 60);
  }
  const std::int64_t local_timestamp = timestamp + offset * microseconds_per_second;
  const std::int64_t date = get_date_part(local_timestamp);
  const std::int64_t time = get_time_part(local_timestamp);
  if (name.starts_with('j')) {
    const std::int64_t whole_seconds = time / microseconds_per_second;
    const double seconds = static_cast<double>(whole_seconds) +
                           static_cast<double>(time % microseconds_per_second) / 1e6;
    return FieldValue{
        add_numerics(make_numeric(date + epoch_julian_day),
                     divide_numerics(make_numeric(time), make_numeric(microseconds_per_day))),
        static_cast<double>(date + epoch_julian_day) + seconds / 86'400};
  }
  return unit && *unit <= TimeUnit::hour ? extract_time_field(*unit, time)
                                         : extract_date_field(name, unit, date);
}

std::optional<FieldValue> extract_from_interval(std::string_view name, std::optional<TimeUnit> unit,
                                                const Interval& interval) {
  const std::int64_t years = interval.months / 12;
  const std::int64_t months = interval.months % 12;
  if (name == "epoch") {
    constexpr std::int64_t seconds_per_year = 31'557'600;
    const std::int64_t parts[] = {years * seconds_per_year, months * days_per_month * 86'400,
                                  std::int64_t{interval.days} * 86'400};
    Int128 microseconds = interval.microseconds;
    double seconds = static_cast<double>(interval.microseconds) / 1e6;
    for (const std::int64_t part : parts) {
      microseconds += Int128{part} * microseconds_per_second;
      seconds += static_cast<double>(part);
    }
    return FieldValue{make_numeric(microseconds, 6), seconds};
  }
  if (!unit || *unit == TimeUnit::week) {
    return std::nullopt;
  }
  if (*unit <= TimeUnit::hour) {
    return extract_time_field(*unit, interval.microseconds);
  }
  return make_field(*unit == TimeUnit::day       ? interval.days
                    : *unit == TimeUnit::month   ? months
                    : *unit == TimeUnit::quarter ? months / 3 + 1
                                                 : years / get_years_per_unit(*unit));
}

Value extract_field(const FunctionCall& call) {
  std::string name = convert_to_lower_case(call.get_string(0));
  // PostgreSQL compares only the first ten letters.
  if (name.starts_with("timezone_h") || name.starts_with("timezone_m")) {
    name = name.starts_with("timezone_h") ? "timezone_hour" : "timezone_minute";
  }
  const std::optional<TimeUnit> unit = find_time_unit(name);
  const Type type = call.function.argument_types[1];
  const bool is_exact = call.function.result_type.is(types::numeric);
  if (!unit && !is_extract_only_field(name)) {
    throw_invalid_unit(name, false, type);
  }
  std::optional<FieldValue> field;
  if (type.is(types::interval)) {
    field = extract_from_interval(name, unit, call[1].get_interval());
  } else if (type.is(types::time)) {
    if (name == "epoch" || (unit && *unit <= TimeUnit::hour)) {
      field = extract_from_interval(name, unit, {.microseconds = call.get_integer(1)});
    }
  } else if (type.is(types::date)) {
    field = is_exact ? extract_from_date(name, unit, call.get_integer(1))
                     : extract_from_timestamp(
                           name, unit, convert_date_to_timestamp(call.get_integer(1)), nullptr);
  } else {
    field = extract_from_timestamp(
        name, unit, call.get_integer(1),
        type.is(types::timestamptz) ? &call.context.get_settings().time_zone : nullptr);
  }
  if (!field) {
    throw_invalid_unit(name, true, type);
  }
  return is_exact || field->exact.is_null() ? field->exact : Value::from_double(field->approximate);
}

TimeUnit get_truncation_unit(const FunctionCall& call) {
  const std::string name = convert_to_lower_case(call.get_string(0));
  const std::optional<TimeUnit> unit = find_time_unit(name);
  if (!unit || (unit == TimeUnit::week && call.function.result_type.is(types::interval))) {
    throw_invalid_unit(name,
                       unit || name == "timezone" || name.starts_with("timezone_h") ||
                           name.starts_with("timezone_m"),
                       call.function.result_type);
  }
  return *unit;
}

// Precondition: unit <= TimeUnit::hour.
std::int64_t get_unit_microseconds(TimeUnit unit) {
  static constexpr std::int64_t sizes[] = {1, 1000, microseconds_per_second,
                                           microseconds_per_minute, microseconds_per_hour};
  return sizes[static_cast<std::size_t>(unit)];
}

std::int64_t truncate_date(std::int64_t date, TimeUnit unit) {
  const CalendarDate fields = split_date(date);
  switch (unit) {
    case TimeUnit::day:
      return date;
    case TimeUnit::week:
      return date - (get_weekday(date) + 6) % 7;
    case TimeUnit::month:
      return date - fields.day + 1;
    case TimeUnit::quarter:
      return join_date({fields.year, (fields.month - 1) / 3 * 3 + 1, 1});
    case TimeUnit::decade:
      return join_date({divide_floor(fields.year, 10) * 10, 1, 1});
    default:
      return join_date(
          {fields.year - get_floor_remainder(fields.year - 1, get_years_per_unit(unit)), 1, 1});
  }
}

Value truncate_timestamp(const FunctionCall& call) {
  const std::int64_t timestamp = call.get_integer(1);
  if (!is_finite_timestamp(timestamp)) {
    return call[1];
  }
  const TimeZone zone = call.get_argument_count() > 2
                            ? get_zone_argument(call, 2)
                            : get_zone_for_type(call, call.function.result_type);
  const TimeUnit unit = get_truncation_unit(call);
  const std::int64_t local_timestamp = convert_utc_to_local(timestamp, zone);
  if (unit <= TimeUnit::hour) {
    return Value::from_integer(timestamp -
                               get_floor_remainder(local_timestamp, get_unit_microseconds(unit)));
  }
  return Value::from_integer(convert_local_to_utc(
      make_timestamp(truncate_date(get_date_part(local_timestamp), unit), 0), zone));
}

Value truncate_interval(const FunctionCall& call) {
  const TimeUnit unit = get_truncation_unit(call);
  Interval interval = call[1].get_interval();
  if (unit <= TimeUnit::hour) {
    interval.microseconds -= interval.microseconds % get_unit_microseconds(unit);
    return Value::from_interval(interval);
  }
  const std::int64_t unit_months = unit <= TimeUnit::month     ? 1
                                   : unit == TimeUnit::quarter ? 3
                                                               : 12 * get_years_per_unit(unit);
  return Value::from_interval(make_interval(interval.months - interval.months % unit_months,
                                            unit == TimeUnit::day ? interval.days : 0, 0));
}

}  // namespace

void register_datetime_fields(FunctionRegistry& registry) {
  using namespace types;
  for (const Type type : {date, types::time, timestamp, timestamptz, interval}) {
    registry.add_function("extract", {text, type}, numeric, extract_field, get_zone_options(type));
    registry.add_function("date_part", {text, type}, float8, extract_field, get_zone_options(type));
  }
  registry.add_function("date_trunc", {text, timestamp}, timestamp, truncate_timestamp);
  registry.add_function("date_trunc", {text, timestamptz, text}, timestamptz, truncate_timestamp,
                        {.volatility = Volatility::stable, .optional_parameter_count = 1});
  registry.add_function("date_trunc", {text, interval}, interval, truncate_interval);
}

}  // namespace quorate::sql
