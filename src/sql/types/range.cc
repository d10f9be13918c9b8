#include "sql/types/range.h"

#include <algorithm>

#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/integer.h"

namespace quorate::sql {
namespace {

bool is_discrete(Type subtype) {
  return is_integer_type(subtype) || subtype.is(types::date);
}

// A discrete range includes its lower bound and excludes its upper one.
void canonicalize_bound(RangeBound& bound, Type subtype) {
  if (bound.value.is_null() || bound.is_inclusive == bound.is_lower ||
      (subtype.is(types::date) && !is_finite_date(bound.value.get_integer()))) {
    return;
  }
  const std::int64_t number = bound.value.get_integer();
  bound.value = Value::from_integer(subtype.is(types::date)
                                        ? check_date_range(number + 1)
                                        : check_integer_range(Int128{number} + 1, subtype));
  bound.is_inclusive = bound.is_lower;
}

Range decode_range(std::span<const Value> fields) {
  return {{fields[1], !fields[2].get_bool(), true}, {fields[3], fields[4].get_bool(), false}};
}

}  // namespace

const RangeFamily* find_range_family(Type type) {
  const RangeFamily* family = std::ranges::find_if(range_families, [&](const RangeFamily& other) {
    return type.is(other.range_type) || type.is(other.multirange_type);
  });
  return family != std::end(range_families) ? family : nullptr;
}

bool is_multirange_type(Type type) {
  const RangeFamily* family = find_range_family(type);
  return family != nullptr && type.is(family->multirange_type);
}

int compare_bounds(const RangeBound& left, const RangeBound& right) {
  const auto get_infinity_sign = [](const RangeBound& bound) {
    return !bound.value.is_null() ? 0 : bound.is_lower ? -1 : 1;
  };
  if (left.value.is_null() || right.value.is_null()) {
    return get_infinity_sign(left) - get_infinity_sign(right);
  }
  const auto get_offset = [](const RangeBound& bound) {
    return bound.is_inclusive ? 0 : bound.is_lower ? 1 : -1;
  };
  const int order = compare_values(left.value, right.value);
  return order != 0 ? order : get_offset(left) - get_offset(right);
}

bool are_consecutive(const Range& left, const Range& right) {
  return !left.upper.value.is_null() &&
         compare_bounds(left.upper.get_complement(), right.lower) == 0;
}

std::optional<Range> make_range(Type subtype, RangeBound lower, RangeBound upper) {
  lower = {lower.value, lower.is_inclusive && !lower.value.is_null(), true};
  upper = {upper.value, upper.is_inclusive && !upper.value.is_null(), false};
  if (!lower.value.is_null() && compare_values(lower.value, upper.value) > 0) {
    throw_sql_error(SqlState::data_exception,
                    "range lower bound must be less than or equal to range upper bound");
  }
  if (is_discrete(subtype) && compare_bounds(lower, upper) <= 0) {
    canonicalize_bound(lower, subtype);
    canonicalize_bound(upper, subtype);
  }
  return compare_bounds(lower, upper) <= 0 ? std::optional(Range{lower, upper}) : std::nullopt;
}

RangeList normalize_ranges(std::vector<Range> ranges) {
  StepCounter steps;
  std::ranges::sort(ranges, [&](const Range& left, const Range& right) {
    steps.count_step();
    return compare_bounds(left.lower, right.lower) < 0;
  });
  RangeList result;
  for (Range& range : ranges) {
    if (result.empty() || (compare_bounds(result.back().upper, range.lower) < 0 &&
                           !are_consecutive(result.back(), range))) {
      result.push_back(std::move(range));
    } else if (compare_bounds(range.upper, result.back().upper) >= 0) {
      result.back().upper = std::move(range.upper);
    }
  }
  return result;
}

RangeList get_ranges(const Value& value, Type type) {
  RangeList ranges;
  if (is_multirange_type(type)) {
    EvaluationScope::check_allocation(value.get_elements().size() * sizeof(Range));
    for (const Value& element : value.get_elements()) {
      ranges.push_back(decode_range(element.get_elements()));
    }
  } else if (!value.get_elements().empty()) {
    ranges.push_back(decode_range(value.get_elements()));
  }
  return ranges;
}

Value make_range_value(const std::optional<Range>& range) {
  if (!range) {
    return Value::from_array({});
  }
  const auto& [lower, upper] = *range;
  return Value::from_array({Value::from_bool(!lower.value.is_null()), lower.value,
                            Value::from_bool(!lower.is_inclusive), upper.value,
                            Value::from_bool(upper.is_inclusive)});
}

Value make_multirange_value(const RangeList& ranges) {
  std::vector<Value> elements;
  elements.reserve(ranges.size());
  for (StepCounter steps; const Range& range : ranges) {
    steps.count_step();
    elements.push_back(make_range_value(range));
  }
  return Value::from_array(std::move(elements));
}

}  // namespace quorate::sql
