#pragma once

// Relates the registry to PostgreSQL's functions and operators.

#include "sql/functions/registry.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {

// The definition that a call with the parameter types of `entry` resolves to, or null.
[[nodiscard]] const FunctionDefinition* find_implementation(const FunctionRegistry& registry,
                                                            const postgresql::FunctionEntry& entry);
[[nodiscard]] const FunctionDefinition* find_implementation(const FunctionRegistry& registry,
                                                            const postgresql::OperatorEntry& entry);

// Whether PostgreSQL has a function, or an operator, that accepts these arguments.
[[nodiscard]] bool is_postgresql_function(std::string_view name,
                                          std::span<const Type> argument_types);
[[nodiscard]] bool is_postgresql_operator(std::string_view name,
                                          std::span<const Type> argument_types);

// As SQL text.
[[nodiscard]] std::vector<std::string> list_default_values(const postgresql::FunctionEntry& entry);
// Gives `definition` the parameter names and defaults that it has in PostgreSQL, if any.
void assign_parameter_names(FunctionDefinition& definition);

// The functions through which PostgreSQL defines the operators, casts and types that `registry`
// and the type table have, such as int4eq() and textout().
void register_support_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
