#pragma once

// Text input and output of the types whose values name catalog objects: enums and reg*.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"

namespace quorate::sql {

// The only function that has an OID. Clients recognize array types by it, in pg_type.typinput.
inline constexpr Oid array_input_function_oid = 750;

[[nodiscard]] std::span<const EnumLabel> get_enum_labels(Type enum_type,
                                                         const EvaluationContext& context);
// Returns the sort key. Throws 22P02.
[[nodiscard]] std::int64_t parse_enum(std::string_view label, Type enum_type,
                                      const EvaluationContext& context);
[[nodiscard]] std::string_view get_enum_label(std::int64_t sort_key, Type enum_type,
                                              const EvaluationContext& context);

// `reference_type` is a reg* type. Returns nothing if there is no such object.
[[nodiscard]] std::optional<Oid> find_referenced_oid(std::string_view name, Type reference_type,
                                                     const EvaluationContext& context);
// Also accepts a number, and throws if there is no such object.
[[nodiscard]] Oid parse_object_reference(std::string_view text, Type reference_type,
                                         const EvaluationContext& context);
[[nodiscard]] std::string format_object_reference(Oid oid, Type reference_type,
                                                  const EvaluationContext& context);

}  // namespace quorate::sql
