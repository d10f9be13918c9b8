#include "sql/ddl/alter_column.h"

#include <algorithm>

#include "sql/ddl/dependent_definitions.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/existing_rows.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/stored_text.h"
#include "sql/ddl/table_elements.h"
#include "sql/planner/definition_text.h"
#include "sql/planner/standalone_expression.h"
#include "sql/table/column_defaults.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

Oid get_identity_sequence_oid(const Relation& table, ColumnIndex column) {
  return list_mentioned_relations(table.columns[column].default_expression).at(0);
}

[[noreturn]] void throw_column_error(SqlState sqlstate, const Relation& table, ColumnIndex column,
                                     std::string_view condition) {
  throw_sql_error(sqlstate, R"(column "{}" of relation "{}" {})", table.columns[column].name,
                  table.name, condition);
}

// Gives existing rows their value: in the descriptor if it is the same for all, else by a rewrite.
void fill_new_column(DdlContext& ddl, const Relation& old_table, ColumnIndex index) {
  const Relation& table = ddl.catalog.get_relation(old_table.oid);
  const Column& column = table.columns[index];
  Value value;
  if (!column.default_expression.empty()) {
    const StandaloneExpression expression = bind_standalone_expression(
        column.default_expression, ddl.context, {.table = &table, .target_type = column.type});
    if (expression.volatility == Volatility::volatile_call ||
        !expression.column_positions.empty()) {
      if (try_rewrite_column_online(ddl, old_table, index, column, column.default_expression)) {
        return;
      }
      const ColumnDefaults defaults(table, std::span(&index, 1), ddl.context);
      rewrite_table(ddl.editor, ddl.context, old_table, table, std::span(&index, 1),
                    [&](std::span<const Value>, std::span<Value> row) {
                      defaults.complete_row(row, *ddl.context.evaluation);
                    });
      return;
    }
    value = expression.evaluate({}, *ddl.context.evaluation);
  }
  if (!value.is_null()) {
    ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
      append_stored_value(edited.columns[index].missing_value.emplace(), value);
    });
  } else if (column.is_not_null) {
    // A failed online validation could not take the column back.
    ddl.allows_online_change = false;
    add_checked_constraint(ddl, table.oid, {.kind = ConstraintKind::not_null, .columns = {index}},
                           false);
  }
}

// Whether every stored value of `source` is already a valid value of `target`.
bool preserves_stored_values(Type source, Type target) {
  const auto is_text = [](Type type) { return type.is(types::text) || type.is(types::varchar); };
  if (is_integer_type(source) && is_integer_type(target)) {
    return get_type_length(source) <= get_type_length(target);
  }
  if (is_text(source) && is_text(target)) {
    return target.typmod < 0 || (source.typmod >= 0 && source.typmod <= target.typmod);
  }
  return source == target || (source.is(target) && target.typmod < 0);
}

StandaloneExpression bind_conversion(DdlContext& ddl, const Relation& table, ColumnIndex index,
                                     Type type, const Node* using_expression) {
  const ExpressionOptions options{.table = &table,
                                  .target_type = type,
                                  .clause_name = "transform expressions",
                                  .source_text = ddl.source_text};
  if (is_present(using_expression)) {
    return bind_standalone_expression(*using_expression, ddl.context, options);
  }
  const Column& column = table.columns[index];
  if (!find_cast(column.type, type, CastContext::assignment)) {
    const std::string type_name = format_type(type, ddl.context.evaluation->catalog);
    throw SqlError(SqlState::datatype_mismatch,
                   fmt::format("column \"{}\" cannot be cast automatically to type {}", column.name,
                               type_name))
        .with_hint(fmt::format("You might need to specify \"USING {}::{}\".",
                               quote_identifier(column.name), type_name));
  }
  return bind_standalone_expression(quote_identifier(column.name), ddl.context, options);
}

