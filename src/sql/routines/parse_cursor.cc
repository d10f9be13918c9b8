#include <algorithm>

#include "sql/routines/plpgsql_parser.h"

// The statements that use cursors.

namespace quorate::sql {

bool PlpgsqlParser::parse_scroll_option() {
  if (!tokens_.accept_token("no")) {
    return tokens_.accept_token("scroll");
  }
  tokens_.expect_token("scroll");
  return false;
}

std::optional<VariableIndex> PlpgsqlParser::try_parse_variable() {
  if (!tokens_.is_next_name()) {
    return std::nullopt;
  }
  const std::size_t start = tokens_.get_position();
  std::vector<std::string> names = {tokens_.read_name()};
  if (tokens_.is_next_name(1) && tokens_.accept_token(".")) {
    names.push_back(tokens_.read_name());
  }
  for (const auto& [variable, name_count] : builder_.find_matches(names)) {
    if (name_count == names.size()) {
      return variable;
    }
  }
  tokens_.set_position(start);
  return std::nullopt;
}

VariableIndex PlpgsqlParser::parse_cursor_variable() {
  const std::optional<VariableIndex> cursor = try_parse_variable();
  if (!cursor) {
    throw_sql_error(SqlState::syntax_error, "\"{}\" is not a known variable", tokens_.read_name());
  }
  builder_.program.variables[*cursor].is_used_as_cursor = true;
  return *cursor;
}

void PlpgsqlParser::parse_bound_cursor_opening(VariableIndex cursor, bool starts_loop) {
  const std::vector<Variable>& variables = builder_.program.variables;
  const BoundCursor& definition = *variables[cursor].cursor;
  const std::vector<VariableIndex>& parameters = definition.parameters;
  const auto require_match = [&](bool is_matching) {
    if (!is_matching) {
      throw_sql_error(SqlState::syntax_error,
                      "cursor \"{}\" needs one argument for each of its {} parameters",
                      variables[cursor].name, parameters.size());
    }
  };
  std::vector<VariableIndex> assigned;
  if (tokens_.accept_token("(")) {
    do {
      auto parameter = parameters.begin() + std::ssize(assigned);
      if (tokens_.is_next(":=", 1)) {
        parameter = std::ranges::find(parameters, tokens_.read_name(),
                                      [&](VariableIndex index) { return variables[index].name; });
        tokens_.read_token();
      }
      require_match(parameter != parameters.end() && std::ranges::count(assigned, *parameter) == 0);
      assigned.push_back(*parameter);
      builder_.add_instruction(
          instructions::Assign{{*parameter}, parse_expression_until({",", ")"})});
    } while (tokens_.accept_token(","));
    tokens_.expect_token(")");
  }
  require_match(assigned.size() == parameters.size());
  builder_.add_instruction(
      instructions::OpenCursor{cursor, {definition.query}, definition.is_scrollable, starts_loop});
}

void PlpgsqlParser::parse_open() {
  const VariableIndex cursor = parse_cursor_variable();
  if (builder_.program.variables[cursor].cursor) {
    return parse_bound_cursor_opening(cursor, /*starts_loop=*/false);
  }
  const bool is_scrollable = parse_scroll_option();
  tokens_.expect_token("for");
  builder_.add_instruction(instructions::OpenCursor{cursor, parse_query_until(";"), is_scrollable});
}

void PlpgsqlParser::parse_fetch_direction(instructions::Fetch& fetch) {
  struct Syntax {
    std::string_view keyword;
    FetchDirection direction;
    // Zero if a count may follow.
    std::int64_t count;
  };
  using enum FetchDirection;
  constexpr Syntax directions[] = {{"next", forward, 1},      {"prior", backward, 1},
                                   {"first", absolute, 1},    {"last", absolute, -1},
                                   {"absolute", absolute, 0}, {"relative", relative, 0},
                                   {"forward", forward, 0},   {"backward", backward, 0}};
  const Syntax* syntax = std::ranges::find_if(
      directions, [&](const Syntax& candidate) { return tokens_.accept_token(candidate.keyword); });
  if (syntax != std::end(directions)) {
    fetch.direction = syntax->direction;
    if (syntax->count != 0) {
      fetch.count = syntax->count;
      return;
    }
  }
  if (fetch.direction <= backward && tokens_.accept_token("all")) {
    fetch.count = INT64_MAX;
  } else if (fetch.direction > backward || !tokens_.is_next_any({"from", "in"})) {
    fetch.count_expression = parse_expression_until({"from", "in"});
  }
}

void PlpgsqlParser::parse_cursor_movement(bool returns_row) {
  instructions::Fetch fetch;
  const std::size_t start = tokens_.get_position();
  const bool has_direction = !try_parse_variable() || !tokens_.is_next_any({"into", ";"});
  tokens_.set_position(start);
  if (has_direction) {
    parse_fetch_direction(fetch);
    if (!tokens_.accept_token("in")) {
      tokens_.expect_token("from");
    }
  }
  fetch.cursor = parse_cursor_variable();
  if (returns_row) {
    if (fetch.direction <= FetchDirection::backward &&
        (fetch.count_expression || fetch.count > 1)) {
      throw SqlError(SqlState::feature_not_supported,
                     "FETCH statement cannot return multiple rows");
    }
    tokens_.expect_token("into");
    fetch.targets = parse_targets();
  }
  builder_.add_instruction(std::move(fetch));
}

void PlpgsqlParser::parse_close() {
  builder_.add_instruction(instructions::CloseCursor{parse_cursor_variable()});
}

}  // namespace quorate::sql
