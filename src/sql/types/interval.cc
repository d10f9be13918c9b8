#include "sql/types/interval.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>
#include <fmt/format.h>

#include "sql/types/datetime.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_input_size = 512;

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

class IntervalParser {
 public:
  IntervalParser(std::string_view text, std::int32_t typmod) : text_(text), typmod_(typmod) {}

  Interval parse_value() {
    if (text_.size() > max_input_size) {
      throw_invalid_syntax();
    }
    const std::string lower_case_text = convert_to_lower_case(text_);
    input_ = lower_case_text;
    if (text_.starts_with('P')) {
      parse_iso_8601();
    } else {
      parse_verbose();
    }
    if (seen_units_ == 0) {
      throw_invalid_syntax();
    }
    const int sign = is_negated_ ? -1 : 1;
    const Int128 limit = std::numeric_limits<std::int32_t>::max();
    const auto exceeds = [](Int128 value, Int128 maximum) {
      return value > maximum || value < -maximum - 1;
    };
    if (exceeds(years_ * sign, limit) || exceeds(months_ * sign, limit) ||
        exceeds(days_ * sign, limit) ||
        exceeds(microseconds_ * sign, std::numeric_limits<std::int64_t>::max())) {
      throw_field_overflow();
    }
    return make_interval((years_ * 12 + months_) * sign, days_ * sign, microseconds_ * sign);
  }

 private:
  struct Quantity {
    Int128 whole = 0;
    double fraction = 0;
  };

  [[noreturn]] void throw_invalid_syntax() const {
    throw_sql_error(SqlState::invalid_datetime_format,
                    "invalid input syntax for type interval: \"{}\"", text_);
  }

  [[noreturn]] void throw_field_overflow() const {
    throw_sql_error(SqlState::interval_field_overflow, "interval field value out of range: \"{}\"",
                    text_);
  }

  void mark_unit(TimeUnit unit) {
    const unsigned bit = 1U << static_cast<unsigned>(unit);
    if ((seen_units_ & bit) != 0) {
      throw_invalid_syntax();
    }
    seen_units_ |= bit;
  }

  Quantity consume_quantity(int sign) {
    const char* const start = input_.data();
    Quantity quantity;
    for (const char digit : consume_while(input_, is_digit)) {
      quantity.whole = quantity.whole * 10 + (digit - '0');
      if (quantity.whole > Int128{1} << 63U) {
        throw_field_overflow();
      }
    }
    if (const char* const point = input_.data(); consume_character(input_, '.')) {
      consume_while(input_, is_digit);
      fast_float::from_chars(point, input_.data(), quantity.fraction);
    }
    if (input_.data() == start) {
      throw_invalid_syntax();
    }
    return {quantity.whole * sign, quantity.fraction * sign};
  }

  void add_time(const Quantity& quantity, std::int64_t unit_microseconds) {
    const double fraction = quantity.fraction * static_cast<double>(unit_microseconds);
    // An exact half is rounded toward zero.
    const double rounded = std::copysign(std::ceil(std::abs(fraction) - 0.5), fraction);
    microseconds_ += quantity.whole * unit_microseconds + static_cast<std::int64_t>(rounded);
  }

  void add_fractional_days(double days) {
    days_ += static_cast<int>(days);
    add_time({0, days - std::trunc(days)}, microseconds_per_day);
  }

  void add_years(const Quantity& quantity, int unit_years) {
    years_ += quantity.whole * unit_years;
    months_ += std::llrint(quantity.fraction * unit_years * 12);
  }

  void add_quantity(const Quantity& quantity, TimeUnit unit) {
    mark_unit(unit);
    switch (unit) {
      case TimeUnit::microsecond:
        return add_time(quantity, 1);
      case TimeUnit::millisecond:
        return add_time(quantity, 1000);
      case TimeUnit::second:
        if (quantity.fraction != 0) {
          mark_unit(TimeUnit::millisecond);
          mark_unit(TimeUnit::microsecond);
        }
        return add_time(quantity, microseconds_per_second);
      case TimeUnit::minute:
        return add_time(quantity, microseconds_per_minute);
      case TimeUnit::hour:
        return add_time(quantity, microseconds_per_hour);
      case TimeUnit::day:
        days_ += quantity.whole;
        return add_fractional_days(quantity.fraction);
      case TimeUnit::week:
        days_ += quantity.whole * 7;
        return add_fractional_days(quantity.fraction * 7);
      case TimeUnit::month:
        months_ += quantity.whole;
        return add_fractional_days(quantity.fraction * days_per_month);
      case TimeUnit::year:
        return add_years(quantity, 1);
      case TimeUnit::decade:
        return add_years(quantity, 10);
      case TimeUnit::century:
        return add_years(quantity, 100);
      case TimeUnit::millennium:
        return add_years(quantity, 1000);
      case TimeUnit::quarter:
        throw_invalid_syntax();
    }
  }

