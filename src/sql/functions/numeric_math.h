#pragma once

// Roots, logarithms and powers of numeric, rounded to the scales that PostgreSQL 15 chooses.

#include <cstdint>

#include "sql/types/value.h"

namespace quorate::sql {

// Domain checks that the float functions share. A sign is -1, 0 or 1.
void check_square_root_argument(int sign);
void check_logarithm_argument(int sign);
void check_power_arguments(int base_sign, bool is_exponent_negative, bool is_exponent_integral);
void check_bucket_arguments(std::int64_t bucket_count, bool has_invalid_bounds);

// Precondition: `value` is finite and not negative.
[[nodiscard]] Value compute_square_root_to_scale(const Value& value, int scale);
[[nodiscard]] Value compute_square_root(const Value& value);
[[nodiscard]] Value compute_exponential(const Value& value);
[[nodiscard]] Value compute_natural_logarithm(const Value& value);
[[nodiscard]] Value compute_logarithm(const Value& base, const Value& value);
[[nodiscard]] Value compute_power(const Value& base, const Value& exponent);

}  // namespace quorate::sql
