// Text input of interval: PostgreSQL's own format, the SQL standard's, and ISO 8601.

#include <cmath>

#include <fast_float/fast_float.h>

#include "sql/types/datetime.h"
#include "sql/types/datetime_tokens.h"
#include "sql/types/interval.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using enum TimeUnit;

constexpr std::size_t max_iso_8601_size = 512;
constexpr double max_iso_8601_number = 1e15;

constexpr unsigned get_unit_bit(TimeUnit unit) {
  return 1U << static_cast<unsigned>(unit);
}

constexpr unsigned second_bits =
    get_unit_bit(second) | get_unit_bit(millisecond) | get_unit_bit(microsecond);
constexpr unsigned clock_time_bits = get_unit_bit(hour) | get_unit_bit(minute) | second_bits;

class IntervalParser {
 public:
  IntervalParser(std::string_view text, std::int32_t typmod) : text_(text), typmod_(typmod) {}

  Interval parse_value() {
    if (text_.starts_with('P')) {
      report_token_overflow();
      parse_iso_8601();
    } else {
      parse_tokens();
    }
    return make_interval(Int128{years_} * 12 + months_, days_, microseconds_);
  }

 private:
  struct Quantity {
    Int128 whole = 0;
    double fraction = 0;
  };

  void require_syntax(bool is_valid) const {
    if (!is_valid) {
      throw_sql_error(SqlState::invalid_datetime_format,
                      "invalid input syntax for type interval: \"{}\"", text_);
    }
  }

  void require_range(bool is_in_range) const {
    if (!is_in_range) {
      throw_sql_error(SqlState::interval_field_overflow,
                      "interval field value out of range: \"{}\"", text_);
    }
  }

  // Both the addend and the sum must fit the field.
  template <typename Field>
  void add_to_field(Field& field, Int128 addend) const {
    require_range(addend == static_cast<Field>(addend) &&
                  !__builtin_add_overflow(field, static_cast<Field>(addend), &field));
  }

  template <typename Field>
  void negate_field(Field& field) const {
    require_range(!__builtin_sub_overflow(Field{0}, field, &field));
  }

  void add_time(const Quantity& quantity, std::int64_t unit_microseconds) {
    add_to_field(microseconds_, quantity.whole * unit_microseconds);
    const double fraction = quantity.fraction * static_cast<double>(unit_microseconds);
    // An exact half is rounded toward zero.
    add_to_field(microseconds_, static_cast<std::int64_t>(
                                    std::copysign(std::ceil(std::abs(fraction) - 0.5), fraction)));
  }

  void add_fractional_days(double days) {
    add_to_field(days_, static_cast<int>(days));
    add_time({0, days - std::trunc(days)}, microseconds_per_day);
  }

  void add_years(const Quantity& quantity, int unit_years) {
    add_to_field(years_, quantity.whole * unit_years);
    add_to_field(months_, std::llrint(quantity.fraction * unit_years * 12));
  }

  void add_quantity(const Quantity& quantity, TimeUnit unit) {
    switch (unit) {
      case microsecond:
        return add_time(quantity, 1);
      case millisecond:
        return add_time(quantity, 1000);
      case second:
        return add_time(quantity, microseconds_per_second);
      case minute:
        return add_time(quantity, microseconds_per_minute);
      case hour:
        return add_time(quantity, microseconds_per_hour);
      case day:
        add_to_field(days_, quantity.whole);
        return add_fractional_days(quantity.fraction);
      case week:
        add_to_field(days_, quantity.whole * 7);
        return add_fractional_days(quantity.fraction * 7);
      case month:
        add_to_field(months_, quantity.whole);
        return add_fractional_days(quantity.fraction * days_per_month);
      case year:
        return add_years(quantity, 1);
      case decade:
        return add_years(quantity, 10);
      case century:
        return add_years(quantity, 100);
      case millennium:
        return add_years(quantity, 1000);
      case quarter:
        return require_syntax(false);
    }
  }

  void mark_units(unsigned unit_bits) {
    require_syntax((seen_unit_bits_ & unit_bits) == 0);
    seen_unit_bits_ |= unit_bits;
  }

  // A unit follows its number, so the tokens are read from the last to the first.
  void parse_tokens() {
    DatetimeTokenList token_list;
    require_syntax(token_list.split_text(text_, DatetimeTokenList::max_byte_count));
    unit_ = get_smallest_interval_unit(typmod_);
    bool is_negated = false;
    const std::span<const DatetimeToken> tokens = token_list.get_tokens();
    for (std::size_t index = tokens.size(); index-- > 0;) {
      const DatetimeToken& token = tokens[index];
      if (token.kind == DatetimeTokenKind::word) {
        unit_ = find_time_unit(token.text);
        is_negated |= token.text == "ago";
        require_syntax(unit_ || token.text == "ago");
      } else if (token.kind == DatetimeTokenKind::clock_time) {
        const std::errc error = parse_time(token.text, false);
        require_syntax(error != std::errc::invalid_argument);
        require_range(error == std::errc());
      } else if (token.kind != DatetimeTokenKind::signed_number ||
                 parse_time(token.text.substr(1), token.text[0] == '-') != std::errc()) {
        parse_quantity(token.text);
      }
    }
    require_syntax(seen_unit_bits_ != 0);
    if (is_negated) {
      negate_field(years_);
      negate_field(months_);
      negate_field(days_);
      negate_field(microseconds_);
    }
  }

