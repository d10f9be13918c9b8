#pragma once

#include <pg_query.h>

#include "sql/parser/tree_arena.h"

struct PgQuery__ParseResult;

namespace quorate::sql {

// As pg_query_parse_protobuf(), but the result has no bytes. Instead, unless it has an error,
// `root` points to the tree in `arena`. The caller frees the result.
[[nodiscard]] PgQueryProtobufParseResult parse_into_arena(const char* text, TreeArena& arena,
                                                          const PgQuery__ParseResult*& root);

}  // namespace quorate::sql
