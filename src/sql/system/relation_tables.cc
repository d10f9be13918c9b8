// The tables of pg_catalog that describe relations and their parts.

#include <algorithm>

#include <fmt/format.h>

#include "sql/catalog/privileges.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/stored_definition.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/system_tables.h"
#include "sql/table/row_codec.h"
#include "sql/table/sequences.h"

namespace quorate::sql {
namespace {

constexpr Oid heap_access_method_oid = 2;
constexpr Oid btree_access_method_oid = 403;

std::span<const Index> list_named_indexes(const Relation& relation) {
  const bool has_row_id = !relation.indexes.empty() && relation.indexes[0].oid == 0;
  return std::span(relation.indexes).subspan(has_row_id ? 1 : 0);
}

// A row identifier appears as a dropped column, since clients expect consecutive numbers.
std::span<const Column> list_numbered_columns(const Relation& relation) {
  const bool ends_with_row_id = !relation.columns.empty() && relation.columns.back().is_row_id;
  return std::span(relation.columns).first(relation.columns.size() - (ends_with_row_id ? 1 : 0));
}

bool has_shown_default(const Column& column) {
  return !column.default_expression.empty() && !column.is_identity();
}

// Distinct for the first million relations, which is all that clients need of it.
Oid make_default_oid(const Relation& relation, ColumnIndex column) {
  return static_cast<Oid>(relation.oid / 2 * (max_column_count + 1) + column);
}

// The odd OID after a relation's is not otherwise used.
Oid make_view_rule_oid(const Relation& view) {
  return view.oid + 1;
}

Value make_column_numbers(std::span<const ColumnIndex> columns) {
  std::vector<Value> numbers;
  for (const ColumnIndex column : columns) {
    numbers.push_back(Value::from_integer(column + 1));
  }
  return make_nullable_array(std::move(numbers));
}

char get_kind_code(const Relation& relation) {
  if (relation.kind == RelationKind::virtual_table) {
    return relation.schema_oid == pg_catalog_schema_oid ? 'r' : 'v';
  }
  return relation.sequence ? 'S' : relation.kind == RelationKind::view ? 'v' : 'r';
}

void scan_classes(SystemScan& scan, const Relation& relation) {
  const bool is_table = relation.kind == RelationKind::table;
  std::vector<Value> options;
  options.reserve(relation.options.size());
  for (const auto& [name, value] : relation.options) {
    options.push_back(Value::from_string(fmt::format("{}={}", name, value)));
  }
  const auto count_constraints = [&](ConstraintKind kind) {
    return std::ranges::count(relation.constraints, kind, &Constraint::kind);
  };
  // psql shows foreign keys only if relhastriggers is set.
  scan.emit_row(
      {relation.oid, relation.name, relation.schema_oid, relation.access.owner,
       is_table ? heap_access_method_oid : 0, !list_named_indexes(relation).empty(),
       get_kind_code(relation), list_numbered_columns(relation).size(),
       count_constraints(ConstraintKind::check), relation.kind == RelationKind::view,
       count_constraints(ConstraintKind::foreign_key) > 0 ||
           !relation.referencing_table_oids.empty(),
       is_table ? 'd' : 'n',
       relation.kind == RelationKind::virtual_table
           ? Value()
           : make_access_list(scan.catalog, relation.access, get_all_privileges(relation)),
       make_nullable_array(std::move(options))});
  for (const Index& index : list_named_indexes(relation)) {
    scan.emit_row({index.oid, index.name, relation.schema_oid, relation.access.owner,
                   btree_access_method_oid, false, 'i', index.keys.size(), 0, false, false, 'n',
                   Value(), Value()});
  }
}

void emit_attribute(SystemScan& scan, Oid class_oid, std::size_t number, const Column& column) {
  const bool is_dropped = !column.is_visible();
  const char identity = column.generation == ColumnGeneration::identity_always ? 'a' : 'd';
  scan.emit_row(
      {class_oid, is_dropped ? fmt::format("........pg.dropped.{}........", number) : column.name,
       is_dropped ? 0 : column.type.oid, get_type_length(column.type), number,
       is_array_type(column.type) ? 1 : 0, column.type.typmod, get_type_alignment(column.type),
       get_type_storage(column.type), column.is_not_null && !is_dropped, has_shown_default(column),
       column.is_identity() ? identity : '\0',
       column.generation == ColumnGeneration::stored ? 's' : '\0', is_dropped,
       get_type_collation(column.type)});
}

void scan_attributes(SystemScan& scan, const Relation& relation) {
  std::size_t number = 0;
  for (const Column& column : list_numbered_columns(relation)) {
    emit_attribute(scan, relation.oid, ++number, column);
  }
  for (const Index& index : list_named_indexes(relation)) {
    const std::vector<std::string> names = relation.list_key_names(index);
    for (std::size_t key_index = 0; key_index < names.size(); ++key_index) {
      emit_attribute(scan, index.oid, key_index + 1,
                     {.name = names[key_index], .type = index.keys[key_index].type});
    }
  }
}

void scan_defaults(SystemScan& scan, const Relation& relation) {
  for (const ColumnIndex column : list_all_columns(relation)) {
    if (has_shown_default(relation.columns[column])) {
      scan.emit_row({make_default_oid(relation, column), relation.oid, column + 1,
                     make_node_tree(relation.columns[column].default_expression,
                                    relation.columns[column].type)});
    }
  }
}

void scan_indexes(SystemScan& scan, const Relation& table) {
  const Constraint* primary_key = table.find_primary_key();
  for (const Index& index : list_named_indexes(table)) {
    std::vector<Value> numbers;
    std::vector<Value> collations;
    std::vector<Value> options;
    for (const IndexKey& key : index.keys) {
      numbers.push_back(Value::from_integer(key.column ? *key.column + 1 : 0));
      collations.push_back(Value::from_integer(get_type_collation(key.type)));
      options.push_back(
          Value::from_integer((key.order.is_descending ? 1 : 0) + (key.order.nulls_first ? 2 : 0)));
    }
    scan.emit_row({index.oid, table.oid, index.keys.size(), index.keys.size(), index.is_unique,
                   !index.has_distinct_nulls,
                   primary_key != nullptr && primary_key->index_oid == index.oid, index.is_ready,
                   Value::from_array(std::move(numbers), 0),
                   Value::from_array(std::move(collations), 0),
                   Value::from_array(std::vector(index.keys.size(), Value::from_integer(0)), 0),
                   Value::from_array(std::move(options), 0), make_node_tree(index.keys),
                   make_node_tree(index.predicate, types::boolean)});
  }
}

void scan_constraints(SystemScan& scan, const Relation& table) {
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::not_null) {
      continue;
    }
    const bool is_foreign = constraint.kind == ConstraintKind::foreign_key;
    // It may yet fail. pg_dump leaves out a constraint that appears to be inherited.
    const bool is_being_added = constraint.pending_validation == PendingValidation::drop_on_failure;
    const auto get_action_code = [&](ReferentialAction action) {
      return is_foreign ? "arcnd"[static_cast<int>(action)] : ' ';
    };
    scan.emit_row({constraint.oid, constraint.name, table.schema_oid,
                   "pucf"[static_cast<int>(constraint.kind)], constraint.is_deferrable,
                   constraint.is_initially_deferred,
                   constraint.has_own_index() ? table.find_index(constraint.index_oid)->is_ready
                                              : constraint.is_validated,
                   table.oid, constraint.index_oid, is_being_added ? constraint.oid : Oid{0},
                   constraint.referenced_table_oid, get_action_code(constraint.update_action),
                   get_action_code(constraint.delete_action),
                   !is_foreign                ? ' '
                   : constraint.is_match_full ? 'f'
                                              : 's',
                   !is_being_added,
                   constraint.kind != ConstraintKind::check || constraint.is_no_inherit,
                   make_column_numbers(constraint.columns),
                   make_column_numbers(constraint.referenced_columns),
                   make_node_tree(constraint.check_expression, types::boolean)});
  }
}

