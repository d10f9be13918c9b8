#include "sql/parser/grammar_differences.h"

#include "sql/parser/nodes.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// Returns the part of `node` in which PostgreSQL's grammar has no expression, or null.
const Node* find_constant_part(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
    case PG_QUERY__NODE__NODE_ALTER_DATABASE_SET_STMT:
    case PG_QUERY__NODE__NODE_ALTER_SYSTEM_STMT:
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return &node;
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      const PgQuery__TypeCast& cast = *node.type_cast;
      const bool is_typed_literal = cast.location < 0 && cast.type_name->location >= 0;
      return is_typed_literal ? cast.arg : nullptr;
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL: {
      const PgQuery__FuncCall& call = *node.func_call;
      const bool is_extract = call.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX &&
                              get_string(*call.funcname[call.n_funcname - 1]) == "extract";
      return is_extract ? call.args[0] : nullptr;
    }
    default:
      return nullptr;
  }
}

}  // namespace

std::string replace_comments(std::string_view text) {
  std::string result(text);
  if (text.find("--") == std::string_view::npos && text.find("/*") == std::string_view::npos) {
    return result;
  }
  bool follows_literal = false;
  // The last one since the previous token.
  std::string_view block_comment;
  const auto replace_comment = [&](std::string_view comment) {
    result.replace(comment.data() - text.data(), comment.size(), comment.size(), ' ');
  };
  const bool is_complete = visit_tokens(text, [&](const Token& token) {
    read_escape_literal(token.text, replace_comment);
    if (token.is_comment()) {
      replace_comment(token.text);
      block_comment = token.kind == PG_QUERY__TOKEN__C_COMMENT ? token.text : block_comment;
      return;
    }
    // Unlike spaces, a block comment keeps two literals from being joined.
    if (follows_literal && !block_comment.empty() && token.text.starts_with('\'')) {
      result.replace(block_comment.data() - text.data(), block_comment.size(), block_comment);
    }
    follows_literal = token.text.ends_with('\'');
    block_comment = {};
  });
  // No limit has seen the tokens after a lexical error, so no edit may remove that error.
  return is_complete ? result : std::string(text);
}

void reject_misplaced_parameters(const Node& statement, std::string_view source_text) {
  const auto reject_parameter = [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_PARAM_REF) {
      throw SqlError(SqlState::syntax_error,
                     fmt::format("syntax error at or near \"${}\"", node.param_ref->number))
          .with_position(get_error_position(source_text, node.param_ref->location));
    }
    return true;
  };
  visit_nodes(statement, [&](const Node& node) {
    if (const Node* constant_part = find_constant_part(node)) {
      visit_nodes(*constant_part, reject_parameter);
    }
    return true;
  });
}

}  // namespace quorate::sql
