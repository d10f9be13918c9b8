#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "sql/types/value.h"

namespace quorate::sql {

// Throws 42804 if the values of two records' fields of these types would compare wrongly, such as a
// date and a timestamp. A string may be an untyped literal or NULL, so only its value can tell.
void require_similar_fields(Type left, Type right);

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

// Whether every equal Value consists of the same 24 bytes.
[[nodiscard]] inline bool has_unique_bytes(const Value& value) {
  return value.get_kind() == ValueKind::string && value.is_inline();
}
[[nodiscard]] inline std::array<std::uint64_t, 3> get_value_words(const Value& value) {
  std::array<std::uint64_t, 3> words{};
  std::memcpy(words.data(), static_cast<const void*>(&value), sizeof(words));
  return words;
}

// IS NOT DISTINCT FROM.
[[nodiscard]] inline bool are_values_equal(const Value& left, const Value& right) {
  if (left.get_kind() == ValueKind::integer && right.get_kind() == ValueKind::integer) {
    return left.get_integer() == right.get_integer();
  }
  if (has_unique_bytes(left) && left.get_kind() == right.get_kind()) {
    const auto [low, middle, high] = get_value_words(left);
    const auto [right_low, right_middle, right_high] = get_value_words(right);
    return ((low ^ right_low) | (middle ^ right_middle) | (high ^ right_high)) == 0;
  }
  return compare_values_by_kind(left, right) == 0;
}

// Stricter than are_values_equal(): 1.0 differs from 1.00, and 0 from -0. Accepts any two kinds.
[[nodiscard]] bool are_values_identical(const Value& left, const Value& right);

// The general case of hash_value().
[[nodiscard]] std::uint64_t hash_value_by_kind(const Value& value, std::uint64_t seed);

[[nodiscard]] inline std::uint64_t hash_word(std::uint64_t word, std::uint64_t seed) {
  constexpr std::uint64_t multiplier = 0x9E37'79B9'7F4A'7C15;
  const __uint128_t product = __uint128_t{word ^ seed ^ (multiplier >> 1U)} * multiplier;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

// Equal values have equal hashes. Chain `seed` to hash several values. Not a stored format.
[[nodiscard]] inline std::uint64_t hash_value(const Value& value, std::uint64_t seed = 0) {
  if (value.get_kind() == ValueKind::integer) {
    return hash_word(seed, hash_word(static_cast<std::uint64_t>(value.get_integer()), 0));
  }
  if (has_unique_bytes(value)) {
    const auto [low, middle, high] = get_value_words(value);
    return hash_word(high, hash_word(middle, hash_word(low, seed)));
  }
  return hash_value_by_kind(value, seed);
}

struct ValueHash {
  std::size_t operator()(const Value& value) const { return hash_value(value); }
};
struct ValueEqual {
  bool operator()(const Value& left, const Value& right) const {
    return are_values_equal(left, right);
  }
};

}  // namespace quorate::sql
