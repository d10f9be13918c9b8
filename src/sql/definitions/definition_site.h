#pragma once

// The only list of the places where descriptors store definitions, or need other objects. Each
// `switch` on DefinitionSite::Kind has no default, so that a new kind cannot compile until
// dependencies, drops and changes of types all handle it.

#include <absl/functional/function_ref.h>

#include "sql/catalog/catalog.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/routine.h"
#include "sql/definitions/references.h"

namespace quorate::sql {

enum class DefinitionForm : std::uint8_t {
  expression,
  query,
  // No tree, only the objects that the site needs.
  references,
};

// A part of a relation, routine or domain that can need other objects.
struct DefinitionSite {
  enum class Kind : std::uint8_t {
    view,
    column_type,
    // A default or a generation expression.
    column,
    column_rewrite,
    constraint,
    index,
    partition_key,
    trigger,
    policy,
    publication,
    // Its signature, its standard body, or the support functions of an aggregate.
    routine,
    parameter_default,
    // Its base type or its default.
    domain,
    domain_constraint
  };

  // For the last four kinds, the OID of the routine or domain.
  Oid relation_oid = 0;
  Kind kind = Kind::view;
  // A ColumnIndex, or the OID of a constraint, an index, a trigger, a policy or a publication.
  Oid element = 0;
  // The type that an expression is assigned to.
  std::optional<Type> target_type;

  [[nodiscard]] DefinitionForm get_form() const;
  // Whether the expression's values are stored, as the keys of an index or as the choice of a
  // partition.
  [[nodiscard]] bool is_key() const { return kind == Kind::index || kind == Kind::partition_key; }
  [[nodiscard]] bool is_same_element(const DefinitionSite& other) const {
    return relation_oid == other.relation_oid && kind == other.kind && element == other.element;
  }
  friend bool operator==(const DefinitionSite&, const DefinitionSite&) = default;
};

using DefinitionVisitor = absl::FunctionRef<void(const StoredDefinition&, const DefinitionSite&)>;
using DefinitionEditor = absl::FunctionRef<void(StoredDefinition&, const DefinitionSite&)>;
using ReferenceVisitor = absl::FunctionRef<void(const DefinitionSite&, const ObjectReference&)>;

// `Owner` is Relation, Routine or Domain. Both visit the definitions that are not empty.
template <typename Owner>
void visit_definitions(const Owner& owner, DefinitionVisitor visitor);
template <typename Owner>
void edit_definitions(Owner& owner, DefinitionEditor editor);
// Visits the users' objects that `owner` needs outside of its definitions, such as a column's type.
template <typename Owner>
void visit_direct_references(const Owner& owner, ReferenceVisitor visitor);

// The relation whose columns the expressions of the owner read.
[[nodiscard]] inline const Relation& get_definition_table(const Relation& owner) {
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): the caller keeps the owner.
  return owner;
}
[[nodiscard]] inline Relation get_definition_table(const Routine& /*owner*/) {
  return {};
}
[[nodiscard]] inline Relation get_definition_table(const Domain& owner) {
  return owner.make_value_relation();
}

// Calls `visit` with the relation, routine or domain of that OID, if it exists.
void visit_definition_owner(const Catalog& catalog, Oid oid, const auto& visit) {
  if (const Relation* relation = catalog.find_relation(oid)) {
    visit(*relation);
  } else if (const Routine* routine = catalog.find_routine(oid)) {
    visit(*routine);
  } else if (const Domain* domain = catalog.find_domain(oid)) {
    visit(*domain);
  }
}

// Calls `visit` with each relation, routine and domain.
void visit_definition_owners(const Catalog& catalog, const auto& visit) {
  const auto visit_all = [&](const auto& descriptors) {
    for (const auto& entry : descriptors) {
      visit(*entry.second);
    }
  };
  visit_all(catalog.get_relations());
  visit_all(catalog.get_routines());
  visit_all(catalog.get_domains());
}

[[nodiscard]] bool has_text_definition(const Relation& relation);

// For messages, as in `constraint "positive" of table "parcels"`.
[[nodiscard]] std::string describe_definition(const Relation& relation,
                                              const StoredDefinition& definition);

}  // namespace quorate::sql
