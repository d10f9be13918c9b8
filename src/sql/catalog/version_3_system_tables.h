#pragma once

// The system tables of release 0.3. Definitions that it stored as text contain their OIDs, and may
// expand `*` to their columns.

#include <string_view>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Zero if that release lacks the table. Names are distinct across the system schemas.
[[nodiscard]] Oid find_version_3_table_oid(std::string_view table_name);
// A column whose type has changed since then is followed by a dropped one with the former type.
[[nodiscard]] bool is_version_3_column(const Relation& system_table, std::size_t column_index);

}  // namespace quorate::sql
