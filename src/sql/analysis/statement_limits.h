#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "sql/types/stack_check.h"

namespace quorate::sql {

// Limits on the trees after views and WITH queries are expanded. Exceeding one is error 54001.
inline constexpr std::uint32_t max_plan_depth = 4000;
inline constexpr std::uint32_t max_expression_size = 10'000'000;
// The most columns that one statement may read and compute, counting every table's columns.
inline constexpr std::size_t max_slot_count = 100'000;

inline constexpr std::size_t max_result_column_count = 1664;
inline constexpr std::size_t max_parameter_count = 65535;
inline constexpr std::size_t max_grouping_set_count = 4096;

// Throws 54001.
[[noreturn]] void throw_plan_too_complex(std::string_view exceeded_limit);
// Returns `term_count`, or throws 54001 if it exceeds max_expression_size.
[[nodiscard]] std::uint32_t check_expression_size(std::uint64_t term_count);

}  // namespace quorate::sql
