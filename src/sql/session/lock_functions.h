#pragma once

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

class FunctionRegistry;

// Adds pg_advisory_lock and its relatives.
void register_lock_functions(FunctionRegistry& registry);
// pg_locks.
[[nodiscard]] Relation make_locks_view();

}  // namespace quorate::sql
