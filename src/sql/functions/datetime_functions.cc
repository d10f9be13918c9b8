// Date and time arithmetic, constructors, clocks and zone conversion.

#include <cmath>

#include "sql/functions/builtins.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_tokens.h"
#include "sql/types/interval.h"

namespace quorate::sql {
namespace {

// The implementations below take the date, time or timestamp first.
template <ScalarFunction function>
Value call_with_swapped_arguments(const FunctionCall& call) {
  const Value arguments[] = {call[1], call[0]};
  return function({arguments, call.function, call.context});
}

template <ScalarFunction function>
void add_commutative_operator(FunctionRegistry& registry, const char* name, Type left_type,
                              Type right_type, Type result_type) {
  const FunctionOptions options = get_zone_options(result_type);
  registry.add_operator(name, {left_type, right_type}, result_type, function, options);
  registry.add_operator(name, {right_type, left_type}, result_type,
                        call_with_swapped_arguments<function>, options);
}

template <int sign>
Interval get_signed_interval(const FunctionCall& call) {
  return sign > 0 ? call[1].get_interval() : negate_interval(call[1].get_interval());
}

template <int sign>
Value add_days(const FunctionCall& call) {
  const std::int64_t date = call.get_integer(0);
  return is_finite_date(date)
             ? Value::from_integer(check_date_range(date + sign * call.get_integer(1)))
             : call[0];
}

template <int sign, bool is_date>
Value shift_timestamp(const FunctionCall& call) {
  return Value::from_integer(add_interval_to_timestamp(
      is_date ? convert_date_to_timestamp(call.get_integer(0)) : call.get_integer(0),
      get_signed_interval<sign>(call), get_zone_for_type(call, call.function.result_type)));
}

template <int sign>
Value shift_time(const FunctionCall& call) {
  return Value::from_integer(get_time_part(
      call.get_integer(0) + sign * get_time_part(call[1].get_interval().microseconds)));
}

template <int sign>
Value shift_interval(const FunctionCall& call) {
  const Interval left = call[0].get_interval();
  const Interval right = call[1].get_interval();
  return Value::from_interval(make_interval(left.months + Int128{sign} * right.months,
                                            left.days + Int128{sign} * right.days,
                                            left.microseconds + Int128{sign} * right.microseconds));
}

Value scale_interval(const FunctionCall& call) {
  return Value::from_interval(multiply_interval(call[0].get_interval(), call.get_double(1)));
}

Value combine_date_and_time(const FunctionCall& call) {
  const std::int64_t date = call.get_integer(0);
  return Value::from_integer(is_finite_date(date) ? make_timestamp(date, call.get_integer(1))
                                                  : convert_date_to_timestamp(date));
}

Value subtract_dates(const FunctionCall& call) {
  if (!is_finite_date(call.get_integer(0)) || !is_finite_date(call.get_integer(1))) {
    throw_sql_error(SqlState::datetime_field_overflow, "cannot subtract infinite dates");
  }
  return Value::from_integer(call.get_integer(0) - call.get_integer(1));
}

Interval justify_hours(Int128 months, Int128 days, Int128 microseconds) {
  const Int128 total = days * microseconds_per_day + microseconds;
  return make_interval(months, total / microseconds_per_day, total % microseconds_per_day);
}

Value justify_days(const FunctionCall& call) {
  const Interval interval = call[0].get_interval();
  const Int128 days = Int128{interval.months} * days_per_month + interval.days;
  return Value::from_interval(
      make_interval(days / days_per_month, days % days_per_month, interval.microseconds));
}

Value justify_interval(const FunctionCall& call) {
  const Int128 span = get_interval_span(call[0].get_interval());
  const Int128 days = span / microseconds_per_day;
  return Value::from_interval(
      make_interval(days / days_per_month, days % days_per_month, span % microseconds_per_day));
}

Value subtract_timestamps(const FunctionCall& call) {
  if (!is_finite_timestamp(call.get_integer(0)) || !is_finite_timestamp(call.get_integer(1))) {
    throw_sql_error(SqlState::datetime_field_overflow, "cannot subtract infinite timestamps");
  }

  return Value::from_interval(
      justify_hours(0, 0, Int128{call.get_integer(0)} - call.get_integer(1)));
}

Value compute_age(const FunctionCall& call) {
  const TimeZone& zone = get_zone_for_type(call, call.function.argument_types[0]);
  std::int64_t later = call.get_integer(0);
  std::int64_t earlier = call.arguments.back().get_integer();
  if (call.get_argument_count() == 1) {
    const std::int64_t today =
        get_date_part(convert_utc_to_local(convert_to_timestamp(call.context.transaction_time),
                                           call.context.get_settings().time_zone));
    later = convert_local_to_utc(make_timestamp(today, 0), zone);
  }
  if (!is_finite_timestamp(later) || !is_finite_timestamp(earlier)) {
    throw_unsupported("age() of an infinite timestamp");
  }
  const bool is_negative = later < earlier;
  if (is_negative) {
    std::swap(later, earlier);
  }
  later = convert_utc_to_local(later, zone);
  earlier = convert_utc_to_local(earlier, zone);
  const CalendarDate later_date = split_date(get_date_part(later));
  const CalendarDate earlier_date = split_date(get_date_part(earlier));
  const std::int64_t time_difference = get_time_part(later) - get_time_part(earlier);
  std::int64_t days = later_date.day - earlier_date.day + get_date_part(time_difference);
  std::int64_t months =
      (later_date.year - earlier_date.year) * 12 + later_date.month - earlier_date.month;
  for (; days < 0; --months) {
    days += count_days_in_month(earlier_date.year, earlier_date.month);
  }
  const Interval age = make_interval(months, days, get_time_part(time_difference));
  return Value::from_interval(is_negative ? negate_interval(age) : age);
}

std::int64_t read_date_arguments(const FunctionCall& call) {
  const std::int64_t year = call.get_integer(0);
  const CalendarDate fields{year < 0 ? year + 1 : year, static_cast<int>(call.get_integer(1)),
                            static_cast<int>(call.get_integer(2))};
  if (year == 0 || !is_valid_date(fields)) {
    throw_sql_error(SqlState::datetime_field_overflow,
                    "date field value out of range: {}-{:02}-{:02}", year, fields.month,
                    fields.day);
  }
  return check_date_range(join_date(fields));
}

std::int64_t read_time_arguments(const FunctionCall& call, std::size_t first_index) {
  const std::int64_t hour = call.get_integer(first_index);
  const std::int64_t minute = call.get_integer(first_index + 1);
  const double microseconds = std::rint(call.get_double(first_index + 2) * 1e6);
  if (hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && microseconds >= 0 &&
      microseconds <= 60e6) {
    const std::int64_t time =
        (hour * 60 + minute) * microseconds_per_minute + static_cast<std::int64_t>(microseconds);
    if (time <= microseconds_per_day) {
      return time;
    }
  }
  throw_sql_error(SqlState::datetime_field_overflow,
                  "time field value out of range: {}:{:02}:{:02}", hour, minute,
                  call.get_double(first_index + 2));
}

Value construct_timestamp(const FunctionCall& call) {
  const std::int64_t date = read_date_arguments(call);
  const std::int64_t local_timestamp = make_timestamp(date, read_time_arguments(call, 3));
  if (call.get_argument_count() <= 6) {
    return Value::from_integer(
        convert_local_to_utc(local_timestamp, get_zone_for_type(call, call.function.result_type)));
  }
  // A numeric offset follows ISO 8601 here, with the opposite sign to a POSIX zone.
  const std::string_view zone_name = call.get_string(6);
  if (!zone_name.empty() && is_digit(zone_name[0])) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "numeric time zone \"{}\" must start with + or -", zone_name);
  }
  if (std::int32_t offset_seconds = 0; zone_name.find_first_of("+-") == 0) {
    const std::errc error = parse_zone_offset(zone_name, offset_seconds);
    if (error == std::errc::result_out_of_range) {
      throw_sql_error(SqlState::invalid_parameter_value, "numeric time zone \"{}\" out of range",
                      zone_name);
    }
    if (error == std::errc()) {
      return Value::from_integer(
          convert_local_to_utc(local_timestamp, TimeZone::from_offset(offset_seconds)));
    }
  }
  return Value::from_integer(convert_local_to_utc(local_timestamp, get_zone_argument(call, 6)));
}

