#pragma once

#include <string>
#include <vector>

#include "sql/routines/program_builder.h"
#include "sql/routines/token_stream.h"

namespace quorate::sql {

// Translates a PL/pgSQL body in one pass. The methods are grouped by the file that defines them,
// and those of statements start after the first keyword.
class PlpgsqlParser {
 public:
  explicit PlpgsqlParser(const Routine& routine);

  // Call it once. Throws SqlError.
  [[nodiscard]] Program parse_body();

 private:
  // A block or a loop that is being parsed.
  struct Construct {
    std::string label;
    // The scopes that are open outside it.
    std::uint32_t scope_count = 0;
    // Loops only.
    std::optional<instructions::Jump> continuation;
    std::vector<Address> exits;
  };

  // parse_block.cc
  void parse_options();
  void declare_trigger_variables();
  [[nodiscard]] std::string parse_label();
  void parse_end_label(const std::string& label);
  void parse_block(const std::string& label);
  void parse_handlers(instructions::EnterBlock& block);
  void parse_declaration();
  void parse_cursor_declaration(const std::string& name);
  [[nodiscard]] Variable::TypeSource parse_type();
  [[nodiscard]] Variable::TypeSource resolve_type_reference(std::vector<std::string> names);

  // parse_control.cc
  void parse_statements();
  void parse_statement();
  void parse_if();
  void parse_case();
  void parse_while(const std::string& label);
  void parse_for(const std::string& label);
  void parse_foreach(const std::string& label);
  // The loop's scope has just been opened.
  void parse_iteration(const std::string& label, TargetList targets);
  // `exit` is the instruction that ends the loop, if there is one.
  void parse_loop_body(const std::string& label, Address start, std::optional<Address> exit,
                       bool has_scope);
  void parse_exit() { parse_loop_jump(/*is_exit=*/true); }
  void parse_continue() { parse_loop_jump(/*is_exit=*/false); }
  void parse_loop_jump(bool is_exit);
  void parse_return();
  Address add_jump(std::uint32_t scope_count);
  // Makes the instruction at `address` jump to the next one that is added.
  void set_jump_target(Address address);
  void finish_construct();

  // parse_command.cc
  [[nodiscard]] FragmentIndex add_statement(std::string_view text, bool is_expression = false);
  [[nodiscard]] FragmentIndex add_expression(std::string_view text);
  [[nodiscard]] FragmentIndex parse_expression_until(TokenStream::Spellings terminators);
  [[nodiscard]] Target parse_target(bool allows_subscripts = false);
  [[nodiscard]] TargetList parse_targets();
  [[nodiscard]] QuerySource parse_query_until(std::string_view terminator);
  void parse_using_clause(QuerySource& query, std::string_view terminator);
  void parse_into_clause(instructions::Execute& execute);
  [[nodiscard]] SqlState parse_sqlstate_literal();
  void parse_assignment();
  void parse_sql_statement();
  void parse_perform();
  void parse_execute();
  void parse_raise();
  void parse_raise_format(instructions::Raise& raise);
  void parse_assert();
  void parse_get_diagnostics();
  void parse_commit() { parse_transaction_end(/*is_commit=*/true); }
  void parse_rollback() { parse_transaction_end(/*is_commit=*/false); }
  void parse_transaction_end(bool is_commit);

  // parse_cursor.cc
  [[nodiscard]] bool parse_scroll_option();
  // Reads nothing and returns nullopt unless the next tokens name a whole variable.
  [[nodiscard]] std::optional<VariableIndex> try_parse_variable();
  [[nodiscard]] VariableIndex parse_cursor_variable();
  void parse_bound_cursor_opening(VariableIndex cursor, bool starts_loop);
  void parse_open();
  void parse_fetch_direction(instructions::Fetch& fetch);
  void parse_fetch() { parse_cursor_movement(/*returns_row=*/true); }
  void parse_move() { parse_cursor_movement(/*returns_row=*/false); }
  void parse_cursor_movement(bool returns_row);
  void parse_close();

  const Routine& routine_;
  TokenStream tokens_;
  ProgramBuilder builder_;
  std::vector<Construct> constructs_;
  std::uint32_t scope_count_ = 0;
  std::size_t nesting_depth_ = 0;
};

}  // namespace quorate::sql
