#include "sql/parser/tokens.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include "sql/parser/tree_arena.h"

namespace quorate::sql {

std::vector<PgQuery__Token> list_tokens(std::string_view statement_text) {
  const PgQueryScanResult result = pg_query_scan(std::string(statement_text).c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  TreeArena arena;
  const auto& message = arena.unpack_message<PgQuery__ScanResult>(
      pg_query__scan_result__descriptor, {result.pbuf.data, result.pbuf.len});
  std::vector<PgQuery__Token> tokens;
  for (const PgQuery__ScanToken* token : std::span(message.tokens, message.n_tokens)) {
    tokens.push_back(token->token);
  }
  return tokens;
}

}  // namespace quorate::sql
