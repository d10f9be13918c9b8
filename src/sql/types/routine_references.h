#pragma once

// The text of regproc, regprocedure, regoper and regoperator, for built-in functions and operators.

#include <optional>
#include <string>
#include <vector>

#include "sql/types/evaluation_context.h"

namespace quorate::sql {

[[nodiscard]] constexpr bool is_routine_reference(Type type) {
  return type.is(types::regproc) || type.is(types::regprocedure) || type.is(types::regoper) ||
         type.is(types::regoperator);
}

struct RoutineReference {
  // Empty for the search path.
  std::string schema_name;
  std::string name;
  // Only for regprocedure and regoperator. Zero stands for NONE.
  std::optional<std::vector<Oid>> parameter_oids;
};

[[nodiscard]] RoutineReference parse_routine_reference(std::string_view text, Type reference_type,
                                                       const EvaluationContext& context);
// Every match. Throws 0A000 if the only one is not implemented.
[[nodiscard]] std::vector<Oid> list_builtin_routine_oids(const RoutineReference& reference,
                                                         Type reference_type,
                                                         const EvaluationContext& context);
[[nodiscard]] std::optional<std::string> format_builtin_routine(Oid oid, Type reference_type);

}  // namespace quorate::sql
