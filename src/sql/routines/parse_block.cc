#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/parser/nodes.h"
#include "sql/routines/condition_names.h"
#include "sql/routines/plpgsql_parser.h"
#include "sql/types/text.h"

// Blocks, their declarations and their handlers.

namespace quorate::sql {

PlpgsqlParser::PlpgsqlParser(const Routine& routine) : routine_(routine), tokens_(routine.body) {}

Program PlpgsqlParser::parse_body() try {
  builder_.declare_parameters(routine_);
  if (routine_.result_type.is(types::trigger)) {
    declare_trigger_variables();
  }
  parse_options();
  parse_block(parse_label());
  tokens_.accept_token(";");
  if (!tokens_.is_at_end()) {
    tokens_.throw_syntax_error();
  }
  builder_.line = 0;
  builder_.add_instruction(instructions::Return{.is_implicit = true});
  return std::move(builder_.program);
} catch (SqlError& error) {
  error.context = fmt::format("compilation of PL/pgSQL function \"{}\" near line {}", routine_.name,
                              tokens_.get_line());
  throw;
}

void PlpgsqlParser::parse_options() {
  while (tokens_.accept_token("#")) {
    if (!tokens_.accept_token("variable_conflict")) {
      throw_unsupported(fmt::format("the PL/pgSQL option {}", tokens_.read_token()));
    }
    if (tokens_.accept_token("use_variable")) {
      builder_.program.name_conflict = NameConflict::use_variable;
    } else if (tokens_.accept_token("use_column")) {
      builder_.program.name_conflict = NameConflict::use_column;
    } else {
      tokens_.expect_token("error");
    }
  }
}

void PlpgsqlParser::declare_trigger_variables() {
  builder_.declare_variable({"new", Variable::TriggerRowType{}});
  builder_.declare_variable({"old", Variable::TriggerRowType{}});
  constexpr std::pair<const char*, Type> variables[] = {
      {"tg_name", types::name},       {"tg_when", types::text},         {"tg_level", types::text},
      {"tg_op", types::text},         {"tg_relid", types::oid},         {"tg_relname", types::name},
      {"tg_table_name", types::name}, {"tg_table_schema", types::name}, {"tg_nargs", types::int4},
      {"tg_argv", types::text_array}};
  for (const auto& [name, type] : variables) {
    builder_.declare_variable({name, type});
  }
}

std::string PlpgsqlParser::parse_label() {
  if (!tokens_.accept_token("<<")) {
    return {};
  }
  std::string label = tokens_.read_name();
  tokens_.expect_token(">>");
  return label;
}

void PlpgsqlParser::parse_end_label(const std::string& label) {
  if (!tokens_.is_next_name()) {
    return;
  }
  if (const std::string end_label = tokens_.read_name(); end_label != label) {
    throw_sql_error(SqlState::syntax_error, R"(end label "{}" differs from block's label "{}")",
                    end_label, label);
  }
}

void PlpgsqlParser::parse_block(const std::string& label) {
  builder_.open_namespace(label);
  if (tokens_.accept_token("declare")) {
    while (!tokens_.is_next("begin")) {
      if (!tokens_.accept_token("declare")) {
        parse_declaration();
      }
    }
  }
  tokens_.expect_token("begin");
  constructs_.push_back({label, scope_count_});
  const Address entry = add_jump(scope_count_);
  set_jump_target(entry);
  parse_statements();
  if (tokens_.accept_token("exception")) {
    // The block turns out to have a scope, which the jumps that stay within it must keep. The
    // others have no target yet, or an earlier one.
    for (Instruction& instruction : std::span(builder_.program.instructions).subspan(entry + 1)) {
      if (auto* jump = std::get_if<instructions::Jump>(&instruction.operation);
          jump != nullptr && jump->target > entry) {
        ++jump->scope_count;
      }
    }
    instructions::EnterBlock block;
    parse_handlers(block);
    builder_.program.instructions[entry].operation = std::move(block);
  }
  tokens_.expect_token("end");
  finish_construct();
  builder_.close_namespace();
}

void PlpgsqlParser::parse_handlers(instructions::EnterBlock& block) {
  builder_.open_namespace(constructs_.back().label);
  block.sqlstate_variable = builder_.declare_variable({"sqlstate", types::text, true});
  builder_.declare_variable({"sqlerrm", types::text, true});
  const std::uint32_t outer_scope_count = scope_count_++;
  constructs_.back().exits.push_back(add_jump(outer_scope_count));
  tokens_.expect_token("when");
  do {
    instructions::EnterBlock::Handler& handler = block.handlers.emplace_back();
    do {
      if (tokens_.accept_token("others")) {
        handler.conditions.push_back(SqlState::successful_completion);
      } else if (tokens_.accept_token("sqlstate")) {
        handler.conditions.push_back(parse_sqlstate_literal());
      } else {
        std::ranges::copy(resolve_condition_name(tokens_.read_name()),
                          std::back_inserter(handler.conditions));
      }
    } while (tokens_.accept_token("or"));
    tokens_.expect_token("then");
    handler.address = builder_.get_next_address();
    parse_statements();
    constructs_.back().exits.push_back(add_jump(outer_scope_count));
  } while (tokens_.accept_token("when"));
  scope_count_ = outer_scope_count;
  builder_.close_namespace();
}

void PlpgsqlParser::parse_declaration() {
  builder_.line = tokens_.get_line();
  builder_.statement_name = "DECLARE";
  Variable variable{.name = tokens_.read_name()};
  if (tokens_.accept_token("alias")) {
    tokens_.expect_token("for");
    const std::optional<VariableIndex> original = try_parse_variable();
    if (!original) {
      throw_sql_error(SqlState::undefined_object, "variable \"{}\" does not exist",
                      tokens_.read_name());
    }
    builder_.declare_alias(variable.name, *original);
  } else if (tokens_.is_next_any({"no", "scroll", "cursor"})) {
    parse_cursor_declaration(variable.name);
  } else {
    variable.is_constant = tokens_.accept_token("constant");
    variable.type = parse_type();
    if (tokens_.is_next("collate")) {
      variable.collation = parse_expression(
          fmt::format("NULL {}", tokens_.read_until({";", ":=", "=", "not", "default"})));
    }
    variable.is_not_null = tokens_.accept_token("not");
    if (variable.is_not_null) {
      tokens_.expect_token("null");
    }
    std::optional<FragmentIndex> value;
    if (tokens_.is_next_any({":=", "=", "default"})) {
      tokens_.read_token();
      value = parse_expression_until({";"});
    } else if (variable.is_not_null) {
      throw_sql_error(SqlState::null_value_not_allowed,
                      "variable \"{}\" is declared NOT NULL and needs a default value",
                      variable.name);
    }
    builder_.add_instruction(
        instructions::Assign{{builder_.declare_variable(std::move(variable))}, value});
  }
  tokens_.expect_token(";");
}

void PlpgsqlParser::parse_cursor_declaration(const std::string& name) {
  BoundCursor cursor{.is_scrollable = parse_scroll_option()};
  tokens_.expect_token("cursor");
  builder_.open_namespace(name);
  if (tokens_.accept_token("(")) {
    do {
      cursor.parameters.push_back(builder_.declare_variable({tokens_.read_name(), parse_type()}));
    } while (tokens_.accept_token(","));
    tokens_.expect_token(")");
  }
  if (!tokens_.accept_token("is")) {
    tokens_.expect_token("for");
  }
  cursor.query = add_statement(tokens_.read_until({";"}));
  builder_.close_namespace();
  builder_.add_instruction(instructions::Assign{
      {builder_.declare_variable({.name = name, .type = types::refcursor, .cursor = cursor})},
      add_expression(quote_literal(name) + "::pg_catalog.refcursor")});
}

Variable::TypeSource PlpgsqlParser::parse_type() {
  std::size_t offset = 1;
  while (tokens_.is_next(".", offset)) {
    offset += 2;
  }
  if (tokens_.is_next("%", offset)) {
    std::vector<std::string> names;
    do {
      names.push_back(tokens_.read_name());
    } while (tokens_.accept_token("."));
    tokens_.expect_token("%");
    if (tokens_.accept_token("rowtype")) {
      return Variable::RelationType{std::move(names)};
    }
    tokens_.expect_token("type");
    return resolve_type_reference(std::move(names));
  }
  ParsedStatement cast = parse_expression(
      fmt::format("CAST(NULL AS {})",
                  tokens_.read_until({";", ",", ")", ":=", "=", "collate", "not", "default"})));
  if (cast.node->node_case != PG_QUERY__NODE__NODE_TYPE_CAST) {
    tokens_.throw_syntax_error();
  }
  return cast;
}

Variable::TypeSource PlpgsqlParser::resolve_type_reference(std::vector<std::string> names) {
  const std::vector<VariableUse::Match> matches = builder_.find_matches(names);
  for (const auto& [variable, name_count] : matches) {
    if (name_count == names.size()) {
      return Variable::VariableType{variable};
    }
  }
  if (names.size() == 1) {
    throw_sql_error(SqlState::syntax_error, "\"{}\" is not a known variable", names[0]);
  }
  return Variable::RelationType{{names.begin(), names.end() - 1}, names.back()};
}

}  // namespace quorate::sql
