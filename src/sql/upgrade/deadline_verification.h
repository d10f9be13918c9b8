#pragma once

// Release 0.1 did not apply a change of ttl to existing rows, and had shorter months and years. An
// inherited table therefore has suspended_ttl until every row's start time has been
// verified. The verification only makes start times later, and changes no value of a row.

#include <string_view>

#include "sql/ddl/catalog_editor.h"
#include "sql/upgrade/commit_history.h"

namespace quorate::sql {

// Precondition: table.expiry is set.
void suspend_expiry(StatementContext& context, CatalogEditor& editor, const Relation& table);

// Commits one step for `key`, which starts with unverified_deadlines_prefix. The last one removes
// it, and gives the table the ttl of its options.
void commit_deadline_step(StatementContext& context, std::string_view key, CommitHistory& history);

}  // namespace quorate::sql
