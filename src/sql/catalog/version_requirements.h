#pragma once

// What the catalog may store at a cluster version: nothing that a member of an earlier release
// cannot decode, or evaluates differently. Each function throws 55000 if `version` is too low.

#include <string_view>

#include "common/cluster_version.h"
#include "sql/catalog/catalog_store.h"
#include "sql/functions/function.h"

namespace quorate::sql {

// The first version whose types carry a collation. Below it, all text has the order of its bytes.
inline constexpr ClusterVersion collation_cluster_version = ClusterVersion::v6;

// `feature` is the subject of the error message.
void require_cluster_version(ClusterVersion version, ClusterVersion min_version,
                             std::string_view feature);

// Returns the type to store. Below collation_cluster_version, it lacks the collation "C" that
// values of type `name` pass on.
[[nodiscard]] Type restrict_stored_type(Type type, ClusterVersion version);
// Applies restrict_stored_type() to each type of `descriptor` outside its trees.
void restrict_stored_types(StoredDescriptor& descriptor, ClusterVersion version);

void require_function_version(const FunctionDefinition& function, ClusterVersion version);
// An empty `column_name` tests only the table.
void require_system_table_version(const Relation& table, std::string_view column_name,
                                  ClusterVersion version);

}  // namespace quorate::sql
