#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/utility.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// Both throw 0A000 for a name in another database.
[[nodiscard]] QualifiedName get_name(const PgQuery__RangeVar& range);
[[nodiscard]] QualifiedName get_name(NodeList name_parts);

// The argument of an option, whatever its literal type; empty if there is none.
[[nodiscard]] std::string get_option_text(const PgQuery__DefElem& option);
[[nodiscard]] std::int64_t get_option_integer(const PgQuery__DefElem& option,
                                              const StatementContext& context);
// An option without an argument is true.
[[nodiscard]] bool get_option_boolean(const PgQuery__DefElem& option);
void require_distinct_options(NodeList options);

[[nodiscard]] inline bool is_cascade(PgQuery__DropBehavior behavior) {
  return behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
}

// Throws 42703.
[[nodiscard]] ColumnIndex resolve_column(const Relation& relation, std::string_view name);
// Throws 42809, also for a materialized view.
void require_relation_kind(const Relation& relation, RelationKind kind);

// The state of one statement that changes the catalog. A descriptor that it returns stays valid,
// but not current, after an edit: functions that edit a table therefore pass its OID.
class DdlContext {
 public:
  DdlContext(StatementContext& statement_context, UtilityClient& client,
             std::string_view statement_source_text, bool is_only_statement);
  DdlContext(const DdlContext&) = delete;
  DdlContext& operator=(const DdlContext&) = delete;

  StatementContext& context;
  CatalogEditor editor;
  const Catalog& catalog;
  std::string_view source_text;
  // Whether a scan of existing rows may run after the commit.
  bool allows_online_change;
  // That of the statement's last drop, which partitions repeat.
  PgQuery__DropBehavior drop_behavior = PG_QUERY__DROP_BEHAVIOR__DROP_RESTRICT;
  // By name, the default with which the statement has added a column. It fills the existing rows of
  // partitions, whatever a later action sets.
  std::map<std::string, StoredDefinition> initial_defaults;

  [[nodiscard]] UtilityClient& get_client() { return client_; }
  // Call it for each object or action of a statement: every edit retains a descriptor.
  void check_limits();
  void send_notice(std::string message, SqlState sqlstate = SqlState::successful_completion);
  // Throws `sqlstate`, or only sends a notice if the statement has IF [NOT] EXISTS.
  void report_unless_skipped(bool is_skipped, SqlState sqlstate, std::string message);
  // Returns whether a relation or an index has the name. That is error 42P07 unless
  // `if_not_exists`.
  [[nodiscard]] bool skip_existing_class(Oid schema_oid, std::string_view name, bool if_not_exists);

  // The named schema, or the first of the search path. Requires the CREATE privilege.
  [[nodiscard]] const Schema& resolve_creation_schema(std::string_view schema_name);
  [[nodiscard]] const Schema& resolve_creation_schema(const PgQuery__RangeVar& range);
  // Starts a descriptor that the current role owns. Nullopt if the name is taken and
  // `if_not_exists` is set.
  [[nodiscard]] std::optional<Relation> make_relation(const PgQuery__RangeVar& range,
                                                      RelationKind kind, bool if_not_exists);
  void require_unused_class_name(Oid schema_oid, std::string_view name) const;

  // Null, after a notice, if there is no such relation and `if_exists` is set.
  [[nodiscard]] const Relation* find_owned_relation(QualifiedName name, bool if_exists);
  [[nodiscard]] const Relation& resolve_owned_table(const PgQuery__RangeVar& range);
  [[nodiscard]] const EnumDescriptor& resolve_owned_enum(NodeList name_parts) const;
  [[nodiscard]] const Schema& resolve_owned_schema(std::string_view name) const;
  void require_owner(const Relation& relation) const;
  // public_role_oid for PUBLIC, if `allows_public`.
  [[nodiscard]] Oid resolve_role(const PgQuery__RoleSpec& role, bool allows_public = false) const;

  // "<table>_<columns>_<suffix>", shortened to 63 bytes and numbered until no relation, index or
  // constraint in the schema has it.
  [[nodiscard]] std::string choose_name(const Relation& table,
                                        std::span<const std::string> column_names,
                                        std::string_view suffix) const;

  [[nodiscard]] std::vector<const Relation*> list_user_relations() const;
  // As of the start of the statement.
  [[nodiscard]] const DependencyGraph& get_dependency_graph();
  // Of one column, or of the whole table.
  [[nodiscard]] std::vector<const Relation*> list_owned_sequences(
      Oid table_oid, std::optional<ColumnIndex> column = std::nullopt) const;

 private:
  UtilityClient& client_;
};

}  // namespace quorate::sql
