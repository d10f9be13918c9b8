#include "sql/ddl/alter_column.h"

#include <algorithm>

#include "common/random.h"
#include "sql/analysis/coercer.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/published_tables.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/row_type_dependents.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/ddl/type_widening.h"
#include "sql/expression/expression.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/check_condition.h"
#include "sql/table/column_defaults.h"
#include "sql/table/index_text_rules.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_column_error(SqlState sqlstate, const Relation& table, ColumnIndex column,
                                     std::string_view condition) {
  throw_sql_error(sqlstate, R"(column "{}" of relation "{}" {})", table.columns[column].name,
                  table.name, condition);
}

ResolvedPtr analyze_conversion(DdlContext& ddl, const Relation& table, ColumnIndex index, Type type,
                               const Node* using_expression) {
  const ExpressionSite site{&table, type, "transform expressions"};
  if (is_present(using_expression)) {
    return analyze_definition(ddl, *using_expression, site);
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
  return reanalyze_expression(*make_resolved_column(table_range, index, column.type), table, site,
                              ddl.context);
}

// Replaces the conversion to the column's former type. The default keeps the functions that it
// calls.
ResolvedPtr convert_default(ResolvedPtr value, Type type, StatementContext& context) {
  while (value->is_implicit_cast()) {
    value = value->arguments[0];
  }
  const AnalysisOptions options = make_definition_options(context, {});
  return Coercer(context, options).coerce_argument(value, type, "DEFAULT");
}

// For a change of types without a rewrite.
void revalidate_checks(DdlContext& ddl, const Relation& old_table,
                       std::span<const ColumnIndex> indexes) {
  const Relation& table = ddl.catalog.get_relation(old_table.oid);
  if (!changes_base_type(old_table, table, indexes)) {
    return;
  }
  for (const Constraint& check : table.constraints) {
    if (check.kind != ConstraintKind::check || !have_common_column(check.columns, indexes) ||
        (!check.is_validated && check.pending_validation == PendingValidation::none)) {
      continue;
    }
    const StoredDefinition& original = old_table.find_constraint(check.oid)->check_expression;
    if (!may_change_result(
            *load_expression(original, old_table, types::boolean, ddl.context),
            *load_expression(check.check_expression, table, types::boolean, ddl.context))) {
      continue;
    }
    if (!CheckCondition(table, check, ddl.context).depends_on_session()) {
      std::ignore = process_existing_rows(ddl.context, table, check.oid, {});
      continue;
    }
    const MaintenanceScope maintenance(ddl.context, table.access.owner);
    const RetypedCheck retyped(old_table, table, check, ddl.context);
    visit_existing_rows(ddl.context, table,
                        [&](const Row& row) { retyped.require_valid_row(row, row, ddl.context); });
  }
}

enum class IndexEffect : std::uint8_t {
  none,
  // The entries stay valid if the values of the columns do.
  adapted_expression,
  changed_entries
};

// Resolves the expressions that involve the retyped `columns` of `table` again.
IndexEffect adapt_expressions(DdlContext& ddl, const Relation& old_table, Relation& table,
                              std::span<const ColumnIndex> columns) {
  // Returns null if the definition stays as it is.
  const auto adapt_expression = [&](StoredDefinition& definition, std::optional<Type> old_type,
                                    std::optional<Type> type) -> ResolvedPtr {
    const ResolvedPtr original =
        definition.empty() ? nullptr
                           : load_expression(definition, old_table, old_type, ddl.context);
    if (original == nullptr) {
      return nullptr;
    }
    const bool reads_column = have_common_column(list_read_columns(*original, old_table), columns);
    if (!reads_column && type == old_type) {
      return nullptr;
    }
    ResolvedPtr adapted =
        reads_column ? reanalyze_expression(*original, old_table, {&table, type}, ddl.context)
                     : convert_default(original, *type, ddl.context);
    definition = store_expression(*adapted, table, ddl.context);
    return adapted;
  };
  IndexEffect effect = IndexEffect::none;
  const auto adapt_index_definition = [&](StoredDefinition& definition, std::optional<Type> type) {
    const StoredDefinition original = definition;
    ResolvedPtr adapted = adapt_expression(definition, type, type);
    if (adapted == nullptr) {
      return adapted;
    }
    if (!is_immutable(*adapted, table, ddl.context)) {
      throw_sql_error(SqlState::invalid_object_definition,
                      "functions in index expression must be marked IMMUTABLE");
    }
    const bool is_changed =
        changes_base_type(old_table, table, columns) &&
        may_change_result(*load_expression(original, old_table, type, ddl.context), *adapted);
    effect = std::max(effect,
                      is_changed ? IndexEffect::changed_entries : IndexEffect::adapted_expression);
    return adapted;
  };
  for (const ColumnIndex index : columns) {
    Column& column = table.columns[index];
    adapt_expression(column.default_expression, old_table.columns[index].type, column.type);
  }
  for (Constraint& constraint : table.constraints) {
    adapt_expression(constraint.check_expression, types::boolean, types::boolean);
  }
  for (Index& index : table.indexes) {
    for (IndexKey& key : index.keys) {
      if (key.column) {
        const CollationId old_collation = get_key_collation(key.type, table, ddl.context);
        key.follow_column_type(old_table.columns[*key.column].type,
                               table.columns[*key.column].type);
        if (get_key_collation(key.type, table, ddl.context) != old_collation) {
          effect = IndexEffect::changed_entries;
        }
      } else if (const ResolvedPtr adapted = adapt_index_definition(key.expression, std::nullopt)) {
        if (!have_same_key_encoding(key.type, adapted->type)) {
          effect = IndexEffect::changed_entries;
        }
        key.type = adapted->type;
      }
      require_indexable_key(index, key, ddl.context);
    }
    adapt_index_definition(index.predicate, types::boolean);
  }
  return effect;
}

Type resolve_new_type(DdlContext& ddl, const Relation& table, ColumnIndex index,
                      const PgQuery__ColumnDef& definition) {
  if (table.columns[index].generation == ColumnGeneration::stored &&
      is_present(definition.raw_default)) {
    throw_sql_error(SqlState::invalid_column_definition,
                    "cannot specify USING when altering type of generated column");
  }
  require_type_usage(*definition.type_name, ddl.context);
  return apply_collation(definition.coll_clause,
                         resolve_type_name(*definition.type_name, ddl.context), ddl.context);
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

Value evaluate_new_default(DdlContext& ddl, const Relation& table,
                           const StandaloneExpression& expression) {
  if (!expression.root->calls_routine || (!table.partitioning && table.parent_oid == 0)) {
    return expression.evaluate({}, *ddl.context.evaluation);
  }
  const std::shared_ptr<const Catalog> routine_catalog = make_routine_catalog(ddl.editor, table);
  const ScopedAssignment catalog(ddl.context.catalog, routine_catalog.get());
  const ScopedAssignment edit_id(ddl.context.catalog_edit_id, generate_random_id());
  const ScopedAssignment epoch(ddl.context.resolution_epoch, 0);
  return expression.evaluate({}, *ddl.context.evaluation);
}

// Returns the constraints of the column.
std::vector<ConstraintClause> add_column(DdlContext& ddl, const Relation& table,
                                         const PgQuery__AlterTableCmd& command) {
  const PgQuery__ColumnDef& definition = *command.def->column_def;
  if (table.find_column(definition.colname)) {
    ddl.report_unless_skipped(command.missing_ok != 0, SqlState::duplicate_column,
                              fmt::format(R"(column "{}" of relation "{}" already exists)",
                                          definition.colname, table.name));
    return {};
  }
  ColumnIndex index = 0;
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    index = append_column(
        edited, {.name = definition.colname, .type = resolve_column_type(definition, ddl.context)});
  });
  std::vector<ConstraintClause> clauses = define_columns(ddl, table.oid, NodeList(&command.def, 1));
  ddl.allows_online_change &= clauses.empty();
  ddl.initial_defaults[definition.colname] =
      ddl.catalog.get_relation(table.oid).columns[index].default_expression;
  fill_new_column(ddl, table, index);
  for (ConstraintClause& clause : clauses) {
    const bool is_always_null =
        ddl.catalog.get_relation(table.oid).columns[index].default_expression.empty();
    clause.holds_for_existing_rows =
        is_always_null && clause.syntax->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN;
  }
  return clauses;
}

