#pragma once

// CREATE INDEX inside a block, without stopping the table's writers. Transactions of their own add
// a *provisional* index to the committed table and build it online. It stays pending until the
// block's commit replaces it by the real one, on the same storage. The block holds an advisory lock
// meanwhile, so whoever gets that lock knows that the index is abandoned.

#include "sql/catalog/schema_service.h"
#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// Fills the storage of `index`, which has its identifiers and is not yet part of `table`, and
// advances the transaction's snapshot. Returns false, without an effect, if the index must be built
// within the transaction instead.
[[nodiscard]] bool try_build_provisional_index(DdlContext& ddl, const Relation& table,
                                               const Index& index);

// Does nothing if the index is not provisional, or if its block is still open.
void drop_abandoned_index(SchemaService& service, Oid table_oid, Oid index_oid);

}  // namespace quorate::sql
