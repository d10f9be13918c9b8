#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/analysis/command_kind.h"
#include "sql/context/statement_context.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

struct PgQuery__Node;

namespace quorate::sql {

struct ResultColumn {
  std::string name;
  Type type;
  // Zero unless the column is a plain reference to a table's column.
  Oid table_oid = 0;
  std::int16_t column_number = 0;

  friend bool operator==(const ResultColumn&, const ResultColumn&) = default;
};

struct PlanBody;
struct ProcedureCall;
struct Relation;
struct ResolvedQuery;
struct StatementVariables;

// Immutable and shareable between threads. It is valid for any session settings, as long
// as the catalog version and search path equal those it was created with. It does not refer to the
// parse tree, and keeps the catalog objects that it uses alive.
struct Plan {
  CommandKind command = CommandKind::select;
  // One per parameter, with every type inferred.
  std::vector<Type> parameter_types;
  // By index, the parameters that the client declared with a domain or an array of one. Their
  // parameter_types are the base types. Each execution checks their values before anything else.
  std::map<std::size_t, Type> parameter_domains;
  // False for INSERT, UPDATE and DELETE without RETURNING: Describe answers NoData.
  bool returns_rows = false;
  std::vector<ResultColumn> columns;
  // True if it modifies or locks rows anywhere, including in a WITH query.
  bool is_writing = false;
  // True if a literal, such as 'now', is read anew with each execution's time and time zone.
  bool has_session_literals = false;
  // For each parameter whose type was inferred, the type as which a string literal in its position
  // would be read. Other entries are unspecified or absent.
  std::vector<Type> literal_input_types;
  std::shared_ptr<const PlanBody> body;
  // Set for CALL, whose `columns` are the arguments.
  std::shared_ptr<const ProcedureCall> procedure;
  // Describes its output parameters. Null if it has none.
  std::shared_ptr<const Plan> procedure_result;
  // Set if it reads or writes a table with row security: the role whose policies it has.
  std::optional<Oid> role_oid;

  [[nodiscard]] bool serves_role(Oid oid) const { return role_oid.value_or(oid) == oid; }
};

// True for SELECT (but not SELECT INTO), VALUES, TABLE, INSERT, UPDATE, DELETE, MERGE and EXPLAIN.
[[nodiscard]] bool is_plannable_statement(const PgQuery__Node& statement);

struct PlanOptions {
  // Types that the client declared. Oid 0 and types::unknown mean "infer".
  std::span<const Type> parameter_type_hints;
  // False for the simple query protocol, where $1 is error 42P02.
  bool allows_parameters = true;
  // The text that `statement` was parsed from, for error positions.
  std::string_view source_text;
  // If set, literals are read once, in this context, and the plan is valid for one session only.
  const EvaluationContext* literal_context = nullptr;
  // The text of `statement` alone, for a plan that will be cached. See select_plan_variant().
  std::string_view statement_text;
  // If not empty, the plan is made for these values, and may be valid for no others.
  std::span<const Value> parameter_values;
  bool is_variant = false;
  // Skips the optimizer, which reads rows, so the plan cannot be executed.
  bool infers_only_types = false;
  // Set for a statement of a routine. Its parameters are those of parameter_type_hints.
  std::shared_ptr<const StatementVariables> variables;
};

// Analyzes and plans. Uses the catalog, functions and search path of `context`. Throws SqlError.
[[nodiscard]] std::shared_ptr<const Plan> create_plan(const PgQuery__Node& statement,
                                                      StatementContext& context,
                                                      const PlanOptions& options = {});

// Returns `plan`, or another plan of the same statement that suits `parameters` and the current
// statistics better. `plan` keeps its recent variants, so similar executions do not plan again.
[[nodiscard]] std::shared_ptr<const Plan> select_plan_variant(std::shared_ptr<const Plan> plan,
                                                              std::span<const Value> parameters,
                                                              StatementContext& context);

// The tables, views and sequences that the statement uses, including those behind its views.
[[nodiscard]] std::vector<const Relation*> list_plan_relations(const Plan& plan);

// For a stored query, which neither writes nor has parameters. The plan does not describe its
// columns.
[[nodiscard]] std::shared_ptr<const Plan> create_plan(const ResolvedQuery& query,
                                                      StatementContext& context);

}  // namespace quorate::sql
