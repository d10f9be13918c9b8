#pragma once

#include "sql/session/session.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

[[nodiscard]] inline bool has_valid_format_count(const BindRequest& request) {
  return request.parameter_formats.size() <= 1 ||
         request.parameter_formats.size() == request.parameters.size();
}

// Precondition: has_valid_format_count(request).
[[nodiscard]] inline Value decode_parameter(const BindRequest& request, std::size_t index,
                                            Type type, const EvaluationContext& context) {
  const std::optional<std::string_view>& bytes = request.parameters[index];
  if (!bytes) {
    return {};
  }
  return get_format(request.parameter_formats, index) == ValueFormat::text
             ? parse_client_text(*bytes, type, context)
             : parse_binary_value(*bytes, type, context);
}

}  // namespace quorate::sql