// Membership in a built-in extension keeps the schema "quorate" out of pg_dump's output.
void scan_object_dependencies(SystemScan& scan) {
  scan.emit_row(
      {pg_namespace_oid, quorate_schema_oid, 0, pg_extension_oid, quorate_schema_oid, 0, 'e'});
  for (const auto& [oid, enumeration] : scan.catalog.get_enums()) {
    scan.emit_row({pg_type_oid, oid, 0, pg_namespace_oid, enumeration->schema_oid, 0, 'n'});
    scan.emit_row(
        {pg_type_oid, get_array_type(enumeration->get_type()).oid, 0, pg_type_oid, oid, 0, 'i'});
  }
}

void scan_column_dependencies(SystemScan& scan, const Relation& relation, ColumnIndex index) {
  const Column& column = relation.columns[index];
  if (column.type.is_user_defined()) {
    scan.emit_row({pg_class_oid, relation.oid, index + 1, pg_type_oid, column.type.oid, 0, 'n'});
  }
  if (!has_shown_default(column)) {
    return;
  }
  const Oid default_oid = make_default_oid(relation, index);
  scan.emit_row({pg_attrdef_oid, default_oid, 0, pg_class_oid, relation.oid, index + 1, 'a'});
}

// The system table that lists an object, and the OID of its row.
using ObjectAddress = std::pair<Oid, Oid>;

