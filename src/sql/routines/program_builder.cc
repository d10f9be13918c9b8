#include "sql/routines/program_builder.h"

#include <ranges>

#include "sql/catalog/routine.h"
#include "sql/parser/nodes.h"
#include "sql/parser/tokens.h"
#include "sql/routines/plpgsql_parser.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Turns RETURN and BEGIN ATOMIC into plain statements.
std::string extract_statements(const Routine& routine) {
  if (!routine.has_standard_body) {
    return routine.body;
  }
  std::vector<Token> tokens;
  visit_tokens(routine.body, [&](const Token& token) {
    if (!token.is_comment()) {
      tokens.push_back(token);
    }
  });
  std::string text = routine.body;
  const auto replace_token = [&](const Token& token, std::string_view replacement) {
    text.replace(token.text.data() - routine.body.data(), replacement.size(), replacement);
  };
  const bool is_block = tokens.at(0).kind == PG_QUERY__TOKEN__BEGIN_P;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    if (is_block && (index < 2 || index + 1 == tokens.size())) {
      replace_token(tokens[index], std::string(tokens[index].text.size(), ' '));
    } else if (tokens[index].kind == PG_QUERY__TOKEN__RETURN &&
               (index == (is_block ? 2 : 0) || tokens[index - 1].text == ";")) {
      replace_token(tokens[index], "SELECT");
    }
  }
  return text;
}

Program parse_sql_routine(const Routine& routine) {
  ProgramBuilder builder;
  builder.program.name_conflict = NameConflict::use_column;
  builder.declare_parameters(routine);
  const std::vector<ParsedStatement> statements = parse_statements(extract_statements(routine));
  for (const ParsedStatement& statement : statements) {
    ++builder.line;
    const QuerySource query{builder.add_fragment(statement, /*is_expression=*/false)};
    if (&statement == &statements.back() && !routine.result_type.is(types::void_type)) {
      builder.add_instruction(instructions::ReturnQuery{query});
    } else {
      builder.add_instruction(instructions::Execute{.query = query, .discards_rows = true});
    }
  }
  builder.add_instruction(instructions::Return{.is_implicit = true});
  return std::move(builder.program);
}

}  // namespace

void ProgramBuilder::declare_parameters(const Routine& routine) {
  const bool is_sql = routine.language == RoutineLanguage::sql;
  open_namespace(routine.name);
  std::size_t visible_count = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    const auto index = static_cast<VariableIndex>(program.variables.size());
    program.variables.push_back({parameter.name, Variable::ParameterType{index}});
    if (is_sql && !parameter.is_input()) {
      continue;
    }
    declare_alias(fmt::format("${}", ++visible_count), index);
    if (!parameter.name.empty() &&
        !namespaces_.back().variables.emplace(parameter.name, index).second) {
      throw_sql_error(SqlState::invalid_function_definition,
                      "parameter name \"{}\" used more than once", parameter.name);
    }
  }
  if (!is_sql && is_polymorphic_type(routine.result_type)) {
    declare_variable({"$0", Variable::ParameterType{routine.parameters.size()}});
  }
  program.found_variable = static_cast<VariableIndex>(program.variables.size());
  program.variables.push_back({"found", types::boolean});
  if (!is_sql) {
    namespaces_.back().variables["found"] = program.found_variable;
  }
}

VariableIndex ProgramBuilder::declare_variable(Variable variable) {
  const auto index = static_cast<VariableIndex>(program.variables.size());
  declare_alias(variable.name, index);
  program.variables.push_back(std::move(variable));
  return index;
}

void ProgramBuilder::declare_alias(const std::string& name, VariableIndex variable) {
  if (!namespaces_.back().variables.emplace(name, variable).second) {
    throw_sql_error(SqlState::syntax_error, "duplicate declaration of \"{}\"", name);
  }
}

std::vector<VariableUse::Match> ProgramBuilder::find_matches(std::span<const std::string> names) {
  std::vector<VariableUse::Match> matches;
  for (const Namespace& level : std::views::reverse(namespaces_)) {
    const auto add_match = [&](std::size_t name_count) {
      if (const auto entry = level.variables.find(names[name_count - 1]);
          entry != level.variables.end()) {
        matches.push_back({entry->second, name_count});
        program.variables[entry->second].is_used = true;
      }
    };
    add_match(1);
    if (names.size() > 1 && level.label == names[0]) {
      add_match(2);
    }
  }
  return matches;
}

FragmentIndex ProgramBuilder::add_fragment(ParsedStatement parsed, bool is_expression) {
  if (parsed.node->node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
    const std::string_view name = parsed.node->variable_show_stmt->name;
    parsed = parse_statements(
        name == "all"
            ? "SELECT name, setting, short_desc AS description FROM pg_catalog.pg_settings"
            : fmt::format("SELECT pg_catalog.current_setting({}) AS {}", quote_literal(name),
                          quote_identifier(name)))[0];
  }
  SqlFragment fragment{.parsed = std::move(parsed), .is_expression = is_expression};
  visit_nodes(*fragment.parsed.node, [&](const Node& node) {
    std::vector<std::string> names;
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      names = get_strings(QUORATE_NODES(*node.column_ref, fields));
    } else if (node.node_case == PG_QUERY__NODE__NODE_PARAM_REF) {
      names = {fmt::format("${}", node.param_ref->number)};
    } else {
      return true;
    }
    if (auto matches = find_matches(names); !matches.empty()) {
      fragment.uses.push_back({get_node_location(node), names.size(), std::move(matches)});
    }
    return false;
  });
  program.fragments.push_back(std::move(fragment));
  return static_cast<FragmentIndex>(program.fragments.size() - 1);
}

Address ProgramBuilder::add_instruction(instructions::Operation operation) {
  EvaluationScope::check_limits(0);
  program.instructions.push_back({std::move(operation), line, statement_name});
  return get_next_address() - 1;
}

Program parse_dynamic_statements(std::string_view text, std::size_t argument_count) {
  ProgramBuilder builder;
  builder.open_namespace({});
  for (std::size_t number = 1; number <= argument_count; ++number) {
    builder.declare_variable({fmt::format("${}", number)});
  }
  for (const ParsedStatement& statement : parse_statements(text)) {
    builder.add_fragment(statement, /*is_expression=*/false);
  }
  return std::move(builder.program);
}

Program parse_routine(const Routine& routine) {
  try {
    return routine.language == RoutineLanguage::sql ? parse_sql_routine(routine)
                                                    : PlpgsqlParser(routine).parse_body();
  } catch (SqlError& error) {
    // It would refer to the client's text.
    error.position = 0;
    throw;
  }
}

}  // namespace quorate::sql
