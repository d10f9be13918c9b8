#include "sql/system/information_schema.h"

#include <algorithm>
#include <set>

#include <absl/strings/ascii.h>

#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/stored_definition.h"
#include "sql/planner/query_lowering.h"
#include "sql/system/system_tables.h"
#include "sql/table/row_codec.h"
#include "sql/table/sequences.h"
#include "sql/types/collation.h"
#include "sql/types/interval.h"

namespace quorate::sql {
namespace {

constexpr unsigned all_commands_mask = update_command_bit | insert_command_bit | delete_command_bit;

unsigned get_trigger_command_mask(const Relation& view) {
  unsigned mask = 0;
  for (const Trigger& trigger : view.triggers) {
    if (trigger.timing == TriggerTiming::instead_of) {
      mask |= (trigger.has_event(TriggerEvent::update) ? update_command_bit : 0U) |
              (trigger.has_event(TriggerEvent::insert) ? insert_command_bit : 0U) |
              (trigger.has_event(TriggerEvent::remove) ? delete_command_bit : 0U);
    }
  }
  return mask;
}

// Null if the definition is invalid, so that a write to the view fails too.
QueryPtr try_load_view_query(StatementContext& context, const Relation& view) {
  try {
    return load_view_query(view, context);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::statement_too_complex && !is_definition_error(error)) {
      throw;
    }
    return nullptr;
  }
}

bool has_any_privilege(const SystemScan& scan, const AccessControl& access) {
  return std::ranges::any_of(privilege_names, [&](const PrivilegeName& name) {
    return has_privilege(scan.catalog, scan.context.role_oid, access, name.privilege);
  });
}

// Precondition: is_shown(scan, relation).
bool is_column_shown(const SystemScan& scan, const Relation& relation, const Column& column) {
  const auto index = static_cast<std::size_t>(&column - relation.columns.data());
  return column.is_visible() && (relation.column_grants.empty() ||
                                 has_any_privilege(scan, merge_column_access(relation, index)));
}

template <void (*scan_column)(SystemScan&, const Relation&, const Column&, int number)>
void scan_each_column(SystemScan& scan, const Relation& relation) {
  if (is_shown(scan, relation)) {
    visit_numbered_columns(relation, [&](const Column& column, int number) {
      if (is_column_shown(scan, relation, column)) {
        scan_column(scan, relation, column, number);
      }
    });
  }
}

void set_identity_columns(SystemScan& scan, const Column& column) {
  const Relation* relation =
      column.is_identity()
          ? scan.catalog.find_relation(get_identity_sequence_oid(column, scan.catalog))
          : nullptr;
  const SequenceOptions sequence = relation != nullptr ? *relation->sequence : SequenceOptions{};
  const auto set_text = [&](std::string_view name, const std::string& text) {
    scan.set_column(name, relation != nullptr ? Cell(text) : std::nullopt);
  };
  set_text("identity_generation",
           column.generation == ColumnGeneration::identity_always ? "ALWAYS" : "BY DEFAULT");
  set_text("identity_start", std::to_string(sequence.start));
  set_text("identity_increment", std::to_string(sequence.increment));
  set_text("identity_maximum", std::to_string(sequence.maximum));
  set_text("identity_minimum", std::to_string(sequence.minimum));
  scan.set_column("identity_cycle", format_yes_no(sequence.is_cyclic));
}

void scan_columns(SystemScan& scan, const Relation& relation) {
  if (!is_shown(scan, relation)) {
    return;
  }
  visit_numbered_columns(relation, [&](const Column& column, int number) {
    if (!is_column_shown(scan, relation, column)) {
      return;
    }
    set_type_columns(scan, column.type);
    set_dimension_columns(scan, column.type);
    set_identity_columns(scan, column);
    const Value expression = make_nullable_text(
        format_expression(relation, column.default_expression, column.type, scan.context));
    const bool is_generated = column.generation == ColumnGeneration::stored;
    const unsigned command_mask =
        get_write_command_mask(scan.context, relation, /*includes_triggers=*/false,
                               static_cast<ColumnIndex>(&column - relation.columns.data()));
    scan.emit_row({scan.get_schema_name(relation), relation.name, column.name, number,
                   column.generation == ColumnGeneration::none ? expression : Value(),
                   format_yes_no(!column.is_not_null), std::to_string(number),
                   format_yes_no(column.is_identity()), is_generated ? "ALWAYS" : "NEVER",
                   is_generated ? expression : Value(), format_yes_no(is_updatable(command_mask))});
  });
}

bool is_owned(const SystemScan& scan, const Relation& relation) {
  return has_privileges_of_role(scan.catalog, scan.context.role_oid, relation.access.owner);
}

void scan_column_type(SystemScan& scan, const Relation& relation, const Column& column, int) {
  set_type_columns(scan, column.type);
  scan.emit_row({scan.get_schema_name(relation), relation.name, column.name});
}

void scan_type_descriptor(SystemScan& scan, const Relation& relation, const Column&, int number) {
  scan.emit_row({scan.get_schema_name(relation), relation.name, std::to_string(number)});
}

void scan_element_type(SystemScan& scan, const Relation& relation, const Column& column,
                       int number) {
  if (is_array_type(column.type)) {
    set_type_columns(scan, get_element_type(column.type));
    scan.emit_row({scan.get_schema_name(relation), relation.name, std::to_string(number),
                   fmt::format("a{}", number)});
  }
}

void scan_generation_inputs(SystemScan& scan, const Relation& table) {
  visit_definitions(table, [&](const StoredDefinition& definition, const DefinitionSite& site) {
    if (site.kind != DefinitionSite::Kind::column || !is_owned(scan, table)) {
      return;
    }
    for (const auto& [oid, column] : list_references(table, definition, site, scan.context)) {
      if (oid == table.oid && column) {
        scan.emit_row({scan.get_schema_name(table), table.name, table.columns[*column].name,
                       table.columns[site.element].name});
      }
    }
  });
}

template <bool lists_columns>
void scan_view_inputs(SystemScan& scan, const Relation& view) {
  if (view.kind != RelationKind::view) {
    return;
  }
  for (const auto& [oid, column] :
       list_references(view, view.view_query, {.kind = DefinitionSite::Kind::view}, scan.context)) {
    const Relation* table = scan.catalog.find_relation(oid);
    if (table != nullptr && !table->sequence && oid >= first_user_oid &&
        column.has_value() == lists_columns && is_owned(scan, *table)) {
      scan.set_column("column_name", column ? Cell(table->columns[*column].name) : std::nullopt);
      scan.emit_row(
          {scan.get_schema_name(view), view.name, scan.get_schema_name(*table), table->name});
    }
  }
}

void scan_schemas(SystemScan& scan) {
  for (const auto& [oid, schema] : scan.catalog.get_schemas()) {
    if (is_listed_schema(oid) &&
        has_privilege(scan.catalog, scan.context.role_oid, *schema, Privilege::usage)) {
      scan.emit_row({schema->name, scan.get_role_name(schema->access.owner)});
    }
  }
}

void scan_tables(SystemScan& scan, const Relation& relation) {
  if (is_shown(scan, relation)) {
    const unsigned command_mask = get_write_command_mask(scan.context, relation);
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   is_temporary_schema(scan.catalog, relation.schema_oid) ? "LOCAL TEMPORARY"
                   : get_kind_code(relation) != 'v'                       ? "BASE TABLE"
                                                                          : "VIEW",
                   format_yes_no((command_mask & insert_command_bit) != 0)});
  }
}

