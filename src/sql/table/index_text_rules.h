#pragma once

// An index whose entries depend on ICU or Snowball records their versions. A node with other
// versions neither reads nor writes it. See journal/collations.md.

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/types/collation.h"

namespace quorate::sql {

// For an index of `table` that gets empty storage: assigns the collations of its keys' orders, and
// its text_library_version.
void assign_text_rules(const Relation& table, Index& index, StatementContext& context);
// The collation in whose order a secondary index of `table` stores a key of `type`.
[[nodiscard]] CollationId get_key_collation(Type type, const Relation& table,
                                            const StatementContext& context);

[[nodiscard]] inline bool has_foreign_text_rules(const Index& index) {
  return !index.text_library_version.empty() &&
         index.text_library_version != get_text_library_version();
}
// 55000.
[[nodiscard]] SqlError make_foreign_text_rules_error(const Index& index);

}  // namespace quorate::sql