// The TYPE commands of a statement, for one table.
struct TypeChange {
  const Relation* old_table = nullptr;
  Relation new_table;
  std::vector<ColumnIndex> indexes;
  // For each of `indexes`.
  ResolvedList conversions;
  bool needs_rewrite = false;
  bool allows_mirror = true;
};

TypeChange analyze_type_change(DdlContext& ddl, const Relation& original_table,
                               std::span<const PgQuery__AlterTableCmd* const> commands) {
  const Relation& table = ddl.catalog.get_relation(original_table.oid);
  TypeChange change{&table, table};
  Relation& new_table = change.new_table;
  for (const PgQuery__AlterTableCmd* command : commands) {
    const PgQuery__ColumnDef& definition = *command->def->column_def;
    const ColumnIndex index = change.indexes.emplace_back(resolve_column(table, command->name));
    const Type old_type = table.columns[index].type;
    if (new_table.columns[index].type != old_type) {
      throw_sql_error(SqlState::feature_not_supported, "cannot alter type of column \"{}\" twice",
                      command->name);
    }
    const Type type = new_table.columns[index].type =
        resolve_new_type(ddl, table, index, definition);
    new_table.columns[index].storage =
        table.columns[index].storage.with_mode(ColumnStorage::Mode::type_default);
    const ResolvedExpression& conversion = *change.conversions.emplace_back(
        analyze_conversion(ddl, original_table, index, type, definition.raw_default));
    require_retypable_column(ddl, table, index, type);
    const bool has_expression =
        is_present(definition.raw_default) && !is_widened_column(conversion, index);
    const bool is_widening = !has_expression && preserves_stored_values(old_type, type);
    if (!is_widening && (has_expression || !is_integer_type(old_type) || !is_integer_type(type))) {
      require_unpublished_table(ddl, table, "converting a column");
    }
    change.needs_rewrite |= !is_widening;
    change.allows_mirror &= !table.columns[index].is_identity();
  }
  const IndexEffect effect = adapt_expressions(ddl, table, new_table, change.indexes);
  change.needs_rewrite |= effect == IndexEffect::changed_entries;
  change.allows_mirror &=
      effect == IndexEffect::none &&
      std::ranges::count(table.constraints, ConstraintKind::exclusion, &Constraint::kind) == 0;
  return change;
}

