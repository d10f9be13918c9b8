// Text input of date, time, timestamp and timestamptz.

#include <algorithm>
#include <cmath>
#include <optional>

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include "sql/types/datetime.h"
#include "sql/types/datetime_tokens.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// See DatetimeTokenList::split_text().
constexpr std::size_t date_or_time_byte_limit = 129;
constexpr std::size_t timestamp_byte_limit = 153;

// The parts of a value. A text may give each only once.
using FieldSet = unsigned;
constexpr FieldSet year_field = 1U << 0U;
constexpr FieldSet month_field = 1U << 1U;
constexpr FieldSet day_field = 1U << 2U;
constexpr FieldSet time_field = 1U << 3U;
constexpr FieldSet zone_field = 1U << 4U;
constexpr FieldSet weekday_field = 1U << 5U;
constexpr FieldSet meridiem_field = 1U << 6U;
constexpr FieldSet era_field = 1U << 7U;
constexpr FieldSet special_value_field = 1U << 8U;
constexpr FieldSet daylight_saving_field = 1U << 9U;
constexpr FieldSet date_fields = year_field | month_field | day_field;

// The value of the digits that start `text`, saturated.
int convert_leading_digits(std::string_view text) {
  return consume_integer<int>(text).value_or(std::numeric_limits<int>::max());
}

