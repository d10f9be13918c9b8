#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"

namespace quorate::sql {
namespace {

// Otherwise the new owner would get an object that it could not have created.
void require_owner_creation(const DdlContext& ddl, Oid owner_oid, Oid schema_oid) {
  if (!is_superuser(ddl.catalog, ddl.context.role_oid)) {
    require_privilege(ddl.catalog, owner_oid, ddl.catalog.get_schema(schema_oid),
                      Privilege::create);
  }
}

void comment_on_member(DdlContext& ddl, const PgQuery__CommentStmt& statement) {
  const NodeList name_parts = get_list_items(*statement.object);
  if (name_parts.size() < 2) {
    throw_sql_error(SqlState::syntax_error, "column name must be qualified");
  }
  const std::string_view name = get_string(*name_parts.back());
  const Relation& relation =
      *ddl.find_owned_relation(get_name(name_parts.first(name_parts.size() - 1)), false);
  ddl.editor.edit_relation(relation.oid, [&](Relation& edited) {
    if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
      edited.columns[resolve_column(relation, name)].comment = statement.comment;
      return;
    }
    const auto constraint = std::ranges::find(edited.constraints, name, &Constraint::name);
    if (constraint == edited.constraints.end()) {
      throw_sql_error(SqlState::undefined_object,
                      R"(constraint "{}" for table "{}" does not exist)", name, relation.name);
    }
    constraint->comment = statement.comment;
  });
}

void comment_on_index(DdlContext& ddl, const PgQuery__CommentStmt& statement) {
  const QualifiedName name = get_name(get_list_items(*statement.object));
  const Oid oid = ddl.catalog.find_class_oid(name, ddl.context.search_path);
  const Relation* table = ddl.catalog.find_table_of_index(oid);
  if (table == nullptr) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not an index",
                    ddl.catalog.resolve_relation(name, ddl.context.search_path).name);
  }
  ddl.require_owner(*table);
  ddl.editor.edit_relation(table->oid, [&](Relation& edited) {
    std::ranges::find(edited.indexes, oid, &Index::oid)->comment = statement.comment;
  });
}

}  // namespace

Oid resolve_new_owner(const DdlContext& ddl, const PgQuery__RoleSpec& role) {
  const Oid oid = ddl.resolve_role(role);
  if (!is_member_of_role(ddl.catalog, ddl.context.role_oid, oid)) {
    throw_sql_error(SqlState::insufficient_privilege, "must be member of role \"{}\"",
                    ddl.catalog.resolve_role(oid).name);
  }
  return oid;
}

void set_owner(AccessControl& access, Oid owner_oid) {
  access.owner = owner_oid;
  std::erase_if(access.grants, [&](const Grant& grant) { return grant.grantee == owner_oid; });
}

void require_schema_creation(const DdlContext& ddl, std::string_view name) {
  require_privilege(ddl.catalog, ddl.context.role_oid, ddl.catalog.get_database(),
                    Privilege::create);
  if (name.starts_with("pg_")) {
    throw SqlError(SqlState::reserved_name, fmt::format("unacceptable schema name \"{}\"", name))
        .with_detail("The prefix \"pg_\" is reserved for system schemas.");
  }
}

void create_schema(DdlContext& ddl, const PgQuery__CreateSchemaStmt& statement) {
  if (statement.n_schema_elts > 0) {
    throw_unsupported("CREATE SCHEMA with schema elements");
  }
  const Oid owner_oid = statement.authrole != nullptr ? resolve_new_owner(ddl, *statement.authrole)
                                                      : ddl.context.role_oid;
  const std::string name = *statement.schemaname != '\0' ? statement.schemaname
                                                         : ddl.catalog.resolve_role(owner_oid).name;
  require_schema_creation(ddl, name);
  if (ddl.catalog.find_schema(name) != nullptr) {
    ddl.report_unless_skipped(statement.if_not_exists != 0, SqlState::duplicate_schema,
                              fmt::format("schema \"{}\" already exists", name));
    return;
  }
  ddl.editor.put_descriptor(
      Schema{.oid = ddl.editor.allocate_oid(),
             .name = name,
             .access = make_default_access(ddl.catalog, owner_oid, 0, GrantTarget::schema),
             .database_oid = ddl.catalog.get_database().oid});
}

