#include "sql/types/comparison.h"

#include <algorithm>
#include <bit>
#include <cmath>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "sql/types/field_similarity.h"
#include "sql/types/floating_point.h"
#include "sql/types/interval.h"
#include "sql/types/key_encoding.h"
#include "sql/types/numeric.h"
#include "sql/types/sql_error.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/text.h"
#include "sql/types/text_search/query.h"

namespace quorate::sql {
namespace {

template <typename Ordered>
int compare_ordered(const Ordered& left, const Ordered& right) {
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

std::string make_key(const Value& value) {
  std::string key;
  append_key(key, value);
  return key;
}

int compare_composites(const Value& left, const Value& right) {
  const std::span<const Value> left_elements = left.get_elements();
  const std::span<const Value> right_elements = right.get_elements();
  const bool has_two_shapes = left.get_kind() == ValueKind::record && left.get_record_shape() &&
                              right.get_record_shape() &&
                              left.get_record_shape() != right.get_record_shape();
  for (std::size_t index = 0; index < std::min(left_elements.size(), right_elements.size());
       ++index) {
    if (has_two_shapes) {
      require_similar_fields((*left.get_record_shape())[index].type,
                             (*right.get_record_shape())[index].type);
    }
    if (const int order = compare_values(left_elements[index], right_elements[index])) {
      return order;
    }
  }
  if (left.is_multidimensional() || right.is_multidimensional()) {
    return make_key(left).compare(make_key(right));
  }
  return compare_ordered(std::pair(left_elements.size(), left.get_lower_bound()),
                         std::pair(right_elements.size(), right.get_lower_bound()));
}

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace

bool are_field_types_similar(Type left, Type right) {
  if (left.is(right)) [[likely]] {
    return true;
  }
  if (is_array_type(left) && is_array_type(right)) {
    return are_field_types_similar(get_element_type(left), get_element_type(right));
  }
  const auto is_string = [](Type type) {
    return type.is(types::unknown) || get_type_category(type) == TypeCategory::string;
  };
  return is_string(left) || is_string(right) || (is_integer_type(left) && is_integer_type(right)) ||
         (is_row_type(left) && is_row_type(right));
}

void require_similar_fields(Type left, Type right) {
  if (!are_field_types_similar(left, right)) {
    throw_sql_error(SqlState::datatype_mismatch, "cannot compare dissimilar column types {} and {}",
                    format_type(left), format_type(right));
  }
}

int compare_values_by_kind(const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) {
    return compare_ordered(left.is_null(), right.is_null());
  }
  // Only the fields of two anonymous records can differ in kind.
  if (left.get_kind() != right.get_kind()) {
    throw_sql_error(SqlState::datatype_mismatch, "cannot compare dissimilar column types");
  }
  switch (left.get_kind()) {
    case ValueKind::string:
      return left.get_string().compare(right.get_string());
    case ValueKind::padded_string:
      return trim_padding(left.get_string()).compare(trim_padding(right.get_string()));
    case ValueKind::caseless_string:
      return convert_to_lower_case(left.get_string())
          .compare(convert_to_lower_case(right.get_string()));
    case ValueKind::search_query:
      return get_query_tree_bytes(left).compare(get_query_tree_bytes(right));
    case ValueKind::floating:
      return compare_floats(left.get_double(), right.get_double());
    case ValueKind::numeric:
      return compare_numerics(left, right);
    case ValueKind::interval:
      return compare_ordered(get_interval_span(left.get_interval()),
                             get_interval_span(right.get_interval()));
    case ValueKind::jsonb:
      return left.get_string() == right.get_string() ? 0 : make_key(left).compare(make_key(right));
    case ValueKind::array:
    case ValueKind::record:
      return compare_composites(left, right);
    default:
      return compare_ordered(left.get_integer(), right.get_integer());
  }
}

bool are_values_identical(const Value& left, const Value& right) {
  if (left.get_kind() != right.get_kind()) {
    return false;
  }
  switch (left.get_kind()) {
    case ValueKind::null:
      return true;
    case ValueKind::integer:
    case ValueKind::floating:
      return left.get_inline<std::uint64_t>() == right.get_inline<std::uint64_t>();
    case ValueKind::string:
    case ValueKind::padded_string:
    case ValueKind::jsonb:
      return left.get_string() == right.get_string();
    default: {
      std::string left_bytes;
      std::string right_bytes;
      append_stored_value(left_bytes, left);
      append_stored_value(right_bytes, right);
      return left_bytes == right_bytes;
    }
  }
}

std::uint64_t hash_value_by_kind(const Value& value, std::uint64_t seed) {
  switch (value.get_kind()) {
    case ValueKind::null:
      return hash_word(0, seed);
    case ValueKind::string:
      return hash_bytes(value.get_string(), seed);
    case ValueKind::padded_string:
      return hash_bytes(trim_padding(value.get_string()), seed);
    default:
      return hash_bytes(make_key(value), seed);
  }
}

}  // namespace quorate::sql
