#pragma once

#include "sql/functions/registry.h"

namespace quorate::sql {

// pg_current_xact_id(), pg_xact_status(), their txid_ forms, and the operators of xid8.
void register_outcome_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
