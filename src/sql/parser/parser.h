#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

struct PgQuery__Node;

namespace quorate::sql {

// Longer text is refused with 54000. Parsing and planning take up to 500 bytes per token.
inline constexpr std::size_t max_query_text_size = std::size_t{16} << 20U;
inline constexpr std::size_t max_token_count = 1'000'000;
// Deeper expressions, subqueries, joins and set operations are refused with 54001.
inline constexpr std::size_t max_nesting_depth = 1000;
// The stack that parsing, planning and execution need at max_nesting_depth. Ordinary statements
// touch less than 64 KiB of it.
inline constexpr std::size_t required_stack_size = std::size_t{8} << 20U;

class ParseTree;

// One statement. Immutable and thread-safe; copies share the tree and keep it alive.
struct ParsedStatement {
  std::shared_ptr<const ParseTree> tree;
  // Never null. sql/parser/nodes.h has the definition and helpers.
  const PgQuery__Node* node = nullptr;
  // The whole parsed text. The `location` fields of nodes are byte offsets into it.
  std::string_view source_text;
  // This statement's part of source_text, without the semicolon.
  std::string_view text;
};

// Parses zero or more statements. Throws SqlError. Suspends the fiber for text above 16 KiB.
std::vector<ParsedStatement> parse_statements(std::string_view text);

// Parses the text of one expression, such as a stored default. `node` is the expression.
ParsedStatement parse_expression(std::string_view text);

// The library omits some required parentheses, as in (a OR b) IS NULL, so the text that these
// return may parse to another tree.
std::string deparse_expression(const PgQuery__Node& expression);
std::string deparse_statement(const PgQuery__Node& statement);

// Converts a node's byte offset to the 1-based character position of an error; 0 if negative.
int get_error_position(std::string_view source_text, int location);

}  // namespace quorate::sql
