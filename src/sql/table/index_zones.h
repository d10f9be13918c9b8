#pragma once

// An index stores the rules of each time zone that its entries use, as the first writer's host had
// them. Every node then computes the same entries, whatever its own tz database says.

#include <string>

#include "sql/catalog/descriptors.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// The start of the keys of all rules of one index.
[[nodiscard]] std::string make_index_zone_prefix(StorageId storage_id);
// Gives `zone` the stored rules, or stores its own if there are none.
void pin_index_zone(Transaction& transaction, const Index& index, TimeZone& zone);
// Whether this host's rules differ from those of the index, which then cannot serve a query.
[[nodiscard]] bool has_foreign_zone_rules(Transaction& transaction, const Index& index);

}  // namespace quorate::sql
