#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/ddl/ddl_context.h"
#include "sql/definitions/definition_site.h"

namespace quorate::sql {

// Neither handles dependent objects. erase_index() also erases the index's constraint.
void erase_index(Relation& table, Oid index_oid);
void erase_constraint(CatalogEditor& editor, Oid table_oid, Oid constraint_oid);

// Drops objects with what belongs to them. An object that merely depends on one is dropped too
// under CASCADE, and otherwise causes 2BP01. The caller checks ownership.
class ObjectDropper {
 public:
  ObjectDropper(DdlContext& ddl, PgQuery__DropBehavior behavior)
      : ddl_(ddl), is_cascade_(is_cascade(behavior)) {
    ddl.drop_behavior = behavior;
  }

  // The relations may depend on each other.
  void drop_relations(const std::set<Oid>& relation_oids);
  void drop_constraint(Oid table_oid, Oid constraint_oid);
  void drop_column(Oid table_oid, ColumnIndex column);
  // These leave the dependent views and expressions to a later call of drop_relations().
  void drop_index(Oid table_oid, Oid index_oid);
  // An enum, a domain or a routine. Does nothing if it has been dropped.
  void drop_type_or_routine(Oid oid);
  void drop_schema(const Schema& schema);

 private:
  [[nodiscard]] const std::vector<Oid>& get_owned_sequence_oids(Oid table_oid);
  void drop_relation(Oid relation_oid);
  void remove_relation(Oid relation_oid);
  void remove_constraint(Oid table_oid, Oid constraint_oid);
  void remove_column(Oid table_oid, ColumnIndex column);
  // Drops the views and expressions that require an object of dropped_descriptions_.
  void drop_dependent_definitions();
  [[nodiscard]] bool keeps_former_domain(const DefinitionSite& site, Oid oid);
  void rewrite_tables_without_key();
  // `description` is that of the dropped object which the default or generation needs.
  void drop_default(const Relation& relation, ColumnIndex column, std::string_view description);
  void drop_definition(const DefinitionSite& site, std::string_view description);
  // For a site outside relations.
  void drop_dependent_object(const DefinitionSite& site, std::string_view description);
  // Empty if there is no such enum, domain or routine.
  [[nodiscard]] std::string describe_type_or_routine(Oid oid) const;
  // Of one index, or of the whole table if `index_oid` is 0.
  void drop_incoming_foreign_keys(Oid table_oid, Oid index_oid, std::string_view description);
  void require_cascade(std::string_view dropped, std::string_view dependent);

  DdlContext& ddl_;
  bool is_cascade_;
  // The relations that the statement names or is in the middle of dropping.
  std::set<Oid> target_oids_;
  std::map<Oid, std::string> dropped_descriptions_;
  // Each as it was before its clustered primary key was dropped.
  std::vector<const Relation*> tables_without_key_;
  // By relation, as of the first one that was dropped.
  std::optional<std::map<Oid, std::vector<Oid>>> owned_sequence_oids_;
};

}  // namespace quorate::sql
