#pragma once

// Expressions outside a query: defaults, CHECK constraints, generated columns, index expressions
// and predicates, ALTER TYPE ... USING, COPY ... WHERE and the arguments of EXECUTE.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/context/statement_context.h"
#include "sql/expression/stored_expression.h"
#include "sql/types/cast.h"
#include "sql/types/value.h"

struct PgQuery__Node;
struct PgQuery__TypeName;

namespace quorate::sql {

struct ExpressionOptions {
  // Its columns are in scope. Null forbids column references.
  const Relation* table = nullptr;
  // The result is converted by an assignment cast, or the error is 42804. Without a target type, an
  // untyped literal becomes text.
  std::optional<Type> target_type;
  // Names the clause in errors: "aggregate functions are not allowed in check constraints".
  std::string_view clause_name = "this expression";
  // For error positions; may be empty.
  std::string_view source_text;
};

// Both use only the catalog, functions, evaluation and search path of `context`. Throw SqlError.
[[nodiscard]] StandaloneExpression bind_standalone_expression(const PgQuery__Node& expression,
                                                              StatementContext& context,
                                                              const ExpressionOptions& options);
[[nodiscard]] StandaloneExpression bind_standalone_expression(std::string_view expression_text,
                                                              StatementContext& context,
                                                              const ExpressionOptions& options);

[[nodiscard]] const StoredExpressionBinder& get_stored_expression_binder();

// Resolves a built-in or enum type with its modifiers and array bounds. Throws 42704 or 0A000.
// The caller handles serial types.
[[nodiscard]] Type resolve_type_name(const PgQuery__TypeName& type_name,
                                     const StatementContext& context);
// For a name that a client has written: requires USAGE on the schema that it names, if any.
// Returns the OID of that schema.
std::optional<Oid> require_type_usage(const PgQuery__TypeName& type_name,
                                      const StatementContext& context);

// The element type of an array, or `type` itself.
[[nodiscard]] Type get_scalar_type(Type type);
// True if a literal of `type` is the name of a catalog object, or an array of such names.
[[nodiscard]] bool is_object_name_type(Type type);

// The name that PostgreSQL gives a result column or an index expression; "?column?" if none.
[[nodiscard]] std::string derive_column_name(const PgQuery__Node& expression);

}  // namespace quorate::sql
