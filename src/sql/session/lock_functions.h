#pragma once

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

class FunctionRegistry;

// Adds pg_advisory_lock and its relatives.
void register_lock_functions(FunctionRegistry& registry);
// pg_locks.
[[nodiscard]] Relation make_locks_view();
// Nullopt unless `key` is one of sql/table/table_keys.h.
[[nodiscard]] std::optional<Oid> find_table_of_lock_key(std::string_view key);

}  // namespace quorate::sql
