#include <algorithm>

#include "sql/ddl/alter_column.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/row_type_dependents.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/table/row_mirror.h"
#include "sql/types/row_conformer.h"

// Composite types, and the rules that they share with the row types of tables and views.

namespace quorate::sql {
namespace {

void append_attribute(DdlContext& ddl, Relation& type, const PgQuery__ColumnDef& definition) {
  append_column(type,
                {.name = definition.colname, .type = resolve_column_type(definition, ddl.context)});
}

void rebuild_index(DdlContext& ddl, Oid index_oid) {
  ddl.check_limits();
  const Relation& old_table = *ddl.catalog.find_table_of_index(index_oid);
  ddl.get_client().require_unused_relation(old_table, "REINDEX");
  const Relation& table = ddl.editor.edit_relation(old_table.oid, [&](Relation& edited) {
    std::ranges::find(edited.indexes, index_oid, &Index::oid)->storage_id =
        ddl.editor.allocate_storage_id();
  });
  std::ignore = process_existing_rows(ddl.context, table, index_oid, {});
}

}  // namespace

bool contains_type(const Catalog& catalog, Type type, Oid defining_oid) {
  std::vector<Type> parts = {type};
  std::set<Oid> visited_oids;
  while (!parts.empty()) {
    const Oid oid = get_defining_oid(parts.back().get_declared_oid());
    parts.pop_back();
    if (oid == defining_oid) {
      return true;
    }
    if (oid < first_user_oid || !visited_oids.insert(oid).second) {
      continue;
    }
    if (const Domain* domain = catalog.find_domain(oid)) {
      parts.push_back(domain->base_type);
    } else if (const Relation* relation = catalog.find_relation(oid)) {
      std::ranges::transform(relation->columns, std::back_inserter(parts), &Column::type);
    }
  }
  return false;
}

void create_composite_type(DdlContext& ddl, const PgQuery__CompositeTypeStmt& statement) {
  const QualifiedName name = get_name(*statement.typevar);
  require_unused_type_name(ddl, ddl.resolve_creation_schema(name.schema), name.name);
  Relation type = *ddl.make_relation(*statement.typevar, RelationKind::composite_type, false);
  type.access.grants.clear();
  for (const Node* node : QUORATE_NODES(statement, coldeflist)) {
    append_attribute(ddl, type, *node->column_def);
  }
  ddl.editor.put_descriptor(std::move(type));
}

void alter_composite_type(DdlContext& ddl, const PgQuery__AlterTableStmt& statement) {
  const Relation& named = *ddl.find_owned_relation(get_name(*statement.relation), false);
  require_relation_kind(named, RelationKind::composite_type);
  for (const auto& entry : order_commands(statement)) {
    ddl.check_limits();
    const PgQuery__AlterTableCmd& command = *entry.second;
    Relation type = ddl.catalog.get_relation(named.oid);
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn) {
      drop_named_column(ddl, type, command);
      continue;
    }
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn) {
      append_attribute(ddl, type, *command.def->column_def);
    } else {
      const ColumnIndex index = resolve_column(type, command.name);
      type.columns[index].type = resolve_column_type(*command.def->column_def, ddl.context);
      require_retypable_column(ddl, type, index, type.columns[index].type);
    }
    ddl.editor.put_descriptor(std::move(type));
  }
}

void check_row_type_changes(DdlContext& ddl) {
  std::set<Oid> index_oids;
  bool has_changed_shape = false;
  for (const Oid oid : ddl.editor.get_changed_oids()) {
    const Relation* before = ddl.editor.get_old_catalog().find_relation(oid);
    const Relation* after = ddl.catalog.find_relation(oid);
    if (before == nullptr || after == nullptr) {
      continue;
    }
    const bool starts_rewrite = after->column_rewrite && !before->column_rewrite;
    const RecordShape new_shape =
        starts_rewrite ? make_rewritten_table(*after).make_row_shape() : after->make_row_shape();
    if (!are_shapes_identical(*before->make_row_shape(), *new_shape)) {
      has_changed_shape = true;
      require_unstored_row_type(ddl.editor, *after);
      std::ranges::copy(list_row_type_indexes(ddl.editor, *after),
                        std::inserter(index_oids, index_oids.end()));
    }
  }
  if (has_changed_shape) {
    preserve_body_literals(ddl.editor);
  }
  for (const Oid index_oid : index_oids) {
    rebuild_index(ddl, index_oid);
  }
}

}  // namespace quorate::sql
