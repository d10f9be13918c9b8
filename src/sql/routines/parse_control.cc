#include <algorithm>

#include "sql/analysis/statement_limits.h"
#include "sql/catalog/routine.h"
#include "sql/routines/plpgsql_parser.h"
#include "sql/types/integer.h"
#include "sql/types/scoped_assignment.h"

// The choice of a statement, conditions, loops and RETURN.

namespace quorate::sql {

void PlpgsqlParser::parse_statements() {
  const ScopedAssignment depth(nesting_depth_, nesting_depth_ + 1);
  check_stack_space();
  if (nesting_depth_ > max_nesting_depth) {
    throw_plan_too_complex(fmt::format("{} nested PL/pgSQL statements", max_nesting_depth));
  }
  while (!tokens_.is_next_any({"end", "else", "elsif", "elseif", "when", "exception"}) ||
         tokens_.is_next(":=", 1)) {
    parse_statement();
    tokens_.expect_token(";");
  }
}

void PlpgsqlParser::parse_statement() {
  struct Syntax {
    std::string_view keyword;
    std::string_view name;
    void (PlpgsqlParser::*parse_rest)();
  };
  static constexpr Syntax statements[] = {
      {"if", "IF", &PlpgsqlParser::parse_if},
      {"case", "CASE", &PlpgsqlParser::parse_case},
      {"exit", "EXIT", &PlpgsqlParser::parse_exit},
      {"continue", "CONTINUE", &PlpgsqlParser::parse_continue},
      {"return", "RETURN", &PlpgsqlParser::parse_return},
      {"perform", "PERFORM", &PlpgsqlParser::parse_perform},
      {"execute", "EXECUTE", &PlpgsqlParser::parse_execute},
      {"raise", "RAISE", &PlpgsqlParser::parse_raise},
      {"assert", "ASSERT", &PlpgsqlParser::parse_assert},
      {"get", "GET DIAGNOSTICS", &PlpgsqlParser::parse_get_diagnostics},
      {"commit", "COMMIT", &PlpgsqlParser::parse_commit},
      {"rollback", "ROLLBACK", &PlpgsqlParser::parse_rollback},
      {"open", "OPEN", &PlpgsqlParser::parse_open},
      {"fetch", "FETCH", &PlpgsqlParser::parse_fetch},
      {"move", "MOVE", &PlpgsqlParser::parse_move},
      {"close", "CLOSE", &PlpgsqlParser::parse_close}};

  const std::string label = parse_label();
  const ScopedAssignment line(builder_.line, tokens_.get_line());
  const ScopedAssignment name(builder_.statement_name, "LOOP");
  if (tokens_.is_next_any({"declare", "begin"})) {
    return parse_block(label);
  }
  if (tokens_.is_next("loop")) {
    return parse_loop_body(label, builder_.get_next_address(), std::nullopt, /*has_scope=*/false);
  }
  if (tokens_.accept_token("while")) {
    return parse_while(label);
  }
  if (tokens_.accept_token("for")) {
    return parse_for(label);
  }
  if (tokens_.accept_token("foreach")) {
    return parse_foreach(label);
  }
  if (!label.empty()) {
    tokens_.throw_syntax_error();
  }
  if (tokens_.is_next_name() && tokens_.is_next_any({":=", "=", "[", "."}, 1)) {
    return parse_assignment();
  }
  for (const Syntax& syntax : statements) {
    if (tokens_.accept_token(syntax.keyword)) {
      builder_.statement_name = syntax.name;
      return (this->*syntax.parse_rest)();
    }
  }
  if (!tokens_.accept_token("null")) {
    parse_sql_statement();
  }
}

Address PlpgsqlParser::add_jump(std::uint32_t scope_count) {
  return builder_.add_instruction(instructions::Jump{.scope_count = scope_count});
}

void PlpgsqlParser::set_jump_target(Address address) {
  std::visit(
      [this]<typename Operation>(Operation& operation) {
        if constexpr (requires {
                        { operation.target } -> std::same_as<Address&>;
                      }) {
          operation.target = builder_.get_next_address();
        }
      },
      builder_.program.instructions[address].operation);
}

void PlpgsqlParser::finish_construct() {
  parse_end_label(constructs_.back().label);
  for (const Address exit : constructs_.back().exits) {
    set_jump_target(exit);
  }
  constructs_.pop_back();
}

void PlpgsqlParser::parse_if() {
  std::vector<Address> exits;
  do {
    const Address test =
        builder_.add_instruction(instructions::JumpUnless{parse_expression_until({"then"})});
    tokens_.expect_token("then");
    parse_statements();
    if (!tokens_.is_next("end")) {
      exits.push_back(add_jump(scope_count_));
    }
    set_jump_target(test);
  } while (tokens_.accept_token("elsif") || tokens_.accept_token("elseif"));
  if (tokens_.accept_token("else")) {
    parse_statements();
  }
  tokens_.expect_token("end");
  tokens_.expect_token("if");
  std::ranges::for_each(exits, [this](Address exit) { set_jump_target(exit); });
}

void PlpgsqlParser::parse_case() {
  builder_.open_namespace({});
  const bool has_subject = !tokens_.is_next("when");
  if (has_subject) {
    const FragmentIndex subject = parse_expression_until({"when"});
    builder_.add_instruction(instructions::AssignCaseSubject{
        builder_.declare_variable({"$case", types::record}), subject});
  }
  std::vector<Address> exits;
  tokens_.expect_token("when");
  do {
    const std::string_view text = tokens_.read_until({"then"});
    const Address test = builder_.add_instruction(instructions::JumpUnless{add_expression(
        has_subject ? fmt::format("\"$case\".value IN ({})", text) : std::string(text))});
    tokens_.expect_token("then");
    parse_statements();
    exits.push_back(add_jump(scope_count_));
    set_jump_target(test);
  } while (tokens_.accept_token("when"));
  if (tokens_.accept_token("else")) {
    parse_statements();
  } else {
    builder_.add_instruction(instructions::Raise{.sqlstate = SqlState::case_not_found,
                                                 .format_parts = {"case not found"}});
  }
  tokens_.expect_token("end");
  tokens_.expect_token("case");
  std::ranges::for_each(exits, [this](Address exit) { set_jump_target(exit); });
  builder_.close_namespace();
}

void PlpgsqlParser::parse_while(const std::string& label) {
  builder_.statement_name = "WHILE";
  const Address test =
      builder_.add_instruction(instructions::JumpUnless{parse_expression_until({"loop"})});
  parse_loop_body(label, test, test, /*has_scope=*/false);
}

void PlpgsqlParser::parse_for(const std::string& label) {
  builder_.statement_name = "FOR";
  builder_.open_namespace(label);
  // What follows IN decides whether the loop declares its variable.
  const std::size_t target_position = tokens_.get_position();
  tokens_.read_until({"in"});
  tokens_.expect_token("in");
  const std::size_t source_position = tokens_.get_position();

  std::optional<Type> declared_type;
  if (const std::optional<VariableIndex> cursor = try_parse_variable();
      cursor && builder_.program.variables[*cursor].cursor) {
    parse_bound_cursor_opening(*cursor, /*starts_loop=*/true);
    declared_type = types::record;
  } else {
    tokens_.set_position(source_position);
    tokens_.read_until({"..", "loop"});
    const bool has_bounds = tokens_.is_next("..");
    tokens_.set_position(source_position);
    if (has_bounds) {
      instructions::StartIntegerLoop loop{.is_reverse = tokens_.accept_token("reverse")};
      loop.first = parse_expression_until({".."});
      tokens_.expect_token("..");
      loop.last = parse_expression_until({"by", "loop"});
      if (tokens_.accept_token("by")) {
        loop.step = parse_expression_until({"loop"});
      }
      builder_.add_instruction(loop);
      declared_type = types::int4;
    } else {
      builder_.add_instruction(instructions::StartQueryLoop{parse_query_until("loop")});
    }
  }

  const std::size_t body_position = tokens_.get_position();
  tokens_.set_position(target_position);
  TargetList targets =
      declared_type ? TargetList{{builder_.declare_variable({tokens_.read_name(), *declared_type})}}
                    : parse_targets();
  tokens_.expect_token("in");
  tokens_.set_position(body_position);
  parse_iteration(label, std::move(targets));
  builder_.close_namespace();
}

void PlpgsqlParser::parse_foreach(const std::string& label) {
  builder_.statement_name = "FOREACH";
  TargetList targets = parse_targets();
  instructions::StartArrayLoop loop;
  if (tokens_.accept_token("slice")) {
    loop.slice_dimension = parse_integer(tokens_.read_token(), types::int4);
  }
  tokens_.expect_token("in");
  tokens_.expect_token("array");
  loop.array = parse_expression_until({"loop"});
  builder_.add_instruction(loop);
  parse_iteration(label, std::move(targets));
}

void PlpgsqlParser::parse_iteration(const std::string& label, TargetList targets) {
  const Address start = builder_.add_instruction(instructions::Iterate{std::move(targets)});
  parse_loop_body(label, start, start, /*has_scope=*/true);
}

void PlpgsqlParser::parse_loop_body(const std::string& label, Address start,
                                    std::optional<Address> exit, bool has_scope) {
  const instructions::Jump continuation{start, scope_count_ + (has_scope ? 1 : 0)};
  constructs_.push_back({label, scope_count_, continuation});
  if (exit) {
    constructs_.back().exits.push_back(*exit);
  }
  const ScopedAssignment scope_count(scope_count_, continuation.scope_count);
  tokens_.expect_token("loop");
  parse_statements();
  builder_.add_instruction(continuation);
  tokens_.expect_token("end");
  tokens_.expect_token("loop");
  finish_construct();
}

void PlpgsqlParser::parse_loop_jump(bool is_exit) {
  const std::string label = tokens_.is_next_name() ? tokens_.read_name() : "";
  const auto construct =
      std::find_if(constructs_.rbegin(), constructs_.rend(), [&](const Construct& candidate) {
        return label.empty() ? candidate.continuation.has_value() : candidate.label == label;
      });
  if (construct == constructs_.rend() || (!is_exit && !construct->continuation)) {
    throw_sql_error(SqlState::syntax_error, "{} is not within a loop{}", builder_.statement_name,
                    label.empty() ? "" : fmt::format(" that has the label \"{}\"", label));
  }
  std::optional<Address> test;
  if (tokens_.accept_token("when")) {
    test = builder_.add_instruction(instructions::JumpUnless{parse_expression_until({";"})});
  }
  if (is_exit) {
    construct->exits.push_back(add_jump(construct->scope_count));
  } else {
    builder_.add_instruction(*construct->continuation);
  }
  if (test) {
    set_jump_target(*test);
  }
}

void PlpgsqlParser::parse_return() {
  const bool has_outputs = std::ranges::any_of(routine_.parameters, &RoutineParameter::is_output);
  const auto parse_value = [&](bool is_expected) -> std::optional<FragmentIndex> {
    if (is_expected) {
      return parse_expression_until({";"});
    }
    if (!tokens_.is_next(";")) {
      throw_sql_error(routine_.is_procedure ? SqlState::syntax_error : SqlState::datatype_mismatch,
                      "{} cannot have a parameter in a {}", builder_.statement_name,
                      routine_.is_procedure  ? "procedure"
                      : has_outputs          ? "function with OUT parameters"
                      : routine_.returns_set ? "function returning set"
                                             : "function returning void");
    }
    return std::nullopt;
  };
  if (!tokens_.is_next_any({"next", "query"}) ||
      (!routine_.returns_set && !builder_.find_matches(std::array{tokens_.peek_name()}).empty())) {
    builder_.add_instruction(instructions::Return{parse_value(
        !has_outputs && !routine_.returns_set && !routine_.result_type.is(types::void_type))});
    return;
  }
  const bool is_query = tokens_.is_next("query");
  tokens_.read_token();
  builder_.statement_name = is_query ? "RETURN QUERY" : "RETURN NEXT";
  if (!routine_.returns_set) {
    throw_sql_error(SqlState::datatype_mismatch, "cannot use {} in a non-SETOF function",
                    builder_.statement_name);
  }
  if (is_query) {
    builder_.add_instruction(instructions::ReturnQuery{parse_query_until(";")});
  } else {
    builder_.add_instruction(instructions::ReturnNext{parse_value(!has_outputs)});
  }
}

}  // namespace quorate::sql
