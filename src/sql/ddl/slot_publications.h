#pragma once

// A slot of test_decoding receives the changes of all tables, but only those of published tables
// are logged. So each such slot has a publication without a name.

#include "sql/catalog/schema_service.h"
#include "transaction/transaction_client.h"

namespace quorate::sql {

// Commits a transaction of its own. The caller holds the slot's lock until the slot exists.
void create_slot_publication(SchemaService& service, Oid database_oid, const std::string& slot_name,
                             TransactionClient& client);
// Drops those whose slots are gone, in transactions of their own. May throw ConflictError.
void drop_unused_slot_publications(SchemaService& service, TransactionClient* client);

}  // namespace quorate::sql
