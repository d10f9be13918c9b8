#pragma once

// The exact, self-describing encoding of a value in a row, a spill file or a message. NULL and the
// integers 0 to 63 take one byte, and a string of up to 127 bytes takes one byte more than its
// text.

#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace quorate::sql {

void append_stored_value(std::string& output, const Value& value);

// Both consume one value from the front of `input` and throw DecodeError if it is malformed.
[[nodiscard]] Value read_stored_value(std::string_view& input);
// Takes constant time.
void skip_stored_value(std::string_view& input);
// The same, and returns the value's encoding.
[[nodiscard]] std::string_view take_stored_value(std::string_view& input);
// Whether the first value has ValueKind::reference. `input` is not empty.
[[nodiscard]] bool starts_with_reference(std::string_view input);

struct StoredField {
  std::uint16_t column = 0;
  // The stored values between the previous field and this one.
  std::uint16_t skipped_count = 0;
  // For an input that ends before the field.
  Value missing_value;
};

// Assigns some of the consecutive values of `input` to their columns of `row`. Returns whether any
// of those is a reference. Throws DecodeError.
bool read_stored_fields(std::string_view input, std::span<const StoredField> fields,
                        std::span<Value> row);

}  // namespace quorate::sql
