#pragma once

#include <absl/functional/function_ref.h>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Where a relation stores a definition, or another part of the catalog that needs an object.
struct DefinitionSite {
  enum class Kind : std::uint8_t {
    view,
    column,
    column_rewrite,
    constraint,
    index,
    partition_key,
    // Only visit_other_dependencies() reports these.
    column_type,
    trigger,
    policy,
    publication,
    routine,
    domain,
    domain_constraint
  };

  // For the last three kinds, the OID of the routine or domain.
  Oid relation_oid = 0;
  Kind kind = Kind::view;
  // A ColumnIndex, or the OID of a constraint, an index, a trigger or a policy.
  Oid element = 0;
  // The type that an expression is assigned to.
  std::optional<Type> target_type;

  friend bool operator==(const DefinitionSite&, const DefinitionSite&) = default;
};

// Both visit the definitions that are not empty.
void visit_definitions(
    const Relation& relation,
    absl::FunctionRef<void(const StoredDefinition&, const DefinitionSite&)> visitor);
void edit_definitions(Relation& relation,
                      absl::FunctionRef<void(StoredDefinition&, const DefinitionSite&)> visitor);

[[nodiscard]] bool has_text_definition(const Relation& relation);

// For messages, as in `constraint "positive" of table "parcels"`.
[[nodiscard]] std::string describe_definition(const Relation& relation,
                                              const StoredDefinition& definition);

}  // namespace quorate::sql
