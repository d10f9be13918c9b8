#include "sql/ddl/schema_objects.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/analysis/type_names.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/catalog/version_requirements.h"
#include "sql/ddl/statements.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/name_mentions.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Without modes, the list may also be that of all the parameters of a procedure.
bool has_signature(const Routine& routine, const std::vector<Oid>& type_oids, bool has_modes) {
  return routine.list_input_type_oids() == type_oids ||
         (!has_modes && std::ranges::equal(routine.definition->parameter_types, type_oids, {},
                                           &Type::get_declared_oid));
}

}  // namespace

bool is_routine_type(PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE;
}

bool is_schema_object_type(PgQuery__ObjectType type) {
  return is_routine_type(type) || type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN;
}

const Routine* find_named_routine(DdlContext& ddl, PgQuery__ObjectType type,
                                  const PgQuery__ObjectWithArgs& signature, bool if_exists) {
  const QualifiedName name = get_name(QUORATE_NODES(signature, objname));
  const std::string kind_name = absl::AsciiStrToLower(get_object_type_name(type));
  Routine pattern;
  try {
    if (!name.schema.empty()) {
      require_privilege(ddl.catalog, ddl.context.role_oid,
                        ddl.catalog.resolve_schema(name.schema, ddl.context.search_path),
                        Privilege::usage);
    }
    for (const Node* argument : QUORATE_NODES(signature, objargs)) {
      pattern.parameters.push_back(
          {.type = resolve_parameter_type(*argument->type_name, ddl.context)});
    }
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::undefined_object &&
        error.sqlstate != SqlState::invalid_schema_name) {
      throw;
    }
    ddl.report_unless_skipped(if_exists, error.sqlstate, error.message);
    return nullptr;
  }
  const bool has_modes =
      std::ranges::any_of(QUORATE_NODES(signature, objfuncargs), [](const Node* argument) {
        return argument->function_parameter->mode !=
               PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_DEFAULT;
      });
  std::vector<const Routine*> routines = ddl.catalog.list_routines(name, ddl.context.search_path);
  std::erase_if(routines, [&](const Routine* routine) {
    return signature.args_unspecified != 0
               ? !has_kind(*routine, type)
               : !has_signature(*routine, pattern.list_input_type_oids(), has_modes);
  });
  if (routines.size() > 1) {
    throw_sql_error(SqlState::ambiguous_function, "{} name \"{}\" is not unique", kind_name,
                    name.to_string());
  }
  if (routines.empty()) {
    ddl.report_unless_skipped(
        if_exists, SqlState::undefined_function,
        fmt::format("{} {}{} does not exist", kind_name, name.to_string(),
                    pattern.format_input_types(ddl.context.evaluation->catalog)));
    return nullptr;
  }
  if (!has_kind(*routines[0], type)) {
    throw_sql_error(SqlState::wrong_object_type, "{} is not a {}", name.name, kind_name);
  }
  return routines[0];
}

const Routine* find_owned_routine(DdlContext& ddl, PgQuery__ObjectType type,
                                  const PgQuery__ObjectWithArgs& signature, bool if_exists) {
  const Routine* routine = find_named_routine(ddl, type, signature, if_exists);
  if (routine != nullptr) {
    require_ownership(ddl.catalog, ddl.context.role_oid, routine->access,
                      absl::AsciiStrToLower(get_object_type_name(type)), routine->name);
  }
  return routine;
}

std::optional<SchemaObject> find_owned_type(DdlContext& ddl, PgQuery__ObjectType type,
                                            NodeList name_parts, bool if_exists) {
  const QualifiedName name = get_name(name_parts);
  const std::optional<Type> found = ddl.catalog.find_type(name, ddl.context.search_path);
  if (!found) {
    ddl.report_unless_skipped(if_exists, SqlState::undefined_object,
                              fmt::format("type \"{}\" does not exist", name.to_string()));
    return std::nullopt;
  }
  const auto require_owner = [&](const auto& descriptor) -> SchemaObject {
    require_privilege(ddl.catalog, ddl.context.role_oid,
                      ddl.catalog.get_schema(descriptor.schema_oid), Privilege::usage);
    require_ownership(ddl.catalog, ddl.context.role_oid, descriptor.access, "type", name.name);
    return descriptor;
  };
  if (const Domain* domain = ddl.catalog.find_domain(found->domain_oid)) {
    return require_owner(*domain);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not a domain", name.name);
  }
  if (const EnumDescriptor* enumeration = ddl.catalog.find_enum(found->oid)) {
    return require_owner(*enumeration);
  }
  const Relation& relation = ddl.catalog.get_relation(found->oid);
  if (relation.kind != RelationKind::composite_type) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is the row type of a {}", name.name,
                    relation.get_kind_name());
  }
  return require_owner(relation);
}

