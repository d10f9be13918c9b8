#pragma once

#include "sql/types/type.h"

namespace quorate::sql {

// Adds in the precision of `float_type`. Throws 22003 on overflow.
[[nodiscard]] double add_floats(double left, double right, Type float_type);

}  // namespace quorate::sql