class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, Type type, const EvaluationContext& context)
      : text_(text), type_(type), is_time_only_(type.is(types::time)), context_(context) {}

  std::int64_t parse_value() {
    if (!is_time_only_ && read_canonical_fields()) {
      return build_date_or_timestamp();
    }
    DatetimeTokenList token_list;
    require_syntax(token_list.split_text(text_, is_time_only_ || type_.is(types::date)
                                                    ? date_or_time_byte_limit
                                                    : timestamp_byte_limit));
    tokens_ = token_list.get_tokens();
    for (; token_index_ < tokens_.size(); ++token_index_) {
      parse_token(tokens_[token_index_]);
    }
    resolve_date();
    resolve_meridiem();
    return is_time_only_ ? build_time() : build_date_or_timestamp();
  }

 private:
  // What a keyword has announced the next number to be.
  enum class Label : std::uint8_t { none, time, unsupported_field, invalid_field };

  // Reads a valid "2027-01-09 10:05:06.25+01" without tokens, as dumps have it; the fraction and
  // the offset are optional. Changes nothing and returns false for any other text.
  bool read_canonical_fields() {
    constexpr std::string_view pattern = "0000-00-00 00:00:00";
    const auto matches = [](char expected, char actual) {
      return expected == '0' ? is_digit(actual) : actual == expected;
    };
    if (!std::ranges::equal(pattern, text_.substr(0, pattern.size()), matches)) {
      return false;
    }
    const auto read_pair = [this](std::size_t offset) {
      return (text_[offset] - '0') * 10 + (text_[offset + 1] - '0');
    };
    const CalendarDate date{100 * read_pair(0) + read_pair(2), read_pair(5), read_pair(8)};
    ClockTime time{read_pair(11), read_pair(14), read_pair(17)};
    std::size_t offset = pattern.size();
    if (offset + 1 < text_.size() && text_[offset] == '.' && is_digit(text_[offset + 1])) {
      ++offset;
      for (std::int64_t scale = microseconds_per_second / 10;
           scale > 0 && offset < text_.size() && is_digit(text_[offset]); scale /= 10) {
        time.microseconds += scale * (text_[offset++] - '0');
      }
    }
    const std::string_view zone = text_.substr(offset);
    const bool has_offset = zone.size() == 3 && (zone[0] == '+' || zone[0] == '-') &&
                            is_digit(zone[1]) && is_digit(zone[2]) && read_pair(offset + 1) <= 15;
    if ((!zone.empty() && !has_offset) || date.year == 0 || date.month < 1 || date.month > 12 ||
        date.day < 1 || !is_valid_date(date) || time.hours > 23 || time.minutes > 59 ||
        time.seconds > 59) {
      return false;
    }
    date_ = date;
    time_ = time;
    if (has_offset) {
      offset_seconds_ = (zone[0] == '-' ? -3600 : 3600) * read_pair(offset + 1);
    }
    fields_ = date_fields;
    return true;
  }

  [[noreturn]] void throw_invalid_syntax() const {
    const std::string type_name = type_.is(types::timestamp) ? "timestamp"
                                  : is_time_only_            ? "time"
                                                             : format_type(type_.drop_typmod());
    throw_sql_error(SqlState::invalid_datetime_format, "invalid input syntax for type {}: \"{}\"",
                    type_name, text_);
  }

  void require_syntax(bool is_valid) const {
    if (!is_valid) {
      throw_invalid_syntax();
    }
  }

  void require_range(bool is_in_range) const {
    if (!is_in_range) {
      throw_sql_error(SqlState::datetime_field_overflow,
                      "date/time field value out of range: \"{}\"", text_);
    }
  }

  [[nodiscard]] bool has_fields(FieldSet fields) const { return (fields_ & fields) == fields; }

  void add_fields(FieldSet fields) {
    require_syntax((fields_ & fields) == 0);
    fields_ |= fields;
  }

  void parse_token(const DatetimeToken& token) {
    switch (token.kind) {
      case DatetimeTokenKind::number:
        return parse_number_token(token.text);
      case DatetimeTokenKind::clock_time:
        return parse_clock_token(token.text);
      case DatetimeTokenKind::signed_number:
        read_zone_offset(token.text);
        return add_fields(zone_field);
      case DatetimeTokenKind::word:
        return parse_word(token.text);
      case DatetimeTokenKind::compound:
        return parse_compound_token(token.text);
    }
  }

  // Whether the input of a time starts with a date, which its zone may need.
  [[nodiscard]] bool is_at_date_before_zone() const {
    return token_index_ == 0 && tokens_.size() > 1 &&
           tokens_.back().kind == DatetimeTokenKind::compound;
  }

  void consume_time_label() {
    require_syntax(label_ == Label::none || label_ == Label::time);
    label_ = Label::none;
  }

  void refuse_labeled_field() const {
    if (label_ == Label::unsupported_field) {
      throw_unsupported(fmt::format("the labeled date or time field in \"{}\"", text_));
    }
  }

  void parse_compound_token(std::string_view token) {
    bool is_labeled = false;
    if (is_time_only_) {
      if (is_at_date_before_zone() || (token_index_ == 0 && tokens_.size() > 1 &&
                                       tokens_[1].kind == DatetimeTokenKind::clock_time)) {
        return parse_date(token);
      }
    } else if (label_ != Label::none) {
      refuse_labeled_field();
      consume_time_label();
      is_labeled = true;
    } else if (!has_fields(month_field | day_field)) {
      return parse_date(token);
    }
    if (is_labeled || is_digit(token[0])) {
      // A compact time and a negative offset, as in "040506-08".
      const std::size_t sign_offset = token.find('-');
      require_syntax(!has_fields(time_field) && sign_offset != std::string_view::npos);
      read_zone_offset(token.substr(sign_offset));
      parse_compact_number(token.substr(0, sign_offset), !is_time_only_);
    } else if (zone_ = TimeZone::find_by_name(token); !zone_) {
      throw_sql_error(SqlState::invalid_parameter_value, "time zone \"{}\" not recognized", token);
    }
    add_fields(zone_field);
  }

  void parse_clock_token(std::string_view token) {
    if (!is_time_only_) {
      consume_time_label();
    }
    const std::errc error = parse_clock_time(token, false, time_);
    require_syntax(error != std::errc::invalid_argument);
    require_range(error == std::errc() && time_.hours <= std::numeric_limits<int>::max());
    if (!is_time_only_) {
      require_time_of_day();
    }
    add_fields(time_field);
  }

  void parse_number_token(std::string_view token) {
    const std::size_t point_offset = token.find('.');
    const bool has_point = point_offset != std::string_view::npos;
    const bool has_date_field = (fields_ & date_fields) != 0;
    if (label_ != Label::none) {
      std::string_view digits = token;
      require_range(consume_integer<int>(digits).has_value());
      refuse_labeled_field();
      consume_time_label();
      parse_compact_number(token, false);
      special_timestamp_.reset();
    } else if (has_point && (is_time_only_ ? is_at_date_before_zone() : !has_date_field)) {
      parse_date(token);
    } else if (is_time_only_ || (has_point && point_offset > 2) ||
               (token.size() >= 6 && !(has_date_field && has_fields(time_field)))) {
      parse_compact_number(token, !is_time_only_);
    } else {
      parse_date_number(token, has_month_name_);
    }
  }

  // Reads "19990108", "0405" or "040506.7".
  void parse_compact_number(std::string_view token, bool may_be_date) {
    const std::string_view digits = token.substr(0, token.find('.'));
    if (digits.size() < token.size()) {
      std::string_view fraction = token.substr(digits.size() + 1);
      set_fraction(token.substr(digits.size(), consume_while(fraction, is_digit).size() + 1));
    } else if (may_be_date && !has_fields(date_fields) && digits.size() >= 6) {
      date_ = {convert_leading_digits(digits.substr(0, digits.size() - 4)),
               convert_leading_digits(digits.substr(digits.size() - 4, 2)),
               convert_leading_digits(digits.substr(digits.size() - 2))};
      has_two_digit_year_ |= digits.size() == 6;
      return add_fields(date_fields);
    }
    require_syntax(digits.size() == 4 || digits.size() == 6);
    time_.hours = convert_leading_digits(digits.substr(0, 2));
    time_.minutes = convert_leading_digits(digits.substr(2, 2));
    time_.seconds = convert_leading_digits(digits.substr(4));
    add_fields(time_field);
  }

  void set_fraction(std::string_view text) {
    const std::optional<double> fraction = parse_fraction(text);
    require_syntax(fraction.has_value());
    time_.microseconds = std::llrint(*fraction * microseconds_per_second);
  }

  // Assigns a number to the next date field, in the order of DateStyle unless a year comes first.
  void parse_date_number(std::string_view token, bool has_month_name) {
    std::string_view fraction = token;
    const std::optional<int> number = consume_integer<int>(fraction);
    require_range(number.has_value());
    require_syntax(fraction.size() < token.size());
    if (!fraction.empty()) {
      set_fraction(fraction);
    }
    const bool is_long = token.size() >= 3;
    const FieldSet known = fields_ & date_fields;
    const DateOrder order = context_.get_settings().date_order;
    if (known == date_fields) {
      parse_compact_number(token, false);
    } else if (known == year_field && token.size() == 3 && *number >= 1 && *number <= 366) {
      day_of_year_ = *number;
      add_fields(month_field | day_field);
    } else if (known == (month_field | day_field) ||
               ((is_long || order == DateOrder::year_first) &&
                (known == 0 || (known == month_field && has_month_name)))) {
      date_.year = *number;
      has_two_digit_year_ = !is_long;
      add_fields(year_field);
    } else if (known == (year_field | month_field) && has_month_name && is_long &&
               has_two_digit_year_) {
      // The first number was the day.
      date_.day = static_cast<int>(std::exchange(date_.year, *number));
      has_two_digit_year_ = false;
      add_fields(day_field);
    } else if (!has_fields(month_field) && (known != 0 || order != DateOrder::day_first)) {
      date_.month = *number;
      add_fields(month_field);
    } else {
      date_.day = *number;
      add_fields(day_field);
    }
  }

  // Reads "1999-01-08", "08-jan-1999" or "1999.008".
  void parse_date(std::string_view token) {
    absl::InlinedVector<std::string_view, 4> numbers;
    bool has_month_name = false;
    for (std::size_t count = 0; !token.empty() && count < DatetimeTokenList::max_token_count;
         ++count) {
      consume_while(token, [](char character) { return !absl::ascii_isalnum(character); });
      require_syntax(!token.empty());
      if (is_digit(token[0])) {
        numbers.push_back(consume_while(token, is_digit));
      } else if (const std::string_view word = consume_while(token, is_letter);
                 word == "at" || word == "on") {
        // PostgreSQL rejects these only after the numbers before them.
        numbers.push_back(word);
      } else {
        const auto keyword = find_datetime_keyword(word);
        require_syntax(keyword && keyword->kind == DatetimeKeywordKind::month);
        date_.month = keyword->value;
        has_month_name = true;
        add_fields(month_field);
      }
      // Any character separates, even a digit after a month's name.
      token.remove_prefix(token.empty() ? 0 : 1);
    }
    for (const std::string_view number : numbers) {
      parse_date_number(number, has_month_name);
    }
    require_syntax((fields_ & ~zone_field) == date_fields);
  }

  void read_zone_offset(std::string_view token) {
    std::int32_t seconds = 0;
    const std::errc error = parse_zone_offset(token, seconds);
    if (error == std::errc::result_out_of_range) {
      throw_sql_error(SqlState::invalid_time_zone_displacement_value,
                      "time zone displacement out of range: \"{}\"", text_);
    }
    require_syntax(error == std::errc());
    offset_seconds_ = seconds;
  }

  void parse_word(std::string_view word) {
    if (const std::optional<DatetimeKeyword> keyword = find_datetime_keyword(word)) {
      return apply_keyword(*keyword);
    }
    if (word == "z") {
      offset_seconds_ = 0;
    } else {
      zone_ = TimeZone::find_by_name(word);
      require_syntax(zone_.has_value());
    }
    add_fields(zone_field | (is_daylight_saving_abbreviation(word) ? daylight_saving_field : 0));
  }

  void apply_keyword(DatetimeKeyword keyword) {
    using enum DatetimeKeywordKind;
    switch (keyword.kind) {
      case month:
        return set_month_name(keyword.value);
      case weekday:
        require_syntax(!is_time_only_);
        return add_fields(weekday_field);
      case meridiem:
        is_afternoon_ = keyword.value != 0;
        return add_fields(meridiem_field);
      case era:
        is_bc_ = keyword.value != 0;
        return add_fields(era_field);
      case relative_day:
        require_syntax(!is_time_only_);
        return set_current_date(keyword.value);
      case now:
        return set_current_time();
      case midnight_utc:
        time_ = {.microseconds = time_.microseconds};
        offset_seconds_ = 0;
        special_timestamp_.reset();
        return add_fields(time_field | zone_field);
      case epoch:
        return set_special_timestamp(unix_epoch_date * microseconds_per_day);
      case infinity:
        return set_special_timestamp(keyword.value > 0 ? infinite_timestamp
                                                       : negative_infinite_timestamp);
      case time_separator:
        require_syntax((is_time_only_ || has_fields(date_fields)) &&
                       token_index_ + 1 < tokens_.size() &&
                       tokens_[token_index_ + 1].kind != DatetimeTokenKind::word &&
                       tokens_[token_index_ + 1].kind != DatetimeTokenKind::signed_number);
        label_ = Label::time;
        return;
      case field_label:
        label_ = keyword.value != 0 ? Label::unsupported_field : Label::invalid_field;
        return;
      case daylight_saving:
        throw_unsupported("the time zone modifier DST");
      case filler:
        return;
    }
  }

  void set_month_name(int month) {
    require_syntax(!is_time_only_);
    // In "8 January", the number that was taken for a month is the day.
    if ((fields_ & (month_field | day_field)) == month_field && !has_month_name_ &&
        date_.month >= 1 && date_.month <= 31) {
      date_.day = date_.month;
      add_fields(day_field);
    } else {
      add_fields(month_field);
    }
    date_.month = month;
    has_month_name_ = true;
  }

  void set_special_timestamp(std::int64_t timestamp) {
    require_syntax(!is_time_only_);
    special_timestamp_ = timestamp;
    add_fields(special_value_field);
  }

  [[nodiscard]] std::int64_t get_utc_now() const {
    return convert_to_timestamp(context_.transaction_time);
  }

  void set_current_date(int day_offset) {
    date_ = split_date(
        get_date_part(convert_utc_to_local(get_utc_now(), context_.get_settings().time_zone)) +
        day_offset);
    special_timestamp_.reset();
    add_fields(date_fields);
  }

  void set_current_time() {
    const std::int64_t time =
        get_time_part(convert_utc_to_local(get_utc_now(), context_.get_settings().time_zone));
    time_ = {time / microseconds_per_hour, static_cast<int>(time / microseconds_per_minute % 60),
             static_cast<int>(time / microseconds_per_second % 60), time % microseconds_per_second};
    add_fields(time_field);
    if (!is_time_only_) {
      set_current_date(0);
      offset_seconds_ = context_.get_settings().time_zone.get_offset_at_utc(get_utc_now());
      add_fields(zone_field);
    }
  }

  void resolve_date() {
    if (has_fields(year_field)) {
      require_range(date_.year > 0 || (has_two_digit_year_ && !is_bc_));
      if (is_bc_) {
        date_.year = 1 - date_.year;
      } else if (has_two_digit_year_) {
        date_.year += date_.year < 70 ? 2000 : 1900;
      }
    }
    if (day_of_year_ != 0) {
      date_ = split_date(join_date({date_.year, 1, day_of_year_}));
    }
    require_range(date_.month >= 1 && date_.month <= 12 && date_.day >= 1 && date_.day <= 31);
    require_range(!has_fields(date_fields) || is_valid_date(date_));
  }

  void resolve_meridiem() {
    if (has_fields(meridiem_field)) {
      require_range(time_.hours <= 12);
      time_.hours = time_.hours % 12 + (is_afternoon_ ? 12 : 0);
    }
  }

  [[nodiscard]] std::int64_t get_time() const {
    return ((time_.hours * 60 + time_.minutes) * 60 + time_.seconds) * microseconds_per_second +
           time_.microseconds;
  }

  void require_time_of_day() const {
    require_range(time_.hours <= 24 && time_.minutes <= 59 && time_.seconds <= 60 &&
                  get_time() <= microseconds_per_day);
  }

  [[nodiscard]] std::int64_t build_time() const {
    require_time_of_day();
    require_syntax(has_fields(time_field) &&
                   (!zone_ || has_fields(date_fields) || zone_->has_fixed_offset()));
    return get_time();
  }

  [[nodiscard]] std::int64_t build_date_or_timestamp() const {
    if (special_timestamp_) {
      return type_.is(types::date) ? convert_timestamp_to_date(*special_timestamp_)
                                   : *special_timestamp_;
    }
    require_syntax(has_fields(date_fields));
    const std::int64_t date = join_date(date_);
    if (type_.is(types::date)) {
      return check_date_range(date);
    }
    if (type_.is(types::timestamp)) {
      return make_timestamp(date, get_time());
    }
    if (offset_seconds_) {
      return make_timestamp(date, get_time() - *offset_seconds_ * microseconds_per_second);
    }
    return convert_local_to_utc(make_timestamp(date, get_time()),
                                zone_ ? *zone_ : context_.get_settings().time_zone);
  }

  std::string_view text_;
  Type type_;
  bool is_time_only_;
  const EvaluationContext& context_;
  std::span<const DatetimeToken> tokens_;
  std::size_t token_index_ = 0;
  Label label_ = Label::none;
  FieldSet fields_ = 0;
  CalendarDate date_;
  int day_of_year_ = 0;
  ClockTime time_;
  std::optional<std::int32_t> offset_seconds_;
  std::optional<TimeZone> zone_;
  std::optional<std::int64_t> special_timestamp_;
  bool has_two_digit_year_ = false;
  bool has_month_name_ = false;
  bool is_afternoon_ = false;
  bool is_bc_ = false;
};

}  // namespace

std::int64_t parse_datetime(std::string_view text, Type type, const EvaluationContext& context) {
  return DatetimeParser(text, type, context).parse_value();
}

}  // namespace quorate::sql
