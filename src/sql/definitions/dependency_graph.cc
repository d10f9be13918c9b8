#include "sql/definitions/dependency_graph.h"

#include <algorithm>

#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

DependencyGraph::DependencyGraph(const Catalog& catalog, StatementContext& context) {
  const ScopedAssignment selected_catalog(context.catalog, &catalog);
  for (const auto& entry : catalog.get_relations()) {
    const Relation& relation = *entry.second;
    context.check_interrupts();
    visit_definitions(relation, [&](const StoredDefinition& definition,
                                    const DefinitionSite& site) {
      for (const ObjectReference& object : list_references(relation, definition, site, context)) {
        dependents_[object].push_back(site);
      }
    });
  }
}

std::span<const DefinitionSite> DependencyGraph::find_dependents(ObjectReference object) const {
  const auto entry = dependents_.find(object);
  return entry != dependents_.end() ? entry->second : std::span<const DefinitionSite>();
}

bool DependencyGraph::has_dependent(ObjectReference object, DefinitionSite::Kind kind) const {
  return std::ranges::count(find_dependents(object), kind, &DefinitionSite::kind) > 0;
}

}  // namespace quorate::sql
