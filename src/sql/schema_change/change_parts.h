#pragma once

// An online change of a partitioned table has a pending part in each table of the tree: an index
// whose parent index is pending, or a column rewrite whose parent table has one. The parts are
// scanned one after another, and are completed or removed together, in one transaction.

#include <vector>

#include "sql/ddl/catalog_editor.h"

namespace quorate::sql {

struct ChangePart {
  const Relation* table = nullptr;
  Oid pending_oid = 0;
};

// The change itself, followed by its parts in all partitions.
[[nodiscard]] std::vector<ChangePart> list_change_parts(const Catalog& catalog,
                                                        const Relation& table, Oid pending_oid);

// Whether the index of a partition of `table`'s parent would be a part of a pending index.
[[nodiscard]] bool has_pending_parent_index(const Catalog& catalog, const Relation& table,
                                            const Index& index);
// Whether the pending change belongs to one of the table's parent.
[[nodiscard]] bool is_inherited_change(const Catalog& catalog, const Relation& table,
                                       Oid pending_oid);

// Undoes the pending change and its parts. An index that a partition had before stays.
void erase_pending_change(CatalogEditor& editor, const Relation& table, Oid pending_oid);

}  // namespace quorate::sql
