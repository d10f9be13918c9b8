#pragma once

#include "sql/functions/registry.h"
#include "sql/system/system_tables.h"

namespace quorate::sql {

[[nodiscard]] std::vector<SystemRowSource> list_partition_sources();
void register_partition_functions(FunctionRegistry& registry);
// "FOR VALUES ..." or "DEFAULT".
[[nodiscard]] std::string format_partition_bound(const Relation& partition,
                                                 StatementContext& context);

}  // namespace quorate::sql
