#pragma once

#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Returns pg_settings, pg_prepared_statements, pg_cursors and
// quorate.conflicting_keys. Each describes the reader's own session or node.
[[nodiscard]] std::vector<Relation> make_session_views();
// quorate.contention_events.
[[nodiscard]] Relation make_contention_view();

}  // namespace quorate::sql
