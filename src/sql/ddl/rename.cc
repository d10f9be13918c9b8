#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"

namespace quorate::sql {
namespace {

void relocate_relation(DdlContext& ddl, const Relation& relation, const Schema& schema,
                       const std::string& name) {
  ddl.require_unused_class_name(schema.oid, name);
  if (!relation.sequence) {
    require_unused_type_name(ddl, schema, name);
  }
  require_renameable_object(ddl, relation.oid, relation.name);
  ddl.editor.edit_relation(relation.oid, [&](Relation& edited) {
    edited.schema_oid = schema.oid;
    edited.name = name;
  });
}

void rename_index(DdlContext& ddl, const Relation& table, Oid index_oid, const std::string& name) {
  ddl.require_unused_class_name(table.schema_oid, name);
  require_renameable_object(ddl, index_oid, table.find_index(index_oid)->name);
  if (table.find_constraint_of_index(index_oid) != nullptr) {
    require_unused_constraint_name(table, name);
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    std::ranges::find(edited.indexes, index_oid, &Index::oid)->name = name;
    for (Constraint& constraint : edited.constraints) {
      if (constraint.has_own_index() && constraint.index_oid == index_oid) {
        constraint.name = name;
      }
    }
  });
}

void rename_constraint(DdlContext& ddl, const Relation& table, std::string_view old_name,
                       const std::string& name) {
  const Constraint* constraint = table.find_constraint(old_name);
  if (constraint == nullptr) {
    throw_sql_error(SqlState::undefined_object, R"(constraint "{}" for table "{}" does not exist)",
                    old_name, table.name);
  }
  if (constraint->has_own_index()) {
    rename_index(ddl, table, constraint->index_oid, name);
    return;
  }
  require_unused_constraint_name(table, name);
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    std::ranges::find(edited.constraints, constraint->oid, &Constraint::oid)->name = name;
  });
}

void rename_schema(DdlContext& ddl, std::string_view old_name, const std::string& name) {
  Schema schema = ddl.resolve_owned_schema(old_name);
  require_schema_creation(ddl, name);
  if (ddl.catalog.find_schema(name) != nullptr) {
    throw_sql_error(SqlState::duplicate_schema, "schema \"{}\" already exists", name);
  }
  require_renameable_object(ddl, 0, old_name);
  require_permanent_schemas(ddl.catalog, {schema.oid});
  schema.name = name;
  ddl.editor.put_descriptor(std::move(schema));
}

bool is_relation_type(PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX;
}

// ALTER TABLE and ALTER INDEX accept a relation of any kind.
void require_named_kind(const Relation& relation, PgQuery__ObjectType type) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW) {
    require_relation_kind(relation, RelationKind::view);
  } else if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
    require_relation_kind(relation, RelationKind::sequence);
  } else if (type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW && !relation.is_materialized_view()) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not a materialized view",
                    relation.name);
  }
}

}  // namespace

void rename_column(DdlContext& ddl, const Relation& relation, std::string_view old_name,
                   const std::string& name) {
  if (relation.sequence) {
    require_relation_kind(relation, RelationKind::table);
  }
  const ColumnIndex column = resolve_column(relation, old_name);
  if (relation.find_column(name)) {
    throw_sql_error(SqlState::duplicate_column, R"(column "{}" of relation "{}" already exists)",
                    name, relation.name);
  }
  reject_system_column_name(relation, name);
  require_renameable_column(ddl, relation, column, name);
  ddl.editor.edit_relation(relation.oid, [&](Relation& edited) {
    edited.columns[column].name = name;
    for (Index& index : edited.indexes) {
      for (IndexKey& key : index.keys) {
        if (key.column == column && key.name.empty()) {
          key.name = old_name;
        }
      }
    }
    if (edited.expiry && edited.expiry->column == column) {
      edited.options["ttl_column"] = name;
    }
  });
}

void rename_object(DdlContext& ddl, const PgQuery__RenameStmt& statement) {
  const PgQuery__ObjectType type = statement.rename_type;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_ROLE) {
    return rename_role(ddl, statement.subname, statement.newname);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE) {
    return rename_database(ddl, statement.subname, statement.newname);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
    return rename_schema(ddl, statement.subname, statement.newname);
  }
  if (is_schema_object_type(type)) {
    return relocate_object(ddl, *find_owned_object(ddl, type, *statement.object), {},
                           statement.newname);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY) {
    return rename_policy(ddl, statement);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER) {
    return rename_trigger(ddl, statement);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMCONSTRAINT) {
    return rename_domain_constraint(ddl, statement);
  }
  const bool is_column = type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN ||
                         type == PG_QUERY__OBJECT_TYPE__OBJECT_ATTRIBUTE;
  if (!is_relation_type(type) && !is_column &&
      type != PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT) {
    throw_unsupported(fmt::format("ALTER {} RENAME", get_object_type_name(type)));
  }
  const QualifiedName name = get_name(*statement.relation);
  const Oid class_oid = ddl.catalog.find_class_oid(name, ddl.context.search_path);
  if (const Relation* table = ddl.catalog.find_table_of_index(class_oid);
      table != nullptr && is_relation_type(type)) {
    ddl.require_owner(*table);
    require_named_kind({.name = std::string(name.name)}, type);
    return rename_index(ddl, *table, class_oid, statement.newname);
  }
  const Relation* relation = ddl.find_owned_relation(name, statement.missing_ok != 0);
  if (relation == nullptr) {
    return;
  }
  if (is_column) {
    rename_column(ddl, *relation, statement.subname, statement.newname);
  } else if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT) {
    rename_constraint(ddl, *relation, statement.subname, statement.newname);
  } else {
    require_named_kind(*relation, type);
    relocate_relation(
        ddl, *relation,
        ddl.resolve_creation_schema(ddl.catalog.get_schema(relation->schema_oid).name),
        statement.newname);
  }
}

void move_object(DdlContext& ddl, const PgQuery__AlterObjectSchemaStmt& statement) {
  if (is_schema_object_type(statement.object_type)) {
    return relocate_object(ddl, *find_owned_object(ddl, statement.object_type, *statement.object),
                           statement.newschema, {});
  }
  if (!is_relation_type(statement.object_type)) {
    throw_unsupported(
        fmt::format("ALTER {} SET SCHEMA", get_object_type_name(statement.object_type)));
  }
  const Relation* relation =
      ddl.find_owned_relation(get_name(*statement.relation), statement.missing_ok != 0);
  if (relation == nullptr) {
    return;
  }
  require_named_kind(*relation, statement.object_type);
  const Schema& schema = ddl.resolve_creation_schema(statement.newschema);
  require_permanent_schemas(ddl.catalog, {relation->schema_oid, schema.oid});
  if (relation->sequence && relation->sequence->owning_table_oid != 0) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot move an owned sequence into another schema");
  }
  if (schema.oid == relation->schema_oid) {
    return;
  }
  for (const Index& index : relation->indexes) {
    ddl.require_unused_class_name(schema.oid, index.name);
  }
  relocate_relation(ddl, *relation, schema, relation->name);
  for (const Relation* sequence : ddl.list_owned_sequences(relation->oid)) {
    relocate_relation(ddl, *sequence, schema, sequence->name);
  }
}

}  // namespace quorate::sql
