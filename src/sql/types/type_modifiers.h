#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "sql/types/value.h"

namespace quorate::sql {

// The meaning of Type::typmod for the types whose TypeDescriptor names it.
struct TypeModifier {
  std::size_t max_argument_count;
  // Validates the arguments, such as {10, 2} for numeric(10, 2). Precondition: there is one.
  std::int32_t (*make_typmod)(Type type, std::span<const std::int32_t> arguments);
  // Precondition of both: type.typmod >= 0.
  std::string (*format_type)(Type type);
  // See apply_typmod().
  Value (*constrain_value)(const Value& value, Type type, bool is_explicit);
};

namespace type_modifiers {
extern const TypeModifier character_length, interval_fields, numeric_precision, time_precision;
}  // namespace type_modifiers

}  // namespace quorate::sql