std::optional<ObjectAddress> find_definition_address(const Relation& relation,
                                                     const DefinitionSite& site) {
  switch (site.kind) {
    case DefinitionSite::Kind::view:
      return ObjectAddress(pg_rewrite_oid, make_view_rule_oid(relation));
    case DefinitionSite::Kind::constraint:
      return ObjectAddress(pg_constraint_oid, site.element);
    case DefinitionSite::Kind::index:
      return ObjectAddress(pg_class_oid, site.element);
    case DefinitionSite::Kind::column:
      if (has_shown_default(relation.columns[site.element])) {
        return ObjectAddress(pg_attrdef_oid, make_default_oid(relation, site.element));
      }
      [[fallthrough]];
    default:
      return std::nullopt;
  }
}

std::optional<ObjectAddress> find_object_address(const Catalog& catalog, Oid oid) {
  if (const Relation* table = catalog.find_table_of_index(oid)) {
    const Constraint* key = table->find_constraint_of_index(oid);
    return key != nullptr ? ObjectAddress(pg_constraint_oid, key->oid)
                          : ObjectAddress(pg_class_oid, oid);
  }
  if (catalog.find_relation(oid) != nullptr) {
    return ObjectAddress(pg_class_oid, oid);
  }
  return catalog.find_enum(oid) != nullptr ? std::optional(ObjectAddress(pg_type_oid, oid))
                                           : std::nullopt;
}

// pg_dump then creates each object before the definitions that need it.
void scan_definition_dependencies(SystemScan& scan, const Relation& relation) {
  visit_definitions(relation, [&](const StoredDefinition& definition, const DefinitionSite& site) {
    const std::optional<ObjectAddress> dependent = find_definition_address(relation, site);
    for (const auto& [oid, column] : list_references(relation, definition, site, scan.context)) {
      if (const auto object = find_object_address(scan.catalog, oid);
          object && dependent && oid != relation.oid) {
        scan.emit_row({dependent->first, dependent->second, 0, object->first, object->second,
                       column ? *column + 1 : 0, 'n'});
      }
    }
  });
}

