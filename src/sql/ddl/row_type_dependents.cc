#include "sql/ddl/row_type_dependents.h"

#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/routine.h"
#include "sql/ddl/statements.h"
#include "sql/types/row_conformer.h"

namespace quorate::sql {
namespace {

using Kind = DefinitionSite::Kind;

// The relations, routines and domains that use the type or one that contains it, and the type.
std::set<Oid> list_type_users(CatalogEditor& editor, Oid type_oid) {
  std::set<Oid> user_oids = {type_oid};
  // No text mentions a row type.
  if (stores_definitions_as_text(editor.get_context())) {
    return user_oids;
  }
  std::set<Oid> visited_oids = {type_oid};
  for (std::vector<Oid> pending_oids = {type_oid}; !pending_oids.empty();) {
    const Oid oid = pending_oids.back();
    pending_oids.pop_back();
    for (const DefinitionSite& site : editor.get_dependency_graph().find_dependents({oid})) {
      user_oids.insert(site.relation_oid);
      if ((site.kind == Kind::column_type || site.kind == Kind::domain) &&
          visited_oids.insert(site.relation_oid).second) {
        pending_oids.push_back(site.relation_oid);
      }
    }
  }
  return user_oids;
}

// Each returns whether a definition has changed.
bool adapt_definitions(Relation& relation, const Relation* new_relation,
                       StatementContext& context) {
  bool is_changed = false;
  edit_definitions(relation, [&](StoredDefinition& definition, const DefinitionSite&) {
    is_changed |= adapt_definition(definition, relation, new_relation, context);
  });
  for (Trigger& trigger : relation.triggers) {
    is_changed |= adapt_definition(trigger.condition, relation, new_relation, context);
  }
  return is_changed;
}

// Keeps a new column out of the positions that a standard body of release 0.4.0 counts.
bool record_column_count(Routine& routine, const Relation& new_relation, const Catalog& catalog) {
  const std::size_t column_count = catalog.get_relation(new_relation.oid).columns.size();
  return routine.has_standard_body && !routine.has_qualified_body &&
         catalog.has_version_5_rules() && column_count < new_relation.columns.size() &&
         routine.inherited_column_counts.try_emplace(new_relation.oid, column_count).second;
}

bool adapt_definitions(Routine& routine, const Relation* new_relation, StatementContext& context) {
  bool is_changed =
      new_relation != nullptr && record_column_count(routine, *new_relation, *context.catalog);
  for (RoutineParameter& parameter : routine.parameters) {
    is_changed |= adapt_definition(parameter.default_expression, {}, new_relation, context);
  }
  return is_changed;
}

bool adapt_definitions(Domain& domain, const Relation* new_relation, StatementContext& context) {
  bool is_changed = adapt_definition(domain.default_expression, {}, new_relation, context);
  for (Constraint& check : domain.constraints) {
    is_changed |= adapt_definition(check.check_expression, domain.make_value_relation(),
                                   new_relation, context);
  }
  return is_changed;
}

// Zero unless `descriptor` changes the fields of a row type, or renames a label of an enum.
Oid find_changed_type(const CatalogEditor& editor, const StoredDescriptor& descriptor) {
  const Catalog& catalog = editor.get_catalog();
  if (const auto* relation = std::get_if<Relation>(&descriptor)) {
    const Relation* before = catalog.find_relation(relation->oid);
    return before != nullptr && editor.get_old_catalog().find_relation(relation->oid) != nullptr &&
                   !are_shapes_identical(*before->make_row_shape(), *relation->make_row_shape())
               ? relation->oid
               : 0;
  }
  const auto* enumeration = std::get_if<EnumDescriptor>(&descriptor);
  const EnumDescriptor* before =
      enumeration != nullptr ? catalog.find_enum(enumeration->oid) : nullptr;
  return before != nullptr && before->labels.size() == enumeration->labels.size() &&
                 !std::ranges::equal(before->labels, enumeration->labels, {}, &EnumLabel::name,
                                     &EnumLabel::name)
             ? enumeration->oid
             : 0;
}

bool uses_row_type(const StoredDefinition& definition, std::optional<Type> target_type,
                   const Relation& table, Oid type_oid, StatementContext& context) {
  const ResolvedPtr root =
      definition.empty() ? nullptr
                         : try_load_expression(definition, table, target_type, context).expression;
  return root != nullptr && contains_node(*root, [&](const ResolvedExpression& node, std::size_t) {
           return node.relation_oid == type_oid ||
                  contains_type(*context.catalog, node.type, type_oid);
         });
}

bool is_column_used(const DefinitionSite& site, const Relation& relation, ColumnIndex column,
                    StatementContext& context) {
  const Catalog& catalog = *context.catalog;
  if (site.kind == Kind::routine) {
    return catalog.find_routine(site.relation_oid) != nullptr;
  }
  if (site.kind == Kind::domain || site.kind == Kind::domain_constraint) {
    return catalog.find_domain(site.relation_oid) != nullptr;
  }
  const Relation* user = catalog.find_relation(site.relation_oid);
  if (user == nullptr) {
    return false;
  }
  if (site.kind == Kind::view) {
    const QueryPtr query = load_definition(*user, user->view_query, site, context).query;
    return query == nullptr || std::ranges::binary_search(collect_named_references(*query),
                                                          ObjectReference{relation.oid, column});
  }
  const auto is_named_in = [&](const StoredDefinition& definition, std::optional<Type> type) {
    if (definition.empty()) {
      return false;
    }
    const LoadedDefinition loaded = try_load_expression(definition, *user, type, context);
    return loaded.error || user->oid != relation.oid ||
           names_column(*loaded.expression, relation, column);
  };
  if (site.kind == Kind::trigger) {
    const auto trigger = std::ranges::find(user->triggers, site.element, &Trigger::oid);
    return trigger != user->triggers.end() && (std::ranges::count(trigger->columns, column) != 0 ||
                                               is_named_in(trigger->condition, types::boolean));
  }
  bool is_used = false;
  visit_definitions(*user, [&](const StoredDefinition& definition, const DefinitionSite& other) {
    is_used = is_used || (other.kind == site.kind && other.element == site.element &&
                          is_named_in(definition, other.target_type));
  });
  return is_used;
}

}  // namespace

std::vector<StoredDescriptor> adapt_dependents(CatalogEditor& editor,
                                               StoredDescriptor& descriptor) {
  std::vector<StoredDescriptor> dependents;
  const Oid type_oid = find_changed_type(editor, descriptor);
  if (type_oid == 0) {
    return dependents;
  }
  StatementContext& context = editor.get_context();
  Relation* new_relation = std::get_if<Relation>(&descriptor);
  const auto adapt_copy = [&](const auto* user) {
    if (user != nullptr) {
      if (auto copy = *user; adapt_definitions(copy, new_relation, context)) {
        dependents.emplace_back(std::move(copy));
      }
    }
  };
  for (const Oid oid : list_type_users(editor, type_oid)) {
    context.check_interrupts();
    if (oid != type_oid) {
      adapt_copy(editor.get_catalog().find_relation(oid));
      adapt_copy(editor.get_catalog().find_routine(oid));
      adapt_copy(editor.get_catalog().find_domain(oid));
    } else if (new_relation != nullptr) {
      adapt_definitions(*new_relation, new_relation, context);
    }
  }
  return dependents;
}

std::vector<DefinitionSite> list_column_users(CatalogEditor& editor, const Relation& relation,
                                              ColumnIndex column) {
  std::vector<DefinitionSite> sites;
  std::ranges::copy_if(editor.get_dependency_graph().find_dependents({relation.oid, column}),
                       std::back_inserter(sites), [&](const DefinitionSite& site) {
                         return is_column_used(site, relation, column, editor.get_context());
                       });
  return sites;
}

void require_no_typed_dependent(CatalogEditor& editor, const Relation& relation,
                                ColumnIndex column) {
  for (const DefinitionSite& site : list_column_users(editor, relation, column)) {
    const std::string_view user =
        site.kind == Kind::view             ? "a view or rule"
        : site.kind >= Kind::trigger        ? "a trigger, a routine or a domain"
        : site.relation_oid != relation.oid ? "an expression of another table"
        : site.kind == Kind::column &&
                relation.columns[site.element].generation == ColumnGeneration::stored
            ? "a generated column"
            : "";
    if (!user.empty()) {
      throw_sql_error(SqlState::feature_not_supported, "cannot alter type of a column used by {}",
                      user);
    }
  }
}

void require_unstored_row_type(CatalogEditor& editor, const Relation& relation) {
  const Catalog& catalog = editor.get_catalog();
  for (const Oid oid : list_type_users(editor, relation.oid)) {
    const Relation* user = catalog.find_relation(oid);
    if (user == nullptr || (user->kind != RelationKind::table && oid != relation.oid)) {
      continue;
    }
    const auto check_column = [&](const Column& column, bool is_computed_from_row) {
      if (!is_computed_from_row && !contains_type(catalog, column.type, relation.oid)) {
        return;
      }
      if (oid == relation.oid) {
        throw_sql_error(SqlState::invalid_table_definition,
                        "composite type {} cannot be made a member of itself", relation.name);
      }
      // A stored value has the names and types of its fields.
      throw_sql_error(SqlState::feature_not_supported,
                      R"(cannot alter {} "{}" because column "{}.{}" uses its row type)",
                      relation.get_kind_name(), relation.name, user->name, column.name);
    };
    for (const Column& column : user->columns) {
      check_column(column, false);
    }
    if (const std::optional<ColumnRewrite>& rewrite = user->column_rewrite) {
      check_column(rewrite->column,
                   oid != relation.oid && uses_row_type(rewrite->expression, rewrite->column.type,
                                                        *user, relation.oid, editor.get_context()));
    }
  }
}

std::vector<Oid> list_row_type_indexes(CatalogEditor& editor, const Relation& relation) {
  std::set<Oid> index_oids;
  for (const Oid oid : list_type_users(editor, relation.oid)) {
    if (const Relation* table = editor.get_catalog().find_relation(oid)) {
      visit_definitions(
          *table, [&](const StoredDefinition& definition, const DefinitionSite& site) {
            if (site.kind == Kind::index && uses_row_type(definition, site.target_type, *table,
                                                          relation.oid, editor.get_context())) {
              index_oids.insert(site.element);
            }
          });
    }
  }
  return {index_oids.begin(), index_oids.end()};
}

}  // namespace quorate::sql
