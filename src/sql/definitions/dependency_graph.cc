#include "sql/definitions/dependency_graph.h"

#include <algorithm>

#include "sql/catalog/domain.h"
#include "sql/catalog/routine.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

void visit_other_dependencies(
    StatementContext& context,
    absl::FunctionRef<void(const DefinitionSite&, const ObjectReference&)> visitor) {
  using Kind = DefinitionSite::Kind;
  const auto visit_type = [&](const DefinitionSite& site, Type type) {
    if (type.get_declared_oid() >= first_user_oid) {
      visitor(site, {get_defining_oid(type.get_declared_oid())});
    }
  };
  const auto visit_definition = [&](const DefinitionSite& site,
                                    const StoredDefinition& definition) {
    if (!definition.empty()) {
      for (const ObjectReference& object : list_references({}, definition, site, context)) {
        visitor(site, object);
      }
    }
  };
  for (const auto& [oid, relation] : context.catalog->get_relations()) {
    context.check_interrupts();
    for (Oid index = 0; const Column& column : relation->columns) {
      visit_type({oid, Kind::column_type, index++}, column.type);
    }
    for (const Policy& policy : relation->policies) {
      visit_definition({oid, Kind::policy, policy.oid}, policy.using_query);
      visit_definition({oid, Kind::policy, policy.oid}, policy.check_query);
    }
    for (const auto& [publication_oid, member] : relation->feed.members) {
      const DefinitionSite site{oid, Kind::publication, publication_oid};
      visit_definition(site, member.filter);
      for (const ColumnIndex column : member.columns) {
        visitor(site, {oid, column});
      }
    }
    for (const Trigger& trigger : relation->triggers) {
      const DefinitionSite site{oid, Kind::trigger, trigger.oid};
      visitor(site, {trigger.function_oid});
      visit_definition(site, trigger.condition);
      for (const ColumnIndex column : trigger.columns) {
        visitor(site, {oid, column});
      }
    }
  }
  for (const auto& [oid, routine] : context.catalog->get_routines()) {
    context.check_interrupts();
    const DefinitionSite site{oid, Kind::routine};
    visit_type(site, routine->result_type);
    if (const auto& aggregate = routine->aggregate) {
      visit_type(site, aggregate->state_type);
      for (const Oid function_oid :
           {aggregate->transition_oid, aggregate->final_oid, aggregate->combine_oid}) {
        if (function_oid >= first_user_oid) {
          visitor(site, {function_oid});
        }
      }
    }
    visit_definition(site, routine->body_references);
    for (const RoutineParameter& parameter : routine->parameters) {
      visit_type(site, parameter.type);
      visit_definition(site, parameter.default_expression);
    }
  }
  for (const auto& [oid, domain] : context.catalog->get_domains()) {
    visit_type({oid, Kind::domain}, domain->base_type);
    visit_definition({oid, Kind::domain}, domain->default_expression);
    for (const Constraint& constraint : domain->constraints) {
      visit_definition({oid, Kind::domain_constraint, constraint.oid}, constraint.check_expression);
    }
  }
}

DependencyGraph::DependencyGraph(const Catalog& catalog, StatementContext& context) {
  const ScopedAssignment selected_catalog(context.catalog, &catalog);
  visit_other_dependencies(context, [&](const DefinitionSite& site, const ObjectReference& object) {
    dependents_[object].push_back(site);
  });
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
