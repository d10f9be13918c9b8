#pragma once

// Prints a definition anew from what its names are bound to.

#include <string>

#include "sql/planner/bound_definition.h"

namespace quorate::sql {

// Returns the text that means in context.catalog what `definition` means in `old_catalog`, which
// holds its relation. Throws 0A000 if binding that text shows another meaning. A definition that is
// invalid in `old_catalog` stays as it is.
[[nodiscard]] std::string translate_definition(const StoredDefinition& definition,
                                               const Catalog& old_catalog,
                                               StatementContext& context);

// Returns a query from which CREATE VIEW makes an equal view, with the current tables.
[[nodiscard]] std::string make_portable_view_query(const Relation& view, StatementContext& context);

}  // namespace quorate::sql
