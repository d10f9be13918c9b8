#include "sql/definitions/definition_text.h"

#include <fmt/ranges.h>

#include "sql/definitions/sql_printer.h"
#include "sql/definitions/stored_definition.h"
#include "sql/types/collation.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Qualified only if the search path does not find it.
std::string format_visible_name(Oid oid, const StatementContext& context) {
  return format_value(Value::from_integer(oid), types::regclass, *context.evaluation);
}

std::string format_foreign_key(const Relation& table, const Constraint& constraint,
                               const StatementContext& context) {
  const Relation& parent = context.catalog->get_relation(constraint.referenced_table_oid);
  std::string text = fmt::format("FOREIGN KEY ({}) REFERENCES {}({}){}",
                                 quote_column_names(table, constraint.columns),
                                 format_visible_name(parent.oid, context),
                                 quote_column_names(parent, constraint.referenced_columns),
                                 constraint.is_match_full ? " MATCH FULL" : "");
  if (constraint.update_action != ReferentialAction::no_action) {
    text += fmt::format(" ON UPDATE {}", get_action_keywords(constraint.update_action));
  }
  if (constraint.delete_action != ReferentialAction::no_action) {
    text += fmt::format(" ON DELETE {}", get_action_keywords(constraint.delete_action));
  }
  text += constraint.is_deferrable ? " DEFERRABLE" : "";
  text += constraint.is_initially_deferred ? " INITIALLY DEFERRED" : "";
  return text;
}

// Its COLLATE clause and operator class.
std::string format_key_rules(const Relation& table, const IndexKey& key,
                             StatementContext& context) {
  std::string text;
  if (is_collatable_type(key.type)) {
    const ResolvedPtr value =
        key.column ? make_resolved_column(table_range, *key.column, table.columns[*key.column].type)
                   : try_load_expression(key.expression, table, std::nullopt, context).expression;
    if (value != nullptr && value->type.collation != key.type.collation &&
        (key.type.collation || value->type.collation.has_unicode_rules())) {
      text = " COLLATE " + quote_identifier(key.type.collation.get_name());
    }
  }
  return key.operator_class.empty() ? text : text + " " + key.operator_class;
}

std::string format_included_columns(const Relation& table, const Index& index) {
  return index.included_columns.empty()
             ? ""
             : fmt::format(" INCLUDE ({})", quote_column_names(table, index.included_columns));
}

std::string format_exclusion(const Relation& table, const Index& index, StatementContext& context,
                             bool is_pretty) {
  std::vector<std::string> elements;
  elements.reserve(index.exclusion_elements.size());
  for (const auto& [key_index, operator_name] : index.exclusion_elements) {
    elements.push_back(fmt::format(
        "{} WITH {}", format_index_key(table, index.keys[key_index], context, is_pretty),
        operator_name));
  }
  const std::string predicate =
      format_expression(table, index.predicate, types::boolean, context, is_pretty);
  return fmt::format("EXCLUDE USING {} ({}){}{}", index.is_declared_as_gist ? "gist" : "btree",
                     fmt::join(elements, ", "), format_included_columns(table, index),
                     predicate.empty() ? "" : fmt::format(" WHERE ({})", predicate));
}

SqlStyle get_style(bool is_pretty) {
  return is_pretty ? SqlStyle::pretty : SqlStyle::parenthesized;
}

// An error would fail a whole dump, so an invalid definition is shown as it was stored.
std::string format_loaded_expression(const Relation& table, const StoredDefinition& definition,
                                     const LoadedDefinition& loaded, StatementContext& context,
                                     bool is_pretty) {
  return loaded.error ? get_invalid_text(definition)
                      : print_expression(*loaded.expression, table, context, get_style(is_pretty));
}

}  // namespace

std::string quote_relation_name(const Catalog& catalog, const Relation& relation) {
  return quote_identifier(catalog.get_schema(relation.schema_oid).name) + "." +
         quote_identifier(relation.name);
}

