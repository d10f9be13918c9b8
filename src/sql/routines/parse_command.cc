#include <algorithm>

#include <fmt/format.h>

#include "sql/parser/nodes.h"
#include "sql/planner/plan.h"
#include "sql/routines/condition_names.h"
#include "sql/routines/plpgsql_parser.h"

// Assignments, SQL statements, messages and diagnostics.

namespace quorate::sql {
namespace {

struct ErrorField {
  std::string_view option_name;
  std::string_view diagnostic_name;
  std::string SqlError::* field;
};

constexpr ErrorField error_fields[] = {
    {"errcode", "returned_sqlstate", nullptr},
    {"message", "message_text", &SqlError::message},
    {"detail", "pg_exception_detail", &SqlError::detail},
    {"hint", "pg_exception_hint", &SqlError::hint},
    {"column", "column_name", &SqlError::column_name},
    {"constraint", "constraint_name", &SqlError::constraint_name},
    {"datatype", "pg_datatype_name", &SqlError::data_type_name},
    {"table", "table_name", &SqlError::table_name},
    {"schema", "schema_name", &SqlError::schema_name},
    {"", "pg_exception_context", &SqlError::context}};

const ErrorField& read_error_field(TokenStream& tokens, std::string_view ErrorField::* name) {
  for (const ErrorField& field : error_fields) {
    if (tokens.accept_token(field.*name)) {
      return field;
    }
  }
  tokens.throw_syntax_error();
}

void read_assignment_operator(TokenStream& tokens) {
  if (!tokens.accept_token(":=")) {
    tokens.expect_token("=");
  }
}

}  // namespace

FragmentIndex PlpgsqlParser::add_statement(std::string_view text, bool is_expression) {
  std::vector<ParsedStatement> statements = sql::parse_statements(text);
  if (statements.size() != 1 || (is_expression && !is_plannable_statement(*statements[0].node))) {
    tokens_.throw_syntax_error();
  }
  return builder_.add_fragment(std::move(statements[0]), is_expression);
}

FragmentIndex PlpgsqlParser::add_expression(std::string_view text) {
  return add_statement(fmt::format("SELECT {}", text), /*is_expression=*/true);
}

FragmentIndex PlpgsqlParser::parse_expression_until(TokenStream::Spellings terminators) {
  return add_expression(tokens_.read_until(terminators));
}

Target PlpgsqlParser::parse_target(bool allows_subscripts) {
  std::vector<std::string> names = {tokens_.read_name()};
  while (tokens_.accept_token(".")) {
    names.push_back(tokens_.read_name());
  }
  const std::vector<VariableUse::Match> matches = builder_.find_matches(names);
  if (matches.empty()) {
    throw_sql_error(SqlState::syntax_error, "\"{}\" is not a known variable",
                    fmt::join(names, "."));
  }
  const auto whole_match =
      std::ranges::find(matches, names.size(), &VariableUse::Match::name_count);
  const auto [variable, name_count] = whole_match != matches.end() ? *whole_match : matches[0];
  if (builder_.program.variables[variable].is_constant) {
    throw_sql_error(SqlState::error_in_assignment, "variable \"{}\" is declared CONSTANT",
                    names[name_count - 1]);
  }
  Target target{variable};
  for (const std::string& name : std::span(names).subspan(name_count)) {
    target.steps.push_back({name});
  }
  while (allows_subscripts && tokens_.is_next_any({"[", "."})) {
    if (tokens_.read_token() == ".") {
      target.steps.push_back({tokens_.read_name()});
      continue;
    }
    if (!tokens_.is_next(":")) {
      target.steps.push_back({.subscript = parse_expression_until({"]", ":"})});
    }
    if (!tokens_.accept_token("]")) {
      throw_unsupported("assigning to a slice of an array");
    }
  }
  if (target.steps.size() > max_nesting_depth) {
    tokens_.throw_syntax_error();
  }
  return target;
}

TargetList PlpgsqlParser::parse_targets() {
  TargetList targets;
  do {
    targets.push_back(parse_target());
  } while (tokens_.accept_token(","));
  return targets;
}

QuerySource PlpgsqlParser::parse_query_until(std::string_view terminator) {
  if (!tokens_.accept_token("execute")) {
    return {add_statement(tokens_.read_until({terminator}))};
  }
  QuerySource query{parse_expression_until({"using", terminator}), /*is_dynamic=*/true};
  parse_using_clause(query, terminator);
  return query;
}

void PlpgsqlParser::parse_using_clause(QuerySource& query, std::string_view terminator) {
  if (query.arguments.empty() && tokens_.accept_token("using")) {
    do {
      query.arguments.push_back(parse_expression_until({",", ";", terminator}));
    } while (tokens_.accept_token(","));
  }
}

void PlpgsqlParser::parse_into_clause(instructions::Execute& execute) {
  if (execute.targets.empty() && tokens_.accept_token("into")) {
    execute.is_strict = tokens_.accept_token("strict");
    execute.targets = parse_targets();
  }
}

SqlState PlpgsqlParser::parse_sqlstate_literal() {
  const std::string code = tokens_.read_string();
  const std::optional<SqlState> sqlstate = parse_sqlstate(code);
  if (!sqlstate) {
    throw_sql_error(SqlState::syntax_error, "invalid SQLSTATE code \"{}\"", code);
  }
  return *sqlstate;
}

void PlpgsqlParser::parse_assignment() {
  builder_.statement_name = "assignment";
  Target target = parse_target(/*allows_subscripts=*/true);
  read_assignment_operator(tokens_);
  builder_.add_instruction(instructions::Assign{std::move(target), parse_expression_until({";"})});
}

void PlpgsqlParser::parse_sql_statement() {
  builder_.statement_name = tokens_.is_next("call") ? "CALL" : "SQL statement";
  const bool defines_routine =
      tokens_.is_next("create") &&
      (tokens_.is_next_any({"function", "procedure"}, 1) ||
       (tokens_.is_next("or", 1) && tokens_.is_next_any({"function", "procedure"}, 3)));
  instructions::Execute execute;
  std::string text;
  std::size_t start = tokens_.get_position();
  // Within BEGIN ATOMIC, a semicolon does not end the statement.
  int block_depth = 0;
  while (block_depth > 0 || !tokens_.is_next(";")) {
    if (tokens_.is_next("into") && block_depth == 0) {
      if (!execute.targets.empty()) {
        throw SqlError(SqlState::syntax_error, "INTO specified more than once");
      }
      text.append(tokens_.get_text_since(start)).push_back(' ');
      parse_into_clause(execute);
      start = tokens_.get_position();
      continue;
    }
    if (defines_routine) {
      block_depth += tokens_.is_next_any({"begin", "case"}) ? 1 : tokens_.is_next("end") ? -1 : 0;
    }
    if (tokens_.is_next_any({"insert", "merge", "."}) && tokens_.is_next("into", 1)) {
      tokens_.read_token();
    }
    if (!tokens_.accept_token(";")) {
      tokens_.skip_term();
    }
  }
  execute.query.fragment = add_statement(text.append(tokens_.get_text_since(start)));
  builder_.add_instruction(std::move(execute));
}

void PlpgsqlParser::parse_perform() {
  builder_.add_instruction(instructions::Execute{
      .query = {add_statement(fmt::format("SELECT {}", tokens_.read_until({";"})))},
      .discards_rows = true});
}

void PlpgsqlParser::parse_execute() {
  instructions::Execute execute{
      .query = {parse_expression_until({"into", "using", ";"}), /*is_dynamic=*/true},
      .discards_rows = true};
  parse_into_clause(execute);
  parse_using_clause(execute.query, "into");
  parse_into_clause(execute);
  builder_.add_instruction(std::move(execute));
}

void PlpgsqlParser::parse_raise() {
  if (tokens_.is_next(";")) {
    builder_.add_instruction(instructions::Reraise{});
    return;
  }
  instructions::Raise raise;
  constexpr std::array level_names = {"debug", "log", "info", "notice", "warning", "exception"};
  for (std::size_t index = 0; index < level_names.size(); ++index) {
    if (tokens_.accept_token(level_names[index])) {
      raise.level = static_cast<NoticeLevel>(index);
      break;
    }
  }
  if (tokens_.is_next_string()) {
    parse_raise_format(raise);
  } else if (tokens_.accept_token("sqlstate")) {
    raise.sqlstate = parse_sqlstate_literal();
  } else if (!tokens_.is_next("using")) {
    raise.condition_name = tokens_.read_name();
    raise.sqlstate = resolve_condition_name(raise.condition_name)[0];
  }
  if (tokens_.accept_token("using")) {
    do {
      const ErrorField& option = read_error_field(tokens_, &ErrorField::option_name);
      read_assignment_operator(tokens_);
      raise.options.push_back(
          {option.field, parse_expression_until({",", ";"}), option.option_name});
    } while (tokens_.accept_token(","));
  }
  builder_.add_instruction(std::move(raise));
}

void PlpgsqlParser::parse_raise_format(instructions::Raise& raise) {
  const std::string format = tokens_.read_string();
  raise.format_parts.emplace_back();
  for (std::size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') {
      raise.format_parts.back().push_back(format[index]);
    } else if (format[index + 1] == '%') {
      raise.format_parts.back().push_back(format[++index]);
    } else {
      raise.format_parts.emplace_back();
    }
  }
  while (tokens_.accept_token(",")) {
    raise.arguments.push_back(parse_expression_until({",", ";", "using"}));
  }
  if (raise.arguments.size() + 1 != raise.format_parts.size()) {
    throw_sql_error(SqlState::syntax_error, "too {} parameters specified for RAISE",
                    raise.arguments.size() < raise.format_parts.size() ? "few" : "many");
  }
}

