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

// Keeps a new column out of the positions that a standard body of release 0.4.0 counts.
bool record_column_count(Routine& routine, const Relation& new_relation, const Catalog& catalog) {
  const std::size_t column_count = catalog.get_relation(new_relation.oid).columns.size();
  return routine.has_standard_body && !routine.has_qualified_body &&
         column_count < new_relation.columns.size() &&
         routine.inherited_column_counts.try_emplace(new_relation.oid, column_count).second;
}

// Returns whether `owner` has changed.
template <typename Owner>
bool adapt_definitions(Owner& owner, const Relation* new_relation, StatementContext& context) {
  bool is_changed = false;
  if constexpr (std::is_same_v<Owner, Routine>) {
    is_changed =
        new_relation != nullptr && record_column_count(owner, *new_relation, *context.catalog);
  }
  edit_definitions(owner, [&](StoredDefinition& definition, const DefinitionSite& site) {
    is_changed |=
        adapt_definition(definition, site, get_definition_table(owner), new_relation, context);
  });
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

// Whether a definition that needs the column names it, as opposed to reading a whole row.
bool is_column_named(const StoredDefinition& definition, const DefinitionSite& site,
                     const Relation& table, const Relation& relation, ColumnIndex column,
                     StatementContext& context) {
  const LoadedDefinition loaded = load_definition(table, definition, site, context);
  if (loaded.query != nullptr) {
    return std::ranges::binary_search(collect_named_references(*loaded.query),
                                      ObjectReference{relation.oid, column});
  }
  return loaded.expression == nullptr || table.oid != relation.oid ||
         names_column(*loaded.expression, relation, column);
}

// False too if the statement has dropped what was at `site`.
bool is_column_used(const DefinitionSite& site, const Relation& relation, ColumnIndex column,
                    StatementContext& context) {
  bool is_used = false;
  visit_definition_owner(*context.catalog, site.relation_oid, [&](const auto& owner) {
    visit_direct_references(owner, [&](const DefinitionSite& other, const ObjectReference& object) {
      is_used |= other.is_same_element(site) && object == ObjectReference{relation.oid, column};
    });
    visit_definitions(owner, [&](const StoredDefinition& definition, const DefinitionSite& other) {
      is_used = is_used || (other.is_same_element(site) &&
                            is_column_named(definition, other, get_definition_table(owner),
                                            relation, column, context));
    });
  });
  return is_used;
}

// Empty if the site can follow a change of the type of a column of `relation` that it names.
std::string_view describe_typed_dependent(const DefinitionSite& site, const Relation& relation) {
  switch (site.kind) {
    case Kind::view:
      return "a view or rule";
    case Kind::policy:
      return "a policy";
    case Kind::publication:
      return "a publication";
    case Kind::partition_key:
      return "a partition key";
    case Kind::trigger:
    case Kind::routine:
    case Kind::parameter_default:
    case Kind::domain:
    case Kind::domain_constraint:
      return "a trigger, a routine or a domain";
    case Kind::column:
      if (site.relation_oid == relation.oid &&
          relation.columns[site.element].generation == ColumnGeneration::stored) {
        return "a generated column";
      }
      break;
    case Kind::column_type:
    case Kind::column_rewrite:
    case Kind::constraint:
    case Kind::index:
      break;
  }
  return site.relation_oid != relation.oid ? "an expression of another table" : "";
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
  const auto adapt_copy = [&](auto copy) {
    if (adapt_definitions(copy, new_relation, context)) {
      dependents.emplace_back(std::move(copy));
    }
  };
  for (const Oid oid : list_type_users(editor, type_oid)) {
    context.check_interrupts();
    if (oid != type_oid) {
      visit_definition_owner(editor.get_catalog(), oid, adapt_copy);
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
    if (const std::string_view user = describe_typed_dependent(site, relation); !user.empty()) {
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
            if (!site.is_key() || !uses_row_type(definition, site.target_type, *table, relation.oid,
                                                 editor.get_context())) {
              return;
            }
            // Rows could then belong to other partitions.
            if (site.kind != Kind::index) {
              throw_sql_error(
                  SqlState::feature_not_supported,
                  R"(cannot alter {} "{}" because the partition key of "{}" uses its row type)",
                  relation.get_kind_name(), relation.name, table->name);
            }
            index_oids.insert(site.element);
          });
    }
  }
  return {index_oids.begin(), index_oids.end()};
}

}  // namespace quorate::sql
