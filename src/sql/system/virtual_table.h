#pragma once

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

// Describes a virtual table for SchemaService. Everyone may read it.
[[nodiscard]] Relation make_virtual_table(Oid schema_oid, std::string name,
                                          const std::vector<RecordField>& columns,
                                          VirtualRowProducer row_producer);

// Holds the system schemas, their tables, and `tables`. One of these that PostgreSQL has gains the
// columns that it lacks, as NULL. A stored definition can contain the OID of any other, which
// follows from its position among the tables of pg_catalog and quorate, so add it at the end.
[[nodiscard]] std::shared_ptr<const Catalog> make_system_catalog(std::vector<Relation> tables);

}  // namespace quorate::sql
