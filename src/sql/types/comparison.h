#pragma once

#include <cstdint>

#include "sql/types/value.h"

namespace quorate::sql {

// The general case of compare_values().
[[nodiscard]] int compare_values_by_kind(const Value& left, const Value& right);

// PostgreSQL's default ordering: negative, zero or positive. NULL equals NULL and sorts last.
// Precondition: non-null operands have the same kind.
[[nodiscard]] inline int compare_values(const Value& left, const Value& right) {
  if (left.get_kind() == ValueKind::integer && right.get_kind() == ValueKind::integer) {
    return static_cast<int>(left.get_integer() > right.get_integer()) -
           static_cast<int>(left.get_integer() < right.get_integer());
  }
  return compare_values_by_kind(left, right);
}

// IS NOT DISTINCT FROM.
[[nodiscard]] inline bool are_values_equal(const Value& left, const Value& right) {
  return compare_values(left, right) == 0;
}

// Stricter than are_values_equal(): 1.0 differs from 1.00, and 0 from -0. Accepts any two kinds.
[[nodiscard]] bool are_values_identical(const Value& left, const Value& right);

// Equal values have equal hashes. Chain `seed` to hash several values. Not a stored format.
[[nodiscard]] std::uint64_t hash_value(const Value& value, std::uint64_t seed = 0);

struct ValueHash {
  std::size_t operator()(const Value& value) const { return hash_value(value); }
};
struct ValueEqual {
  bool operator()(const Value& left, const Value& right) const {
    return are_values_equal(left, right);
  }
};

}  // namespace quorate::sql
