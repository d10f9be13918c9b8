#include "sql/ddl/definition_changes.h"

#include <algorithm>

#include "sql/analysis/bound_names.h"
#include "sql/analysis/tree_codec.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/sql_printer.h"
#include "sql/expression/stored_expression.h"
#include "sql/parser/parser.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

// For a schema or a role.
bool has_lost_name(const auto& before, const auto& after) {
  return before.name != after.name;
}

bool has_lost_name(const EnumDescriptor& before, const EnumDescriptor& after) {
  return before.schema_oid != after.schema_oid || before.name != after.name ||
         (before.labels.size() == after.labels.size() &&
          !std::ranges::equal(before.labels, after.labels, {}, &EnumLabel::name, &EnumLabel::name));
}

bool has_lost_name(const Relation& before, const Relation& after) {
  const auto is_renamed = [&](const Index& index) {
    const Index* new_index = after.find_index(index.oid);
    return new_index != nullptr && new_index->name != index.name;
  };
  return before.schema_oid != after.schema_oid || before.name != after.name ||
         std::ranges::mismatch(before.columns, after.columns, {}, &Column::name, &Column::name)
                 .in1 != before.columns.end() ||
         std::ranges::any_of(before.indexes, is_renamed);
}

// Those with a text that the statement may have affected.
std::vector<const Relation*> list_affected_relations(const DdlContext& ddl) {
  const Catalog& old_catalog = ddl.editor.get_old_catalog();
  const auto is_renamed = [](const auto* before, const auto* after) {
    return before != nullptr && after != nullptr && has_lost_name(*before, *after);
  };
  std::vector<const Relation*> relations;
  for (const Oid oid : ddl.editor.get_changed_oids()) {
    const Relation* before = old_catalog.find_relation(oid);
    const Relation* after = ddl.catalog.find_relation(oid);
    if (is_renamed(before, after) ||
        is_renamed(old_catalog.find_enum(oid), ddl.catalog.find_enum(oid)) ||
        is_renamed(old_catalog.find_schema(oid), ddl.catalog.find_schema(oid)) ||
        is_renamed(old_catalog.find_role(oid), ddl.catalog.find_role(oid))) {
      return ddl.list_user_relations();
    }
    // A new column can have the name by which the table's expressions mean its whole row.
    if (after != nullptr && after->kind == RelationKind::table && after->find_column(after->name)) {
      relations.push_back(after);
    }
  }
  return relations;
}

// A change of types has resolved the table's expressions itself.
bool has_retyped_column(const Relation& before, const Relation& after) {
  const auto keeps_type = [](const Column& old_column, const Column& column) {
    return column.is_dropped || column.type == old_column.type;
  };
  return std::ranges::mismatch(before.columns, after.columns, keeps_type).in1 !=
         before.columns.end();
}

bool has_definition(const Relation& relation, const StoredDefinition& definition,
                    const DefinitionSite& site) {
  bool is_found = false;
  visit_definitions(relation, [&](const StoredDefinition& other, const DefinitionSite& other_site) {
    is_found |= other_site == site && other == definition;
  });
  return is_found;
}

// Empty for an invalid definition.
std::string encode_meaning(const LoadedDefinition& loaded) {
  return loaded.query != nullptr        ? encode_canonical_tree(*loaded.query)
         : loaded.expression != nullptr ? encode_canonical_tree(*loaded.expression)
                                        : std::string();
}

void preserve_texts_of_relation(DdlContext& ddl, const Relation& before, const Relation& after) {
  StatementContext& context = ddl.context;
  Relation edited = after;
  bool is_changed = false;
  edit_definitions(edited, [&](StoredDefinition& definition, const DefinitionSite& site) {
    if (!definition.is_text() || !has_definition(before, definition, site)) {
      return;
    }
    const LoadedDefinition original = [&] {
      const ScopedAssignment old_catalog(context.catalog, &ddl.editor.get_old_catalog());
      return load_definition(before, definition, site, context);
    }();
    if (!(original.error && stores_definitions_as_text(context)) &&
        encode_meaning(original) !=
            encode_meaning(load_definition(after, definition, site, context))) {
      replace_text_definition(edited, definition, original, context);
      is_changed = true;
    }
  });
  if (is_changed) {
    ddl.editor.put_descriptor(std::move(edited));
  }
}

}  // namespace

ResolvedPtr analyze_definition(DdlContext& ddl, const Node& expression,
                               const ExpressionSite& site) {
  return analyze_standalone_expression(expression, site, ddl.context,
                                       make_definition_options(ddl.context, ddl.source_text));
}

bool is_immutable(const ResolvedExpression& expression, const Relation& table,
                  StatementContext& context) {
  return lower_standalone_expression(expression, &table, context).volatility <=
         Volatility::setting_dependent;
}

ResolvedPtr reanalyze_expression(const ResolvedExpression& expression, const Relation& old_table,
                                 const ExpressionSite& site, StatementContext& context) {
  const std::string text =
      print_expression(expression, {.name = site.table->name, .columns = old_table.columns},
                       context, SqlStyle::portable);
  // Only a change of a column's type may select other overloads.
  BoundNames bound_names{.binds_routines = site.table->oid != old_table.oid};
  for (const ObjectReference& object : collect_references(expression, old_table)) {
    bound_names.oids.insert(object.oid);
  }
  AnalysisOptions options = make_definition_options(context, {});
  options.bound_names = &bound_names;
  // The constants were checked when they were stored, and a check may run another role's code.
  const IdentityScope unchecked(context, {.checks_domains = false});
  return analyze_standalone_expression(*parse_expression(text).node, site, context, options);
}

void preserve_text_definitions(DdlContext& ddl) {
  for (const Relation* relation : list_affected_relations(ddl)) {
    ddl.context.check_interrupts();
    const Relation* before = ddl.editor.get_old_catalog().find_relation(relation->oid);
    if (before != nullptr && has_text_definition(*relation) &&
        !has_retyped_column(*before, *relation)) {
      preserve_texts_of_relation(ddl, *before, *relation);
    }
  }
}

}  // namespace quorate::sql
