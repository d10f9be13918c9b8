#pragma once

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

// Describes a virtual table for SchemaService. Everyone may read it.
[[nodiscard]] Relation make_virtual_table(Oid schema_oid, std::string name,
                                          const std::vector<RecordField>& columns,
                                          VirtualRowProducer row_producer);

// Holds the system schemas, their tables, and `tables`.
[[nodiscard]] std::shared_ptr<const Catalog> make_system_catalog(std::vector<Relation> tables);

}  // namespace quorate::sql
