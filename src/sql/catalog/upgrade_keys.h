#pragma once

// The keys that record which inherited data has yet to be verified. See docs/formats/rows.md.

#include <algorithm>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Exists once every inherited table and index has its key below, and in every new cluster.
inline constexpr std::string_view upgrade_prepared_key = "\001w";

// Exists in a cluster that release 0.1 or 0.2 created. Its relations had OIDs below this key's
// value.
inline constexpr std::string_view inherited_oid_limit_key = "\001y";

// Release 0.3 repairs inherited tables in a pass of its own, while their rows expire. It stores
// its position here.
inline constexpr std::string_view repair_position_key = "\001u";
[[nodiscard]] inline std::string encode_end_of_repair() {
  return encode(Oid{UINT32_MAX}, StorageId{}, Oid{0}, std::string());
}

// Takes the place of a table's ttl while its deadlines are unverified, so that no row expires.
inline constexpr Duration suspended_ttl = std::chrono::years(2000);

// Beside release 0.3, releases 0.4 and 0.5 made a table with suspended_ttl list itself as
// referencing, without a foreign key, so that the former refused to change its ttl.
inline void clear_ttl_fence(Relation& table) {
  if (std::ranges::count(table.constraints, table.oid, &Constraint::referenced_table_oid) == 0) {
    std::erase(table.referencing_table_oids, table.oid);
  }
}

// Exists while the deadlines of the table's rows may be too early.
inline constexpr std::string_view unverified_deadlines_prefix = "\001d";
[[nodiscard]] inline std::string make_unverified_deadlines_key(Oid table_oid) {
  return std::string(unverified_deadlines_prefix) + encode(table_oid);
}

// Exists while the index may have wrong entries, or lack those of any rows.
inline constexpr std::string_view unverified_index_prefix = "\001i";
[[nodiscard]] inline std::string make_unverified_index_key(StorageId storage_id) {
  return std::string(unverified_index_prefix) + encode(storage_id);
}

// Starts the keys that name the rows which share one entry of a unique index.
[[nodiscard]] inline std::string make_duplicate_row_prefix(StorageId storage_id) {
  return "\001j" + encode(storage_id);
}

}  // namespace quorate::sql
