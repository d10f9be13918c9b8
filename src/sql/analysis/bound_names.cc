#include "sql/analysis/bound_names.h"

#include <algorithm>
#include <utility>

#include "sql/analysis/resolved_modification.h"
#include "sql/analysis/tree_traversal.h"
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
        const std::optional<Type> type =
            context.catalog->find_type({schema_name, name}, {&schema_name, 1});
        return bound_names->oids.contains(
                   context.catalog->find_class_oid({schema_name, name}, {&schema_name, 1})) ||
               (type && bound_names->oids.contains(type->get_declared_oid()));
      });
  schema_names.insert(schema_names.end(), context.search_path.begin(), context.search_path.end());
  return schema_names;
}

// A query whose columns become those of `target` by position.
struct RowSource {
  const ResolvedQuery* query = nullptr;
  const Relation* target = nullptr;
};

std::vector<RowSource> list_row_sources(const ResolvedQuery& statement,
                                        const Relation* result_relation) {
  struct Collector final : TreeVisitor {
    bool visit_expression(const ResolvedExpression& /*node*/, std::size_t /*depth*/) override {
      return false;
    }
    void visit_query(const ResolvedQuery& query) override {
      const Modification* modification = query.modification.get();
      if (modification != nullptr && modification->command == CommandKind::insert) {
        for (const QueryPtr& source : modification->actions[0].sources) {
          sources.push_back({source.get(), modification->target});
        }
      }
    }

    std::vector<RowSource> sources;
  } collector;
  collector.sources.push_back({&statement, result_relation});
  walk_tree(statement, collector);
  return std::move(collector.sources);
}

bool is_extension_by_name(const ResolvedQuery& bound, const RowSource& widened) {
  const auto bound_columns = bound.get_columns();
  const auto columns = widened.query->get_columns();
  if (columns.size() <= bound_columns.size() || widened.target == nullptr) {
    return columns.size() == bound_columns.size();
  }
  std::vector<std::string_view> target_names;
  for (const Column& column : widened.target->columns) {
    if (column.is_visible()) {
      target_names.push_back(column.name);
    }
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const std::string& name = columns[index].name;
    // A name that `bound` has too belongs to a value which a later column has displaced.
    if (index < bound_columns.size()
            ? name != bound_columns[index].name
            : index >= target_names.size() || name != target_names[index] ||
                  std::ranges::count(bound_columns, name, &NamedValue::name) > 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool only_appends_later_columns(const ResolvedQuery& bound, const ResolvedQuery& widened,
                                const Relation* result_relation) {
  const std::vector<RowSource> bound_sources = list_row_sources(bound, result_relation);
  const std::vector<RowSource> sources = list_row_sources(widened, result_relation);
  const auto get_column_count = [](const RowSource& source) { return source.query->column_count; };
  return !std::ranges::equal(bound_sources, sources, {}, get_column_count, get_column_count) &&
         std::ranges::equal(bound_sources, sources,
                            [](const RowSource& before, const RowSource& after) {
                              return is_extension_by_name(*before.query, after);
                            });
}

bool BoundNames::contains_column(ColumnOrigin column) const {
  return !columns || column.relation_oid < first_user_oid ||
         columns->contains({column.relation_oid, column.column_index});
}

bool BoundNames::counts_column(ColumnOrigin column) const {
  const auto count = inherited_column_counts.find(column.relation_oid);
  return count == inherited_column_counts.end() ||
         std::cmp_less(column.column_index, count->second);
}

std::vector<std::string> BoundNames::expand_search_path(const Catalog& catalog) const {
  std::set<std::string> temporary_names;
  std::set<std::string> role_names;
  // A role may have been renamed or dropped since "$user" meant its schema.
  std::set<std::string> former_role_names;
  for (const Oid oid : oids) {
    if (const Schema* schema = catalog.find_schema(find_schema_oid(catalog, oid))) {
      if (is_temporary_schema_name(schema->name)) {
        temporary_names.insert(schema->name);
      } else if (std::ranges::count(search_path, "$user") > 0) {
        (catalog.find_role(schema->name) != nullptr ? role_names : former_role_names)
            .insert(schema->name);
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
      former_role_names.erase(entry);
    }
  }
  former_role_names.erase("pg_catalog");
  schema_names.insert(schema_names.end(), former_role_names.begin(), former_role_names.end());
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
      search_path_(context, bound_names != nullptr ? IdentityChange{.search_path = schema_names_}
                                                   : IdentityChange{}) {}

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
