#pragma once

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

[[nodiscard]] bool is_hash_partition_type(Type type);
// Equals PostgreSQL's result, since a dump loads each row into the partition that it came from.
[[nodiscard]] std::uint64_t hash_partition_key(std::span<const IndexKey> keys,
                                               std::span<const Value> values);

}  // namespace quorate::sql