  // PostgreSQL tries ISO 8601 only after a syntax error in the other formats, which is all that
  // a single token can have.
  void report_token_overflow() const {
    if (DatetimeTokenList token_list;
        token_list.split_text(text_, DatetimeTokenList::max_byte_count) &&
        token_list.get_tokens().size() > 1) {
      try {
        IntervalParser(text_, typmod_).parse_tokens();
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::invalid_datetime_format) {
          throw;
        }
      }
    }
  }

  std::errc parse_time(std::string_view token, bool is_negative) {
    ClockTime time;
    if (const std::errc error = parse_clock_time(token, is_minute_to_second(typmod_), time);
        error != std::errc()) {
      return error;
    }
    const Int128 total =
        ((Int128{time.hours} * 60 + time.minutes) * 60 + time.seconds) * microseconds_per_second +
        time.microseconds;
    // The minimum value is printed in this form.
    if (total - (is_negative ? 1 : 0) > std::numeric_limits<std::int64_t>::max()) {
      return std::errc::result_out_of_range;
    }
    // As in PostgreSQL, this replaces the fraction of a day that follows the time.
    microseconds_ = static_cast<std::int64_t>(is_negative ? -total : total);
    mark_units(clock_time_bits);
    unit_ = day;
    return {};
  }

  // Reads "-1.5", or years and months as in "1-2".
  void parse_quantity(std::string_view token) {
    const int sign = token[0] == '-' ? -1 : 1;
    const std::optional<std::int64_t> whole = consume_integer<std::int64_t>(token);
    require_range(whole.has_value());
    Quantity quantity{*whole};
    if (consume_character(token, '-')) {
      const int months = consume_integer<int>(token).value_or(-1);
      require_range(months >= 0 && months < 12);
      require_syntax(token.empty());
      quantity.whole = quantity.whole * 12 + Int128{months} * sign;
      unit_ = month;
    }
    const std::optional<double> fraction = parse_fraction(token);
    require_syntax(fraction && unit_);
    quantity.fraction = *fraction * sign;
    add_quantity(quantity, *unit_);
    mark_units(unit_ == second && quantity.fraction != 0 ? second_bits : get_unit_bit(*unit_));
    if (unit_ == hour) {
      unit_ = day;
    }
  }

  Quantity consume_iso_8601_number(std::string_view& input) const {
    require_syntax(!input.empty() && !is_letter(input[0]));
    double number = 0;
    const auto [end, error] =
        fast_float::from_chars(input.data(), input.data() + input.size(), number);
    require_syntax(error == std::errc());
    require_range(std::abs(number) <= max_iso_8601_number);
    input.remove_prefix(static_cast<std::size_t>(end - input.data()));
    return {static_cast<std::int64_t>(number), number - std::trunc(number)};
  }

  // Reads "1Y2M3D", "0001-02-03" or "00010203", or the same forms of a time.
  void parse_iso_8601_part(std::string_view input, bool is_time) {
    static constexpr TimeUnit all_units[2][4] = {{year, month, day, week}, {hour, minute, second}};
    const auto& units = all_units[is_time ? 1 : 0];
    const std::string_view designators = is_time ? "HMS" : "YMDW";
    for (bool is_first = true; !input.empty(); is_first = false) {
      std::string_view digits = input.substr(input.starts_with('-') ? 1 : 0);
      const Quantity quantity = consume_iso_8601_number(input);
      if (const std::size_t index = input.empty() ? designators.size() : designators.find(input[0]);
          index < designators.size()) {
        input.remove_prefix(1);
        add_quantity(quantity, units[index]);
        continue;
      }
      require_syntax(is_first);
      if (input.empty() && consume_while(digits, is_digit).size() == (is_time ? 6 : 8)) {
        add_quantity({quantity.whole / 10'000}, units[0]);
        add_quantity({quantity.whole / 100 % 100}, units[1]);
        add_quantity({quantity.whole % 100}, units[2]);
        add_quantity({0, quantity.fraction}, is_time ? microsecond : day);
        return;
      }
      const char separator = is_time ? ':' : '-';
      require_syntax(input.empty() || input[0] == separator);
      add_quantity(quantity, units[0]);
      for (std::size_t index = 1; !input.empty(); ++index) {
        require_syntax(index < 3 && consume_character(input, separator));
        add_quantity(consume_iso_8601_number(input), units[index]);
      }
    }
  }

  void parse_iso_8601() {
    require_syntax(text_.size() > 1 && text_.size() <= max_iso_8601_size);
    std::string_view input = text_.substr(1);
    for (bool is_time = false; !input.empty(); is_time = consume_character(input, 'T')) {
      parse_iso_8601_part(consume_while(input, [](char character) { return character != 'T'; }),
                          is_time);
    }
  }

  std::string_view text_;
  std::int32_t typmod_;
  // Of the next number, reading backward. Nullopt if no number may come next.
  std::optional<TimeUnit> unit_;
  unsigned seen_unit_bits_ = 0;
  std::int32_t years_ = 0;
  std::int32_t months_ = 0;
  std::int32_t days_ = 0;
  std::int64_t microseconds_ = 0;
};

}  // namespace

Interval parse_interval(std::string_view text, std::int32_t typmod) {
  return IntervalParser(text, typmod).parse_value();
}

}  // namespace quorate::sql
