#include "sql/upgrade/definition_conversion.h"

#include <spdlog/spdlog.h>

#include "sql/ddl/catalog_editor.h"
#include "sql/definitions/stored_definition.h"

namespace quorate::sql {

ConversionProgress commit_conversion_step(StatementContext& context) {
  constexpr std::size_t max_relations_per_step = 100;
  std::vector<Oid> oids;
  bool has_pending_table = false;
  for (const auto& [oid, relation] : context.catalog->get_relations()) {
    if (oids.size() == max_relations_per_step || !has_text_definition(*relation)) {
      continue;
    }
    if (relation->list_pending_oids().empty()) {
      oids.push_back(oid);
    } else {
      has_pending_table = true;
    }
  }
  if (oids.empty()) {
    return has_pending_table ? ConversionProgress::waiting : ConversionProgress::complete;
  }

  CatalogEditor editor(context);
  std::vector<std::string> problems;
  for (const Oid oid : oids) {
    editor.edit_relation(oid, [&](Relation& relation) {
      edit_definitions(relation, [&](StoredDefinition& definition, const DefinitionSite& site) {
        if (!definition.is_text()) {
          return;
        }
        const LoadedDefinition loaded = load_definition(relation, definition, site, context);
        if (loaded.error) {
          problems.push_back(loaded.error->message);
        }
        replace_text_definition(relation, definition, loaded, context);
      });
    });
  }
  editor.finish();
  context.transaction->commit();
  for (const std::string& problem : problems) {
    spdlog::warn("a definition must be created again: error={:?}", problem);
  }
  return ConversionProgress::committed;
}

}  // namespace quorate::sql
