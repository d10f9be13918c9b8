#pragma once

// Reads the definitions that releases up to 0.3 stored as SQL text, until they are converted.
// Relations and enums are schema-qualified in the text, and regclass constants are OIDs.

#include <span>
#include <string>
#include <string_view>

#include "sql/context/statement_context.h"
#include "sql/definitions/references.h"

namespace quorate::sql {

// Both give the text the meaning that release 0.3 does, or throw SqlError.
[[nodiscard]] ResolvedPtr resolve_expression_text(std::string_view text, const Relation& table,
                                                  std::optional<Type> target_type,
                                                  StatementContext& context);
// Throws 42P17 if the text names other columns than its author did.
[[nodiscard]] QueryPtr resolve_view_text(const Relation& view, StatementContext& context);

// The objects of `dependencies` and of the text's regclass constants, in ascending order.
[[nodiscard]] std::vector<ObjectReference> list_unresolved_references(
    std::string_view text, std::span<const ViewDependency> dependencies);

}  // namespace quorate::sql
