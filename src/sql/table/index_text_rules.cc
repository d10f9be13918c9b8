#include "sql/table/index_text_rules.h"

#include "sql/catalog/database_locale.h"
#include "sql/table/index_entry.h"

namespace quorate::sql {

void assign_text_rules(const Relation& table, Index& index, StatementContext& context) {
  if (context.transaction->get_cluster_version() < ClusterVersion::v6) {
    return;
  }
  // Rows must stay reachable under any version of ICU.
  const Constraint* primary_key = table.find_primary_key();
  const bool may_hold_rows = index.oid == table.get_clustered_index().oid ||
                             (primary_key != nullptr && primary_key->index_oid == index.oid);
  bool uses_libraries =
      index.has_expressions() && IndexEntryEncoder(table, index, context).calls_text_libraries();
  for (IndexKey& key : index.keys) {
    key.order.collation =
        may_hold_rows || !index.token_method.empty() || key.operator_class.ends_with("_pattern_ops")
            ? CollationId()
            : get_key_collation(key.type, table, context);
    uses_libraries |= key.order.collation.has_linguistic_order();
    uses_libraries |= key.operator_class.ends_with("_trgm_ops") &&
                      get_database_locale(context.catalog, &table).character_rules;
  }
  index.text_library_version = uses_libraries ? get_text_library_version() : "";
}

CollationId get_key_collation(Type type, const Relation& table, const StatementContext& context) {
  CollationId collation = get_implicit_collation(type);
  if (!collation && is_collatable_type(type)) {
    collation = get_database_locale(context.catalog, &table).default_collation;
  }
  return collation.has_linguistic_order() ? collation : CollationId();
}

SqlError make_foreign_text_rules_error(const Index& index) {
  return SqlError(SqlState::object_not_in_prerequisite_state,
                  fmt::format("index \"{}\" was built with {}, but this node has {}", index.name,
                              index.text_library_version, get_text_library_version()))
      .with_hint("Write through a node with the index's versions, or run REINDEX on this node.");
}

}  // namespace quorate::sql
