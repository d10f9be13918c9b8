#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/catalog/privileges.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/stored_definition.h"
#include "sql/planner/query_lowering.h"
#include "sql/system/system_tables.h"
#include "sql/table/row_codec.h"
#include "sql/table/sequences.h"

namespace quorate::sql {
namespace {

// The modifiers of character types and numeric include a four-byte header.
constexpr std::int32_t typmod_offset = 4;

const char* format_yes_no(bool value) {
  return value ? "YES" : "NO";
}

// The standard shows a role only the tables and views on which it has some privilege.
bool is_shown(const SystemScan& scan, const Relation& relation) {
  return !relation.sequence && std::ranges::any_of(privilege_names, [&](const PrivilegeName& name) {
    return has_privilege(scan.catalog, scan.context.role_oid, relation.access, name.privilege);
  });
}

struct TypeDimensions {
  std::optional<std::int32_t> character_length;
  std::optional<std::int32_t> precision;
  std::optional<std::int32_t> radix;
  std::optional<std::int32_t> scale;
  std::optional<std::int32_t> time_precision;
};

TypeDimensions get_type_dimensions(Type type) {
  const std::int32_t modifier = type.typmod - typmod_offset;
  if (is_integer_type(type)) {
    return {.precision = 8 * get_type_length(type), .radix = 2, .scale = 0};
  }
  switch (type.oid) {
    case types::varchar.oid:
    case types::bpchar.oid:
      return {.character_length = modifier >= 0 ? std::optional(modifier) : std::nullopt};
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
    case types::interval.oid:
      return {.time_precision = std::min(type.typmod & 0xFFFF, 6)};
    default:
      return {};
  }
}

// By column index.
std::vector<bool> list_updatable_columns(SystemScan& scan, const Relation& relation) {
  if (relation.kind == RelationKind::view) {
    try {
      PlanBody body;
      return QueryLowering(scan.context, body, {}).list_updatable_columns(relation);
    } catch (const SqlError& error) {
      // An UPDATE of the view gets these errors too. Any other concerns only this statement.
      if (error.sqlstate != SqlState::object_not_in_prerequisite_state &&
          error.sqlstate != SqlState::statement_too_complex && !is_definition_error(error)) {
        throw;
      }
    }
  }
  return std::vector(relation.columns.size(), relation.kind == RelationKind::table);
}

bool is_updatable(SystemScan& scan, const Relation& relation) {
  return std::ranges::count(list_updatable_columns(scan, relation), true) > 0;
}

void scan_columns(SystemScan& scan, const Relation& relation) {
  if (!is_shown(scan, relation)) {
    return;
  }
  const std::vector<bool> updatable_columns = list_updatable_columns(scan, relation);
  int position = 0;
  for (const Column& column : relation.columns) {
    position += column.is_row_id ? 0 : 1;
    if (!column.is_visible()) {
      continue;
    }
    const bool is_array = is_array_type(column.type);
    const EnumDescriptor* enumeration = scan.catalog.find_enum(get_defining_oid(column.type.oid));
    const TypeDimensions dimensions = get_type_dimensions(column.type);
    const Value expression = make_nullable_text(
        format_expression(relation, column.default_expression, column.type, scan.context));
    const bool is_generated = column.generation == ColumnGeneration::stored;
    const char* identity =
        column.generation == ColumnGeneration::identity_always ? "ALWAYS" : "BY DEFAULT";
    scan.emit_row(
        {scan.get_schema_name(relation), relation.name, column.name, position,
         column.generation == ColumnGeneration::none ? expression : Value(),
         format_yes_no(!column.is_not_null),
         is_array                 ? "ARRAY"
         : enumeration != nullptr ? "USER-DEFINED"
                                  : find_builtin_type(column.type.oid)->sql_name,
         dimensions.character_length, dimensions.precision, dimensions.radix, dimensions.scale,
         dimensions.time_precision,
         scan.catalog
             .get_schema(enumeration != nullptr ? enumeration->schema_oid : pg_catalog_schema_oid)
             .name,
         enumeration != nullptr ? (is_array ? "_" : "") + enumeration->name
                                : find_builtin_type(column.type.oid)->name,
         format_yes_no(column.is_identity()),
         make_nullable_text(column.is_identity() ? identity : ""),
         is_generated ? "ALWAYS" : "NEVER", is_generated ? expression : Value(),
         format_yes_no(updatable_columns[&column - relation.columns.data()])});
  }
}

void scan_schemas(SystemScan& scan) {
  for (const auto& [oid, schema] : scan.catalog.get_schemas()) {
    if (has_privilege(scan.catalog, scan.context.role_oid, schema->access, Privilege::usage)) {
      scan.emit_row({schema->name, scan.get_role_name(schema->access.owner)});
    }
  }
}

void scan_tables(SystemScan& scan, const Relation& relation) {
  if (is_shown(scan, relation)) {
    const bool is_table = relation.kind == RelationKind::table;
    scan.emit_row({scan.get_schema_name(relation), relation.name, is_table ? "BASE TABLE" : "VIEW",
                   format_yes_no(is_table || is_updatable(scan, relation))});
  }
}

void scan_views(SystemScan& scan, const Relation& relation) {
  if (relation.kind == RelationKind::view && is_shown(scan, relation)) {
    const bool accepts_writes = is_updatable(scan, relation);
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   format_view_definition(relation, scan.context), format_yes_no(accepts_writes),
                   format_yes_no(accepts_writes)});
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

void scan_privileges(SystemScan& scan, const Relation& relation) {
  if (relation.kind == RelationKind::virtual_table || !is_shown(scan, relation)) {
    return;
  }
  std::vector<Grant> grants = relation.access.grants;
  grants.insert(grants.begin(), {relation.access.owner, all_table_privileges});
  for (const Grant& grant : grants) {
    for (const PrivilegeName& name : privilege_names) {
      if ((grant.privileges & combine_privileges(name.privilege)) != 0) {
        scan.emit_row({scan.get_role_name(relation.access.owner), scan.get_role_name(grant.grantee),
                       scan.get_schema_name(relation), relation.name,
                       absl::AsciiStrToUpper(std::string(name.keyword)),
                       format_yes_no(grant.grantee == relation.access.owner)});
      }
    }
  }
}

template <void (*scan_constraint)(SystemScan&, const Relation&, const Constraint&)>
void scan_each_constraint(SystemScan& scan, const Relation& table) {
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind != ConstraintKind::not_null && is_shown(scan, table)) {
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
  scan.emit_row({scan.get_schema_name(table), constraint.name, scan.get_schema_name(table),
                 table.name, kind_names[static_cast<int>(constraint.kind)],
                 format_yes_no(constraint.is_deferrable),
                 format_yes_no(constraint.is_initially_deferred)});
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

std::vector<SystemTable> list_information_schema_tables() {
  constexpr std::string_view privilege_columns =
      "grantor name, grantee name, table_catalog name=quorate, table_schema name, table_name name, "
      "privilege_type varchar, is_grantable varchar";
  return {
      {0, "schemata", "catalog_name name=quorate, schema_name name, schema_owner name",
       scan_schemas},
      {0, "tables",
       "table_catalog name=quorate, table_schema name, table_name name, table_type varchar, "
       "is_insertable_into varchar, is_typed varchar=NO, commit_action varchar=",
       nullptr, scan_tables},
      {0, "columns",
       "table_catalog name=quorate, table_schema name, table_name name, column_name name, "
       "ordinal_position int4, column_default varchar, is_nullable varchar, data_type varchar, "
       "character_maximum_length int4, numeric_precision int4, numeric_precision_radix int4, "
       "numeric_scale int4, datetime_precision int4, character_set_name name=, "
       "collation_name name=, domain_schema name=, domain_name name=, udt_catalog name=quorate, "
       "udt_schema name, udt_name name, is_identity varchar, identity_generation varchar, "
       "is_generated varchar, generation_expression varchar, is_updatable varchar",
       nullptr, scan_columns},
      {0, "views",
       "table_catalog name=quorate, table_schema name, table_name name, view_definition varchar, "
       "check_option varchar=NONE, is_updatable varchar, is_insertable_into varchar",
       nullptr, scan_views},
      {0, "sequences",
       "sequence_catalog name=quorate, sequence_schema name, sequence_name name, "
       "data_type varchar, numeric_precision int4, numeric_precision_radix int4=2, "
       "numeric_scale int4=0, start_value varchar, minimum_value varchar, maximum_value varchar, "
       "increment varchar, cycle_option varchar",
       nullptr, scan_sequences},
      {0, "table_privileges", privilege_columns, nullptr, scan_privileges},
      {0, "role_table_grants", privilege_columns, nullptr, scan_privileges},
      {0, "table_constraints",
       "constraint_catalog name=quorate, constraint_schema name, constraint_name name, "
       "table_catalog name=quorate, table_schema name, table_name name, constraint_type varchar, "
       "is_deferrable varchar, initially_deferred varchar, enforced varchar=YES",
       nullptr, scan_with_not_null_constraints<scan_table_constraint>},
      {0, "key_column_usage",
       "constraint_catalog name=quorate, constraint_schema name, constraint_name name, "
       "table_catalog name=quorate, table_schema name, table_name name, column_name name, "
       "ordinal_position int4, position_in_unique_constraint int4",
       nullptr, scan_each_constraint<scan_key_columns>},
      {0, "constraint_column_usage",
       "table_catalog name=quorate, table_schema name, table_name name, column_name name, "
       "constraint_catalog name=quorate, constraint_schema name, constraint_name name",
       nullptr, scan_each_constraint<scan_used_columns>},
      {0, "referential_constraints",
       "constraint_catalog name=quorate, constraint_schema name, constraint_name name, "
       "unique_constraint_catalog name=quorate, unique_constraint_schema name, "
       "unique_constraint_name name, match_option varchar, update_rule varchar, "
       "delete_rule varchar",
       nullptr, scan_each_constraint<scan_foreign_key>},
      {0, "check_constraints",
       "constraint_catalog name=quorate, constraint_schema name, constraint_name name, "
       "check_clause varchar",
       nullptr, scan_with_not_null_constraints<scan_check>},
      {0, "routines",
       "specific_name name, routine_catalog name, routine_schema name, routine_name name, "
       "routine_type varchar"},
      {0, "triggers",
       "trigger_catalog name, trigger_schema name, trigger_name name, event_manipulation varchar, "
       "event_object_schema name, event_object_table name"},
  };
}

}  // namespace quorate::sql
