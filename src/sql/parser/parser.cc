#include "sql/parser/parser.h"

#include <array>
#include <atomic>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <pg_query.h>

#include "runtime/fiber.h"
#include "runtime/offload.h"
#include "runtime/thread_allocations.h"
#include "runtime/worker_thread.h"
#include "sql/parser/assignment_copies.h"
#include "sql/parser/grammar_differences.h"
#include "sql/parser/library_parser.h"
#include "sql/parser/nesting_depth.h"
#include "sql/parser/nodes.h"
#include "sql/parser/operator_runs.h"
#include "sql/parser/tree_arena.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"
#include "sql/types/stack_check.h"
#include "sql/types/text.h"

namespace quorate::sql {

class ParseTree {
 public:
  std::string text;
  TreeArena arena;
};

namespace {

static_assert(reserved_stack_size >= required_stack_size);

constexpr std::string_view select_prefix = "SELECT ";
// Text of this size takes a few milliseconds to parse.
constexpr std::size_t max_inline_text_size = std::size_t{16} << 10U;
constexpr std::size_t max_inline_copy_size = std::size_t{4} << 20U;
constexpr std::size_t parsing_size_per_token = 400;

// Counts each punctuation mark or space outside string literals as two tokens.
std::size_t estimate_parsing_size(std::string_view text) {
  std::size_t token_count = 0;
  bool is_in_literal = false;
  for (const char character : text) {
    is_in_literal = is_in_literal != (character == '\'');
    token_count += is_in_literal || character == '\'' || absl::ascii_isalnum(character) ? 0 : 2;
  }
  return 5 * text.size() + parsing_size_per_token * std::min(token_count, max_token_count);
}

// libpg_query does not report SQLSTATEs. The grammar's other errors have these texts.
SqlState classify_parse_error(const PgQueryError& error) {
  const std::string_view message = error.message;
  // Only the scanner's, for an E'' literal.
  if (message == "invalid Unicode escape" && std::string_view(error.funcname) == "core_yylex") {
    return SqlState::invalid_escape_sequence;
  }
  static constexpr std::pair<std::string_view, SqlState> sqlstates_by_phrase[] = {
      {"LIMIT #,#", SqlState::syntax_error},
      {"implemented", SqlState::feature_not_supported},
      {"supported", SqlState::feature_not_supported},
      {"constraints cannot be marked", SqlState::feature_not_supported},
      {"cannot include schema elements", SqlState::feature_not_supported},
      {"no longer required", SqlState::feature_not_supported},
      {"aggregate", SqlState::feature_not_supported},
      {"database cannot be changed", SqlState::feature_not_supported},
      {"frame ", SqlState::windowing_error},
      {"precision for type float", SqlState::invalid_parameter_value},
      {"column number must be", SqlState::invalid_parameter_value},
      {"invalid byte sequence", SqlState::character_not_in_repertoire},
      {"provided more than once", SqlState::duplicate_object},
      {"role name", SqlState::reserved_name},
  };
  // The client's own text is quoted.
  const std::string_view fixed_text = message.substr(0, message.find('"'));
  for (const auto& [phrase, sqlstate] : sqlstates_by_phrase) {
    if (fixed_text.find(phrase) != std::string_view::npos) {
      return sqlstate;
    }
  }
  return SqlState::syntax_error;
}

// libpg_query drops the hints of the grammar's errors too.
std::string get_parse_error_hint(std::string_view message) {
  static constexpr std::pair<std::string_view, const char*> hints_by_prefix[] = {
      {"subquery in FROM must", "Write FROM (SELECT ...) AS name."},
      {"VALUES in FROM must", "Write FROM (VALUES ...) AS name."},
      {"LIMIT #,#", "Write LIMIT count OFFSET start."},
      {"missing argument", "Write NONE for the left operand of a prefix operator."},
      {"RECHECK is", "Remove the keyword."},
      {"invalid Unicode escape",
       R"(Write \uXXXX or \UXXXXXXXX in E'...', and \XXXX or \+XXXXXX in U&'...'.)"},
      {"unrecognized row security option", "Write PERMISSIVE or RESTRICTIVE."},
  };
  for (const auto& [prefix, hint] : hints_by_prefix) {
    if (message.starts_with(prefix)) {
      return hint;
    }
  }
  return {};
}

std::vector<ParsedStatement> parse_on_this_thread(std::string_view text) {
  check_stack_space();
  validate_utf8(text);
  if (has_long_operator_run(text)) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "query text has more than {} consecutive operator characters",
                    max_operator_run_size);
  }
  auto tree = std::make_shared<ParseTree>();
  tree->text = text;
  check_nesting_depth(tree->text);

