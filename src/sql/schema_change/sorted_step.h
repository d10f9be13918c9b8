#pragma once

// A large step of an online index build or rewrite, for rows that nobody is changing. Background
// threads encode and sort its puts, and a staged commit takes them to storage without certifying
// or applying each. In exchange, the step conflicts with every write to the rows that it has read.
// See journal/loading.md.

#include <cstddef>
#include <optional>

#include "runtime/progress.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "storage/snapshot.h"

namespace quorate::sql {

// Adds the puts for the rows in `keys` to context.transaction, and returns their encoded size.
// It adds none if that exceeds max_size. Returns nullopt, having added none, if a unique key
// exists. Steps of single rows then tell a violation from a writer's entry.
[[nodiscard]] std::optional<std::size_t> try_sorted_step(StatementContext& context,
                                                         const Relation& table, Oid pending_oid,
                                                         KeyRange keys, std::size_t max_size,
                                                         Progress& progress);

}  // namespace quorate::sql
