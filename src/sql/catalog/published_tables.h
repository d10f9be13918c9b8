#pragma once

#include <set>
#include <vector>

#include "sql/catalog/database.h"

namespace quorate::sql {

[[nodiscard]] bool is_publishable(const Catalog& catalog, const Relation& table);

// How one publication publishes a table.
struct TablePublication {
  const Publication* publication = nullptr;
  // The table itself, or with publish_via_partition_root an ancestor. The rest refers to it.
  const Relation* published_table = nullptr;
  // Empty for all.
  std::span<const ColumnIndex> columns;
  // May be null.
  const StoredDefinition* filter = nullptr;
};

// Adds no read to the observer of `catalog`: a schema change that alters the result also writes the
// descriptor of the table or of an ancestor. A partitioned table has only the entries whose
// published_table it is, and with `is_truncation` also those of test_decoding slots.
[[nodiscard]] std::vector<TablePublication> list_table_publications(const Catalog& catalog,
                                                                    const Relation& table,
                                                                    bool is_truncation = false);

// The value of the table option skip_expiry, by which a dump carries the publications' option of
// that name. Empty if the table needs none.
[[nodiscard]] std::string format_expiry_publications(const Catalog& catalog, const Relation& table);
// The publications that the table's stored option names, and which have not published it since.
[[nodiscard]] std::set<std::string> list_pending_expiry_publications(const Relation& table);
[[nodiscard]] std::string join_publication_names(const std::set<std::string>& names);

// Throws 42704.
[[nodiscard]] const Publication& resolve_publication(const Catalog& catalog, std::string_view name);

// Those that are visible and not generated.
[[nodiscard]] std::vector<ColumnIndex> list_publishable_columns(const Relation& table);

// Null for FULL and NOTHING, and if the table lacks the index.
[[nodiscard]] const Index* find_identity_index(const Relation& table);
// That index or else the primary key's, or null.
[[nodiscard]] const Index* find_key_index(const Relation& table);

}  // namespace quorate::sql
