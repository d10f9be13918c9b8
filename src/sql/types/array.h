#pragma once

// The operations that depend on the dimensions of an array. Its elements are in row-major order.

#include <span>
#include <vector>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace quorate::sql {

inline constexpr std::size_t max_array_dimension_count = 6;

// Call it before making an array with more dimensions than its sources have. Throws 54000 above
// the limit.
void check_dimension_count(std::size_t dimension_count);
// Throws 54000 if there are too many elements, or if an upper bound is not below 2^31 - 1.
[[nodiscard]] std::size_t count_array_elements(std::span<const ArrayDimension> dimensions);
// `array` may be NULL or empty.
void require_one_dimension(const Value& array, SqlState sqlstate = SqlState::array_subscript_error);
// Such as "[1:2][0:3]".
[[nodiscard]] std::string format_dimensions(std::span<const ArrayDimension> dimensions);

// The array whose first dimension has `arrays`. Throws 2202E unless they have equal dimensions,
// counting NULL as empty.
[[nodiscard]] Value stack_arrays(std::span<const Value> arrays);
// Throws if `array` is NULL or empty, which array_agg() and ARRAY(query) do not accept.
void require_stackable_array(const Value& array);

// None of the arguments of these two is NULL.
[[nodiscard]] Value find_array_element(const Value& array, std::span<const Value> subscripts);
// `bounds` has a lower and an upper one for each of the leading dimensions.
[[nodiscard]] Value slice_array(const Value& array, std::span<const Value> bounds);

// `array` may be NULL. Only an empty or one-dimensional one grows to include `subscripts`.
[[nodiscard]] Value replace_array_element(const Value& array, std::span<const Value> subscripts,
                                          const Value& element);

// Calls `append_element` for each element. Around those of each dimension it appends `brackets`,
// and between them a comma, or `outer_separator` in the first dimension.
void append_nested_elements(std::string& output, const Value& array, std::string_view brackets,
                            std::string_view outer_separator, const auto& append_element) {
  // The element counts of a subarray at each inner level.
  std::vector<std::size_t> strides;
  if (array.is_multidimensional()) {
    const std::vector<ArrayDimension> dimensions = array.list_dimensions();
    for (std::size_t index = 1; index < dimensions.size(); ++index) {
      strides.push_back(count_array_elements(std::span(dimensions).subspan(index)));
    }
  }
  output.append(strides.size() + 1, brackets[0]);
  for (std::size_t index = 0; const Value& element : array.get_elements()) {
    if (index > 0) {
      std::size_t level_count = 0;
      for (const std::size_t stride : strides) {
        level_count += index % stride == 0 ? 1 : 0;
      }
      output.append(level_count, brackets[1]);
      output.append(level_count == strides.size() ? outer_separator : ",");
      output.append(level_count, brackets[0]);
    }
    append_element(element);
    ++index;
  }
  output.append(strides.size() + 1, brackets[1]);
}

}  // namespace quorate::sql