void scan_dependencies(SystemScan& scan, const Relation& relation) {
  const Oid oid = relation.oid;
  if (relation.schema_oid == quorate_schema_oid) {
    scan.emit_row({pg_class_oid, oid, 0, pg_extension_oid, quorate_schema_oid, 0, 'e'});
  }
  if (relation.kind == RelationKind::virtual_table) {
    return;
  }
  scan.emit_row({pg_class_oid, oid, 0, pg_namespace_oid, relation.schema_oid, 0, 'n'});
  for (const ColumnIndex column : list_all_columns(relation)) {
    scan_column_dependencies(scan, relation, column);
  }
  if (relation.sequence && relation.sequence->owning_table_oid != 0) {
    const Relation& table = scan.catalog.get_relation(relation.sequence->owning_table_oid);
    const ColumnIndex column = relation.sequence->owning_column;
    scan.emit_row({pg_class_oid, oid, 0, pg_class_oid, table.oid, column + 1,
                   is_identity_sequence(scan.catalog, relation) ? 'i' : 'a'});
  }
  if (relation.kind == RelationKind::view) {
    scan.emit_row({pg_rewrite_oid, make_view_rule_oid(relation), 0, pg_class_oid, oid, 0, 'i'});
  }
  scan_definition_dependencies(scan, relation);
  for (const Index& index : list_named_indexes(relation)) {
    if (const Constraint* constraint = relation.find_constraint_of_index(index.oid)) {
      scan.emit_row({pg_class_oid, index.oid, 0, pg_constraint_oid, constraint->oid, 0, 'i'});
    } else {
      scan.emit_row({pg_class_oid, index.oid, 0, pg_class_oid, oid, 0, 'a'});
    }
  }
  for (const Constraint& constraint : relation.constraints) {
    scan.emit_row({pg_constraint_oid, constraint.oid, 0, pg_class_oid, oid, 0, 'a'});
    if (constraint.kind == ConstraintKind::foreign_key) {
      scan.emit_row(
          {pg_constraint_oid, constraint.oid, 0, pg_class_oid, constraint.index_oid, 0, 'n'});
    }
  }
}

void scan_sequences(SystemScan& scan, const Relation& relation) {
  if (const std::optional<SequenceOptions>& sequence = relation.sequence) {
    scan.emit_row({relation.oid, sequence->type.oid, sequence->start, sequence->increment,
                   sequence->maximum, sequence->minimum, sequence->cache_size,
                   sequence->is_cyclic});
  }
}

void scan_view_rules(SystemScan& scan, const Relation& relation) {
  if (relation.kind == RelationKind::view) {
    scan.emit_row({make_view_rule_oid(relation), relation.oid});
  }
}

void scan_table_summaries(SystemScan& scan, const Relation& relation) {
  if (get_kind_code(relation) == 'r') {
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   scan.get_role_name(relation.access.owner),
                   !list_named_indexes(relation).empty()});
  }
}

void scan_view_summaries(SystemScan& scan, const Relation& relation) {
  if (relation.kind == RelationKind::view) {
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   scan.get_role_name(relation.access.owner),
                   format_view_definition(relation, scan.context)});
  }
}

void scan_index_summaries(SystemScan& scan, const Relation& table) {
  for (const Index& index : list_named_indexes(table)) {
    scan.emit_row({scan.get_schema_name(table), table.name, index.name,
                   format_index_definition(table, index, scan.context, false)});
  }
}

void scan_sequence_summaries(SystemScan& scan, const Relation& relation) {
  if (const std::optional<SequenceOptions>& sequence = relation.sequence) {
    const bool is_readable =
        has_privilege(scan.catalog, scan.context.role_oid, relation.access, Privilege::select);
    const SequencePosition position =
        is_readable ? read_sequence_position(*sequence, scan.context) : SequencePosition{};
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   scan.get_role_name(relation.access.owner), sequence->type.oid, sequence->start,
                   sequence->minimum, sequence->maximum, sequence->increment, sequence->is_cyclic,
                   sequence->cache_size,
                   position.is_used ? std::optional(position.value) : std::nullopt});
  }
}

}  // namespace

SystemTable get_table_io_view() {
  return {0, "pg_statio_all_tables", "relid oid, schemaname name, relname name", nullptr,
          [](SystemScan& scan, const Relation& relation) {
            if (get_kind_code(relation) == 'r') {
              scan.emit_row({relation.oid, scan.get_schema_name(relation), relation.name});
            }
          }};
}

