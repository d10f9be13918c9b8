#pragma once

// An index stores the rules of each time zone that its entries use, as the host that first needed
// them had them. Every node then computes the same entries, whatever its own tz database says.

#include <string>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// The start of the keys of all rules of one index.
[[nodiscard]] std::string make_index_zone_prefix(StorageId storage_id);
// Gives `zone` the stored rules, or stores its own if there are none. That conflicts only with a
// concurrent transaction that stores other rules.
void pin_index_zone(Transaction& transaction, StorageId storage_id, TimeZone& zone);
// Stores the rules of the zones that `index` names by a constant, for `storage_id`, so that they
// precede every plan and take one point read.
void pin_constant_zones(StatementContext& context, const Relation& table, const Index& index,
                        StorageId storage_id);
// Whether this host's rules differ from those of the index, which then cannot serve a query.
[[nodiscard]] bool has_foreign_zone_rules(Transaction& transaction, const Index& index,
                                          ReadIntent intent = ReadIntent::uncertified);

}  // namespace quorate::sql
