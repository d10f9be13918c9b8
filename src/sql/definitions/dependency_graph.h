#pragma once

#include <map>
#include <span>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/definitions/stored_definition.h"

namespace quorate::sql {

// Visits what column types, triggers, routines and domains need.
void visit_other_dependencies(
    StatementContext& context,
    absl::FunctionRef<void(const DefinitionSite&, const ObjectReference&)> visitor);

// Which definitions need each object, in one version of the catalog.
class DependencyGraph {
 public:
  // Takes time in proportion to the catalog's size.
  DependencyGraph(const Catalog& catalog, StatementContext& context);

  // An index appears once for each of its expressions that needs the object.
  [[nodiscard]] std::span<const DefinitionSite> find_dependents(ObjectReference object) const;
  [[nodiscard]] bool has_dependent(ObjectReference object, DefinitionSite::Kind kind) const;

 private:
  std::map<ObjectReference, std::vector<DefinitionSite>> dependents_;
};

}  // namespace quorate::sql
