#include "sql/definitions/indexed_routines.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/name_mentions.h"

namespace quorate::sql {

std::vector<const Routine*> list_indexed_routines(const Catalog& catalog,
                                                  StatementContext& context) {
  const DependencyGraph graph(catalog, context);
  std::vector<const Routine*> routines;
  const auto add_routines = [&](const auto& is_selected) {
    for (const auto& [oid, routine] : catalog.get_routines()) {
      context.check_interrupts();
      if (std::ranges::count(routines, routine.get()) == 0 && is_selected(*routine)) {
        routines.push_back(routine.get());
      }
    }
  };
  add_routines([&](const Routine& routine) {
    return graph.has_dependent({routine.oid}, DefinitionSite::Kind::index);
  });
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends the callees.
  for (std::size_t index = 0; index < routines.size(); ++index) {
    const Routine& caller = *routines[index];
    add_routines([&](const Routine& routine) {
      // The graph has the calls in the defaults of parameters.
      return mentions_name(caller.body, routine.name) ||
             std::ranges::count(graph.find_dependents({routine.oid}), caller.oid,
                                &DefinitionSite::relation_oid) > 0;
    });
  }
  return routines;
}

}  // namespace quorate::sql
