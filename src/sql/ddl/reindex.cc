#include <algorithm>

#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/index_text_rules.h"

namespace quorate::sql {
namespace {

// Rebuilds the index `index_oid`, or all of the table's if that is zero.
void rebuild_table_indexes(DdlContext& ddl, const Relation& table, Oid index_oid,
                           bool is_concurrent) {
  ddl.check_limits();
  if (table.partitioning) {
    for (const PartitionScheme::Partition& entry : table.partitioning->partitions) {
      const Relation& partition = ddl.catalog.get_relation(entry.oid);
      const auto index = std::ranges::find(partition.indexes, index_oid, &Index::parent_oid);
      if (index_oid == 0 || index != partition.indexes.end()) {
        rebuild_table_indexes(ddl, partition, index_oid != 0 ? index->oid : 0, is_concurrent);
      }
    }
    return;
  }
  ddl.get_client().require_unused_relation(table, "REINDEX");
  // The rewrite also reports a pending change.
  if (is_concurrent || !table.list_pending_oids().empty()) {
    return rewrite_rows_online(ddl, table);
  }
  // The clustered index holds the rows themselves.
  for (std::size_t position = 1; position < table.indexes.size(); ++position) {
    if (index_oid == 0 || table.indexes[position].oid == index_oid) {
      const Relation& emptied = ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
        edited.indexes[position].storage_id = ddl.editor.allocate_storage_id();
        assign_text_rules(edited, edited.indexes[position], ddl.context);
      });
      std::ignore = process_existing_rows(ddl.context, emptied, table.indexes[position].oid, {});
    }
  }
}

// REINDEX SCHEMA, DATABASE or SYSTEM. The system tables have no indexes.
std::vector<const Relation*> list_reindexed_tables(DdlContext& ddl,
                                                   const PgQuery__ReindexStmt& statement) {
  const Schema* schema = nullptr;
  if (statement.kind == PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_SCHEMA) {
    schema = &ddl.resolve_owned_schema(statement.name);
  } else {
    ddl.catalog.require_current_database(statement.name);
    require_ownership(ddl.catalog, ddl.context.role_oid, ddl.catalog.get_database().access,
                      "database", statement.name);
  }
  std::vector<const Relation*> tables = ddl.list_user_relations();
  std::erase_if(tables, [&](const Relation* table) {
    return table->kind != RelationKind::table || table->partitioning ||
           statement.kind == PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_SYSTEM ||
           (schema != nullptr && table->schema_oid != schema->oid) ||
           is_other_temporary_schema(ddl.catalog.get_schema(table->schema_oid).name,
                                     ddl.context.search_path);
  });
  return tables;
}

}  // namespace

void rebuild_indexes(DdlContext& ddl, const PgQuery__ReindexStmt& statement) {
  bool is_concurrent = false;
  for (const Node* node : QUORATE_NODES(statement, params)) {
    const std::string_view name = node->def_elem->defname;
    if (name == "concurrently") {
      is_concurrent = get_option_boolean(*node->def_elem);
    } else if (name == "tablespace") {
      require_default_storage(get_option_text(*node->def_elem), "", "");
    } else if (name != "verbose") {
      throw_sql_error(SqlState::syntax_error, "unrecognized REINDEX option \"{}\"", name);
    }
  }
  if ((is_concurrent || statement.relation == nullptr) && !ddl.allows_online_change) {
    throw SqlError(SqlState::active_sql_transaction,
                   "this form of REINDEX cannot run inside a transaction block");
  }
  if (statement.relation == nullptr) {
    for (const Relation* table : list_reindexed_tables(ddl, statement)) {
      rebuild_table_indexes(ddl, ddl.catalog.get_relation(table->oid), 0, is_concurrent);
    }
    return;
  }
  const QualifiedName name = get_name(*statement.relation);
  const bool names_index = statement.kind == PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_INDEX;
  const Oid oid = ddl.catalog.find_class_oid(name, ddl.context.search_path);
  const Relation* table = names_index && oid != 0
                              ? ddl.catalog.find_table_of_index(oid)
                              : &ddl.catalog.resolve_relation(name, ddl.context.search_path);
  if (table == nullptr || table->kind != RelationKind::table) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not {}", name.name,
                    names_index ? "an index" : "a table or materialized view");
  }
  ddl.require_owner(*table);
  rebuild_table_indexes(ddl, *table, names_index ? oid : 0, is_concurrent);
}

}  // namespace quorate::sql
