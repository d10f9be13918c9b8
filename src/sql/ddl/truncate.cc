#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/statements.h"
#include "sql/table/sequences.h"

namespace quorate::sql {

void truncate_tables(DdlContext& ddl, const PgQuery__TruncateStmt& statement) {
  std::vector<const Relation*> tables;
  const auto add_table = [&](const Relation& table) {
    require_relation_kind(table, RelationKind::table);
    require_privilege(ddl.catalog, ddl.context.role_oid, table, Privilege::truncate);
    if (std::ranges::count(tables, &table) == 0) {
      tables.push_back(&table);
    }
  };
  for (const Node* node : QUORATE_NODES(statement, relations)) {
    add_table(ddl.catalog.resolve_relation(get_name(*node->range_var), ddl.context.search_path));
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Relation& parent = *tables[index];
    for (const Oid child_oid : parent.referencing_table_oids) {
      const Relation& child = ddl.catalog.get_relation(child_oid);
      if (std::ranges::count(tables, &child) != 0) {
        continue;
      }
      if (!is_cascade(statement.behavior)) {
        throw SqlError(SqlState::feature_not_supported,
                       "cannot truncate a table referenced in a foreign key constraint")
            .with_detail(fmt::format(R"(Table "{}" references "{}".)", child.name, parent.name))
            .with_hint(
                fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                            child.name));
      }
      ddl.send_notice(fmt::format("truncate cascades to table \"{}\"", child.name));
      add_table(child);
    }
  }
  for (const Relation* table : tables) {
    SchemaSession::from_context(ddl.context).run_deferred_checks(table->oid);
  }
  for (const Relation* table : tables) {
    ddl.editor.edit_relation(table->oid, [&](Relation& edited) {
      for (Index& index : edited.indexes) {
        index.storage_id = ddl.editor.allocate_storage_id();
      }
    });
    if (statement.restart_seqs == 0) {
      continue;
    }
    for (const Relation* sequence : ddl.list_owned_sequences(table->oid)) {
      ddl.require_owner(*sequence);
      ddl.editor.edit_relation(sequence->oid, [](Relation& edited) {
        restart_sequence(*edited.sequence, edited.sequence->start);
      });
    }
  }
}

}  // namespace quorate::sql
