#pragma once

// Adding or removing a partition rewrites two kinds of descriptors: that of the partitioned table,
// which lists its partitions, and those of the tables that its foreign keys reference, which list
// their referencing tables. Most writers do not depend on those lists. So a look-up of such a
// relation certifies a separate key, which every other change of the relation writes, and only
// those who depend on a list certify the descriptor's key. See journal/partitioning.md.

#include <string>

#include <absl/functional/function_ref.h>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

[[nodiscard]] std::string make_separate_definition_key(Oid relation_oid);
// `find_relation` must not report its look-ups.
[[nodiscard]] bool has_separate_definition_key(
    const Relation& relation, absl::FunctionRef<const Relation*(Oid)> find_relation);
// False if `catalog` has no such relation. Reports no look-up.
[[nodiscard]] bool has_separate_definition_key(const Catalog& catalog, Oid relation_oid);
// The key that a look-up of the relation reports.
[[nodiscard]] std::string make_definition_key(const Catalog& catalog, Oid relation_oid);

// Reports that a result depends on the relation's list of partitions or of referencing tables.
void report_partition_list_read(const Catalog& catalog, Oid relation_oid);

}  // namespace quorate::sql