// Until the rewrite is complete, rows are checked with both the old and the new type.
bool try_retype_online(DdlContext& ddl, std::span<const Relation* const> original_tables,
                       std::span<const PgQuery__AlterTableCmd* const> commands) {
  std::vector<ColumnRewriteRequest> requests;
  for (const Relation* original_table : original_tables) {
    ddl.check_limits();
    const TypeChange change = analyze_type_change(ddl, *original_table, commands);
    if (!change.needs_rewrite || !change.allows_mirror) {
      return false;
    }
    // A statement that may run online has one command.
    const ColumnIndex index = change.indexes[0];
    Relation table = *change.old_table;
    for (const Constraint& constraint : table.constraints) {
      const StoredDefinition& adapted =
          change.new_table.find_constraint(constraint.oid)->check_expression;
      if (adapted != constraint.check_expression) {
        table.rewritten_checks.emplace(constraint.oid, adapted);
      }
    }
    requests.push_back(
        {std::move(table), index, change.new_table.columns[index], change.conversions[0]});
  }
  return try_rewrite_column_online(ddl, requests);
}

struct RetypedColumns {
  Oid table_oid = 0;
  std::vector<ColumnIndex> indexes;
  bool have_values_changed = false;
};

RetypedColumns retype_columns(DdlContext& ddl, const Relation& original_table,
                              std::span<const PgQuery__AlterTableCmd* const> commands) {
  TypeChange change = analyze_type_change(ddl, original_table, commands);
  const std::vector<ColumnIndex>& indexes = change.indexes;
  for (const ColumnIndex index : indexes) {
    if (const Column& column = change.new_table.columns[index]; column.is_identity()) {
      alter_sequence_options(ddl, get_identity_sequence_oid(column, ddl.catalog), {}, column.type);
    }
  }
  if (change.needs_rewrite) {
    std::vector<StandaloneExpression> new_values;
    for (const ResolvedPtr& conversion : change.conversions) {
      new_values.push_back(lower_standalone_expression(*conversion, &original_table, ddl.context));
    }
    const auto convert_row = [&](std::span<const Value> old_row, std::span<Value> new_row) {
      for (std::size_t number = 0; number < indexes.size(); ++number) {
        new_row[indexes[number]] = new_values[number].evaluate(old_row, *ddl.context.evaluation);
      }
    };
    // The transaction still reads the original storage, even if a drop has replaced it.
    rewrite_table(ddl.editor, ddl.context, original_table, std::move(change.new_table), indexes,
                  convert_row);
  } else {
    ddl.editor.put_descriptor(std::move(change.new_table));
    revalidate_checks(ddl, *change.old_table, indexes);
  }
  return {original_table.oid, indexes, change.needs_rewrite};
}

}  // namespace

void require_retypable_column(DdlContext& ddl, const Relation& table, ColumnIndex index,
                              Type type) {
  require_no_typed_dependent(ddl.editor, table, index);
  if (table.expiry && table.expiry->column == index && !type.is(types::timestamp) &&
      !type.is(types::timestamptz)) {
    throw_column_error(SqlState::datatype_mismatch, table, index, "is its ttl_column");
  }
}

