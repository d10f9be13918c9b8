#pragma once

// bit and varbit. A value is a string whose byte order is the type's order; see
// docs/formats/values.md. Functions work on its digits, which are '0' and '1'.

#include <string>

#include "sql/types/type_modifiers.h"
#include "sql/types/value_formats.h"

namespace quorate::sql {

[[nodiscard]] Value make_bit_string(std::string_view digits);
[[nodiscard]] std::string get_bit_digits(const Value& value);
[[nodiscard]] std::size_t get_bit_count(const Value& value);

namespace text_formats {
extern const TextFormat bit_string;
}  // namespace text_formats

namespace binary_formats {
extern const BinaryFormat bit_string;
}  // namespace binary_formats

namespace type_modifiers {
extern const TypeModifier bit_length;
}  // namespace type_modifiers

}  // namespace quorate::sql
