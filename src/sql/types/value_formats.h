#pragma once

// The input and output routines that a TypeDescriptor names. Call them through value_io.h. None
// receives NULL or applies a type modifier.

#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace quorate::sql {

using AppendValueFunction = void (*)(std::string& output, const Value& value, Type type,
                                     const EvaluationContext& context);

struct TextFormat {
  // `text` is valid UTF-8.
  Value (*parse_value)(std::string_view text, Type type, const EvaluationContext& context);
  AppendValueFunction append_value;
  // Whether parsing can depend on the time zone, the clock or the catalog.
  bool is_input_context_dependent = false;
};

struct BinaryFormat {
  // Removes the value's bytes from `input`.
  Value (*read_value)(std::string_view& input, Type type, const EvaluationContext& context);
  AppendValueFunction append_value;
};

namespace text_formats {
extern const TextFormat array, boolean, bytea, datetime, enumeration, floating, integer,
    internal_char, interval, json, jsonb, name, numeric, object_reference, record, string,
    unsupported, uuid, void_type;
}  // namespace text_formats

namespace binary_formats {
extern const BinaryFormat array, boolean, bytea, date, fixed_string, float4, float8, int2, int4,
    int8, internal_char, interval, jsonb, numeric, oid, record, same_as_text, time, timestamp;
}  // namespace binary_formats

}  // namespace quorate::sql