// Binds the table's expressions again. Returns whether an index expression reads the column.
bool rebind_expressions(DdlContext& ddl, Relation& table, ColumnIndex index) {
  const auto bind_text = [&](const std::string& text, std::optional<Type> target_type) {
    return bind_standalone_expression(text, ddl.context,
                                      {.table = &table, .target_type = target_type});
  };
  bool is_indexed = false;
  const auto bind_index_text = [&](const std::string& text) {
    const StandaloneExpression bound = bind_text(text, std::nullopt);
    if (bound.volatility > Volatility::setting_dependent) {
      throw_sql_error(SqlState::invalid_object_definition,
                      "functions in index expression must be marked IMMUTABLE");
    }
    is_indexed |= std::ranges::count(bound.column_positions, index) != 0;
    return bound.type;
  };
  if (const Column& column = table.columns[index]; !column.default_expression.empty()) {
    bind_text(column.default_expression, column.type);
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::check) {
      bind_text(constraint.check_expression, types::boolean);
    }
  }
  for (Index& table_index : table.indexes) {
    for (IndexKey& key : table_index.keys) {
      key.type = key.column ? table.columns[*key.column].type : bind_index_text(key.expression);
      require_indexable_type(key.type, ddl.context);
    }
    if (!table_index.predicate.empty()) {
      bind_index_text(table_index.predicate);
    }
  }
  return is_indexed;
}

Type resolve_new_type(DdlContext& ddl, const Relation& table, ColumnIndex index,
                      const PgQuery__ColumnDef& definition) {
  if (table.columns[index].generation == ColumnGeneration::stored &&
      is_present(definition.raw_default)) {
    throw_sql_error(SqlState::invalid_column_definition,
                    "cannot specify USING when altering type of generated column");
  }
  if (definition.coll_clause != nullptr) {
    require_default_collation(QUORATE_NODES(*definition.coll_clause, collname));
  }
  require_type_usage(*definition.type_name, ddl.context);
  return resolve_type_name(*definition.type_name, ddl.context);
}

void require_retypable_column(DdlContext& ddl, const Relation& table, ColumnIndex index,
                              Type type) {
  if (!list_reading_views(ddl, table.oid, index).empty()) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot alter type of a column used by a view or rule");
  }
  for (const ColumnIndex other : list_all_columns(table)) {
    if (is_generated_from(table, other, index, ddl.context)) {
      throw_sql_error(SqlState::feature_not_supported,
                      "cannot alter type of a column used by a generated column");
    }
  }
  if (table.expiry && table.expiry->column == index && !type.is(types::timestamp) &&
      !type.is(types::timestamptz)) {
    throw_column_error(SqlState::datatype_mismatch, table, index, "is its ttl_column");
  }
}

void recheck_foreign_keys(DdlContext& ddl, const Relation& table,
                          std::span<const ColumnIndex> indexes, bool have_values_changed) {
  for (const Relation* child : ddl.list_user_relations()) {
    for (const Constraint& constraint : child->constraints) {
      const bool is_affected =
          (child->oid == table.oid && have_common_column(constraint.columns, indexes)) ||
          (constraint.referenced_table_oid == table.oid &&
           have_common_column(constraint.referenced_columns, indexes));
      if (constraint.kind != ConstraintKind::foreign_key || !is_affected) {
        continue;
      }
      require_compatible_key_types(*child,
                                   ddl.catalog.get_relation(constraint.referenced_table_oid),
                                   constraint, ddl.context);
      // An online validation does not return to the rows that it has passed.
      if (have_values_changed &&
          (constraint.is_validated || constraint.pending_validation != PendingValidation::none)) {
        std::ignore = process_existing_rows(ddl.context, *child, constraint.oid, {});
      }
    }
  }
}

}  // namespace

