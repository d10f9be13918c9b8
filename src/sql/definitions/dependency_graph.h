#pragma once

#include <map>
#include <span>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/definitions/stored_definition.h"

namespace quorate::sql {

// Visits each object that a relation, routine or domain of context.catalog needs.
void visit_dependencies(StatementContext& context, ReferenceVisitor visitor);

// Which definitions need each object, in one version of the catalog.
class DependencyGraph {
 public:
  // Takes time in proportion to the catalog's size.
  DependencyGraph(const Catalog& catalog, StatementContext& context);

  // An index appears once for each of its expressions that needs the object.
  [[nodiscard]] std::span<const DefinitionSite> find_dependents(ObjectReference object) const;

 private:
  std::map<ObjectReference, std::vector<DefinitionSite>> dependents_;
};

}  // namespace quorate::sql