  const std::string parsed_text = replace_comments(text);
  const PgQuery__ParseResult* root = nullptr;
  const PgQueryProtobufParseResult result =
      parse_into_arena(parsed_text.c_str(), tree->arena, root);
  const absl::Cleanup free_result = [&] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr) {
    // The library counts characters, and a replaced comment has one for each of its bytes.
    const int position = result.error->cursorpos;
    const int location =
        position > 0 ? static_cast<int>(find_character_offset(parsed_text, position - 1)) : -1;
    throw SqlError(classify_parse_error(*result.error), result.error->message)
        .with_hint(get_parse_error_hint(result.error->message))
        .with_position(get_error_position(text, location));
  }

  const std::string_view source_text = tree->text;
  std::vector<ParsedStatement> statements;
  statements.reserve(root->n_stmts);
  for (const PgQuery__RawStmt* statement : std::span(root->stmts, root->n_stmts)) {
    const std::size_t size = statement->stmt_len > 0 ? statement->stmt_len : std::string::npos;
    statements.push_back(
        {tree, statement->stmt, source_text, source_text.substr(statement->stmt_location, size)});
    if (statements.back().text.find('$') != std::string_view::npos) {
      reject_misplaced_parameters(*statement->stmt, source_text);
    }
  }
  return statements;
}

}  // namespace

std::vector<ParsedStatement> parse_statements(std::string_view text) {
  if (text.size() > max_query_text_size) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "query text of {} bytes exceeds the limit of {} bytes", text.size(),
                    max_query_text_size);
  }
  const std::size_t copy_size = estimate_assignment_copy_size(text);
  const bool is_large = text.size() > max_inline_text_size || copy_size > max_inline_copy_size;
  if (is_large) {
    EvaluationScope::check_limits(estimate_parsing_size(text) + copy_size);
  }
  if (!is_large || get_current_fiber() == nullptr) {
    return parse_on_this_thread(text);
  }
  // The library cannot yield. Two threads also bound the memory of concurrent large parses.
  static std::array<WorkerThread, 2> workers = {WorkerThread("sql-parser"),
                                                WorkerThread("sql-parser")};
  static std::atomic<std::size_t> request_count = 0;
  std::vector<ParsedStatement> statements;
  std::int64_t tree_size = 0;
  // A fiber, because only its stack is known to be large enough.
  run_offloaded(
      [](Task task) { spawn_fiber(workers[request_count++ % workers.size()], std::move(task)); },
      [&] {
        statements = parse_on_this_thread(text);
        tree_size = get_fiber_allocated_size();
      });
  // This thread frees the tree, which would otherwise make the request's memory usage negative.
  add_thread_allocated_size(tree_size);
  return statements;
}

ParsedStatement parse_expression(std::string_view text) {
  std::vector<ParsedStatement> statements =
      parse_statements(fmt::format("{}({}\n)", select_prefix, text));
  const Node* node = statements.size() == 1 ? statements[0].node : nullptr;
  if (node == nullptr || node->node_case != PG_QUERY__NODE__NODE_SELECT_STMT ||
      node->select_stmt->n_target_list != 1 || node->select_stmt->n_from_clause != 0) {
    throw_sql_error(SqlState::syntax_error, "\"{}\" is not a single expression", text);
  }
  statements[0].node = node->select_stmt->target_list[0]->res_target->val;
  statements[0].text = statements[0].source_text.substr(select_prefix.size() + 1, text.size());
  return std::move(statements[0]);
}

std::string deparse_statement(const Node& statement) {
  check_stack_space();
  PgQuery__RawStmt raw_statement = PG_QUERY__RAW_STMT__INIT;
  raw_statement.stmt = const_cast<Node*>(&statement);
  PgQuery__RawStmt* statements[] = {&raw_statement};
  PgQuery__ParseResult root = PG_QUERY__PARSE_RESULT__INIT;
  root.version = PG_VERSION_NUM;
  root.n_stmts = 1;
  root.stmts = statements;

  std::string packed(pg_query__parse_result__get_packed_size(&root), '\0');
  pg_query__parse_result__pack(&root, reinterpret_cast<std::uint8_t*>(packed.data()));
  const PgQueryDeparseResult result = pg_query_deparse_protobuf({packed.size(), packed.data()});
  const absl::Cleanup free_result = [&] { pg_query_free_deparse_result(result); };
  if (result.error != nullptr) {
    throw SqlError(SqlState::feature_not_supported, result.error->message);
  }
  return result.query;
}

std::string deparse_expression(const Node& expression) {
  PgQuery__ResTarget target = PG_QUERY__RES_TARGET__INIT;
  target.val = const_cast<Node*>(&expression);
  Node target_node = PG_QUERY__NODE__INIT;
  target_node.node_case = PG_QUERY__NODE__NODE_RES_TARGET;
  target_node.res_target = &target;
  Node* targets[] = {&target_node};

  PgQuery__SelectStmt select = PG_QUERY__SELECT_STMT__INIT;
  select.n_target_list = 1;
  select.target_list = targets;
  select.op = PG_QUERY__SET_OPERATION__SETOP_NONE;
  select.limit_option = PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_DEFAULT;
  Node select_node = PG_QUERY__NODE__INIT;
  select_node.node_case = PG_QUERY__NODE__NODE_SELECT_STMT;
  select_node.select_stmt = &select;
  return deparse_statement(select_node).substr(select_prefix.size());
}

int get_error_position(std::string_view source_text, int location) {
  if (location < 0 || source_text.empty()) {
    return 0;
  }
  return static_cast<int>(count_characters(source_text.substr(0, location))) + 1;
}

}  // namespace quorate::sql