Value construct_interval(const FunctionCall& call) {
  const auto get_field = [&call](std::size_t index) -> Int128 {
    return index < call.get_argument_count() ? call.get_integer(index) : 0;
  };
  const double microseconds =
      call.get_argument_count() > 6 ? std::rint(call.get_double(6) * 1e6) : 0;
  if (!(std::abs(microseconds) < 0x1p63)) {
    throw_sql_error(SqlState::datetime_field_overflow, "interval out of range");
  }
  return Value::from_interval(
      make_interval(get_field(0) * 12 + get_field(1), get_field(2) * 7 + get_field(3),
                    (get_field(4) * 60 + get_field(5)) * microseconds_per_minute +
                        static_cast<std::int64_t>(microseconds)));
}

Value convert_unix_seconds(const FunctionCall& call) {
  const double seconds = call.get_double(0);
  if (std::isinf(seconds)) {
    return Value::from_integer(seconds > 0 ? infinite_timestamp : negative_infinite_timestamp);
  }
  if (!(std::abs(seconds) < 1e15)) {
    throw_sql_error(SqlState::datetime_field_overflow, "timestamp out of range: \"{}\"", seconds);
  }
  return Value::from_integer(check_timestamp_range(
      static_cast<Int128>(std::rint((seconds + unix_epoch_date * 86'400) * 1e6))));
}

TimeZone get_offset_argument(const FunctionCall& call) {
  const Interval offset = call[0].get_interval();
  const std::int64_t seconds = offset.microseconds / microseconds_per_second;
  if (offset.months != 0 || offset.days != 0 || std::abs(seconds) > INT32_MAX) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "interval time zone \"{}\" must not include months or days",
                    format_argument(call, 0));
  }
  return TimeZone::from_offset(static_cast<std::int32_t>(seconds));
}

Value convert_at_time_zone(const FunctionCall& call) {
  if (!is_finite_timestamp(call.get_integer(1))) {
    return call[1];
  }
  const TimeZone zone = call[0].get_kind() == ValueKind::interval ? get_offset_argument(call)
                                                                  : get_zone_argument(call, 0);
  return Value::from_integer(call.function.result_type.is(types::timestamp)
                                 ? convert_utc_to_local(call.get_integer(1), zone)
                                 : convert_local_to_utc(call.get_integer(1), zone));
}

Value bin_timestamp(const FunctionCall& call) {
  if (!is_finite_timestamp(call.get_integer(1))) {
    return call[1];
  }
  if (!is_finite_timestamp(call.get_integer(2))) {
    throw_sql_error(SqlState::datetime_field_overflow, "origin out of range");
  }
  if (call[0].get_interval().months != 0) {
    throw_unsupported("binning timestamps into intervals containing months or years");
  }
  const Int128 stride = get_interval_span(call[0].get_interval());
  if (stride <= 0) {
    throw_sql_error(SqlState::datetime_field_overflow, "stride must be greater than zero");
  }
  const Int128 distance = Int128{call.get_integer(1)} - call.get_integer(2);
  if (stride > INT64_MAX || distance != static_cast<std::int64_t>(distance)) {
    throw_sql_error(SqlState::datetime_field_overflow, "interval out of range");
  }
  const Int128 remainder = distance % stride;
  return Value::from_integer(
      check_timestamp_range(call.get_integer(1) - (remainder + stride) % stride));
}

// (start, end) OVERLAPS (start, end), where an end may be an interval and any bound may be NULL.
Value test_overlap(const FunctionCall& call) {
  const Type type = call.function.argument_types[0];
  Value periods[2][2] = {{call[0], call[1]}, {call[2], call[3]}};
  for (auto& [start, end] : periods) {
    if (end.get_kind() == ValueKind::interval) {
      end = start.is_null()
                ? Value()
                : Value::from_integer(add_interval_to_timestamp(
                      start.get_integer(), end.get_interval(), get_zone_for_type(call, type)));
    }
    if (start.is_null() || (!end.is_null() && end.get_integer() < start.get_integer())) {
      std::swap(start, end);
    }
    if (start.is_null()) {
      return {};
    }
  }
  const bool is_first_later = periods[0][0].get_integer() > periods[1][0].get_integer();
  const auto& [later_start, later_end] = periods[is_first_later ? 0 : 1];
  const auto& [earlier_start, earlier_end] = periods[is_first_later ? 1 : 0];
  const bool has_same_start = later_start.get_integer() == earlier_start.get_integer();
  if (!has_same_start && !earlier_end.is_null() &&
      later_start.get_integer() < earlier_end.get_integer()) {
    return Value::from_bool(true);
  }
  return earlier_end.is_null() || later_end.is_null() ? Value() : Value::from_bool(has_same_start);
}

void register_datetime_operators(FunctionRegistry& registry) {
  using namespace types;
  using types::time;
  add_commutative_operator<add_days<1>>(registry, "+", date, int4, date);
  add_commutative_operator<shift_timestamp<1, true>>(registry, "+", date, interval, timestamp);
  add_commutative_operator<combine_date_and_time>(registry, "+", date, time, timestamp);
  add_commutative_operator<shift_time<1>>(registry, "+", time, interval, time);
  add_commutative_operator<scale_interval>(registry, "*", interval, float8, interval);
  registry.add_operator("-", {date, int4}, date, add_days<-1>);
  registry.add_operator("-", {date, date}, int4, subtract_dates);
  registry.add_operator("-", {date, interval}, timestamp, shift_timestamp<-1, true>);
  registry.add_operator("-", {time, interval}, time, shift_time<-1>);
  registry.add_operator("-", {time, time}, interval, [](const FunctionCall& call) {
    return Value::from_interval({.microseconds = call.get_integer(0) - call.get_integer(1)});
  });
  registry.add_operator("+", {interval, interval}, interval, shift_interval<1>);
  registry.add_operator("-", {interval, interval}, interval, shift_interval<-1>);
  registry.add_operator("-", {interval}, interval, [](const FunctionCall& call) {
    return Value::from_interval(negate_interval(call[0].get_interval()));
  });
  registry.add_operator("/", {interval, float8}, interval, [](const FunctionCall& call) {
    return Value::from_interval(divide_interval(call[0].get_interval(), call.get_double(1)));
  });
  for (const Type type : {timestamp, timestamptz}) {
    add_commutative_operator<shift_timestamp<1, false>>(registry, "+", type, interval, type);
    registry.add_operator("-", {type, interval}, type, shift_timestamp<-1, false>,
                          get_zone_options(type));
    registry.add_operator("-", {type, type}, interval, subtract_timestamps);
  }
}

void register_clocks_and_constructors(FunctionRegistry& registry) {
  using namespace types;
  for (const char* function_name : {"now", "transaction_timestamp"}) {
    registry.add_function(
        function_name, {}, timestamptz,
        [](const FunctionCall& call) {
          return Value::from_integer(convert_to_timestamp(call.context.transaction_time));
        },
        stable_options);
  }
  registry.add_function(
      "statement_timestamp", {}, timestamptz,
      [](const FunctionCall& call) {
        return Value::from_integer(convert_to_timestamp(call.context.statement_time));
      },
      stable_options);
  registry.add_function(
      "clock_timestamp", {}, timestamptz,
      [](const FunctionCall&) {
        return Value::from_integer(convert_to_timestamp(SystemClock().get_wall_time()));
      },
      volatile_options);
  registry.add_function("make_date", {int4, int4, int4}, date, [](const FunctionCall& call) {
    return Value::from_integer(read_date_arguments(call));
  });
  registry.add_function(
      "make_time", {int4, int4, float8}, types::time,
      [](const FunctionCall& call) { return Value::from_integer(read_time_arguments(call, 0)); });
  registry.add_function("make_timestamp", {int4, int4, int4, int4, int4, float8}, timestamp,
                        construct_timestamp);
  registry.add_function("make_timestamptz", {int4, int4, int4, int4, int4, float8, text},
                        timestamptz, construct_timestamp,
                        {.volatility = Volatility::stable, .optional_parameter_count = 1});
  registry
      .add_function("make_interval", {int4, int4, int4, int4, int4, int4, float8}, interval,
                    construct_interval, {.optional_parameter_count = 7})
      .parameter_names = {"years", "months", "weeks", "days", "hours", "mins", "secs"};
  registry.add_function("to_timestamp", {float8}, timestamptz, convert_unix_seconds);
}

}  // namespace

void register_datetime_functions(FunctionRegistry& registry) {
  using namespace types;
  register_datetime_operators(registry);
  register_clocks_and_constructors(registry);
  for (const Type type : {timestamp, timestamptz}) {
    const Type other_type = type.is(timestamp) ? timestamptz : timestamp;
    registry.add_function("age", {type, type}, interval, compute_age,
                          {.volatility = type.is(timestamptz) ? Volatility::setting_dependent
                                                              : Volatility::immutable});
    registry.add_function("age", {type}, interval, compute_age, stable_options);
    registry.add_function("timezone", {text, type}, other_type, convert_at_time_zone);
    registry.add_function("timezone", {interval, type}, other_type, convert_at_time_zone);
    registry.add_function("date_bin", {interval, type, type}, type, bin_timestamp);
    registry.add_function("isfinite", {type}, boolean, [](const FunctionCall& call) {
      return Value::from_bool(is_finite_timestamp(call.get_integer(0)));
    });
    for (const Type first_end_type : {type, interval}) {
      for (const Type second_end_type : {type, interval}) {
        registry
            .add_function("overlaps", {type, first_end_type, type, second_end_type}, boolean,
                          test_overlap, get_zone_options(type))
            .options.is_strict = false;
      }
    }
  }
  registry.add_function("overlaps", std::vector<Type>(4, types::time), boolean, test_overlap,
                        non_strict_options);
  registry.add_function("isfinite", {date}, boolean, [](const FunctionCall& call) {
    return Value::from_bool(is_finite_date(call.get_integer(0)));
  });
  registry.add_function("isfinite", {interval}, boolean,
                        [](const FunctionCall&) { return Value::from_bool(true); });
  registry.add_function("justify_hours", {interval}, interval, [](const FunctionCall& call) {
    const Interval value = call[0].get_interval();
    return Value::from_interval(justify_hours(value.months, value.days, value.microseconds));
  });
  registry.add_function("justify_days", {interval}, interval, justify_days);
  registry.add_function("justify_interval", {interval}, interval, justify_interval);
}

}  // namespace quorate::sql