void scan_views(SystemScan& scan, const Relation& relation) {
  if (relation.kind == RelationKind::view && is_shown(scan, relation)) {
    const unsigned command_mask = get_write_command_mask(scan.context, relation);
    const unsigned trigger_mask = get_trigger_command_mask(relation);
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   format_view_definition(relation, scan.context),
                   format_yes_no(is_updatable(command_mask)),
                   format_yes_no((command_mask & insert_command_bit) != 0),
                   format_yes_no((trigger_mask & update_command_bit) != 0),
                   format_yes_no((trigger_mask & delete_command_bit) != 0),
                   format_yes_no((trigger_mask & insert_command_bit) != 0)});
  }
}

void scan_sequences(SystemScan& scan, const Relation& relation) {
  if (const std::optional<SequenceOptions>& sequence = relation.sequence) {
    if (!is_identity_sequence(scan.catalog, relation)) {
      scan.emit_row({scan.get_schema_name(relation), relation.name, format_type(sequence->type),
                     get_type_dimensions(sequence->type).precision, std::to_string(sequence->start),
                     std::to_string(sequence->minimum), std::to_string(sequence->maximum),
                     std::to_string(sequence->increment), format_yes_no(sequence->is_cyclic)});
    }
  }
}

template <void (*scan_constraint)(SystemScan&, const Relation&, const Constraint&)>
void scan_each_constraint(SystemScan& scan, const Relation& table) {
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind != ConstraintKind::exclusion &&
        constraint.kind != ConstraintKind::not_null && is_shown(scan, table)) {
      scan_constraint(scan, table, constraint);
    }
  }
}