std::string quote_column_names(const Relation& table, std::span<const ColumnIndex> columns) {
  std::vector<std::string> names;
  for (const ColumnIndex column : columns) {
    names.push_back(quote_identifier(table.columns[column].name));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string format_expression(const Relation& table, const StoredDefinition& definition,
                              std::optional<Type> target_type, StatementContext& context,
                              bool is_pretty) {
  if (definition.empty()) {
    return {};
  }
  return format_loaded_expression(table, definition,
                                  try_load_expression(definition, table, target_type, context),
                                  context, is_pretty);
}

std::string format_index_key(const Relation& table, const IndexKey& key, StatementContext& context,
                             bool is_pretty) {
  if (key.column) {
    return quote_identifier(table.columns[*key.column].name);
  }
  const LoadedDefinition loaded = try_load_expression(key.expression, table, std::nullopt, context);
  const std::string text =
      format_loaded_expression(table, key.expression, loaded, context, is_pretty);
  return !loaded.error && is_printed_as_call(*loaded.expression) ? text : fmt::format("({})", text);
}

std::string format_index_definition(const Relation& table, const Index& index,
                                    StatementContext& context, bool is_pretty) {
  std::vector<std::string> keys;
  for (const IndexKey& key : index.list_declared_keys()) {
    const std::string_view nulls_order = key.order.nulls_first ? " NULLS FIRST" : " NULLS LAST";
    keys.push_back(
        fmt::format("{}{}{}{}", format_index_key(table, key, context, is_pretty),
                    format_key_rules(table, key, context), key.order.is_descending ? " DESC" : "",
                    key.order.nulls_first != key.order.is_descending ? nulls_order : ""));
  }
  return fmt::format("CREATE {}INDEX {} ON {}{} USING {} ({}){}{}{}{}",
                     index.is_unique ? "UNIQUE " : "", quote_identifier(index.name),
                     table.partitioning ? "ONLY " : "",
                     is_pretty ? format_visible_name(table.oid, context)
                               : quote_relation_name(*context.catalog, table),
                     index.is_declared_as_gist    ? "gist"
                     : index.token_method.empty() ? "btree"
                                                  : index.token_method,
                     fmt::join(keys, ", "), format_included_columns(table, index),
                     index.has_distinct_nulls ? "" : " NULLS NOT DISTINCT",
                     index.predicate.empty() ? "" : " WHERE ",
                     format_expression(table, index.predicate, types::boolean, context, is_pretty));
}

std::string format_constraint_definition(const Relation& table, const Constraint& constraint,
                                         StatementContext& context, bool is_pretty) {
  const std::string suffix = std::string(constraint.is_no_inherit ? " NO INHERIT" : "") +
                             (constraint.is_validated ? "" : " NOT VALID");
  switch (constraint.kind) {
    case ConstraintKind::primary_key:
      return fmt::format("PRIMARY KEY ({}){}", quote_column_names(table, constraint.columns),
                         format_included_columns(table, *table.find_index(constraint.index_oid)));
    case ConstraintKind::unique:
      return fmt::format(
          "UNIQUE {}({}){}",
          table.find_index(constraint.index_oid)->has_distinct_nulls ? "" : "NULLS NOT DISTINCT ",
          quote_column_names(table, constraint.columns),
          format_included_columns(table, *table.find_index(constraint.index_oid)));
    case ConstraintKind::exclusion:
      return format_exclusion(table, *table.find_index(constraint.index_oid), context, is_pretty);
    case ConstraintKind::foreign_key:
      return fmt::format("{}{}", format_foreign_key(table, constraint, context), suffix);
    default:
      return fmt::format(
          "CHECK ({}){}",
          format_expression(table, constraint.check_expression, types::boolean, context, is_pretty),
          suffix);
  }
}

std::string format_view_definition(const Relation& view, StatementContext& context,
                                   bool is_pretty) {
  const LoadedDefinition loaded = load_definition(view, view.view_query, {}, context);
  if (loaded.error) {
    // A restore of the stored text might read other columns, and an error here would fail the whole
    // dump. The undefined column makes only this view's restore fail.
    return fmt::format(R"( SELECT "correct this invalid view" FROM ({}) stored_query;)",
                       get_invalid_text(view.view_query));
  }
  return print_query(*loaded.query, std::span(view.columns).first(view.make_row_shape()->size()),
                     context, get_style(is_pretty)) +
         ";";
}

std::string format_view_rule(const Relation& view, StatementContext& context, bool is_pretty) {
  return fmt::format("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {} DO INSTEAD {}",
                     is_pretty ? format_visible_name(view.oid, context)
                               : quote_relation_name(*context.catalog, view),
                     format_view_definition(view, context, is_pretty));
}

std::string_view get_action_keywords(ReferentialAction action) {
  constexpr std::string_view keywords[] = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL",
                                           "SET DEFAULT"};
  return keywords[static_cast<std::size_t>(action)];
}

}  // namespace quorate::sql