void set_column_storage(DdlContext& ddl, const Relation& table,
                        const PgQuery__AlterTableCmd& command) {
  using enum ColumnStorage::Mode;
  static const std::map<std::string, ColumnStorage::Mode> modes = {
      {"plain", plain}, {"main", main}, {"extended", extended}, {"external", external}};
  const std::string name(get_string(*command.def));
  const auto mode = modes.find(convert_to_lower_case(name));
  if (mode == modes.end()) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid storage type \"{}\"", name);
  }
  const ColumnIndex index = resolve_column(table, command.name);
  if (mode->second != plain && get_type_length(table.columns[index].type) != -1) {
    throw_unsupported("a storage other than PLAIN for a column of fixed size");
  }
  // Earlier releases accept the statement too.
  if (ddl.context.transaction->get_cluster_version() < ClusterVersion::v6) {
    return ddl.send_notice("SET STORAGE has no effect until every node is upgraded");
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.columns[index].storage = edited.columns[index].storage.with_mode(mode->second);
  });
}

void fill_new_column(DdlContext& ddl, const Relation& old_table, ColumnIndex index) {
  const Relation& table = ddl.catalog.get_relation(old_table.oid);
  const Column& column = table.columns[index];
  Value value;
  if (const ResolvedPtr definition = load_default_value(column, table, ddl.context)) {
    const StandaloneExpression expression =
        lower_standalone_expression(*definition, &table, ddl.context);
    // The value must satisfy a domain only if there are rows.
    if (expression.volatility == Volatility::volatile_call ||
        (column.type.domain_oid != 0 &&
         (column.default_expression.empty() || measure_table(ddl.context, old_table, 0) == 0)) ||
        !expression.column_positions.empty()) {
      if (expression.volatility == Volatility::volatile_call) {
        require_unpublished_table(ddl, table, "a volatile default for a new column");
      }
      const ColumnRewriteRequest request{old_table, index, column, definition};
      if (try_rewrite_column_online(ddl, {&request, 1})) {
        return;
      }
      const ColumnDefaults defaults(table, std::span(&index, 1), ddl.context);
      rewrite_table(ddl.editor, ddl.context, old_table, table, std::span(&index, 1),
                    [&](std::span<const Value>, std::span<Value> row) {
                      defaults.complete_row(row, *ddl.context.evaluation);
                    });
      return;
    }
    value = evaluate_new_default(ddl, table, expression);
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

void add_columns(DdlContext& ddl, Oid table_oid,
                 std::span<const PgQuery__AlterTableCmd* const> commands) {
  std::vector<ConstraintClause> clauses;
  for (const PgQuery__AlterTableCmd* command : commands) {
    ddl.check_limits();
    std::ranges::move(add_column(ddl, ddl.catalog.get_relation(table_oid), *command),
                      std::back_inserter(clauses));
  }
  for (const ConstraintClause& clause : clauses) {
    ddl.check_limits();
    add_constraint(ddl, table_oid, clause);
  }
}

void alter_column_types(DdlContext& ddl, std::span<const Relation* const> original_tables,
                        std::span<const PgQuery__AlterTableCmd* const> commands) {
  if (ddl.allows_online_change && try_retype_online(ddl, original_tables, commands)) {
    return;
  }
  ddl.allows_online_change = false;
  std::vector<RetypedColumns> changes;
  for (const Relation* table : original_tables) {
    changes.push_back(retype_columns(ddl, *table, commands));
  }
  // A foreign key of a partitioned table reads all its partitions.
  for (const auto& [table_oid, indexes, have_values_changed] : changes) {
    recheck_foreign_keys(ddl, ddl.catalog.get_relation(table_oid), indexes, have_values_changed);
  }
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
        is_present(command.def) ? make_default_definition(ddl, table, column, *command.def)
                                : StoredDefinition();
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
  if (const Index* identity = find_identity_index(table);
      identity != nullptr && table.feed.identity == ReplicaIdentity::index &&
      std::ranges::count(identity->keys, table.find_column(command.name), &IndexKey::column) > 0) {
    throw_sql_error(SqlState::invalid_table_definition,
                    "column \"{}\" is in index used as replica identity", command.name);
  }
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
  alter_sequence_options(ddl, get_identity_sequence_oid(table.columns[index], ddl.catalog),
                         options);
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
  const Oid sequence_oid =
      is_identity ? get_identity_sequence_oid(table.columns[index], ddl.catalog) : 0;
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.columns[index].generation = ColumnGeneration::none;
    edited.columns[index].default_expression = {};
  });
  if (is_identity) {
    ObjectDropper(ddl, PG_QUERY__DROP_BEHAVIOR__DROP_RESTRICT).drop_relations({sequence_oid});
  }
}

}  // namespace quorate::sql