// The standard regards NOT NULL as a CHECK constraint.
template <void (*scan_constraint)(SystemScan&, const Relation&, const Constraint&)>
void scan_with_not_null_constraints(SystemScan& scan, const Relation& table) {
  scan_each_constraint<scan_constraint>(scan, table);
  int position = 0;
  for (const Column& column : table.columns) {
    position += column.is_row_id ? 0 : 1;
    if (column.is_not_null && column.is_visible() && table.kind == RelationKind::table &&
        is_shown(scan, table)) {
      scan_constraint(
          scan, table,
          {.name = fmt::format("{}_{}_{}_not_null", table.schema_oid, table.oid, position),
           .kind = ConstraintKind::not_null,
           .columns = {static_cast<ColumnIndex>(&column - table.columns.data())}});
    }
  }
}

void scan_table_constraint(SystemScan& scan, const Relation& table, const Constraint& constraint) {
  constexpr const char* kind_names[] = {"PRIMARY KEY", "UNIQUE", "CHECK", "FOREIGN KEY", "CHECK"};
  scan.emit_row(
      {scan.get_schema_name(table), constraint.name, scan.get_schema_name(table), table.name,
       kind_names[static_cast<int>(constraint.kind)], format_yes_no(constraint.is_deferrable),
       format_yes_no(constraint.is_initially_deferred),
       constraint.kind == ConstraintKind::unique
           ? Cell(format_yes_no(table.find_index(constraint.index_oid)->has_distinct_nulls))
           : std::nullopt});
}

void scan_key_columns(SystemScan& scan, const Relation& table, const Constraint& constraint) {
  const Relation* parent = scan.catalog.find_relation(constraint.referenced_table_oid);
  for (std::size_t index = 0;
       constraint.kind != ConstraintKind::check && index < constraint.columns.size(); ++index) {
    std::optional<std::int64_t> referenced_position;
    if (parent != nullptr) {
      const std::vector<IndexKey>& keys = parent->find_index(constraint.index_oid)->keys;
      referenced_position =
          std::ranges::find(keys, std::optional(constraint.referenced_columns[index]),
                            &IndexKey::column) -
          keys.begin() + 1;
    }
    scan.emit_row({scan.get_schema_name(table), constraint.name, scan.get_schema_name(table),
                   table.name, table.columns[constraint.columns[index]].name, index + 1,
                   referenced_position});
  }
}

void scan_used_columns(SystemScan& scan, const Relation& table, const Constraint& constraint) {
  const Relation* parent = scan.catalog.find_relation(constraint.referenced_table_oid);
  const Relation& used_table = parent != nullptr ? *parent : table;
  for (const ColumnIndex column :
       parent != nullptr ? constraint.referenced_columns : constraint.columns) {
    scan.emit_row({scan.get_schema_name(used_table), used_table.name,
                   used_table.columns[column].name, scan.get_schema_name(table), constraint.name});
  }
}

