#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "sql/analysis/statement_variables.h"
#include "sql/parser/parser.h"
#include "sql/types/sql_error.h"

// A routine's body as a list of instructions with jumps. It depends on no catalog object but the
// routine itself. See journal/routines.md.

namespace quorate::sql {

struct Routine;

// Indexes into the lists of a Program.
using VariableIndex = std::uint32_t;
using FragmentIndex = std::uint32_t;
using Address = std::uint32_t;

// A column reference or $n whose leading parts are the name of a variable.
struct VariableUse {
  struct Match {
    VariableIndex variable = 0;
    std::size_t name_count = 1;
  };

  int location = 0;
  std::size_t part_count = 1;
  // Innermost first.
  std::vector<Match> matches;
};

// An SQL statement within a body. An expression is a SELECT of it.
struct SqlFragment {
  ParsedStatement parsed;
  std::vector<VariableUse> uses;
  bool is_expression = false;
};

struct BoundCursor {
  FragmentIndex query = 0;
  std::vector<VariableIndex> parameters;
  bool is_scrollable = false;
};

struct Variable {
  // The type of the routine's parameter with this index, or of its result after the last one.
  struct ParameterType {
    std::size_t index = 0;
  };
  // %TYPE of a variable.
  struct VariableType {
    VariableIndex variable = 0;
  };
  // %ROWTYPE, or %TYPE unless `column_name` is empty.
  struct RelationType {
    std::vector<std::string> relation_name;
    std::string column_name;
  };
  struct TriggerRowType {};
  // A ParsedStatement is a cast to the type.
  using TypeSource = std::variant<Type, ParsedStatement, ParameterType, VariableType, RelationType,
                                  TriggerRowType>;

  std::string name;
  TypeSource type;
  bool is_constant = false;
  bool is_not_null = false;
  // The body names it.
  bool is_used = false;
  bool is_used_as_cursor = false;
  std::optional<BoundCursor> cursor;
  // NULL with the COLLATE clause of the declaration.
  std::optional<ParsedStatement> collation;
};

// A variable, or a part of it.
struct Target {
  struct Step {
    std::string field_name;
    std::optional<FragmentIndex> subscript;
  };

  VariableIndex variable = 0;
  std::vector<Step> steps;
};
using TargetList = std::vector<Target>;

struct QuerySource {
  // With `is_dynamic`, an expression that yields the text.
  FragmentIndex fragment = 0;
  bool is_dynamic = false;
  // Those of USING.
  std::vector<FragmentIndex> arguments;
};

enum class NoticeLevel : std::uint8_t { debug, log, info, notice, warning, exception };
enum class FetchDirection : std::uint8_t { forward, backward, absolute, relative };

namespace instructions {

// An instruction that starts a loop or a block with handlers opens a scope, and a jump closes it.
struct Jump {
  Address target = 0;
  // The scopes that stay open.
  std::uint32_t scope_count = 0;
};

struct JumpUnless {
  FragmentIndex condition = 0;
  Address target = 0;
};

struct Assign {
  Target target;
  // Nullopt means NULL.
  std::optional<FragmentIndex> value;
};

// Stores a record whose only field is `value`, so that the variable can hold any type.
struct AssignCaseSubject {
  VariableIndex variable = 0;
  FragmentIndex value = 0;
};

struct EnterBlock {
  struct Handler {
    // successful_completion stands for OTHERS.
    std::vector<SqlState> conditions;
    Address address = 0;
  };

  std::vector<Handler> handlers;
  // SQLSTATE. The next variable is SQLERRM.
  VariableIndex sqlstate_variable = 0;
};

struct StartIntegerLoop {
  FragmentIndex first = 0;
  FragmentIndex last = 0;
  std::optional<FragmentIndex> step;
  bool is_reverse = false;
};

struct StartArrayLoop {
  FragmentIndex array = 0;
  std::int64_t slice_dimension = 0;
};

struct StartQueryLoop {
  QuerySource query;
};

struct OpenCursor {
  VariableIndex cursor = 0;
  QuerySource query;
  bool is_scrollable = false;
  bool starts_loop = false;
};

// Assigns the next value of the innermost loop, or else closes its scope and jumps.
struct Iterate {
  TargetList targets;
  Address target = 0;
};

struct Execute {
  QuerySource query;
  // Those of INTO.
  TargetList targets;
  bool is_strict = false;
  bool discards_rows = false;
};

struct Return {
  std::optional<FragmentIndex> value;
  // The end of the body.
  bool is_implicit = false;
};

struct ReturnNext {
  std::optional<FragmentIndex> value;
};

// Also the last statement of an SQL function that returns no set.
struct ReturnQuery {
  QuerySource query;
};

struct Raise {
  struct Option {
    // Null for ERRCODE.
    std::string SqlError::* field = nullptr;
    FragmentIndex value = 0;
    std::string_view name;
  };

  NoticeLevel level = NoticeLevel::exception;
  std::optional<SqlState> sqlstate;
  std::string condition_name;
  // The text around `arguments`. Empty without a format.
  std::vector<std::string> format_parts;
  std::vector<FragmentIndex> arguments;
  std::vector<Option> options;
};

struct Reraise {};

struct Assert {
  FragmentIndex condition = 0;
  std::optional<FragmentIndex> message;
};

struct GetDiagnostic {
  enum class Item : std::uint8_t { row_count, call_stack, sqlstate, error_field };

  Target target;
  Item item = Item::row_count;
  std::string SqlError::* field = nullptr;
};

struct Fetch {
  VariableIndex cursor = 0;
  FetchDirection direction = FetchDirection::forward;
  std::int64_t count = 1;
  // Replaces `count`.
  std::optional<FragmentIndex> count_expression;
  // Empty for MOVE.
  TargetList targets;
};

struct CloseCursor {
  VariableIndex cursor = 0;
};

struct EndTransaction {
  bool is_commit = false;
  bool is_chained = false;
};

using Operation = std::variant<Jump, JumpUnless, Assign, AssignCaseSubject, EnterBlock,
                               StartIntegerLoop, StartArrayLoop, StartQueryLoop, OpenCursor,
                               Iterate, Execute, Return, ReturnNext, ReturnQuery, Raise, Reraise,
                               Assert, GetDiagnostic, Fetch, CloseCursor, EndTransaction>;

}  // namespace instructions

struct Instruction {
  instructions::Operation operation;
  // For the context of an error. In an SQL function, the number of the statement.
  std::uint32_t line = 0;
  std::string_view statement_name;
};

// The variables of a trigger function, in their order.
enum class TriggerVariable : std::uint8_t {
  new_row,
  old_row,
  name,
  timing,
  level,
  operation,
  table_oid,
  relation_name,
  table_name,
  table_schema,
  argument_count,
  arguments,
};

struct Program {
  // The first ones are the routine's parameters.
  std::vector<Variable> variables;
  std::vector<SqlFragment> fragments;
  std::vector<Instruction> instructions;
  // In a trigger function, those of TriggerVariable follow it.
  VariableIndex found_variable = 0;
  NameConflict name_conflict = NameConflict::error;
};

// Parses the body in its language. Throws SqlError.
[[nodiscard]] Program parse_routine(const Routine& routine);

}  // namespace quorate::sql
