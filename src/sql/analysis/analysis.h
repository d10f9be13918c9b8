#pragma once

// Resolves the names, types and overloads of a parse tree. Uses the catalog, functions, evaluation
// and search path of the context. The results do not refer to the parse tree. Throws SqlError.

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "sql/analysis/resolved_query.h"
#include "sql/context/statement_context.h"

struct PgQuery__Node;

namespace quorate::sql {

struct BoundNames;
struct NameRecord;
struct Relation;
struct StatementVariables;

// What the names mean in SQL text that the catalog stored before cluster version 4.
class StoredTextRules {
 public:
  virtual ~StoredTextRules() = default;
  // Whether the relation gained the column after the text was written.
  [[nodiscard]] virtual bool is_later_column(const Relation& relation,
                                             std::size_t column_index) const = 0;
  // Whether an element of a join's alias list belongs to a dropped column.
  [[nodiscard]] virtual bool is_stale_alias(const PgQuery__Node& alias) const = 0;
  // The value of a literal for which is_object_name_type(type). Null if the usual rules apply.
  [[nodiscard]] virtual ResolvedPtr resolve_object_literal(std::string_view text,
                                                           Type type) const = 0;
};

struct AnalysisOptions {
  // Types that the client declared. Oid 0 and types::unknown mean "infer".
  std::span<const Type> parameter_type_hints;
  // Otherwise $1 is error 42P02.
  bool allows_parameters = false;
  // The text that the tree was parsed from, for error positions. May be empty.
  std::string_view source_text;
  // If set, a literal such as 'now' is read once, in this context, instead of in each execution.
  const EvaluationContext* literal_context = nullptr;
  // Chooses the conversions that release 0.3 does: both operands of a comparison of date types get
  // one type, a column of an inner join's USING is the left one, and pg_size_pretty() rounds.
  bool uses_version_3_types = false;
  // Set for such text. Its names need no privilege, and its clauses match by
  // Equivalence::same_value.
  const StoredTextRules* stored_text_rules = nullptr;
  // Set for a statement of a routine.
  const StatementVariables* variables = nullptr;
  // If set, it replaces the search path.
  const BoundNames* bound_names = nullptr;
  // Filling it reads composite literals, whose domains may call users' functions.
  NameRecord* name_record = nullptr;

  // Whether the text is that of a stored definition, whose author had the privileges on its names.
  [[nodiscard]] bool is_stored() const {
    return stored_text_rules != nullptr || bound_names != nullptr;
  }
};

struct ProcedureCall {
  // A parameter of the statement, or its field unless `field_name` is empty.
  struct OutputArgument {
    std::uint32_t parameter_index = 0;
    std::string field_name;
  };

  // Its output_columns are the output parameters.
  ResolvedFunction function;
  // For each of those, its argument, if that can be assigned.
  std::vector<std::optional<OutputArgument>> output_parameters;
};

struct AnalyzedStatement {
  QueryPtr query;
  // See Plan.
  std::vector<Type> parameter_types;
  std::map<std::size_t, Type> parameter_domains;
  std::vector<Type> literal_input_types;
  bool has_session_literals = false;
  // The schemas of the relations, types and constants that it names. A role needs USAGE on them.
  std::set<Oid> used_schema_oids;
  // Those of them that hold its relations.
  std::set<Oid> relation_schema_oids;
  // Set for CALL, whose query selects the arguments.
  std::shared_ptr<const ProcedureCall> procedure;
};

// `statement` is SELECT, INSERT, UPDATE, DELETE, MERGE or CALL.
[[nodiscard]] AnalyzedStatement analyze_statement(const PgQuery__Node& statement,
                                                  StatementContext& context,
                                                  const AnalysisOptions& options);

// Where an expression outside a query appears. It can have no subquery or aggregate.
struct ExpressionSite {
  // Its columns are in scope, as `table_range`. Null forbids column references.
  const Relation* table = nullptr;
  // The result is converted by an assignment cast, or the error is 42804. Without a target type, an
  // untyped literal becomes text.
  std::optional<Type> target_type;
  // Names the clause in errors: "aggregate functions are not allowed in check constraints".
  std::string_view clause_name = "this expression";
  // The table is in scope twice, as NEW and OLD.
  bool has_old_row = false;
};

[[nodiscard]] ResolvedPtr analyze_standalone_expression(const PgQuery__Node& expression,
                                                        const ExpressionSite& site,
                                                        StatementContext& context,
                                                        const AnalysisOptions& options);

}  // namespace quorate::sql
