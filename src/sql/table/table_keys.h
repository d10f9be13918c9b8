#pragma once

// The lock keys that stand for a table, whatever its storage. They have the form of advisory keys
// without arguments.

#include <string>

#include "common/codec.h"
#include "sql/types/type.h"

namespace quorate::sql {

[[nodiscard]] inline std::string make_table_key(Oid table_oid) {
  return "\xFF" + encode(table_oid, 0U, 0U);
}

// For the foreign-key checks that read the table and for its initial load, which LOCK TABLE does
// not exclude.
[[nodiscard]] inline std::string make_referenced_table_key(Oid table_oid) {
  return "\xFF" + encode(table_oid, 1U, 0U);
}

// For FOR UPDATE and its relatives at READ COMMITTED.
[[nodiscard]] inline std::string make_row_lock_table_key(Oid table_oid) {
  return "\xFF" + encode(table_oid, 2U, 0U);
}

// For the statements that depend on the table's partitions being all that it has, or on those of
// its referencing tables.
[[nodiscard]] inline std::string make_partition_list_key(Oid table_oid) {
  return "\xFF" + encode(table_oid, 3U, 0U);
}

}  // namespace quorate::sql
