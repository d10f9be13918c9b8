#pragma once

// PostgreSQL's text and binary formats. NULL has no representation in either: callers handle it.

#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/text_encoding.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace quorate::sql {

// Both enforce type.typmod as an assignment does, check that strings are UTF-8, and throw SqlError.
[[nodiscard]] Value parse_text_value(std::string_view text, Type type,
                                     const EvaluationContext& context);
[[nodiscard]] Value parse_binary_value(std::string_view bytes, Type type,
                                       const EvaluationContext& context);

// Precondition: !value.is_null(). Neither writes a length prefix.
void append_text_value(std::string& output, const Value& value, Type type,
                       const EvaluationContext& context);
void append_binary_value(std::string& output, const Value& value, Type type,
                         const EvaluationContext& context);

// As parse_text_value() and append_text_value(), in the session's client_encoding.
[[nodiscard]] inline Value parse_client_text(std::string_view bytes, Type type,
                                             const EvaluationContext& context) {
  if (const TextEncoding* encoding = context.settings.client_encoding;
      encoding != nullptr && !context.uses_default_settings) [[unlikely]] {
    return parse_text_value(encoding->decode_text(bytes), type, context);
  }
  return parse_text_value(bytes, type, context);
}
inline void append_client_text(std::string& output, const Value& value, Type type,
                               const EvaluationContext& context) {
  const std::size_t offset = output.size();
  append_text_value(output, value, type, context);
  if (const TextEncoding* encoding = context.settings.client_encoding;
      encoding != nullptr && !context.uses_default_settings) [[unlikely]] {
    encoding->encode_suffix(output, offset);
  }
}

// With a length prefix, which is -1 for NULL.
void append_sized_binary_value(std::string& output, const Value& value, Type type,
                               const EvaluationContext& context);

// For messages: returns "null" for NULL.
[[nodiscard]] std::string format_value(const Value& value, Type type,
                                       const EvaluationContext& context);

// The type as which a string literal is read before it is converted to `target_type`. Only an
// interval's modifier changes the meaning of text: '1' is one day for INTERVAL DAY.
[[nodiscard]] inline Type get_literal_input_type(Type target_type) {
  return target_type.is(types::interval) ? target_type.get_base_type() : target_type.drop_typmod();
}

// Whether parsing a literal of `type` can depend on the time zone, the clock or the catalog.
[[nodiscard]] bool is_input_context_dependent(Type type);

}  // namespace quorate::sql