void add_column(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command) {
  const PgQuery__ColumnDef& definition = *command.def->column_def;
  if (table.find_column(definition.colname)) {
    ddl.report_unless_skipped(command.missing_ok != 0, SqlState::duplicate_column,
                              fmt::format(R"(column "{}" of relation "{}" already exists)",
                                          definition.colname, table.name));
    return;
  }
  ColumnIndex index = 0;
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    index = append_column(
        edited, {.name = definition.colname, .type = resolve_column_type(definition, ddl.context)});
  });
  const std::vector<ConstraintClause> clauses =
      define_columns(ddl, table.oid, NodeList(&command.def, 1));
  ddl.allows_online_change &= clauses.empty();
  fill_new_column(ddl, table, index);
  for (ConstraintClause clause : clauses) {
    const bool is_always_null =
        ddl.catalog.get_relation(table.oid).columns[index].default_expression.empty();
    clause.holds_for_existing_rows =
        is_always_null && clause.syntax->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN;
    add_constraint(ddl, table.oid, clause);
  }
}

void alter_column_types(DdlContext& ddl, const Relation& original_table,
                        std::span<const PgQuery__AlterTableCmd* const> commands) {
  const Relation& unpinned_table = ddl.catalog.get_relation(original_table.oid);
  std::vector<Column> new_columns = unpinned_table.columns;
  std::vector<ColumnIndex> indexes;
  std::vector<StandaloneExpression> conversions;
  bool needs_rewrite = false;
  for (const PgQuery__AlterTableCmd* command : commands) {
    const PgQuery__ColumnDef& definition = *command->def->column_def;
    const ColumnIndex index = indexes.emplace_back(resolve_column(unpinned_table, command->name));
    const Type old_type = unpinned_table.columns[index].type;
    if (new_columns[index].type != old_type) {
      throw_sql_error(SqlState::feature_not_supported, "cannot alter type of column \"{}\" twice",
                      command->name);
    }
    const Type type = new_columns[index].type =
        resolve_new_type(ddl, unpinned_table, index, definition);
    conversions.push_back(
        bind_conversion(ddl, original_table, index, type, definition.raw_default));
    require_retypable_column(ddl, unpinned_table, index, type);
    needs_rewrite |= is_present(definition.raw_default) || !preserves_stored_values(old_type, type);
  }
  const Relation& table = pin_expression_types(ddl, unpinned_table, new_columns);
  Relation new_table = table;
  for (const ColumnIndex index : indexes) {
    new_table.columns[index].type = new_columns[index].type;
  }
  for (const ColumnIndex index : indexes) {
    const Column& column = new_table.columns[index];
    if (column.is_identity()) {
      alter_sequence_options(ddl, get_identity_sequence_oid(table, index), {}, column.type);
    }
    const bool is_in_index_expression = rebind_expressions(ddl, new_table, index);
    needs_rewrite |= is_in_index_expression;
    ddl.allows_online_change &= !is_in_index_expression && !column.is_identity();
  }
  // A statement that may run online has one command.
  if (const Node* using_expression = commands[0]->def->column_def->raw_default;
      needs_rewrite && ddl.allows_online_change &&
      try_rewrite_column_online(ddl, table, indexes[0], new_table.columns[indexes[0]],
                                is_present(using_expression)
                                    ? make_stored_text(*using_expression, ddl.context)
                                    : quote_identifier(commands[0]->name))) {
    return;
  }
  if (needs_rewrite) {
    const auto convert_row = [&](std::span<const Value> old_row, std::span<Value> new_row) {
      for (std::size_t number = 0; number < indexes.size(); ++number) {
        new_row[indexes[number]] = conversions[number].evaluate(old_row, *ddl.context.evaluation);
      }
    };
    // The transaction still reads the original storage, even if a drop has replaced it.
    rewrite_table(ddl.editor, ddl.context, original_table, std::move(new_table), indexes,
                  convert_row);
  } else {
    ddl.editor.put_descriptor(std::move(new_table));
  }
  recheck_foreign_keys(ddl, table, indexes, needs_rewrite);
}