void PlpgsqlParser::parse_assert() {
  instructions::Assert assertion{parse_expression_until({",", ";"})};
  if (tokens_.accept_token(",")) {
    assertion.message = parse_expression_until({";"});
  }
  builder_.add_instruction(assertion);
}

void PlpgsqlParser::parse_get_diagnostics() {
  using Item = instructions::GetDiagnostic::Item;
  const bool is_stacked = !tokens_.accept_token("current") && tokens_.accept_token("stacked");
  tokens_.expect_token("diagnostics");
  do {
    instructions::GetDiagnostic request{parse_target()};
    read_assignment_operator(tokens_);
    if (is_stacked) {
      request.field = read_error_field(tokens_, &ErrorField::diagnostic_name).field;
      request.item = request.field != nullptr ? Item::error_field : Item::sqlstate;
    } else if (!tokens_.accept_token("row_count")) {
      tokens_.expect_token("pg_context");
      request.item = Item::call_stack;
    }
    builder_.add_instruction(std::move(request));
  } while (tokens_.accept_token(","));
}

void PlpgsqlParser::parse_transaction_end(bool is_commit) {
  instructions::EndTransaction ending{is_commit};
  if (tokens_.accept_token("and")) {
    ending.is_chained = !tokens_.accept_token("no");
    tokens_.expect_token("chain");
  }
  builder_.add_instruction(ending);
}

}  // namespace quorate::sql
