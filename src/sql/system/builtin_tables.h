#pragma once

// The built-in functions, as pg_proc describes them.

#include <optional>
#include <string>
#include <vector>

#include "sql/functions/registry.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {

struct BuiltinParameter {
  Type type;
  // As in pg_proc.proargmodes.
  char mode = 'i';
  // Both may be empty.
  std::string name;
  std::string default_text;
};

struct BuiltinFunction {
  const postgresql::FunctionEntry& entry;
  const FunctionDefinition& definition;

  // Nullopt unless the function is implemented.
  [[nodiscard]] static std::optional<BuiltinFunction> from_oid(Oid oid,
                                                               const FunctionRegistry& registry);
  // The input parameters, then any named output columns.
  [[nodiscard]] std::vector<BuiltinParameter> list_parameters() const;
  // As pg_get_function_arguments() and pg_get_function_result() print them.
  [[nodiscard]] std::string format_parameters(bool includes_defaults) const;
  [[nodiscard]] std::string format_result() const;
};

}  // namespace quorate::sql
