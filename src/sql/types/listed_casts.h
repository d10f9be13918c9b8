#pragma once

// The casts that relate two particular types. cast.cc has those that follow from a rule.

#include "sql/types/cast.h"

namespace quorate::sql {

struct ListedCast {
  Type source_type;
  Type target_type;
  CastContext required_context;
  // Immutable. Null if the representation does not change.
  Cast::Function function = nullptr;
};

[[nodiscard]] const ListedCast* find_listed_cast(Type source_type, Type target_type);

}  // namespace quorate::sql
