#pragma once

#include <optional>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// The type of a routine's parameter or result, without its modifier. Accepts %TYPE, and ignores
// SETOF.
[[nodiscard]] Type resolve_parameter_type(const PgQuery__TypeName& type_name,
                                          const StatementContext& context);
// The type of a relation's column or, if `column_name` is empty, of its rows.
[[nodiscard]] Type resolve_relation_type(std::span<const std::string> relation_name,
                                         std::string_view column_name,
                                         const StatementContext& context);

// Resolves a type with its modifiers and array bounds. Throws 42704 or 0A000.
// The caller handles serial types.
[[nodiscard]] Type resolve_type_name(const PgQuery__TypeName& type_name,
                                     const StatementContext& context);
// For a name that a client has written: requires USAGE on the schema that it names, if any.
// Returns the OID of that schema.
std::optional<Oid> require_type_usage(const PgQuery__TypeName& type_name,
                                      const StatementContext& context);

// True if a literal of `type` is the name of a catalog object, or an array of such names.
[[nodiscard]] bool is_object_name_type(Type type);

// Returns `type` with the named collation, if the name is not empty. Throws 42804 if `type` has no
// collation, 42704 for an unknown name, and 0A000 for a locale of the operating system.
[[nodiscard]] Type apply_collation(NodeList qualified_name, Type type,
                                   const StatementContext& context);
// `clause` may be null.
[[nodiscard]] Type apply_collation(const PgQuery__CollateClause* clause, Type type,
                                   const StatementContext& context);

// The schemas whose objects hide the built-in ones, because the search path lists pg_catalog later.
[[nodiscard]] SearchPath list_schemas_before_builtins(const StatementContext& context);

}  // namespace quorate::sql
