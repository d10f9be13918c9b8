#include "sql/analysis/type_names.h"

#include "sql/catalog/database_locale.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/version_requirements.h"
#include "sql/parser/nodes.h"
#include "sql/types/collation.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

std::optional<Type> find_named_type(QualifiedName name, const StatementContext& context) {
  if (name.schema.empty()) {
    if (const auto type = context.catalog->find_type(name, list_schemas_before_builtins(context))) {
      return type;
    }
  }
  // An extension's type belongs to any schema that has no type of that name.
  const bool is_extension_type = name.name == citext_extension.name && !name.schema.empty() &&
                                 !context.catalog->find_type(name, context.search_path);
  if (name.schema.empty() || name.schema == "pg_catalog" || is_extension_type) {
    if (const std::optional<Type> type = find_builtin_type(name.name)) {
      // Its values ignore the case of ASCII letters only.
      if (get_scalar_type(*type).is(types::citext) &&
          get_database_locale(context.catalog).default_collation) {
        throw_unsupported("citext in a database whose collation is not \"C\"");
      }
      return type;
    }
  }
  if (const std::optional<Type> type = context.catalog->find_type(name, context.search_path)) {
    return type;
  }
  if (name.name.starts_with('_')) {
    if (const std::optional<Type> element_type =
            context.catalog->find_type({name.schema, name.name.substr(1)}, context.search_path)) {
      return get_array_type(*element_type);
    }
  }
  return std::nullopt;
}

}  // namespace

SearchPath list_schemas_before_builtins(const StatementContext& context) {
  const auto builtins = std::ranges::find(context.search_path, "pg_catalog");
  return builtins != context.search_path.end() ? SearchPath(context.search_path.begin(), builtins)
                                               : SearchPath();
}

Type resolve_relation_type(std::span<const std::string> relation_name, std::string_view column_name,
                           const StatementContext& context) {
  const Relation& relation = context.catalog->resolve_relation(
      {relation_name.size() > 1 ? relation_name[relation_name.size() - 2] : std::string_view(),
       relation_name.back()},
      context.search_path);
  if (relation_name.size() > 1) {
    require_privilege(*context.catalog, context.role_oid,
                      context.catalog->get_schema(relation.schema_oid), Privilege::usage);
  }
  if (column_name.empty()) {
    return relation.get_row_type();
  }
  const std::optional<ColumnIndex> column = relation.find_column(column_name);
  if (!column) {
    throw_sql_error(SqlState::undefined_column, R"(column "{}" of relation "{}" does not exist)",
                    column_name, relation.name);
  }
  return relation.columns[*column].type;
}

Type resolve_parameter_type(const PgQuery__TypeName& type_name, const StatementContext& context) {
  Type type;
  if (type_name.pct_type != 0) {
    const std::vector<std::string> names = get_strings(QUORATE_NODES(type_name, names));
    type = resolve_relation_type(std::span(names).first(names.size() - 1), names.back(), context);
  } else {
    PgQuery__TypeName element = type_name;
    element.setof = 0;
    require_type_usage(element, context);
    type = resolve_type_name(element, context);
  }
  return type.domain_oid != 0 ? type : type.drop_typmod();
}

Type resolve_type_name(const PgQuery__TypeName& type_name, const StatementContext& context) {
  if (type_name.setof != 0 || type_name.pct_type != 0) {
    throw_unsupported("SETOF or %TYPE in a type name");
  }
  const NodeList parts = QUORATE_NODES(type_name, names);
  const QualifiedName name{parts.size() > 1 ? get_string(*parts[parts.size() - 2]) : "",
                           get_string(*parts.back())};
  std::optional<Type> type = find_named_type(name, context);
  if (!type) {
    if (!name.schema.empty()) {
      std::ignore = context.catalog->resolve_schema(name.schema, context.search_path);
    }
    if (context.catalog->find_relation(name, context.search_path) != nullptr) {
      throw_unsupported(fmt::format("using the row type of \"{}\"", name.name));
    }
    throw_sql_error(SqlState::undefined_object, "type \"{}{}\" does not exist", name.to_string(),
                    type_name.n_array_bounds > 0 ? "[]" : "");
  }
  std::vector<std::int32_t> modifiers;
  for (const Node* node : QUORATE_NODES(type_name, typmods)) {
    if (node->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        node->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw SqlError(SqlState::syntax_error,
                     "type modifiers must be simple constants or identifiers");
    }
    modifiers.push_back(node->a_const->ival->ival);
  }
  if (type->domain_oid == 0) {
    type = apply_type_modifiers(*type, modifiers);
  } else if (!modifiers.empty()) {
    throw_sql_error(SqlState::syntax_error, "type modifier is not allowed for type \"{}\"",
                    name.name);
  }
  return type_name.n_array_bounds > 0 ? get_array_type(*type) : *type;
}

std::optional<Oid> require_type_usage(const PgQuery__TypeName& type_name,
                                      const StatementContext& context) {
  const NodeList parts = QUORATE_NODES(type_name, names);
  const std::string_view schema_name = parts.size() > 1 ? get_string(*parts[parts.size() - 2]) : "";
  // The grammar qualifies many built-in types.
  if (schema_name.empty() || schema_name == "pg_catalog") {
    return std::nullopt;
  }
  const Schema& schema = context.catalog->resolve_schema(schema_name, context.search_path);
  require_privilege(*context.catalog, context.role_oid, schema, Privilege::usage);
  return schema.oid;
}

bool is_object_name_type(Type type) {
  const TypeDescriptor& descriptor = get_descriptor(get_scalar_type(type));
  return descriptor.is_object_identifier && descriptor.depends_on_catalog;
}

Type apply_collation(NodeList qualified_name, Type type, const StatementContext& context) {
  if (qualified_name.empty()) {
    return type;
  }
  if (!type.is(types::unknown) && !is_collatable_type(type)) {
    throw_sql_error(SqlState::datatype_mismatch, "collations are not supported by type {}",
                    format_type(type.drop_typmod(), context.evaluation->catalog));
  }
  const std::string_view name = get_string(*qualified_name.back());
  const bool is_in_catalog = qualified_name.size() == 1 ||
                             get_string(*qualified_name[qualified_name.size() - 2]) == "pg_catalog";
  if (!is_in_catalog || find_collation(name) == nullptr) {
    const bool is_system_locale = is_in_catalog && name.find('_') == 2;
    throw SqlError(is_system_locale ? SqlState::feature_not_supported : SqlState::undefined_object,
                   fmt::format(R"(collation "{}" for encoding "UTF8" {})", name,
                               is_system_locale ? "is not supported" : "does not exist"))
        .with_hint(R"(Use "C.utf8", or an ICU collation such as "de-DE-x-icu".)");
  }
  const CollationId collation = CollationId::from_name(name);
  const ClusterVersion version = context.transaction != nullptr
                                     ? context.transaction->get_cluster_version()
                                     : latest_cluster_version;
  if (version >= collation_cluster_version) {
    type.collation = collation;
  } else if (collation.has_unicode_rules()) {
    require_cluster_version(version, collation_cluster_version,
                            fmt::format("collation \"{}\"", name));
  }
  return type;
}

Type apply_collation(const PgQuery__CollateClause* clause, Type type,
                     const StatementContext& context) {
  return clause != nullptr ? apply_collation(QUORATE_NODES(*clause, collname), type, context)
                           : type;
}

}  // namespace quorate::sql
