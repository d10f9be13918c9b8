#pragma once

// Corrects the entries of the indexes that sql/table/inherited_index.h describes.

#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Marks those indexes of an inherited table that depend on settings as unverified.
void request_index_verification(StatementContext& context, const Relation& table);

// Commits one step for `key`, which starts with unverified_index_prefix. The last one removes it.
void commit_index_step(StatementContext& context, std::string_view key);

}  // namespace quorate::sql
