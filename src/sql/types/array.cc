#include "sql/types/array.h"

#include <algorithm>
#include <optional>

#include <fmt/format.h>

namespace quorate::sql {
namespace {

[[noreturn]] void throw_array_too_large() {
  throw_sql_error(SqlState::program_limit_exceeded, "array size exceeds the maximum allowed ({})",
                  max_array_element_count);
}

std::optional<std::size_t> find_offset(std::span<const ArrayDimension> dimensions,
                                       std::span<const Value> subscripts) {
  if (dimensions.size() != subscripts.size()) {
    return std::nullopt;
  }
  std::int64_t offset = 0;
  for (std::size_t index = 0; index < dimensions.size(); ++index) {
    const std::int64_t position = subscripts[index].get_integer() - dimensions[index].lower_bound;
    if (position < 0 || position >= dimensions[index].length) {
      return std::nullopt;
    }
    offset = offset * dimensions[index].length + position;
  }
  return offset;
}

// `selection` has the zero-based part of each of `dimensions`.
void copy_selection(std::span<const Value> elements, std::span<const ArrayDimension> dimensions,
                    std::span<const ArrayDimension> selection, std::vector<Value>& output) {
  if (dimensions.empty()) {
    return output.push_back(elements[0]);
  }
  const std::size_t stride = elements.size() / static_cast<std::size_t>(dimensions[0].length);
  for (std::int64_t index = selection[0].lower_bound; index <= selection[0].get_upper_bound();
       ++index) {
    copy_selection(elements.subspan(static_cast<std::size_t>(index) * stride, stride),
                   dimensions.subspan(1), selection.subspan(1), output);
  }
}

}  // namespace

void check_dimension_count(std::size_t dimension_count) {
  if (dimension_count > max_array_dimension_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "number of array dimensions ({}) exceeds the maximum allowed ({})",
                    dimension_count, max_array_dimension_count);
  }
}

std::size_t count_array_elements(std::span<const ArrayDimension> dimensions) {
  std::size_t count = dimensions.empty() ? 0 : 1;
  for (const ArrayDimension& dimension : dimensions) {
    count *= static_cast<std::size_t>(dimension.length);
    if (dimension.length < 0 || count > max_array_element_count) {
      throw_array_too_large();
    }
    if (dimension.get_upper_bound() >= INT32_MAX) {
      throw_sql_error(SqlState::program_limit_exceeded, "array lower bound is too large: {}",
                      dimension.lower_bound);
    }
  }
  return count;
}

void require_one_dimension(const Value& array, SqlState sqlstate) {
  if (array.is_multidimensional()) {
    throw_sql_error(sqlstate, "this function needs an array of at most one dimension");
  }
}

std::string format_dimensions(std::span<const ArrayDimension> dimensions) {
  std::string text;
  for (const ArrayDimension& dimension : dimensions) {
    text += fmt::format("[{}:{}]", dimension.lower_bound, dimension.get_upper_bound());
  }
  return text;
}

Value stack_arrays(std::span<const Value> arrays) {
  std::vector<ArrayDimension> dimensions = (arrays.empty() ? Value() : arrays[0]).list_dimensions();
  if (std::ranges::any_of(
          arrays, [&](const Value& array) { return array.list_dimensions() != dimensions; })) {
    throw_sql_error(SqlState::array_subscript_error,
                    "the parts of a multidimensional array must have equal dimensions");
  }
  if (dimensions.empty()) {
    return Value::from_array({});
  }
  dimensions.insert(dimensions.begin(), {.length = std::ssize(arrays)});
  check_dimension_count(dimensions.size());
  check_value_size(count_array_elements(dimensions) * sizeof(Value));
  std::vector<Value> elements;
  for (const Value& array : arrays) {
    elements.insert(elements.end(), array.get_elements().begin(), array.get_elements().end());
  }
  return Value::from_array(std::move(elements), dimensions);
}

void require_stackable_array(const Value& array) {
  if (array.is_null()) {
    throw_sql_error(SqlState::null_value_not_allowed, "cannot accumulate null arrays");
  }
  if (array.get_elements().empty()) {
    throw_sql_error(SqlState::array_subscript_error, "cannot accumulate empty arrays");
  }
}

Value find_array_element(const Value& array, std::span<const Value> subscripts) {
  const ArrayDimension dimension{array.get_lower_bound(), std::ssize(array.get_elements())};
  const std::optional<std::size_t> offset = array.is_multidimensional()
                                                ? find_offset(array.list_dimensions(), subscripts)
                                                : find_offset({&dimension, 1}, subscripts);
  return offset ? array.get_elements()[*offset] : Value();
}

Value slice_array(const Value& array, std::span<const Value> bounds) {
  const std::vector<ArrayDimension> dimensions = array.list_dimensions();
  if (bounds.size() > 2 * dimensions.size()) {
    return Value::from_array({});
  }
  std::vector<ArrayDimension> selection;
  for (const ArrayDimension& dimension : dimensions) {
    std::int64_t first = dimension.lower_bound;
    std::int64_t last = dimension.get_upper_bound();
    if (!bounds.empty()) {
      first = std::max(first, bounds[0].get_integer());
      last = std::min(last, bounds[1].get_integer());
      bounds = bounds.subspan(2);
    }
    selection.push_back({first - dimension.lower_bound, last - first + 1});
  }
  std::vector<Value> elements;
  copy_selection(array.get_elements(), dimensions, selection, elements);
  for (ArrayDimension& dimension : selection) {
    dimension.lower_bound = 1;
  }
  return Value::from_array(std::move(elements), selection);
}

Value replace_array_element(const Value& array, std::span<const Value> subscripts,
                            const Value& element) {
  if (std::ranges::any_of(subscripts, &Value::is_null)) {
    throw SqlError(SqlState::null_value_not_allowed,
                   "array subscript in assignment must not be null");
  }
  std::vector<ArrayDimension> dimensions = array.list_dimensions();
  const std::span<const Value> old_elements =
      array.is_null() ? std::span<const Value>() : array.get_elements();
  std::int64_t old_offset = 0;
  if (dimensions.empty()) {
    check_dimension_count(subscripts.size());
    for (const Value& subscript : subscripts) {
      dimensions.push_back({subscript.get_integer(), 1});
    }
  } else if (dimensions.size() == 1 && subscripts.size() == 1) {
    const std::int64_t position = subscripts[0].get_integer();
    const std::int64_t lower_bound = std::min(position, dimensions[0].lower_bound);
    old_offset = dimensions[0].lower_bound - lower_bound;
    dimensions[0] = {lower_bound,
                     std::max(position, dimensions[0].get_upper_bound()) - lower_bound + 1};
  }
  const std::optional<std::size_t> offset = find_offset(dimensions, subscripts);
  if (!offset) {
    throw_sql_error(SqlState::array_subscript_error, "the subscripts are outside the dimensions {}",
                    format_dimensions(dimensions));
  }
  std::vector<Value> elements(count_array_elements(dimensions));
  std::ranges::copy(old_elements, elements.begin() + old_offset);
  elements[*offset] = element;
  return Value::from_array(std::move(elements), dimensions);
}

}  // namespace quorate::sql
