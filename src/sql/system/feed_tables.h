#pragma once

#include "sql/system/system_tables.h"

namespace quorate::sql {

class FunctionRegistry;

// The tables and functions that describe publications and subscriptions.
[[nodiscard]] std::vector<SystemRowSource> list_feed_sources();
void register_publication_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
