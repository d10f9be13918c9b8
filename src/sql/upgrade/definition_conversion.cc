#include "sql/upgrade/definition_conversion.h"

#include <spdlog/spdlog.h>

#include "sql/catalog/schema_session.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/definitions/stored_definition.h"
#include "sql/schema_change/online_change.h"
#include "sql/schema_change/provisional_index.h"

namespace quorate::sql {

ConversionProgress cancel_online_change(StatementContext& context, const Relation& table) {
  // The removal replaces context.catalog, which owns `table`.
  const Oid table_oid = table.oid;
  const Oid pending_oid = table.list_pending_oids().front();
  if (table.has_provisional_index(pending_oid)) {
    drop_abandoned_index(SchemaSession::from_context(context).get_service(), table_oid,
                         pending_oid);
    return ConversionProgress::waiting;
  }
  spdlog::warn("cancelling an online schema change for the upgrade: table={:?} oid={}", table.name,
               pending_oid);
  remove_online_change(context, table_oid, pending_oid);
  return ConversionProgress::committed;
}

ConversionProgress commit_conversion_step(StatementContext& context) {
  constexpr std::size_t max_relations_per_step = 100;
  std::vector<Oid> oids;
  for (const auto& [oid, relation] : context.catalog->get_relations()) {
    if (oids.size() == max_relations_per_step || !has_text_definition(*relation)) {
      continue;
    }
    if (!relation->list_pending_oids().empty()) {
      return cancel_online_change(context, *relation);
    }
    oids.push_back(oid);
  }
  if (oids.empty()) {
    return ConversionProgress::complete;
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
