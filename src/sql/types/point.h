#pragma once

// A value of type point is a string in the type's binary format.

#include "sql/types/value_formats.h"

namespace quorate::sql {

struct Point {
  double x = 0;
  double y = 0;

  [[nodiscard]] static Point from_value(const Value& value);
  [[nodiscard]] Value to_value() const;
};

namespace text_formats {
extern const TextFormat point;
}  // namespace text_formats

}  // namespace quorate::sql