  // Reads what follows the first colon of "H:M", "H:M:S" or "M:S.f".
  void parse_time(Quantity hours, int sign) {
    Quantity minutes = consume_quantity(sign);
    Quantity seconds;
    if (consume_character(input_, ':')) {
      seconds = consume_quantity(sign);
    } else if (minutes.fraction != 0 || get_field_mask(typmod_) == (minute_bit | second_bit)) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    }
    if (hours.fraction != 0 || minutes.fraction != 0) {
      throw_invalid_syntax();
    }
    if (minutes.whole * sign > 59 || seconds.whole * sign > 60) {
      throw_field_overflow();
    }
    add_quantity(hours, TimeUnit::hour);
    add_quantity(minutes, TimeUnit::minute);
    add_quantity({seconds.whole, 0}, TimeUnit::second);
    mark_unit(TimeUnit::millisecond);
    add_quantity({std::llrint(seconds.fraction * 1e6), 0}, TimeUnit::microsecond);
  }

  void skip_separators() {
    consume_while(input_, [](char character) {
      return is_whitespace(character) ||
             (absl::ascii_ispunct(character) &&
              std::string_view("+-./").find(character) == std::string_view::npos);
    });
  }

  // Whether the next field is a time or a number of hours, which makes a bare number a day count.
  [[nodiscard]] bool is_followed_by_hours() const {
    std::string_view rest = input_;
    std::ignore = consume_sign(rest);
    consume_while(rest, [](char character) { return is_digit(character) || character == '.'; });
    consume_while(rest, is_whitespace);
    if (rest.empty()) {
      return get_smallest_field(typmod_).unit == TimeUnit::hour;
    }
    return rest.starts_with(':') ||
           find_time_unit(consume_while(rest, is_letter)) == TimeUnit::hour;
  }

  void parse_quantity_field() {
    const int sign = consume_sign(input_) ? -1 : 1;
    consume_while(input_, is_whitespace);
    const Quantity quantity = consume_quantity(sign);
    if (consume_character(input_, ':')) {
      parse_time(quantity, sign);
      return;
    }
    if (consume_character(input_, '-')) {
      const Quantity months = consume_quantity(sign);
      // For a timestamp with "T" or a zone, PostgreSQL reports the syntax before the month's range.
      if (input_.starts_with('-') &&
          input_.find_first_not_of("0123456789:. ", 1) != std::string_view::npos) {
        throw_invalid_syntax();
      }
      if (months.whole * sign > 11) {
        throw_field_overflow();
      }
      if (quantity.fraction != 0 || months.fraction != 0 || input_.starts_with('-')) {
        throw_invalid_syntax();
      }
      add_quantity({quantity.whole * 12 + months.whole, 0}, TimeUnit::month);
      return;
    }
    skip_separators();
    if (input_.empty() || input_.starts_with("ago")) {
      add_quantity(quantity, get_smallest_field(typmod_).unit);
    } else if (!is_letter(input_[0])) {
      add_quantity(quantity,
                   is_followed_by_hours() ? TimeUnit::day : get_smallest_field(typmod_).unit);
    } else if (const auto unit = find_time_unit(consume_while(input_, is_letter))) {
      add_quantity(quantity, *unit);
    } else {
      throw_invalid_syntax();
    }
  }

  void parse_verbose() {
    for (skip_separators(); !input_.empty(); skip_separators()) {
      if (!is_letter(input_[0])) {
        parse_quantity_field();
      } else if (consume_while(input_, is_letter) == "ago") {
        is_negated_ = true;
      } else {
        throw_invalid_syntax();
      }
    }
  }

  void parse_iso_8601() {
    input_.remove_prefix(1);
    bool is_time_part = false;
    // Counts the fields of the alternative format, "P0001-02-03T04:05:06", in the current part.
    std::size_t field_index = 0;
    while (!input_.empty()) {
      if (consume_character(input_, 't')) {
        is_time_part = true;
        field_index = 0;
        continue;
      }
      const Quantity quantity = consume_quantity(consume_character(input_, '-') ? -1 : 1);
      using enum TimeUnit;
      static constexpr TimeUnit units[2][4] = {{year, month, day, week}, {hour, minute, second}};
      const std::string_view designators = is_time_part ? "hms" : "ymdw";
      std::size_t unit_index =
          input_.empty() ? std::string_view::npos : designators.find(input_[0]);
      if (unit_index != std::string_view::npos) {
        input_.remove_prefix(1);
        field_index = 3;
      } else if (field_index < 3 && (input_.empty() || input_[0] == 't' ||
                                     consume_character(input_, is_time_part ? ':' : '-'))) {
        unit_index = field_index++;
      } else {
        throw_invalid_syntax();
      }
      add_quantity(quantity, units[is_time_part ? 1 : 0][unit_index]);
    }
  }

  std::string_view text_;
  std::int32_t typmod_;
  std::string_view input_;
  unsigned seen_units_ = 0;
  bool is_negated_ = false;
  Int128 years_ = 0;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
};

}  // namespace

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  using enum TimeUnit;
  static constexpr std::pair<std::string_view, TimeUnit> spellings[] = {
      {" day days d ", day},
      {" hour hours h hr hrs ", hour},
      {" minute minutes m min mins ", minute},
      {" second seconds s sec secs ", second},
      {" month months mon mons ", month},
      {" year years y yr yrs ", year},
      {" week weeks w ", week},
      {" quarter qtr ", quarter},
      {" millisecond milliseconds ms msec msecs msecond mseconds ", millisecond},
      {" microsecond microseconds us usec usecs usecond useconds ", microsecond},
      {" decade decades dec decs ", decade},
      {" century centuries c cent ", century},
      {" millennium millennia mil mils ", millennium}};
  if (name.size() > 12 || name.find(' ') != std::string_view::npos) {
    return std::nullopt;
  }
  const std::string delimited_name = std::string(" ").append(name).append(" ");
  for (const auto& [names, unit] : spellings) {
    if (names.find(delimited_name) != std::string_view::npos) {
      return unit;
    }
  }
  return std::nullopt;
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

Interval parse_interval(std::string_view text, std::int32_t typmod) {
  return IntervalParser(text, typmod).parse_value();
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
