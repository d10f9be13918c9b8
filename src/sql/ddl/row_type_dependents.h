#pragma once

// What a change of the fields of a composite type, a table or a view means for other objects.

#include <vector>

#include "sql/ddl/catalog_editor.h"
#include "sql/definitions/dependency_graph.h"

namespace quorate::sql {

// Call before `descriptor` is stored. Adapts its own definitions to its new fields or enum labels,
// and returns the other descriptors whose definitions had to be adapted.
[[nodiscard]] std::vector<StoredDescriptor> adapt_dependents(CatalogEditor& editor,
                                                             StoredDescriptor& descriptor);

// The sites of editor.get_dependency_graph() that cannot follow a change of the column: those that
// name it, as opposed to reading a whole row, and have not been dropped.
[[nodiscard]] std::vector<DefinitionSite> list_column_users(CatalogEditor& editor,
                                                            const Relation& relation,
                                                            ColumnIndex column);
// Throws 0A000 unless the objects that use the column permit a change of its type.
void require_no_typed_dependent(CatalogEditor& editor, const Relation& relation,
                                ColumnIndex column);

// Throws 0A000 if a table stores the row type of `relation`, or an online rewrite computes it.
void require_unstored_row_type(CatalogEditor& editor, const Relation& relation);
// The indexes whose expressions use the row type of `relation`. Throws 0A000 if a partition key
// does.
[[nodiscard]] std::vector<Oid> list_row_type_indexes(CatalogEditor& editor,
                                                     const Relation& relation);

}  // namespace quorate::sql
