#pragma once

// The rules of the "Type Conversion" chapter of the PostgreSQL manual.

#include <span>
#include <vector>

#include "sql/functions/function.h"

namespace quorate::sql {

using Overloads = std::vector<const FunctionDefinition*>;

// Returns null unless the parameter types equal `argument_types`.
[[nodiscard]] const FunctionDefinition* find_exact_overload(
    std::span<const FunctionDefinition* const> overloads, std::span<const Type> argument_types);

// Returns the best overloads: none if no overload accepts the arguments, several if it is
// ambiguous.
[[nodiscard]] Overloads select_overloads(std::span<const FunctionDefinition* const> overloads,
                                         std::span<const Type> argument_types);

// Whether a user's routine may have had the name of this built-in function first, and so hides it.
[[nodiscard]] inline bool yields_to_routines(const FunctionDefinition& builtin) {
  return builtin.min_cluster_version >= ClusterVersion::v6;
}

// Replaces polymorphic types. Precondition: `definition` accepts the arguments.
[[nodiscard]] ResolvedFunction instantiate_function(const FunctionDefinition& definition,
                                                    std::span<const Type> argument_types);

}  // namespace quorate::sql
