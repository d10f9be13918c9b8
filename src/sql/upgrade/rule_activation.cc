#include "sql/upgrade/rule_activation.h"

#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/context/identity_scope.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/indexed_routines.h"
#include "sql/definitions/name_mentions.h"
#include "sql/definitions/stored_definition.h"
#include "sql/upgrade/bindable_indexes.h"

namespace quorate::sql {
namespace {

// Whether `routine` has one of the forms whose result release 0.4.0 computed differently.
bool may_change_result(const Routine& routine) {
  const auto mentions_keyword = [&](std::string_view keyword) {
    return mentions_name(routine.body, keyword);
  };
  const auto search_path = routine.settings.find("search_path");
  return routine.has_standard_body || mentions_keyword("distinct") || mentions_keyword("array") ||
         mentions_keyword("execute") || mentions_keyword("citext") ||
         (mentions_keyword("declare") &&
          (routine.is_security_definer || !routine.settings.empty())) ||
         (search_path != routine.settings.end() &&
          search_path->second.find("pg_catalog", 1) != std::string::npos) ||
         std::ranges::any_of(routine.parameters, is_polymorphic_type, &RoutineParameter::type);
}

// list_indexed_routines() does not follow a call through a view or a domain.
bool may_change_entries(const Catalog& catalog, StatementContext& context) {
  using Kind = DefinitionSite::Kind;
  const DependencyGraph graph(catalog, context);
  std::vector<const Routine*> routines;
  bool has_indirect_call = false;
  for (const auto& [oid, routine] : catalog.get_routines()) {
    routines.push_back(routine.get());
    for (const DefinitionSite& site : graph.find_dependents({oid})) {
      has_indirect_call |= site.kind == Kind::view || site.kind == Kind::domain ||
                           site.kind == Kind::domain_constraint;
    }
  }
  return std::ranges::any_of(has_indirect_call ? routines : list_indexed_routines(catalog, context),
                             [](const Routine* routine) { return may_change_result(*routine); });
}

// Release 0.3 rounded the argument of pg_size_pretty(numeric), and release 0.4 converted its text
// to a call that does not.
bool calls_size_formatter(StatementContext& context, const Relation& table, const Index& index) {
  const auto is_size_call = [](const ResolvedExpression& node, std::size_t /*depth*/) {
    return node.call != nullptr && node.get_overload().name == "pg_size_pretty" &&
           node.get_overload().parameter_types == std::vector{types::numeric};
  };
  const auto has_size_call = [&](const StoredDefinition& definition) {
    return !definition.empty() &&
           contains_node(*load_expression(definition, table, std::nullopt, context), is_size_call);
  };
  return has_size_call(index.predicate) ||
         std::ranges::any_of(index.keys, has_size_call, &IndexKey::expression);
}

ConversionProgress activate_rules(StatementContext& context) {
  const Catalog old_catalog(*context.catalog, nullptr);
  std::vector<Oid> index_oids;
  std::vector<Oid> outdated_index_oids;
  for (const auto& [oid, table] : old_catalog.get_relations()) {
    if (std::ranges::none_of(table->indexes, &Index::has_expressions)) {
      continue;
    }
    const IdentityScope owner(context, {.role_oid = table->access.owner});
    for (const IndexEntryEncoder& encoder : bind_valid_indexes(context, *table)) {
      if (calls_size_formatter(context, *table, encoder.get_index())) {
        outdated_index_oids.push_back(encoder.get_index().oid);
      } else if (!encoder.calls_routine()) {
        continue;
      }
      if (!table->list_pending_oids().empty()) {
        return cancel_online_change(context, *table);
      }
      index_oids.push_back(encoder.get_index().oid);
    }
  }
  // Otherwise the entries are as good as before, and stay in use during their verification.
  const bool are_entries_outdated = !index_oids.empty() && may_change_entries(old_catalog, context);
  CatalogEditor editor(context);
  for (const Oid index_oid : index_oids) {
    const Relation& table = *old_catalog.find_table_of_index(index_oid);
    // Writers that have computed entries under the earlier rules conflict with the descriptor.
    editor.put_descriptor(table);
    context.transaction->put(make_unverified_index_key(table.find_index(index_oid)->storage_id),
                             {});
  }
  editor.set_version_5_rules(are_entries_outdated ? std::move(index_oids)
                                                  : std::move(outdated_index_oids));
  editor.finish();
  context.transaction->commit();
  return ConversionProgress::committed;
}

// An index with duplicates lacks the entries of some rows.
bool has_unverified_entries(StatementContext& context, Oid index_oid) {
  const Relation* table = context.catalog->find_table_of_index(index_oid);
  if (table == nullptr) {
    return false;
  }
  const StorageId storage_id = table->find_index(index_oid)->storage_id;
  return context.transaction->contains(make_unverified_index_key(storage_id)) ||
         context.transaction->scan_prefix(make_duplicate_row_prefix(storage_id)).next();
}

}  // namespace

ConversionProgress commit_activation_step(StatementContext& context) {
  if (!context.catalog->get_header().has_version_5_rules) {
    return activate_rules(context);
  }
  std::vector<Oid> index_oids = context.catalog->get_header().unverified_index_oids;
  if (std::erase_if(index_oids, [&](Oid oid) { return !has_unverified_entries(context, oid); }) ==
      0) {
    return index_oids.empty() && !context.transaction->scan_prefix(unverified_index_prefix).next()
               ? ConversionProgress::complete
               : ConversionProgress::waiting;
  }
  CatalogEditor editor(context);
  editor.set_version_5_rules(std::move(index_oids));
  editor.finish();
  context.transaction->commit();
  return ConversionProgress::committed;
}

}  // namespace quorate::sql
