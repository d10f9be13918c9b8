#pragma once

// Shared by the files that implement built-in functions; make_builtin_registry() is the public
// entry.

#include <string>
#include <string_view>
#include <vector>

#include "sql/functions/registry.h"

namespace quorate::sql {

inline constexpr FunctionOptions stable_options{.volatility = Volatility::stable};
inline constexpr FunctionOptions non_strict_options{.is_strict = false};
inline constexpr FunctionOptions one_optional_parameter{.optional_parameter_count = 1};

// For a function that uses the session's time zone only if `type` is timestamptz.
[[nodiscard]] constexpr FunctionOptions get_zone_options(Type type) {
  return type.is(types::timestamptz) ? stable_options : FunctionOptions{};
}

inline constexpr Type integer_types[] = {types::int2, types::int4, types::int8};
inline constexpr Type float_types[] = {types::float4, types::float8};

void register_aggregates(FunctionRegistry& registry);
void register_arithmetic_operators(FunctionRegistry& registry);
void register_array_functions(FunctionRegistry& registry);
void register_binary_functions(FunctionRegistry& registry);
void register_uuid_functions(FunctionRegistry& registry);
void register_comparison_operators(FunctionRegistry& registry);
void register_datetime_fields(FunctionRegistry& registry);
void register_datetime_formatting(FunctionRegistry& registry);
void register_datetime_parsing(FunctionRegistry& registry);
void register_datetime_functions(FunctionRegistry& registry);
void register_json_construction(FunctionRegistry& registry);
void register_json_functions(FunctionRegistry& registry);
void register_json_modification(FunctionRegistry& registry);
void register_math_functions(FunctionRegistry& registry);
void register_miscellaneous_functions(FunctionRegistry& registry);
void register_number_formatting(FunctionRegistry& registry);
void register_numeric_functions(FunctionRegistry& registry);
void register_pattern_matching(FunctionRegistry& registry);
void register_statistical_aggregates(FunctionRegistry& registry);
void register_string_functions(FunctionRegistry& registry);

// From cluster version 4 on.
void register_bit_functions(FunctionRegistry& registry);
void register_array_stacking(FunctionRegistry& registry);
void register_citext_functions(FunctionRegistry& registry);
void register_json_path_functions(FunctionRegistry& registry);
void register_json_record_functions(FunctionRegistry& registry);
void register_log_position_functions(FunctionRegistry& registry);
void register_network_functions(FunctionRegistry& registry);
void register_point_functions(FunctionRegistry& registry);
void register_range_functions(FunctionRegistry& registry);
void register_routine_lookups(FunctionRegistry& registry);

// The six comparisons, and min() and max(), by compare_values().
void add_comparison_operators(FunctionRegistry& registry, Type type);
void add_extremum_aggregates(FunctionRegistry& registry, Type type);

// Fills each row with the next consecutive `values`.
[[nodiscard]] std::unique_ptr<RowGenerator> make_list_generator(std::vector<Value> values);

template <typename ConcreteAccumulator>
[[nodiscard]] std::unique_ptr<Accumulator> make_accumulator(const ResolvedFunction& function) {
  if constexpr (std::is_constructible_v<ConcreteAccumulator, const ResolvedFunction&>) {
    return std::make_unique<ConcreteAccumulator>(function);
  } else {
    return std::make_unique<ConcreteAccumulator>();
  }
}

// The text output of argument `index`, which must not be NULL.
[[nodiscard]] std::string format_argument(const FunctionCall& call, std::size_t index);

// Casts the first argument to the result type.
[[nodiscard]] Value cast_argument(const FunctionCall& call);
// Argument `index` as CAST(... AS text) would give it.
[[nodiscard]] Value cast_argument_to_text(const FunctionCall& call, std::size_t index);

// The session's zone for timestamptz, and UTC for any other `type`.
[[nodiscard]] const TimeZone& get_zone_for_type(const FunctionCall& call, Type type);
// The zone that argument `index` names. Throws 22023.
[[nodiscard]] TimeZone get_zone_argument(const FunctionCall& call, std::size_t index);

// Calls EvaluationContext::check_interrupts, if it is set.
void check_interrupts(const FunctionCall& call);

}  // namespace quorate::sql
