#pragma once

// Lets READ COMMITTED blocks stay open across the commits of an online change, if they always
// overlap. See journal/bugs/online-changes-beside-long-blocks.md.

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/workspace/compatible_change.h"

namespace quorate::sql {

// While this key exists, blocks may commit rows that they wrote before the pending index or CHECK
// constraint was added. So no step may scan in a snapshot that has it.
[[nodiscard]] std::string make_admission_key(Oid pending_oid);

// Call before committing `new_table` in place of `old_table`. If open blocks can continue after
// that, calls TransactionLocks::admit_overlapping_writers() and returns true.
bool try_admit_overlapping_writers(StatementContext& context, const Relation& old_table,
                                   const Relation& new_table);

// Call before a schema statement of a READ COMMITTED block, which then conflicts with every other
// schema change. Makes the online changes of the tables that it has written wait for it.
void decline_writer_admission(StatementContext& context);

// A ChangeClassifier for descriptors and admission keys.
[[nodiscard]] std::optional<CompatibleChange> classify_catalog_change(std::string_view key,
                                                                      const Snapshot& original,
                                                                      const Snapshot& later);

}  // namespace quorate::sql
