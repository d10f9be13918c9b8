#pragma once

// The text formats of arrays, catalog vectors and records. value_io.h dispatches to these.

#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace quorate::sql {

[[nodiscard]] Value parse_array_text(std::string_view text, Type array_type,
                                     const EvaluationContext& context);
void append_array_text(std::string& output, const Value& array, Type array_type,
                       const EvaluationContext& context);
[[nodiscard]] Value parse_record_text(std::string_view text, Type type,
                                      const EvaluationContext& context);
void append_record_text(std::string& output, const Value& record, const EvaluationContext& context);

}  // namespace quorate::sql
