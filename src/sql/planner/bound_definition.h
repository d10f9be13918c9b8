#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "sql/planner/definition_bindings.h"
#include "sql/planner/syntax_tree.h"

namespace quorate::sql {

// The query of a view, or an expression of a table.
struct StoredDefinition {
  const Relation* relation = nullptr;
  std::string_view text;
  // The type that an expression is assigned to.
  std::optional<Type> target_type;
};

// A definition's tree, with what its names mean in one catalog. Other views are not expanded.
struct BoundDefinition {
  BoundDefinition(const Relation& owner, const Node& root) : relation(owner), tree(root) {}

  const Relation& relation;
  SyntaxTree tree;
  DefinitionBindings bindings;
  std::map<const PgQuery__TypeName*, const EnumDescriptor*> enum_types;
  // One for an expression.
  std::vector<ScopeColumn> results;
};

// Whether the definition causes `error`, and not a limit or a cancellation of this statement.
[[nodiscard]] bool is_definition_error(const SqlError& error);

// Both use context.catalog. They return null if the definition is invalid in it, as an earlier
// release may have left it.
[[nodiscard]] std::unique_ptr<BoundDefinition> try_bind_definition(
    const StoredDefinition& definition, StatementContext& context);
[[nodiscard]] std::unique_ptr<BoundDefinition> try_bind_definition(const Relation& relation,
                                                                   const Node& root,
                                                                   std::optional<Type> target_type,
                                                                   StatementContext& context);

// The objects that the definition needs besides the relations of its FROM clauses: enums, whatever
// its constants name, and the indexes of the primary keys that it groups by.
[[nodiscard]] std::set<Oid> list_required_oids(const StoredDefinition& definition,
                                               StatementContext& context);

// Returns the expression with the casts and literal types that binding adds, where PostgreSQL
// stores them. They keep its meaning when a column gets another type.
[[nodiscard]] std::string make_casts_explicit(const StoredDefinition& definition,
                                              StatementContext& context);

// Whether both expressions are valid and compute the same.
[[nodiscard]] bool are_definitions_equal(const StoredDefinition& left,
                                         const StoredDefinition& right, StatementContext& context);

}  // namespace quorate::sql
