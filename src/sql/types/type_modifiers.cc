#include "sql/types/type_modifiers.h"

#include <algorithm>

#include <fmt/format.h>

#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql::type_modifiers {
namespace {

using Arguments = std::span<const std::int32_t>;

constexpr std::int32_t max_character_length = 10'485'760;
constexpr std::int32_t max_time_precision = 6;

std::int32_t make_length_typmod(std::string_view type_name, std::int32_t length) {
  if (length < 1) {
    throw_sql_error(SqlState::invalid_parameter_value, "length for type {} must be at least 1",
                    type_name);
  }
  if (length > max_character_length) {
    throw_sql_error(SqlState::invalid_parameter_value, "length for type {} cannot exceed {}",
                    type_name, max_character_length);
  }
  return length + typmod_offset;
}

std::int32_t make_precision_typmod(std::int32_t precision) {
  if (precision < 0) {
    throw_sql_error(SqlState::invalid_parameter_value, "precision {} must not be negative",
                    precision);
  }
  return std::min(precision, max_time_precision);
}

std::int32_t make_numeric_typmod(std::int32_t precision, std::int32_t scale) {
  if (precision < 1 || precision > 1000) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "NUMERIC precision {} must be between 1 and 1000", precision);
  }
  if (scale < -1000 || scale > 1000) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "NUMERIC scale {} must be between -1000 and 1000", scale);
  }
  return ((precision << 16) | (scale & 0x7FF)) + typmod_offset;
}

Value apply_length_typmod(const Value& value, Type type, bool is_explicit) {
  const auto max_length = static_cast<std::size_t>(type.typmod - typmod_offset);
  const std::string_view text = value.get_string();
  if (const std::size_t cut_offset = find_character_offset(text, max_length);
      cut_offset < text.size()) {
    if (!is_explicit && trim_padding(text).size() > cut_offset) {
      throw_sql_error(SqlState::string_data_right_truncation, "value too long for type {}",
                      format_type(type));
    }
    return Value::from_string(text.substr(0, cut_offset), value.get_kind());
  }
  if (type.is(types::bpchar)) {
    if (const std::size_t padding_size = max_length - count_characters(text)) {
      return Value::from_string(std::string(text).append(padding_size, ' '),
                                ValueKind::padded_string);
    }
  }
  return value;
}

}  // namespace

constexpr TypeModifier character_length{
    .max_argument_count = 1,
    .make_typmod =
        [](Type type, Arguments arguments) {
          return make_length_typmod(type.is(types::bpchar) ? "char" : "varchar", arguments[0]);
        },
    .format_type =
        [](Type type) {
          return fmt::format("{}({})", get_descriptor(type).sql_name, type.typmod - typmod_offset);
        },
    .constrain_value = apply_length_typmod};

constexpr TypeModifier interval_fields{
    .max_argument_count = 2,
    .make_typmod =
        [](Type, Arguments arguments) {
          return make_interval_typmod(
              arguments[0], arguments.size() > 1 ? make_precision_typmod(arguments[1]) : -1);
        },
    .format_type = [](Type type) { return "interval" + format_interval_typmod(type.typmod); },
    .constrain_value =
        [](const Value& value, Type type, bool) {
          return Value::from_interval(apply_interval_typmod(value.get_interval(), type.typmod));
        }};

constexpr TypeModifier numeric_precision{
    .max_argument_count = 2,
    .make_typmod =
        [](Type, Arguments arguments) {
          return make_numeric_typmod(arguments[0], arguments.size() > 1 ? arguments[1] : 0);
        },
    .format_type =
        [](Type type) {
          return fmt::format("numeric({},{})", get_typmod_precision(type.typmod),
                             get_typmod_scale(type.typmod));
        },
    .constrain_value = [](const Value& value, Type type,
                          bool) { return apply_numeric_typmod(value, type.typmod); }};

constexpr TypeModifier time_precision{
    .max_argument_count = 1,
    .make_typmod = [](Type, Arguments arguments) { return make_precision_typmod(arguments[0]); },
    .format_type =
        [](Type type) {
          std::string name = get_descriptor(type).sql_name;
          return name.insert(name.find(' '), fmt::format("({})", type.typmod));
        },
    .constrain_value =
        [](const Value& value, Type type, bool) {
          return is_finite_timestamp(value.get_integer())
                     ? Value::from_integer(round_microseconds(value.get_integer(), type.typmod))
                     : value;
        }};

}  // namespace quorate::sql::type_modifiers
