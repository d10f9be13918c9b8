#include "sql/functions/json_path_item.h"

#include <cmath>

#include <fmt/format.h>
#include <re2/re2.h>

#include "sql/types/datetime.h"
#include "sql/types/floating_point.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

// Gives the errors of class 22 that `compute` throws the type PathError and, if set, `sqlstate`.
auto convert_data_errors(const auto& compute, std::optional<SqlState> sqlstate = std::nullopt) {
  try {
    return compute();
  } catch (const SqlError& error) {
    if (error.sqlstate < SqlState::data_exception ||
        error.sqlstate >= SqlState::integrity_constraint_violation) {
      throw;
    }
    throw PathError(sqlstate.value_or(error.sqlstate), error.message);
  }
}

PathItem convert_to_double(const PathItem& item) {
  const bool is_number = item.has_kind(JsonKind::number);
  const double number = parse_float(
      item.has_kind(JsonKind::string) ? decode_json_string(item.json) : item.json, types::float8);
  if (!std::isfinite(number)) {
    throw SqlError(SqlState::data_exception,
                   "jsonpath item method .double() needs a finite number");
  }
  return is_number ? item : PathItem::from_number(make_numeric_from_float(number, types::float8));
}

// Accepts the forms of ISO 8601.
PathItem convert_to_datetime(const PathItem& item) {
  static const RE2 pattern(
      R"(\s*(\d{4,}-\d\d?-\d\d?)?(?:(?:^|[ T])(\d\d?:\d\d?:\d\d?(?:\.\d{1,6})?) *([+-]\d\d?(?::\d\d)?)?)?\s*)");
  std::string date;
  std::string time;
  std::string offset;
  if (!item.has_kind(JsonKind::string) ||
      !RE2::FullMatch(decode_json_string(item.json), pattern, &date, &time, &offset)) {
    throw_sql_error(SqlState::data_exception, "datetime format is not recognized: {}", item.json);
  }
  if (date.empty() && !offset.empty()) {
    throw_unsupported("type timetz");
  }
  Type type = date.empty() ? types::time : time.empty() ? types::date : types::timestamp;
  std::int64_t value = parse_datetime(date + " " + time, type, {});
  std::string text;
  append_datetime(text, value, type, TimeZone());
  std::ranges::replace(text, ' ', 'T');
  if (!offset.empty()) {
    type = types::timestamptz;
    const std::int64_t local_value = std::exchange(value, parse_datetime(text + offset, type, {}));
    const std::int64_t minutes = std::abs(local_value - value) / 60'000'000;
    text +=
        fmt::format("{}{:02}:{:02}", local_value < value ? '-' : '+', minutes / 60, minutes % 60);
  }
  PathItem result = PathItem::from_json('"' + text + '"');
  result.datetime_type = type;
  result.datetime = value;
  return result;
}

std::optional<int> compare_datetimes(const PathItem& left, const PathItem& right,
                                     const TimeZone* zone) {
  const auto has_only_one = [&](Type type) {
    return (left.datetime_type == type) != (right.datetime_type == type);
  };
  if (!left.datetime_type || !right.datetime_type || has_only_one(types::time)) {
    return std::nullopt;
  }
  if (has_only_one(types::timestamptz) && zone == nullptr) {
    throw make_unsupported_error("comparing values with and without time zone in this function")
        .with_hint("Call the function whose name ends with _tz.");
  }
  const auto get_microseconds = [&](const PathItem& item) -> Int128 {
    const Int128 local =
        Int128{item.datetime} * (item.datetime_type == types::date ? microseconds_per_day : 1);
    // A later date follows every timestamp in any zone.
    const bool needs_zone = has_only_one(types::timestamptz) &&
                            item.datetime_type != types::timestamptz &&
                            local < INT64_MAX / 100 * 99;
    return needs_zone ? convert_local_to_utc(static_cast<std::int64_t>(local), *zone) : local;
  };
  const Int128 difference = get_microseconds(left) - get_microseconds(right);
  return difference < 0 ? -1 : difference > 0 ? 1 : 0;
}

}  // namespace

PathItem PathItem::from_json(std::string json) {
  auto storage = std::make_shared<const std::string>(std::move(json));
  return {*storage, std::move(storage)};
}

PathItem PathItem::from_number(const Value& number) {
  std::string json;
  append_numeric(json, number);
  return from_json(std::move(json));
}

std::optional<int> compare_items(const PathItem& left, const PathItem& right,
                                 const TimeZone* zone) {
  if (left.datetime_type || right.datetime_type) {
    return compare_datetimes(left, right, zone);
  }
  const JsonKind kind = get_json_kind(left.json);
  if (!right.has_kind(kind) || is_json_container(left.json)) {
    return std::nullopt;
  }
  if (kind == JsonKind::number) {
    return compare_numerics(parse_numeric(left.json), parse_numeric(right.json));
  }
  return kind == JsonKind::string
             ? decode_json_string(left.json).compare(decode_json_string(right.json))
             : left.json.compare(right.json);
}

PathItem apply_arithmetic(char symbol, const PathItem& left, const PathItem& right) {
  const auto compute = symbol == '+'   ? add_numerics
                       : symbol == '-' ? subtract_numerics
                       : symbol == '*' ? multiply_numerics
                       : symbol == '/' ? divide_numerics
                                       : get_numeric_remainder;
  return PathItem::from_number(convert_data_errors(
      [&] { return compute(parse_numeric(left.json), parse_numeric(right.json)); }));
}

PathItem apply_method(std::string_view name, const PathItem& item) {
  if (name == "type") {
    return PathItem::from_json(
        fmt::format("\"{}\"", item.datetime_type ? format_type(*item.datetime_type)
                                                 : get_json_kind_name(get_json_kind(item.json))));
  }
  if (name == "datetime") {
    return convert_data_errors([&] { return convert_to_datetime(item); },
                               SqlState::invalid_argument_for_sql_json_datetime_function);
  }
  if (name == "double") {
    return convert_data_errors([&] { return convert_to_double(item); },
                               SqlState::non_numeric_sql_json_item);
  }
  if (!item.has_kind(JsonKind::number)) {
    throw PathError(SqlState::non_numeric_sql_json_item,
                    fmt::format("jsonpath item method .{}() needs a number", name));
  }
  const Value number = parse_numeric(item.json);
  if (name == "abs") {
    return get_numeric_sign(number) < 0 ? PathItem::from_number(negate_numeric(number)) : item;
  }
  return PathItem::from_number(
      round_numeric(number, 0, name == "floor" ? RoundingMode::floor : RoundingMode::ceiling));
}

}  // namespace quorate::sql
