#pragma once

namespace quorate::sql {

class FunctionRegistry;

// Adds nextval, format_type, pg_get_expr and the other functions that read the catalog. They need
// a SchemaSession.
void register_catalog_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