std::optional<SchemaObject> find_owned_object(DdlContext& ddl, PgQuery__ObjectType type,
                                              const Node& object, bool if_exists) {
  if (is_routine_type(type)) {
    const Routine* routine = find_owned_routine(ddl, type, *object.object_with_args, if_exists);
    return routine != nullptr ? std::optional<SchemaObject>(*routine) : std::nullopt;
  }
  return find_owned_type(ddl, type,
                         object.node_case == PG_QUERY__NODE__NODE_TYPE_NAME
                             ? QUORATE_NODES(*object.type_name, names)
                             : get_list_items(object),
                         if_exists);
}

const Routine* find_same_signature(const DdlContext& ddl, const Routine& routine,
                                   const Schema& schema, std::string_view name) {
  for (const Routine* other : ddl.catalog.list_routines({schema.name, name}, {&schema.name, 1})) {
    if (other->list_input_type_oids() == routine.list_input_type_oids()) {
      return other;
    }
  }
  return nullptr;
}

void require_permanent_schemas(const Catalog& catalog, std::initializer_list<Oid> schema_oids) {
  for (const Oid oid : schema_oids) {
    if (is_temporary_schema(catalog, oid)) {
      throw_unsupported("moving objects into or out of a temporary schema");
    }
  }
}

namespace {

// `uses_name` receives each routine with a RETURN or BEGIN ATOMIC body and each of its objects.
void reject_rename(DdlContext& ddl, std::string_view name,
                   absl::FunctionRef<bool(const Routine&, const ObjectReference&)> uses_name) {
  visit_dependencies(ddl.context, [&](const DefinitionSite& site, const ObjectReference& object) {
    if (site.kind != DefinitionSite::Kind::routine &&
        site.kind != DefinitionSite::Kind::parameter_default) {
      return;
    }
    const Routine& routine = ddl.catalog.resolve_routine(site.relation_oid);
    if (routine.has_standard_body && uses_name(routine, object)) {
      throw SqlError(SqlState::feature_not_supported,
                     fmt::format("cannot rename or move \"{}\" because the body of {} names it",
                                 name, routine.describe_signature(ddl.context.evaluation->catalog)))
          .with_hint("Replace that body with a quoted one first, or drop the routine.");
    }
  });
}

}  // namespace

void require_renameable_object(DdlContext& ddl, Oid oid, std::string_view name) {
  reject_rename(ddl, name, [&](const Routine& routine, const ObjectReference& object) {
    const auto search_path = routine.settings.find("search_path");
    return (oid == 0 || object.oid == oid) && (mentions_name(routine.body, name) ||
                                               (oid == 0 && search_path != routine.settings.end() &&
                                                mentions_name(search_path->second, name)));
  });
}

void require_renameable_column(DdlContext& ddl, const Relation& relation, ColumnIndex column,
                               std::string_view new_name) {
  const std::string& name = relation.columns[column].name;
  reject_rename(ddl, name, [&](const Routine& routine, const ObjectReference& object) {
    return object == ObjectReference{relation.oid, column} &&
           (mentions_name(routine.body, name) || mentions_name(routine.body, new_name) ||
            std::ranges::count(list_tokens(routine.body), PG_QUERY__TOKEN__NATURAL) > 0);
  });
}

void relocate_object(DdlContext& ddl, SchemaObject object, std::string_view schema_name,
                     std::string_view name) {
  std::visit(
      [&]<typename Descriptor>(Descriptor& descriptor) {
        require_renameable_object(ddl, descriptor.oid, descriptor.name);
        const Schema& schema = schema_name.empty() ? ddl.catalog.get_schema(descriptor.schema_oid)
                                                   : ddl.resolve_creation_schema(schema_name);
        if (!schema_name.empty()) {
          require_permanent_schemas(ddl.catalog, {descriptor.schema_oid, schema.oid});
        }
        if (name.empty() && schema.oid == descriptor.schema_oid) {
          return;
        }
        descriptor.schema_oid = schema.oid;
        descriptor.name = name.empty() ? descriptor.name : std::string(name);
        if constexpr (!std::is_same_v<Descriptor, Routine>) {
          require_unused_type_name(ddl, schema, descriptor.name);
        } else if (find_same_signature(ddl, descriptor, schema, descriptor.name) != nullptr) {
          throw_sql_error(SqlState::duplicate_function, "{} already exists in schema \"{}\"",
                          descriptor.describe_signature(ddl.context.evaluation->catalog),
                          schema.name);
        }
        if constexpr (std::is_same_v<Descriptor, Routine>) {
          preserve_standard_body(ddl.editor, descriptor);
        }
        if constexpr (std::is_same_v<Descriptor, Relation>) {
          ddl.require_unused_class_name(schema.oid, descriptor.name);
        }
        ddl.editor.put_descriptor(std::move(descriptor));
      },
      object);
}

void require_cluster_version(const DdlContext& ddl, ClusterVersion min_version,
                             std::string_view feature) {
  require_cluster_version(ddl.context.transaction->get_cluster_version(), min_version, feature);
}

}  // namespace quorate::sql