std::vector<SystemTable> list_relation_tables() {
  return {
      {pg_class_oid, "pg_class",
       "oid oid, relname name, relnamespace oid, reltype oid=0, reloftype oid=0, relowner oid, "
       "relam oid, relfilenode oid=0, reltablespace oid=0, relpages int4=0, reltuples float4=-1, "
       "relallvisible int4=0, reltoastrelid oid=0, relhasindex bool, relisshared bool=f, "
       "relpersistence char=p, relkind char, relnatts int2, relchecks int2, relhasrules bool, "
       "relhastriggers bool, relhassubclass bool=f, relrowsecurity bool=f, "
       "relforcerowsecurity bool=f, relispopulated bool=t, relreplident char, "
       "relispartition bool=f, relrewrite oid=0, relfrozenxid xid=0, relminmxid xid=0, "
       "relacl _aclitem, reloptions _text, relpartbound pg_node_tree=",
       nullptr, scan_classes},
      {1249, "pg_attribute",
       "attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, attnum int2, "
       "attndims int4, attcacheoff int4=-1, atttypmod int4, attbyval bool=f, attalign char, "
       "attstorage char, attcompression char='', attnotnull bool, atthasdef bool, "
       "atthasmissing bool=f, attidentity char, attgenerated char, attisdropped bool, "
       "attislocal bool=t, attinhcount int4=0, attcollation oid, attacl _aclitem=, "
       "attoptions _text=, attfdwoptions _text=, attmissingval _text=",
       nullptr, scan_attributes},
      {pg_attrdef_oid, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin pg_node_tree",
       nullptr, scan_defaults},
      {2610, "pg_index",
       "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
       "indnullsnotdistinct bool, indisprimary bool, indisexclusion bool=f, indimmediate bool=t, "
       "indisclustered bool=f, indisvalid bool, indcheckxmin bool=f, indisready bool=t, "
       "indislive bool=t, indisreplident bool=f, indkey int2vector, indcollation oidvector, "
       "indclass oidvector, indoption int2vector, indexprs pg_node_tree, indpred pg_node_tree",
       nullptr, scan_indexes},
      {pg_constraint_oid, "pg_constraint",
       "oid oid, conname name, connamespace oid, contype char, condeferrable bool, "
       "condeferred bool, convalidated bool, conrelid oid, contypid oid=0, conindid oid, "
       "conparentid oid, confrelid oid, confupdtype char, confdeltype char, confmatchtype char, "
       "conislocal bool, coninhcount int4=0, connoinherit bool, conkey _int2, confkey _int2, "
       "conpfeqop _oid=, conppeqop _oid=, conffeqop _oid=, confdelsetcols _int2=, "
       "conexclop _oid=, conbin pg_node_tree",
       nullptr, scan_constraints},
      {2608, "pg_depend",
       "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, "
       "deptype char",
       scan_object_dependencies, scan_dependencies},
      {2224, "pg_sequence",
       "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, "
       "seqcache int8, seqcycle bool",
       nullptr, scan_sequences},
      {pg_rewrite_oid, "pg_rewrite",
       "oid oid, rulename name=_RETURN, ev_class oid, ev_type char=1, ev_enabled char=O, "
       "is_instead bool=t",
       nullptr, scan_view_rules},
      {0, "pg_tables",
       "schemaname name, tablename name, tableowner name, tablespace name=, hasindexes bool, "
       "hasrules bool=f, hastriggers bool=f, rowsecurity bool=f",
       nullptr, scan_table_summaries},
      {0, "pg_views", "schemaname name, viewname name, viewowner name, definition text", nullptr,
       scan_view_summaries},
      {0, "pg_indexes",
       "schemaname name, tablename name, indexname name, tablespace name=, indexdef text", nullptr,
       scan_index_summaries},
      {0, "pg_sequences",
       "schemaname name, sequencename name, sequenceowner name, data_type regtype, "
       "start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool, "
       "cache_size int8, last_value int8",
       nullptr, scan_sequence_summaries},
  };
}

}  // namespace quorate::sql