void scan_used_table(SystemScan& scan, const Relation& table, const Constraint& constraint) {
  const Relation* parent = scan.catalog.find_relation(constraint.referenced_table_oid);
  const Relation& used_table = parent != nullptr ? *parent : table;
  if (constraint.kind != ConstraintKind::check && is_owned(scan, used_table)) {
    scan.emit_row({scan.get_schema_name(used_table), used_table.name, scan.get_schema_name(table),
                   constraint.name});
  }
}

void scan_foreign_key(SystemScan& scan, const Relation& table, const Constraint& constraint) {
  if (const Relation* parent = scan.catalog.find_relation(constraint.referenced_table_oid)) {
    const Constraint* key = parent->find_constraint_of_index(constraint.index_oid);
    scan.emit_row({scan.get_schema_name(table), constraint.name, scan.get_schema_name(*parent),
                   make_nullable_text(key != nullptr ? key->name : ""),
                   constraint.is_match_full ? "FULL" : "NONE",
                   get_action_keywords(constraint.update_action),
                   get_action_keywords(constraint.delete_action)});
  }
}

void scan_check(SystemScan& scan, const Relation& table, const Constraint& constraint) {
  if (constraint.kind == ConstraintKind::check) {
    scan.emit_row({scan.get_schema_name(table), constraint.name,
                   fmt::format("({})", format_expression(table, constraint.check_expression,
                                                         types::boolean, scan.context))});
  } else if (constraint.kind == ConstraintKind::not_null) {
    scan.emit_row({scan.get_schema_name(table), constraint.name,
                   table.columns[constraint.columns[0]].name + " IS NOT NULL"});
  }
}

}  // namespace

unsigned get_write_command_mask(StatementContext& context, const Relation& relation,
                                bool includes_triggers, std::optional<ColumnIndex> column) {
  std::vector<ColumnIndex> columns = column ? std::vector{*column} : list_all_columns(relation);
  unsigned trigger_mask = 0;
  // The commands that the views so far pass on to `target`.
  unsigned passed_mask = all_commands_mask;
  const Relation* target = &relation;
  // CREATE OR REPLACE VIEW can form a cycle.
  for (std::set<Oid> visited_oids;
       target->kind == RelationKind::view && visited_oids.insert(target->oid).second;) {
    context.check_interrupts();
    if (includes_triggers) {
      trigger_mask |= passed_mask & get_trigger_command_mask(*target);
    }
    const QueryPtr query = try_load_view_query(context, *target);
    const RelationSource* source =
        query != nullptr ? QueryLowering::find_updatable_source(*query) : nullptr;
    if (source == nullptr) {
      break;
    }
    std::vector<ColumnIndex> source_columns;
    for (const ColumnIndex index : columns) {
      if (const ResolvedExpression& value = *query->get_columns()[index].value;
          value.kind == ResolvedKind::column) {
        source_columns.push_back(static_cast<ColumnIndex>(value.index));
      }
    }
    columns = std::move(source_columns);
    passed_mask = columns.empty() ? delete_command_bit : all_commands_mask;
    target = &context.catalog->get_relation(source->oid);
  }
  return target->kind == RelationKind::table ? trigger_mask | passed_mask : trigger_mask;
}

bool is_shown(const SystemScan& scan, const Relation& relation) {
  return !relation.sequence && !relation.is_materialized_view() &&
         relation.kind != RelationKind::composite_type &&
         !is_other_temporary_schema(scan.get_schema_name(relation), scan.context.search_path) &&
         has_any_privilege(scan, merge_column_access(relation, std::nullopt));
}

