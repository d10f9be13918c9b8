#include "sql/analysis/bound_names.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Zero if `oid` is no relation, type or routine.
Oid find_schema_oid(const Catalog& catalog, Oid oid) {
  if (const Relation* relation = catalog.find_relation(oid)) {
    return relation->schema_oid;
  }
  if (const Routine* routine = catalog.find_routine(oid)) {
    return routine->schema_oid;
  }
  const std::optional<CatalogName> type_name = catalog.find_type_name(oid);
  return type_name ? type_name->schema_oid : 0;
}

std::vector<std::string> prefer_bound_schemas(const StatementContext& context,
                                              const BoundNames* bound_names,
                                              std::string_view name) {
  if (bound_names == nullptr) {
    return {};
  }
  std::vector<std::string> schema_names;
  std::ranges::copy_if(
      context.search_path, std::back_inserter(schema_names), [&](const std::string& schema_name) {
        const std::optional<Type> type = context.catalog->find_type({schema_name, name}, {});
        return bound_names->oids.contains(
                   context.catalog->find_class_oid({schema_name, name}, {})) ||
               (type && bound_names->oids.contains(type->get_declared_oid()));
      });
  schema_names.insert(schema_names.end(), context.search_path.begin(), context.search_path.end());
  return schema_names;
}

}  // namespace

bool BoundNames::contains_column(ColumnOrigin column) const {
  return !columns || column.relation_oid < first_user_oid ||
         columns->contains({column.relation_oid, column.column_index});
}

std::vector<std::string> BoundNames::expand_search_path(const Catalog& catalog) const {
  std::set<std::string> temporary_names;
  std::set<std::string> role_names;
  for (const Oid oid : oids) {
    if (const Schema* schema = catalog.find_schema(find_schema_oid(catalog, oid))) {
      if (is_temporary_schema_name(schema->name)) {
        temporary_names.insert(schema->name);
      } else if (std::ranges::count(search_path, "$user") > 0 &&
                 catalog.find_role(schema->name) != nullptr) {
        role_names.insert(schema->name);
      }
    }
  }
  std::vector<std::string> schema_names;
  if (std::ranges::count(search_path, temporary_schema_alias) == 0) {
    schema_names.assign(temporary_names.begin(), temporary_names.end());
  }
  for (const std::string& entry : search_path) {
    if (entry == "$user" || entry == temporary_schema_alias) {
      std::ranges::copy(entry == "$user" ? role_names : temporary_names,
                        std::back_inserter(schema_names));
    } else if (!entry.empty() && entry != "pg_catalog") {
      schema_names.push_back(entry);
    }
  }
  return schema_names;
}

void NameRecord::add_column(ColumnOrigin column) {
  if (column.relation_oid >= first_user_oid) {
    columns.emplace(column.relation_oid, column.column_index);
  }
}

void NameRecord::add_type(const PgQuery__TypeName& type_name, Type type, const Catalog& catalog) {
  if (const Oid oid = get_defining_oid(type.get_declared_oid()); oid >= first_user_oid) {
    type_oids.insert(oid);
    if (type_name.n_names == 1) {
      schema_oids[type_name.location] = find_schema_oid(catalog, oid);
    }
  }
}

std::string get_last_identifier(std::string_view text) try {
  const std::vector<std::string> parts = split_identifiers(text);
  return parts.empty() ? "" : parts.back();
} catch (const SqlError&) {
  return "";
}

BoundNameScope::BoundNameScope(StatementContext& context, const BoundNames* bound_names,
                               std::string_view name)
    : schema_names_(prefer_bound_schemas(context, bound_names, name)),
      search_path_(context.search_path,
                   bound_names != nullptr ? SearchPath(schema_names_) : context.search_path) {}

std::vector<const Routine*> list_bound_routines(QualifiedName name, const BoundNames* bound_names,
                                                const StatementContext& context) {
  if (bound_names == nullptr || !bound_names->binds_routines) {
    return context.catalog->list_routines(name, context.search_path);
  }
  std::vector<const Routine*> routines;
  const auto append_routines = [&](SearchPath search_path) {
    std::ranges::copy_if(
        context.catalog->list_routines(name, search_path), std::back_inserter(routines),
        [&](const Routine* routine) { return bound_names->oids.contains(routine->oid); });
  };
  if (!name.schema.empty()) {
    append_routines(context.search_path);
    return routines;
  }
  // One list of all schemas would omit a routine that a later one of its signature hides.
  for (const std::string& schema_name : context.search_path) {
    append_routines({&schema_name, 1});
  }
  return routines;
}

}  // namespace quorate::sql