void set_unlogged(DdlContext& ddl, const Relation& table, bool is_unlogged) {
  if (is_temporary_schema(ddl.catalog, table.schema_oid)) {
    throw_sql_error(SqlState::invalid_table_definition,
                    "cannot change the persistence of temporary table \"{}\"", table.name);
  }
  if (table.is_unlogged == is_unlogged) {
    return;
  }
  std::vector<const Relation*> relations = ddl.list_owned_sequences(table.oid);
  relations.push_back(&table);
  for (const Relation* relation : relations) {
    ddl.editor.edit_relation(relation->oid,
                             [&](Relation& edited) { edited.is_unlogged = is_unlogged; });
  }
  for (const Relation* child : ddl.list_user_relations()) {
    for (const Constraint& constraint : child->constraints) {
      if (const Relation* parent = ddl.catalog.find_relation(constraint.referenced_table_oid)) {
        require_referable_persistence(ddl.catalog, *child, *parent);
      }
    }
  }
}

void change_relation_owner(DdlContext& ddl, const Relation& relation,
                           const PgQuery__RoleSpec& new_owner) {
  const Oid owner_oid = resolve_new_owner(ddl, new_owner);
  if (owner_oid == relation.access.owner) {
    return;
  }
  if (relation.sequence && relation.sequence->owning_table_oid != 0) {
    throw_sql_error(SqlState::feature_not_supported, "cannot change owner of sequence \"{}\"",
                    relation.name);
  }
  require_owner_creation(ddl, owner_oid, relation.schema_oid);
  std::vector<const Relation*> relations = ddl.list_owned_sequences(relation.oid);
  relations.push_back(&relation);
  for (const Relation* owned : relations) {
    ddl.editor.edit_relation(owned->oid, [&](Relation& edited) {
      set_owner(edited.access, owner_oid);
      edit_column_access(edited, [&](AccessControl& access) { set_owner(access, owner_oid); });
    });
  }
}

void change_object_owner(DdlContext& ddl, const PgQuery__AlterOwnerStmt& statement) {
  const auto store_with_new_owner = [&](auto descriptor) {
    set_owner(descriptor.access, resolve_new_owner(ddl, *statement.newowner));
    ddl.editor.put_descriptor(std::move(descriptor));
  };
  if (statement.object_type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
    store_with_new_owner(ddl.resolve_owned_schema(get_string(*statement.object)));
  } else if (statement.object_type == PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE) {
    change_database_owner(ddl, get_string(*statement.object), *statement.newowner);
  } else if (is_schema_object_type(statement.object_type)) {
    std::visit(
        [&](const auto& descriptor) {
          if (const Oid owner_oid = resolve_new_owner(ddl, *statement.newowner);
              owner_oid != descriptor.access.owner) {
            require_owner_creation(ddl, owner_oid, descriptor.schema_oid);
          }
          store_with_new_owner(descriptor);
        },
        *find_owned_object(ddl, statement.object_type, *statement.object));
  } else {
    throw_unsupported(fmt::format("ALTER {} OWNER", get_object_type_name(statement.object_type)));
  }
}

void set_comment(DdlContext& ddl, const PgQuery__CommentStmt& statement) {
  const auto store_with_comment = [&](auto descriptor) {
    descriptor.comment = statement.comment;
    ddl.editor.put_descriptor(std::move(descriptor));
  };
  switch (statement.objtype) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW:
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return store_with_comment(
          *ddl.find_owned_relation(get_name(get_list_items(*statement.object)), false));
    case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
      return comment_on_member(ddl, statement);
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return comment_on_index(ddl, statement);
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      return store_with_comment(ddl.resolve_owned_schema(get_string(*statement.object)));
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      return store_with_comment(resolve_owned_database(ddl, get_string(*statement.object)));
    case PG_QUERY__OBJECT_TYPE__OBJECT_POLICY:
      return comment_on_policy(ddl, statement);
    case PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER:
      return comment_on_trigger(ddl, statement);
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMCONSTRAINT:
      return comment_on_domain_constraint(ddl, statement);
    default:
      if (is_schema_object_type(statement.objtype)) {
        return std::visit(store_with_comment,
                          *find_owned_object(ddl, statement.objtype, *statement.object));
      }
      throw_unsupported("COMMENT ON " + get_object_type_name(statement.objtype));
  }
}

}  // namespace quorate::sql
