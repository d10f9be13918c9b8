#pragma once

// Text input and output of the types whose values name catalog objects: enums and reg*.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"

namespace quorate::sql {

[[nodiscard]] std::span<const EnumLabel> get_enum_labels(Type enum_type,
                                                         const EvaluationContext& context);
// Returns the sort key. Throws 22P02.
[[nodiscard]] std::int64_t parse_enum(std::string_view label, Type enum_type,
                                      const EvaluationContext& context);
[[nodiscard]] std::string_view get_enum_label(std::int64_t sort_key, Type enum_type,
                                              const EvaluationContext& context);

// Returns the schema's name, which may be empty, and the object's. Throws 42602.
[[nodiscard]] std::pair<std::string, std::string> split_object_name(std::string_view text);

// `reference_type` is a reg* type. Returns nothing if there is no such object.
[[nodiscard]] std::optional<Oid> find_referenced_oid(std::string_view name, Type reference_type,
                                                     const EvaluationContext& context);
// Also accepts a number, and throws if there is no such object.
[[nodiscard]] Oid parse_object_reference(std::string_view text, Type reference_type,
                                         const EvaluationContext& context);
[[nodiscard]] std::string format_object_reference(Oid oid, Type reference_type,
                                                  const EvaluationContext& context);

}  // namespace quorate::sql
