#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "sql/functions/function.h"

namespace quorate::sql {

struct BoundNames;

// What a name means if both a column and a variable have it.
enum class NameConflict : std::uint8_t { error, use_variable, use_column };

// A routine's variable, which a statement reads as a parameter.
struct VariableBinding {
  std::uint32_t parameter_index = 0;
  Type type;
  // The leading parts of the reference that name the variable. A further part names a field.
  std::size_t name_count = 1;
  // The current fields of a row, if it has any.
  RecordShape shape;
};

// What the names in a statement of a routine may mean, beside the objects of the catalog.
struct StatementVariables {
  // By the location of a column reference or of $n.
  std::map<int, VariableBinding> bindings;
  NameConflict name_conflict = NameConflict::error;
  // By name, the set-returning function without parameters that reads each transition table.
  std::map<std::string, ResolvedFunction, std::less<>> tables;
  // Set for a RETURN or BEGIN ATOMIC body.
  std::shared_ptr<const BoundNames> bound_names;
};

}  // namespace quorate::sql
