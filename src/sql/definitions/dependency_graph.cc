#include "sql/definitions/dependency_graph.h"

#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

std::vector<ObjectReference> list_all_references(const Relation& table,
                                                 const StoredDefinition& definition,
                                                 const DefinitionSite& site,
                                                 StatementContext& context) {
  // The lists that releases 0.4.0 and 0.5.0 stored lack the columns of OLD.
  if (site.kind == DefinitionSite::Kind::trigger) {
    if (const ResolvedPtr condition =
            load_definition(table, definition, site, context).expression) {
      return collect_references(*condition, table);
    }
  }
  return list_references(table, definition, site, context);
}

}  // namespace

void visit_dependencies(StatementContext& context, ReferenceVisitor visitor) {
  // A cascade drops columns before the definitions that may read them.
  visit_definition_owners(*context.catalog, [&](const auto& owner) {
    context.check_interrupts();
    visit_direct_references(owner, visitor);
  });
  visit_definition_owners(*context.catalog, [&](const auto& owner) {
    context.check_interrupts();
    visit_definitions(owner, [&](const StoredDefinition& definition, const DefinitionSite& site) {
      for (const ObjectReference& object :
           list_all_references(get_definition_table(owner), definition, site, context)) {
        visitor(site, object);
      }
    });
  });
}

DependencyGraph::DependencyGraph(const Catalog& catalog, StatementContext& context) {
  const ScopedAssignment selected_catalog(context.catalog, &catalog);
  visit_dependencies(context, [&](const DefinitionSite& site, const ObjectReference& object) {
    dependents_[object].push_back(site);
  });
}

std::span<const DefinitionSite> DependencyGraph::find_dependents(ObjectReference object) const {
  const auto entry = dependents_.find(object);
  return entry != dependents_.end() ? entry->second : std::span<const DefinitionSite>();
}

}  // namespace quorate::sql
