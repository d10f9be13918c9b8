#pragma once

// Shared by the files that implement the functions of the catalog.

#include "sql/catalog/schema_session.h"
#include "sql/functions/builtins.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

[[nodiscard]] inline StatementContext& get_context(const FunctionCall& call) {
  return call.context.get_service<SchemaSession>().get_context();
}

[[nodiscard]] inline const Catalog& get_catalog(const FunctionCall& call) {
  call.context.get_service<SchemaSession>().record_catalog_query();
  return *get_context(call).catalog;
}

[[nodiscard]] inline Oid get_oid(const FunctionCall& call, std::size_t index) {
  return static_cast<Oid>(call.get_integer(index));
}

// Accepts an OID, or a name in the syntax of `reference_type`.
[[nodiscard]] inline Oid resolve_oid(const FunctionCall& call, std::size_t index,
                                     Type reference_type) {
  return call[index].get_kind() == ValueKind::integer
             ? get_oid(call, index)
             : static_cast<Oid>(
                   parse_text_value(call.get_string(index), reference_type, call.context)
                       .get_integer());
}

[[nodiscard]] inline bool get_optional_bool(const FunctionCall& call, std::size_t index) {
  return index < call.get_argument_count() && call.get_bool(index);
}

void register_privilege_functions(FunctionRegistry& registry);
// From cluster version 4 on.
void register_introspection_functions(FunctionRegistry& registry);

// The argument is a name or an OID. Null for an unknown OID.
[[nodiscard]] inline const Database* find_database_argument(const FunctionCall& call,
                                                            std::size_t index) {
  return call[index].get_kind() == ValueKind::integer
             ? get_catalog(call).find_database(get_oid(call, index))
             : &get_catalog(call).resolve_database(call.get_string(index));
}

}  // namespace quorate::sql
