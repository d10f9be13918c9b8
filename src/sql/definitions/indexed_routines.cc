#include "sql/definitions/indexed_routines.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/name_mentions.h"
#include "sql/types/text.h"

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
    return std::ranges::any_of(graph.find_dependents({routine.oid}), &DefinitionSite::is_key);
  });
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends the callees.
  for (std::size_t index = 0; index < routines.size(); ++index) {
    const Routine& caller = *routines[index];
    const std::string lower_case_body = convert_to_lower_case(caller.body);
    add_routines([&](const Routine& routine) {
      // A search is much faster than a scan of the tokens. Quoting doubles each quote of a name.
      const std::string name_prefix =
          convert_to_lower_case(routine.name.substr(0, routine.name.find('"')));
      // The graph has the calls in the defaults of parameters.
      return (lower_case_body.find(name_prefix) != std::string::npos &&
              mentions_name(caller.body, routine.name)) ||
             std::ranges::count(graph.find_dependents({routine.oid}), caller.oid,
                                &DefinitionSite::relation_oid) > 0;
    });
  }
  return routines;
}

}  // namespace quorate::sql
