// Text input of date, time, timestamp and timestamptz under DateStyle "ISO, MDY".

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include "sql/types/datetime.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_input_size = 256;

bool is_ignored_punctuation(char character) {
  return absl::ascii_ispunct(character) && character != '+' && character != '-' && character != '.';
}

bool is_date_separator(char character) {
  return character == '-' || character == '/' || character == '.';
}

// Matches a full English name or its first three letters. `word` is in lower case.
std::optional<int> find_name_index(std::span<const std::string_view> names, std::string_view word) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    const std::string name = convert_to_lower_case(names[index]);
    if (word == name || word == name.substr(0, 3)) {
      return static_cast<int>(index);
    }
  }
  return std::nullopt;
}

class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, Type type, const EvaluationContext& context)
      : text_(text), input_(text), type_(type), context_(context) {}

  std::int64_t parse_value() {
    if (text_.size() > max_input_size) {
      throw_invalid_syntax();
    }
    while (true) {
      consume_while(input_, [](char character) {
        return is_whitespace(character) || is_ignored_punctuation(character);
      });
      if (input_.empty()) {
        return build_value();
      }
      if (is_digit(input_[0])) {
        parse_numeric_field();
      } else if (is_letter(input_[0])) {
        parse_word();
      } else {
        parse_signed_field();
      }
    }
  }

 private:
  [[noreturn]] void throw_invalid_syntax() const {
    const std::string type_name = type_.is(types::timestamp) ? "timestamp"
                                  : type_.is(types::time)    ? "time"
                                                             : format_type(type_.drop_typmod());
    throw_sql_error(SqlState::invalid_datetime_format, "invalid input syntax for type {}: \"{}\"",
                    type_name, text_);
  }

  [[noreturn]] void throw_field_overflow() const {
    throw_sql_error(SqlState::datetime_field_overflow, "date/time field value out of range: \"{}\"",
                    text_);
  }

  template <typename Field>
  void set_once(std::optional<Field>& field, const std::type_identity_t<Field>& value) const {
    if (field) {
      throw_invalid_syntax();
    }
    field = value;
  }

  [[nodiscard]] int convert_digits(std::string_view digits) const {
    int value = 0;
    const auto error = std::from_chars(digits.data(), digits.data() + digits.size(), value).ec;
    if (error == std::errc::result_out_of_range) {
      throw_field_overflow();
    }
    if (error != std::errc()) {
      throw_invalid_syntax();
    }
    return value;
  }

  int consume_number() { return convert_digits(consume_while(input_, is_digit)); }

  std::int64_t consume_fraction() {
    const char* const start = input_.data();
    if (!consume_character(input_, '.')) {
      return 0;
    }
    consume_while(input_, is_digit);
    double fraction = 0;
    fast_float::from_chars(start, input_.data(), fraction);
    return std::llrint(fraction * microseconds_per_second);
  }

  void set_time(std::int64_t hour, int minute, int second, std::int64_t fraction) {
    const std::int64_t time =
        ((hour * 60 + minute) * 60 + second) * microseconds_per_second + fraction;
    is_time_out_of_range_ = minute > 59 || second > 60 || time > microseconds_per_day;
    set_once(time_, time);
  }

  void check_time_range() const {
    if (is_time_out_of_range_) {
      throw_field_overflow();
    }
  }

  void parse_time(int first_number) {
    const int second_number = consume_number();
    if (input_.starts_with('.')) {
      set_time(0, first_number, second_number, consume_fraction());
    } else if (consume_character(input_, ':')) {
      const int second = consume_number();
      set_time(first_number, second_number, second, consume_fraction());
    } else {
      set_time(first_number, second_number, 0, 0);
    }
    check_time_range();
  }

  void set_year(std::string_view digits) {
    set_once(year_, convert_digits(digits));
    has_two_digit_year_ = digits.size() <= 2;
  }

  // Assigns a number to the next date field, in month, day, year order unless a year comes first.
  void add_date_number(std::string_view digits) {
    const bool is_long = digits.size() >= 3;
    if (year_ && !month_ && !day_ && digits.size() == 3 && convert_digits(digits) >= 1 &&
        convert_digits(digits) <= 366) {
      // A day of the year, as in "1999.008".
      set_date(join_date({*std::exchange(year_, std::nullopt), 1, convert_digits(digits)}));
      has_day_of_year_ = true;
    } else if (!year_ && (is_long || (month_ && day_))) {
      if (month_ && !day_ && !has_month_name_) {
        day_ = convert_digits(digits);
      } else {
        set_year(digits);
      }
    } else if (!month_) {
      month_ = convert_digits(digits);
    } else {
      set_once(day_, convert_digits(digits));
    }
  }

  void set_month_name(int month_index) {
    // In "8 January", the number that was taken for a month is the day.
    if (month_ && !has_month_name_ && !day_) {
      day_ = std::exchange(month_, std::nullopt);
    }
    set_once(month_, month_index + 1);
    has_month_name_ = true;
  }

  // Reads the fields that follow the first one in "1999-01-08" or "08-Jan-1999".
  void parse_remaining_date_fields() {
    const char separator = input_[0];
    while (consume_character(input_, separator)) {
      if (const std::string_view word = consume_while(input_, is_letter); word.empty()) {
        add_date_number(consume_while(input_, is_digit));
      } else if (const auto index = find_name_index(month_names, convert_to_lower_case(word))) {
        set_month_name(*index);
      } else {
        throw_invalid_syntax();
      }
    }
    if (!has_date()) {
      throw_invalid_syntax();
    }
  }

  // Whether the number before input_ starts a date such as 1.8.1999, rather than having a fraction.
  [[nodiscard]] bool is_at_dotted_date() const {
    std::string_view rest = input_;
    return consume_character(rest, '.') &&
           (consume_while(rest, is_digit).empty() || rest.starts_with('.'));
  }

  void parse_numeric_field() {
    const std::string_view digits = consume_while(input_, is_digit);
    if (consume_character(input_, ':')) {
      parse_time(convert_digits(digits));
      return;
    }
    const bool has_separator = !input_.empty() && is_date_separator(input_[0]);
    const bool expects_time =
        has_date() || (type_.is(types::time) && input_.find_first_of("-/") != 0);
    if (expects_time && (digits.size() == 4 || digits.size() == 6)) {
      set_time(convert_digits(digits.substr(0, 2)), convert_digits(digits.substr(2, 2)),
               digits.size() == 6 ? convert_digits(digits.substr(4)) : 0, consume_fraction());
    } else if (!is_at_dotted_date() && ((type_.is(types::time) && expects_time) ||
                                        (input_.starts_with('.') && (year_ || month_)))) {
      throw_invalid_syntax();
    } else if (!has_separator && digits.size() >= 6 && !year_ && !month_) {
      set_year(digits.substr(0, digits.size() - 4));
      month_ = convert_digits(digits.substr(digits.size() - 4, 2));
      day_ = convert_digits(digits.substr(digits.size() - 2));
    } else {
      add_date_number(digits);
      if (has_separator) {
        parse_remaining_date_fields();
      }
    }
  }

  void parse_signed_field() {
    if (input_[0] != '+' && input_[0] != '-') {
      throw_invalid_syntax();
    }
    const bool is_negative = consume_sign(input_);
    consume_while(input_, is_whitespace);
    if (is_negative && !input_.empty() && is_letter(input_[0])) {
      if (convert_to_lower_case(consume_while(input_, is_letter)) != "infinity") {
        throw_invalid_syntax();
      }
      set_once(special_timestamp_, negative_infinite_timestamp);
      return;
    }
    const std::string_view digits = consume_while(input_, is_digit);
    // Seven digits are already out of range.
    int hours = convert_digits(digits.substr(0, 7));
    int minutes = 0;
    int seconds = 0;
    if (consume_character(input_, ':')) {
      minutes = consume_number();
      seconds = consume_character(input_, ':') ? consume_number() : 0;
    } else if (digits.size() > 2 && input_.find_first_of(".-") != 0) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw_sql_error(SqlState::invalid_time_zone_displacement_value,
                      "time zone displacement out of range: \"{}\"", text_);
    }
    if (zone_ || input_.find_first_of(".-") == 0) {
      throw_invalid_syntax();
    }
    set_once(offset_seconds_, ((hours * 60 + minutes) * 60 + seconds) * (is_negative ? -1 : 1));
  }

  [[nodiscard]] std::int64_t get_local_now() const {
    return convert_utc_to_local(convert_to_timestamp(context_.transaction_time),
                                context_.time_zone);
  }

  void set_date(std::int64_t date) {
    const CalendarDate fields = split_date(date);
    set_once(year_, fields.year);
    set_once(month_, fields.month);
    set_once(day_, fields.day);
  }

  bool try_parse_keyword(std::string_view word) {
    // In a time, PostgreSQL accepts the ISO separator after a date only before a zone name.
    if (word == "t" && type_.is(types::time) && year_ &&
        input_.find('/') == std::string_view::npos) {
      throw_invalid_syntax();
    }
    if (word == "t" || word == "at" || word == "on" || word == "ad") {
      return true;
    }
    if (word == "bc") {
      is_bc_ = true;
    } else if (word == "am" || word == "pm") {
      set_once(is_afternoon_, word == "pm");
    } else if (word == "infinity") {
      set_once(special_timestamp_, infinite_timestamp);
    } else if (word == "epoch") {
      set_once(special_timestamp_, unix_epoch_date * microseconds_per_day);
    } else if (word == "now") {
      set_date(get_date_part(get_local_now()));
      set_once(time_, get_time_part(get_local_now()));
      set_once(offset_seconds_, context_.time_zone.get_offset_at_utc(
                                    convert_to_timestamp(context_.transaction_time)));
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      set_date(get_date_part(get_local_now()) + (word == "today"      ? 0
                                                 : word == "tomorrow" ? 1
                                                                      : -1));
    } else if (word == "allballs") {
      set_once(time_, 0);
      set_once(offset_seconds_, 0);
    } else if (word == "z") {
      set_once(offset_seconds_, 0);
    } else if (const auto index = find_name_index(month_names, word == "sept" ? "sep" : word)) {
      set_month_name(*index);
      if (!input_.empty() && is_date_separator(input_[0])) {
        parse_remaining_date_fields();
      } else if (type_.is(types::time)) {
        throw_invalid_syntax();
      }
    } else {
      return find_name_index(weekday_names, word) || word == "tues" || word == "weds" ||
             word == "thur" || word == "thurs";
    }
    return true;
  }

  void parse_word() {
    const std::string_view start = input_;
    const std::string_view word = consume_while(input_, is_letter);
    if ((word == "j" || word == "J") && !input_.empty() && std::ranges::all_of(input_, is_digit)) {
      throw_unsupported("a Julian day number as input");
    }
    // As in PostgreSQL, "PM-08:00" after a date is one POSIX zone.
    const bool is_posix_zone = has_date() && input_.starts_with('-');
    if (!is_posix_zone && try_parse_keyword(convert_to_lower_case(word))) {
      return;
    }
    if (word.size() == 1 && word.find_first_of("ymdhsYMDHS") == 0 &&
        input_.find_first_of("0123456789") == 0) {
      throw_unsupported(fmt::format("the labeled date or time field in \"{}\"", text_));
    }
    const bool is_compound = input_.find_first_of("/+-.0123456789") == 0;
    input_ = start;
    const std::string_view name = consume_while(input_, [is_compound](char character) {
      return is_letter(character) ||
             (is_compound && (is_digit(character) || std::string_view("/_+-:.").find(character) !=
                                                         std::string_view::npos));
    });
    const std::optional<TimeZone> zone = TimeZone::find_by_name(name);
    if (std::string_view rest = name.substr(word.size());
        !zone && !consume_while(rest, is_digit).empty() &&
        !consume_while(rest, is_letter).empty() && std::ranges::all_of(rest, is_digit)) {
      throw_unsupported(fmt::format("the POSIX time zone with daylight saving \"{}\"", name));
    }
    if (!zone && name != word && ((month_ && day_) || type_.is(types::time))) {
      throw_sql_error(SqlState::invalid_parameter_value, "time zone \"{}\" not recognized",
                      convert_to_lower_case(name));
    }
    if (!zone || offset_seconds_) {
      throw_invalid_syntax();
    }
    set_once(zone_, *zone);
  }

  [[nodiscard]] bool has_date() const { return year_ && month_ && day_; }

  [[nodiscard]] std::int64_t build_time() const {
    // For a compact time such as "9723", PostgreSQL reports errors in later fields first.
    check_time_range();
    std::int64_t time = time_.value_or(0);
    if (is_afternoon_) {
      if (time >= 13 * microseconds_per_hour) {
        throw_field_overflow();
      }
      time %= 12 * microseconds_per_hour;
      time += *is_afternoon_ ? 12 * microseconds_per_hour : 0;
    }
    return time;
  }

  [[nodiscard]] std::int64_t build_date() const {
    if ((month_ && (*month_ < 1 || *month_ > 12)) || (day_ && (*day_ < 1 || *day_ > 31))) {
      throw_field_overflow();
    }
    if (!has_date()) {
      throw_invalid_syntax();
    }
    if (has_day_of_year_ && (is_bc_ || has_two_digit_year_)) {
      throw_unsupported("a day of the year with a two-digit or BC year");
    }
    std::int64_t year = *year_;
    if (has_two_digit_year_ && !is_bc_) {
      year += year < 70 ? 2000 : 1900;
    }
    const CalendarDate fields{is_bc_ ? 1 - year : year, *month_, *day_};
    if (year == 0 || !is_valid_date(fields)) {
      throw_field_overflow();
    }
    return join_date(fields);
  }

  [[nodiscard]] std::int64_t build_value() const {
    if (type_.is(types::time)) {
      if (!time_ || special_timestamp_) {
        throw_invalid_syntax();
      }
      if (year_ || month_) {
        std::ignore = build_date();
      }
      return build_time();
    }
    if (special_timestamp_) {
      return type_.is(types::date) ? convert_timestamp_to_date(*special_timestamp_)
                                   : *special_timestamp_;
    }
    const std::int64_t date = build_date();
    const std::int64_t time = build_time();
    if (type_.is(types::date)) {
      return check_date_range(date);
    }
    if (type_.is(types::timestamp)) {
      return make_timestamp(date, time);
    }
    if (offset_seconds_) {
      return make_timestamp(date, time - *offset_seconds_ * microseconds_per_second);
    }
    return convert_local_to_utc(make_timestamp(date, time), zone_ ? *zone_ : context_.time_zone);
  }

  std::string_view text_;
  std::string_view input_;
  Type type_;
  const EvaluationContext& context_;
  std::optional<std::int64_t> year_;
  std::optional<int> month_;
  std::optional<int> day_;
  std::optional<std::int64_t> time_;
  std::optional<bool> is_afternoon_;
  std::optional<std::int32_t> offset_seconds_;
  std::optional<TimeZone> zone_;
  std::optional<std::int64_t> special_timestamp_;
  bool has_two_digit_year_ = false;
  bool has_month_name_ = false;
  bool has_day_of_year_ = false;
  bool is_time_out_of_range_ = false;
  bool is_bc_ = false;
};

}  // namespace

std::int64_t parse_datetime(std::string_view text, Type type, const EvaluationContext& context) {
  return DatetimeParser(text, type, context).parse_value();
}

}  // namespace quorate::sql
