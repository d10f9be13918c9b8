// The operators and functions of point.

#include <cmath>
#include <limits>

#include "sql/functions/builtins.h"
#include "sql/types/floating_point.h"
#include "sql/types/point.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

// PostgreSQL regards coordinates within this distance as equal.
constexpr double tolerance = 1e-6;

double check_overflow(double result, double left, double right) {
  if (std::isinf(result) && !std::isinf(left) && !std::isinf(right)) {
    throw_float_overflow();
  }
  return result;
}

double add_checked(double left, double right) {
  return check_overflow(left + right, left, right);
}

double multiply_checked(double left, double right) {
  if (left * right == 0 && left != 0 && right != 0) {
    throw_float_underflow();
  }
  return check_overflow(left * right, left, right);
}

double divide_checked(double left, double right) {
  if (right == 0 && !std::isnan(left)) {
    throw_sql_error(SqlState::division_by_zero, "division by zero");
  }
  if (left / right == 0 && left != 0 && !std::isinf(right)) {
    throw_float_underflow();
  }
  return check_overflow(left / right, left, right);
}

Point add_points(Point left, Point right) {
  return {add_checked(left.x, right.x), add_checked(left.y, right.y)};
}

Point subtract_points(Point left, Point right) {
  return add_points(left, {-right.x, -right.y});
}

// This and divide_points() treat points as complex numbers.
Point multiply_points(Point left, Point right) {
  return {add_checked(multiply_checked(left.x, right.x), -multiply_checked(left.y, right.y)),
          add_checked(multiply_checked(left.x, right.y), multiply_checked(left.y, right.x))};
}

Point divide_points(Point left, Point right) {
  const double norm =
      add_checked(multiply_checked(right.x, right.x), multiply_checked(right.y, right.y));
  const Point product = multiply_points(left, {right.x, -right.y});
  return {divide_checked(product.x, norm), divide_checked(product.y, norm)};
}

// std::hypot() can differ from PostgreSQL 15 in the last digit.
double get_distance(Point left, Point right) {
  const Point difference = subtract_points(left, right);
  if (!std::isfinite(difference.x) || !std::isfinite(difference.y)) {
    return std::hypot(difference.x, difference.y);
  }
  const auto [shorter, longer] = std::minmax({std::abs(difference.x), std::abs(difference.y)});
  const double ratio = shorter == 0 ? 0 : shorter / longer;
  return multiply_checked(longer, std::sqrt(1 + ratio * ratio));
}

bool are_close(double left, double right) {
  return left == right || std::abs(left - right) <= tolerance;
}

bool are_horizontal(Point left, Point right) {
  return are_close(left.y, right.y);
}

bool are_vertical(Point left, Point right) {
  return are_close(left.x, right.x);
}

bool are_same(Point left, Point right) {
  return (are_horizontal(left, right) && are_vertical(left, right)) ||
         (compare_floats(left.x, right.x) == 0 && compare_floats(left.y, right.y) == 0);
}

bool are_different(Point left, Point right) {
  return !are_same(left, right);
}

template <double Point::* coordinate>
bool is_less(Point left, Point right) {
  return left.*coordinate + tolerance < right.*coordinate;
}

template <double Point::* coordinate>
bool is_greater(Point left, Point right) {
  return left.*coordinate > right.*coordinate + tolerance;
}

double get_slope(Point left, Point right) {
  if (are_vertical(left, right)) {
    return std::numeric_limits<double>::infinity();
  }
  if (are_horizontal(left, right)) {
    return 0;
  }
  const Point difference = subtract_points(left, right);
  return divide_checked(difference.y, difference.x);
}

template <auto operation>
Value apply_operation(const Call& call) {
  const auto result = operation(Point::from_value(call[0]), Point::from_value(call[1]));
  if constexpr (std::is_same_v<decltype(result), const Point>) {
    return result.to_value();
  } else if constexpr (std::is_same_v<decltype(result), const bool>) {
    return Value::from_bool(result);
  } else {
    return Value::from_double(result);
  }
}

}  // namespace

void register_point_functions(FunctionRegistry& registry) {
  using types::boolean, types::float8, types::point;
  const std::vector<Type> points = {point, point};
  registry.add_operator("+", points, point, apply_operation<add_points>);
  registry.add_operator("-", points, point, apply_operation<subtract_points>);
  registry.add_operator("*", points, point, apply_operation<multiply_points>);
  registry.add_operator("/", points, point, apply_operation<divide_points>);
  registry.add_operator("<->", points, float8, apply_operation<get_distance>);
  registry.add_operator("~=", points, boolean, apply_operation<are_same>);
  registry.add_operator("<>", points, boolean, apply_operation<are_different>);
  registry.add_operator("?-", points, boolean, apply_operation<are_horizontal>);
  registry.add_operator("?|", points, boolean, apply_operation<are_vertical>);
  registry.add_operator("<<", points, boolean, apply_operation<is_less<&Point::x>>);
  registry.add_operator(">>", points, boolean, apply_operation<is_greater<&Point::x>>);
  for (const auto& [below_name, above_name] : {std::pair("<<|", "|>>"), std::pair("<^", ">^")}) {
    registry.add_operator(below_name, points, boolean, apply_operation<is_less<&Point::y>>);
    registry.add_operator(above_name, points, boolean, apply_operation<is_greater<&Point::y>>);
  }
  registry.add_function("ishorizontal", points, boolean, apply_operation<are_horizontal>);
  registry.add_function("isvertical", points, boolean, apply_operation<are_vertical>);
  registry.add_function("slope", points, float8, apply_operation<get_slope>);
  // Implements subscripts.
  registry.add_function("point_coordinate", {point, types::int4}, float8, [](const Call& call) {
    const auto [x, y] = Point::from_value(call[0]);
    const std::int64_t index = call.get_integer(1);
    return index == 0 || index == 1 ? Value::from_double(index == 0 ? x : y) : Value();
  });
  registry.add_function("point", {float8, float8}, point, [](const Call& call) {
    return Point{call.get_double(0), call.get_double(1)}.to_value();
  });
}

}  // namespace quorate::sql