void alter_column_default(DdlContext& ddl, const Relation& table,
                          const PgQuery__AlterTableCmd& command) {
  const ColumnIndex index = resolve_column(table, command.name);
  const Column& column = table.columns[index];
  if (column.generation != ColumnGeneration::none) {
    throw_column_error(SqlState::syntax_error, table, index,
                       column.is_identity() ? "is an identity column" : "is a generated column");
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.columns[index].default_expression =
        is_present(command.def) ? make_default_text(ddl, column, *command.def) : "";
  });
}

void set_not_null(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command) {
  const ColumnIndex index = resolve_column(table, command.name);
  if (!table.columns[index].is_not_null) {
    add_checked_constraint(ddl, table.oid, {.kind = ConstraintKind::not_null, .columns = {index}},
                           false);
  }
}

void drop_not_null(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command) {
  const ColumnIndex index = resolve_column(table, command.name);
  if (table.columns[index].is_identity()) {
    throw_column_error(SqlState::syntax_error, table, index, "is an identity column");
  }
  const Constraint* primary_key = table.find_primary_key();
  if (primary_key != nullptr && std::ranges::count(primary_key->columns, index) != 0) {
    throw_sql_error(SqlState::invalid_table_definition, "column \"{}\" is in a primary key",
                    command.name);
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.columns[index].is_not_null = false;
    std::erase_if(edited.constraints, [&](const Constraint& constraint) {
      return constraint.kind == ConstraintKind::not_null && constraint.columns[0] == index;
    });
  });
}

void add_identity(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command) {
  const ColumnIndex index = resolve_column(table, command.name);
  const Column& column = table.columns[index];
  if (!column.is_not_null || !column.default_expression.empty()) {
    throw_column_error(SqlState::object_not_in_prerequisite_state, table, index,
                       !column.is_not_null
                           ? "must be declared NOT NULL before identity can be added"
                       : column.is_identity() ? "is already an identity column"
                                              : "already has a default value");
  }
  const PgQuery__Constraint& syntax = *command.def->constraint;
  attach_sequence(ddl, table.oid, index, get_identity_generation(*syntax.generated_when),
                  QUORATE_NODES(syntax, options));
}

void alter_identity(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command) {
  const ColumnIndex index = resolve_column(table, command.name);
  if (!table.columns[index].is_identity()) {
    throw_column_error(SqlState::object_not_in_prerequisite_state, table, index,
                       "is not an identity column");
  }
  const NodeList options = get_list_items(*command.def);
  alter_sequence_options(ddl, get_identity_sequence_oid(table, index), options);
  for (const Node* option : options) {
    if (std::string_view(option->def_elem->defname) == "generated") {
      ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
        edited.columns[index].generation =
            get_identity_generation(static_cast<char>(option->def_elem->arg->integer->ival));
      });
    }
  }
}

void drop_generation(DdlContext& ddl, const Relation& table,
                     const PgQuery__AlterTableCmd& command) {
  const ColumnIndex index = resolve_column(table, command.name);
  const Column& column = table.columns[index];
  const bool is_identity = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity;
  if (is_identity ? !column.is_identity() : column.generation != ColumnGeneration::stored) {
    ddl.report_unless_skipped(
        command.missing_ok != 0, SqlState::object_not_in_prerequisite_state,
        fmt::format(R"(column "{}" of relation "{}" is not {} column)", column.name, table.name,
                    is_identity ? "an identity" : "a stored generated"));
    return;
  }
  const Oid sequence_oid = is_identity ? get_identity_sequence_oid(table, index) : 0;
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.columns[index].generation = ColumnGeneration::none;
    edited.columns[index].default_expression.clear();
  });
  if (is_identity) {
    ObjectDropper(ddl, PG_QUERY__DROP_BEHAVIOR__DROP_RESTRICT).drop_relations({sequence_oid});
  }
}

}  // namespace quorate::sql