TypeDimensions get_type_dimensions(Type type) {
  const std::int32_t modifier = type.typmod - typmod_offset;
  if (is_integer_type(type)) {
    return {.precision = 8 * get_type_length(type), .radix = 2, .scale = 0};
  }
  switch (type.oid) {
    case types::text.oid:
    case types::varchar.oid:
    case types::bpchar.oid:
      return modifier >= 0 ? TypeDimensions{modifier, 4 * modifier}
                           : TypeDimensions{.octet_length = 1 << 30};
    case types::bit.oid:
    case types::varbit.oid:
      return type.typmod >= 0 ? TypeDimensions{type.typmod} : TypeDimensions{};
    case types::float4.oid:
    case types::float8.oid:
      return {.precision = type.is(types::float4) ? 24 : 53, .radix = 2};
    case types::numeric.oid:
      return modifier < 0
                 ? TypeDimensions{.radix = 10}
                 : TypeDimensions{
                       .precision = modifier >> 16, .radix = 10, .scale = modifier & 0xFFFF};
    case types::date.oid:
      return {.time_precision = 0};
    case types::time.oid:
    case types::timestamp.oid:
    case types::timestamptz.oid:
      return {.time_precision = std::min(type.typmod & 0xFFFF, 6)};
    case types::interval.oid: {
      const std::string fields = type.typmod >= 0 ? format_interval_typmod(type.typmod) : "";
      return {.time_precision = std::min(type.typmod & 0xFFFF, 6),
              .interval_type = fields.starts_with(' ')
                                   ? std::optional(absl::AsciiStrToUpper(fields.substr(1)))
                                   : std::nullopt};
    }
    default:
      return {};
  }
}

void set_type_columns(SystemScan& scan, Type type, const std::string& name_prefix) {
  const bool is_array = is_array_type(type);
  const auto find_name = [&](Oid oid) {
    return oid >= first_user_oid ? scan.catalog.find_type_name(oid) : std::nullopt;
  };
  const std::optional<CatalogName> domain = find_name(is_domain_type(type) ? type.domain_oid : 0);
  scan.set_column("domain_catalog",
                  make_nullable_text(domain ? scan.catalog.get_database().name : ""));
  scan.set_column(
      "domain_schema",
      make_nullable_text(domain ? scan.catalog.get_schema(domain->schema_oid).name : ""));
  scan.set_column("domain_name", make_nullable_text(domain ? domain->name : ""));
  const std::optional<CatalogName> name = find_name(domain ? type.oid : type.get_declared_oid());
  scan.set_column("data_type", is_array                 ? "ARRAY"
                               : type.is_user_defined() ? "USER-DEFINED"
                                                        : get_descriptor(type).sql_name);
  scan.set_column(name_prefix + "_catalog", scan.catalog.get_database().name);
  scan.set_column(name_prefix + "_schema",
                  name ? scan.catalog.get_schema(name->schema_oid).name : "pg_catalog");
  scan.set_column(name_prefix + "_name", name ? (is_array ? "_" : "") + std::string(name->name)
                                              : get_descriptor(type).name);
}

void set_dimension_columns(SystemScan& scan, Type type) {
  const CollationId collation = get_implicit_collation(type);
  scan.set_column("collation_catalog",
                  collation ? Value::from_string(scan.catalog.get_database().name) : Value());
  scan.set_column("collation_schema", collation ? Value::from_string("pg_catalog") : Value());
  scan.set_column("collation_name", collation ? Value::from_string(collation.get_name()) : Value());
  const TypeDimensions dimensions = get_type_dimensions(type);
  scan.set_column("character_maximum_length", dimensions.character_length);
  scan.set_column("character_octet_length", dimensions.octet_length);
  scan.set_column("numeric_precision", dimensions.precision);
  scan.set_column("numeric_precision_radix", dimensions.radix);
  scan.set_column("numeric_scale", dimensions.scale);
  scan.set_column("datetime_precision", dimensions.time_precision);
  scan.set_column("interval_type", dimensions.interval_type);
}

std::vector<SystemRowSource> list_information_schema_sources() {
  constexpr std::string_view view_input_columns =
      "view_catalog=CURRENT, view_schema, view_name, table_catalog=CURRENT, table_schema, "
      "table_name";
  return {
      {"information_schema.schemata", "catalog_name=CURRENT, schema_name, schema_owner",
       scan_schemas},
      {"information_schema.tables",
       "table_catalog=CURRENT, table_schema, table_name, table_type, is_insertable_into, "
       "is_typed=NO",
       nullptr, scan_tables},
      {"information_schema.columns",
       "table_catalog=CURRENT, table_schema, table_name, column_name, ordinal_position, "
       "column_default, is_nullable, dtd_identifier, is_self_referencing=NO, is_identity, "
       "is_generated, generation_expression, is_updatable",
       nullptr, scan_columns},
      {"information_schema.views",
       "table_catalog=CURRENT, table_schema, table_name, view_definition, check_option=NONE, "
       "is_updatable, is_insertable_into, is_trigger_updatable, is_trigger_deletable, "
       "is_trigger_insertable_into",
       nullptr, scan_views},
      {"information_schema.sequences",
       "sequence_catalog=CURRENT, sequence_schema, sequence_name, data_type, numeric_precision, "
       "numeric_precision_radix=2, numeric_scale=0, start_value, minimum_value, maximum_value, "
       "increment, cycle_option",
       nullptr, scan_sequences},
      {"information_schema.table_constraints",
       "constraint_catalog=CURRENT, constraint_schema, constraint_name, table_catalog=CURRENT, "
       "table_schema, table_name, constraint_type, is_deferrable, initially_deferred, "
       "enforced=YES, nulls_distinct",
       nullptr, scan_with_not_null_constraints<scan_table_constraint>},
      {"information_schema.key_column_usage",
       "constraint_catalog=CURRENT, constraint_schema, constraint_name, table_catalog=CURRENT, "
       "table_schema, table_name, column_name, ordinal_position, position_in_unique_constraint",
       nullptr, scan_each_constraint<scan_key_columns>},
      {"information_schema.constraint_column_usage",
       "table_catalog=CURRENT, table_schema, table_name, column_name, constraint_catalog=CURRENT, "
       "constraint_schema, constraint_name",
       nullptr, scan_each_constraint<scan_used_columns>},
      {"information_schema.referential_constraints",
       "constraint_catalog=CURRENT, constraint_schema, constraint_name, "
       "unique_constraint_catalog=CURRENT, unique_constraint_schema, unique_constraint_name, "
       "match_option, update_rule, delete_rule",
       nullptr, scan_each_constraint<scan_foreign_key>},
      {"information_schema.check_constraints",
       "constraint_catalog=CURRENT, constraint_schema, constraint_name, check_clause", nullptr,
       scan_with_not_null_constraints<scan_check>},
      {"information_schema.constraint_table_usage",
       "table_catalog=CURRENT, table_schema, table_name, constraint_catalog=CURRENT, "
       "constraint_schema, constraint_name",
       nullptr, scan_each_constraint<scan_used_table>},
      {"information_schema.column_udt_usage",
       "table_catalog=CURRENT, table_schema, table_name, column_name", nullptr,
       scan_each_column<scan_column_type>},
      {"information_schema.data_type_privileges",
       "object_catalog=CURRENT, object_schema, object_name, object_type=TABLE, dtd_identifier",
       nullptr, scan_each_column<scan_type_descriptor>},
      {"information_schema.element_types",
       "object_catalog=CURRENT, object_schema, object_name, object_type=TABLE, "
       "collection_type_identifier, dtd_identifier",
       nullptr, scan_each_column<scan_element_type>},
      {"information_schema.column_column_usage",
       "table_catalog=CURRENT, table_schema, table_name, column_name, dependent_column", nullptr,
       scan_generation_inputs},
      {"information_schema.view_table_usage", view_input_columns, nullptr, scan_view_inputs<false>},
      {"information_schema.view_column_usage", view_input_columns, nullptr, scan_view_inputs<true>},
  };
}

}  // namespace quorate::sql
