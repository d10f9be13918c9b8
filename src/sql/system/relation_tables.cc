// The tables of pg_catalog that describe relations and their parts.

#include <algorithm>

#include <fmt/format.h>

#include "sql/catalog/database.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/published_tables.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/catalog/token_classes.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/stored_definition.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/routine_tables.h"
#include "sql/system/statistics_tables.h"
#include "sql/system/system_tables.h"
#include "sql/table/partitions.h"
#include "sql/table/row_codec.h"
#include "sql/table/sequences.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/row_locator.h"

namespace quorate::sql {
namespace {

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

// PostgreSQL enforces foreign keys with triggers, and psql shows them only if this is true.
bool has_triggers(const Relation& relation) {
  return !relation.referencing_table_oids.empty() || !relation.triggers.empty() ||
         std::ranges::count(relation.constraints, ConstraintKind::foreign_key, &Constraint::kind) >
             0;
}

void scan_classes(SystemScan& scan, const Relation& relation) {
  const bool is_table = relation.kind == RelationKind::table;
  std::vector<Value> options;
  options.reserve(relation.options.size());
  for (const auto& [name, value] : relation.options) {
    if (name != "skip_expiry") {
      options.push_back(Value::from_string(fmt::format("{}={}", name, value)));
    }
  }
  if (const std::string names = format_expiry_publications(scan.catalog, relation);
      !names.empty()) {
    options.push_back(Value::from_string("skip_expiry=" + names));
  }
  int column_count = 0;
  visit_numbered_columns(relation, [&](const Column&, int number) { column_count = number; });
  const std::optional<double> row_count = find_row_count(relation, scan.context);
  scan.set_column("reltype", is_composite_type(relation.get_row_type()) ? relation.oid : 0);
  scan.set_column("relpersistence", static_cast<char>(get_persistence(scan.catalog, relation)));
  scan.set_column("relispopulated", !relation.is_unpopulated);
  scan.set_column("relispartition", relation.parent_oid != 0);
  scan.set_column("relpartbound", make_bound_node_tree(relation));
  scan.set_column("relhassubclass",
                  relation.partitioning && !relation.partitioning->partitions.empty());
  scan.set_column("relrowsecurity", relation.has_row_security);
  scan.set_column("relforcerowsecurity", relation.forces_row_security);
  scan.set_column("reltuples", Value::from_double(static_cast<float>(row_count.value_or(-1))));
  scan.emit_row(
      {relation.oid, relation.name, relation.schema_oid, relation.access.owner,
       is_table && !relation.partitioning ? heap_access_method_oid : 0,
       !list_named_indexes(relation).empty(), get_kind_code(relation), column_count,
       std::ranges::count(relation.constraints, ConstraintKind::check, &Constraint::kind),
       !relation.view_query.empty(), has_triggers(relation),
       is_table ? static_cast<char>(relation.feed.identity) : 'n',
       relation.kind == RelationKind::virtual_table
           ? Value()
           : make_access_list(scan.catalog, relation.access, get_all_privileges(relation)),
       make_nullable_array(std::move(options))});
  for (const Index& index : list_named_indexes(relation)) {
    scan.set_column("reltype", 0);
    scan.set_column("relispartition", index.parent_oid != 0);
    scan.set_column("relpartbound", Value());
    scan.set_column("relrowsecurity", false);
    scan.set_column("relforcerowsecurity", false);
    scan.set_column("relispopulated", true);
    scan.emit_row({index.oid, index.name, relation.schema_oid, relation.access.owner,
                   index.is_declared_as_gist    ? get_token_method_oid("gist")
                   : index.token_method.empty() ? btree_access_method_oid
                                                : get_token_method_oid(index.token_method),
                   false, relation.partitioning ? 'I' : 'i',
                   index.keys.size() + index.included_columns.size(), 0, false, false, 'n', Value(),
                   Value()});
  }
}

void emit_attribute(SystemScan& scan, Oid class_oid, std::int64_t number, const Column& column,
                    bool is_inherited = false) {
  scan.set_column("attislocal", !is_inherited);
  scan.set_column("attinhcount", is_inherited ? 1 : 0);
  const bool is_dropped = !column.is_visible();
  const char identity = column.generation == ColumnGeneration::identity_always ? 'a' : 'd';
  scan.emit_row({class_oid,
                 is_dropped ? fmt::format("........pg.dropped.{}........", number) : column.name,
                 is_dropped ? 0 : column.type.get_declared_oid(), get_type_length(column.type),
                 number, is_array_type(column.type) ? 1 : 0, column.type.get_declared_typmod(),
                 is_passed_by_value(column.type), get_type_alignment(column.type),
                 column.storage.mode != ColumnStorage::Mode::type_default
                     ? static_cast<char>(column.storage.mode)
                     : get_type_storage(column.type),
                 column.is_not_null && !is_dropped, has_shown_default(column),
                 column.is_identity() ? identity : '\0',
                 column.generation == ColumnGeneration::stored ? 's' : '\0', is_dropped,
                 get_type_collation(column.type)});
}

void scan_attributes(SystemScan& scan, const Relation& relation) {
  if (get_kind_code(relation) == 'r' || relation.kind == RelationKind::table) {
    constexpr int table_oid_number = -6;
    emit_attribute(scan, relation.oid, table_oid_number,
                   {.name = "tableoid", .type = types::oid, .is_not_null = true});
    if (!relation.indexes.empty()) {
      emit_attribute(scan, relation.oid, -1,
                     {.name = "ctid", .type = types::tid, .is_not_null = true});
    }
  }
  visit_numbered_columns(relation, [&](const Column& column, int number) {
    const auto entry =
        relation.column_grants.find(static_cast<std::size_t>(&column - relation.columns.data()));
    const bool has_grants = entry != relation.column_grants.end();
    if (has_grants) {
      std::vector<Value> items;
      for (const Grant& grant : entry->second) {
        items.push_back(Value::from_string(format_access_item(
            scan.catalog, grant.grantee, relation.access.owner, grant.privileges)));
      }
      scan.set_column("attacl", Value::from_array(std::move(items)));
    }
    emit_attribute(scan, relation.oid, number, column,
                   relation.parent_oid != 0 && column.is_visible());
    if (has_grants) {
      scan.set_column("attacl", Value());
    }
  });
  for (const Index& index : list_named_indexes(relation)) {
    const std::vector<std::string> names = relation.list_key_names(index);
    const std::vector<IndexKey> keys = list_index_attributes(relation, index);
    for (std::size_t key_index = 0; key_index < names.size(); ++key_index) {
      emit_attribute(scan, index.oid, static_cast<std::int64_t>(key_index) + 1,
                     {.name = names[key_index], .type = keys[key_index].type});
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

Oid find_key_class(const Index& index, const IndexKey& key) {
  if (!index.token_method.empty()) {
    return get_token_class(index, key).oid;
  }
  return key.operator_class.empty()
             ? find_operator_class(key.type)
             : std::ranges::find(postgresql::list_operator_classes(), key.operator_class,
                                 &postgresql::OperatorClassEntry::name)
                   ->oid;
}

void scan_indexes(SystemScan& scan, const Relation& table) {
  const Constraint* primary_key = table.find_primary_key();
  for (const Index& index : list_named_indexes(table)) {
    std::vector<Value> numbers;
    std::vector<Value> collations;
    std::vector<Value> operator_classes;
    std::vector<Value> options;
    for (const IndexKey& key : index.list_declared_keys()) {
      numbers.push_back(Value::from_integer(key.column ? *key.column + 1 : 0));
      collations.push_back(Value::from_integer(get_type_collation(key.type)));
      operator_classes.push_back(Value::from_integer(find_key_class(index, key)));
      options.push_back(
          Value::from_integer((key.order.is_descending ? 1 : 0) + (key.order.nulls_first ? 2 : 0)));
    }
    scan.set_column("indisreplident", index.oid == table.feed.identity_index_oid);
    for (const ColumnIndex column : index.included_columns) {
      numbers.push_back(Value::from_integer(column + 1));
    }
    // pg_dump omits an invalid index, except that of a partitioned table if it is ready.
    scan.set_column("indisready", index.is_ready || !table.partitioning);
    scan.set_column("indisexclusion", !index.exclusion_elements.empty());
    scan.emit_row({index.oid, table.oid, index.keys.size() + index.included_columns.size(),
                   index.keys.size(), index.is_unique, !index.has_distinct_nulls,
                   primary_key != nullptr && primary_key->index_oid == index.oid,
                   is_complete_index(scan.catalog, table, index),
                   Value::from_array(std::move(numbers), 0),
                   Value::from_array(std::move(collations), 0),
                   Value::from_array(std::move(operator_classes), 0),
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
    Oid parent_oid = constraint.parent_oid;
    if (const Oid index_oid =
            constraint.has_own_index() ? table.find_index(constraint.index_oid)->parent_oid : 0) {
      const Constraint* key =
          scan.catalog.get_relation(table.parent_oid).find_constraint_of_index(index_oid);
      parent_oid = key != nullptr ? key->oid : 0;
    }
    scan.set_column("coninhcount", parent_oid != 0 ? 1 : 0);
    const auto get_action_code = [&](ReferentialAction action) {
      return is_foreign ? "arcnd"[static_cast<int>(action)] : ' ';
    };
    scan.emit_row({constraint.oid, constraint.name, table.schema_oid,
                   "pucf x"[static_cast<int>(constraint.kind)], constraint.is_deferrable,
                   constraint.is_initially_deferred,
                   constraint.has_own_index() ? table.find_index(constraint.index_oid)->is_ready
                                              : constraint.is_validated,
                   table.oid, constraint.index_oid,
                   is_being_added                             ? constraint.oid
                   : constraint.kind == ConstraintKind::check ? 0
                                                              : parent_oid,
                   constraint.referenced_table_oid, get_action_code(constraint.update_action),
                   get_action_code(constraint.delete_action),
                   !is_foreign                ? ' '
                   : constraint.is_match_full ? 'f'
                                              : 's',
                   !is_being_added && parent_oid == 0,
                   constraint.kind != ConstraintKind::check || constraint.is_no_inherit,
                   make_column_numbers(constraint.columns),
                   make_column_numbers(constraint.referenced_columns),
                   make_node_tree(constraint.check_expression, types::boolean)});
  }
}

void scan_column_dependencies(SystemScan& scan, const Relation& relation, ColumnIndex index) {
  const Column& column = relation.columns[index];
  if (const Oid type_oid = column.type.get_declared_oid(); type_oid >= first_user_oid) {
    scan.emit_row({pg_class_oid, relation.oid, index + 1, pg_type_oid, type_oid, 0, 'n'});
  }
  if (!has_shown_default(column)) {
    return;
  }
  const Oid default_oid = make_default_oid(relation, index);
  scan.emit_row({pg_attrdef_oid, default_oid, 0, pg_class_oid, relation.oid, index + 1, 'a'});
}

// The system table that lists an object, and the OID of its row.
using ObjectAddress = std::pair<Oid, Oid>;

// Nullopt if no row stands for the site.
std::optional<ObjectAddress> find_site_address(const Catalog& catalog, const DefinitionSite& site) {
  using enum DefinitionSite::Kind;
  const Relation* relation = catalog.find_relation(site.relation_oid);
  switch (site.kind) {
    case view:
      return ObjectAddress(pg_rewrite_oid, make_view_rule_oid(*relation));
    case column:
      if (has_shown_default(relation->columns[site.element])) {
        return ObjectAddress(pg_attrdef_oid, make_default_oid(*relation, site.element));
      }
      break;
    case constraint:
    case domain_constraint:
      return ObjectAddress(pg_constraint_oid, site.element);
    case index:
      return ObjectAddress(pg_class_oid, site.element);
    case partition_key:
      return ObjectAddress(pg_class_oid, site.relation_oid);
    case trigger:
      return ObjectAddress(pg_trigger_oid, site.element);
    case policy:
      return ObjectAddress(pg_policy_oid, site.element);
    case publication:
      return ObjectAddress(pg_publication_rel_oid, relation->feed.members.at(site.element).oid);
    case routine:
    case parameter_default:
      return ObjectAddress(pg_proc_oid, site.relation_oid);
    case domain:
      return ObjectAddress(pg_type_oid, site.relation_oid);
    // scan_column_dependencies() lists the first.
    case column_type:
    case column_rewrite:
      break;
  }
  return std::nullopt;
}

std::optional<ObjectAddress> find_object_address(const Catalog& catalog, Oid oid) {
  if (const Relation* table = catalog.find_table_of_index(oid)) {
    const Constraint* key = table->find_constraint_of_index(oid);
    return key != nullptr ? ObjectAddress(pg_constraint_oid, key->oid)
                          : ObjectAddress(pg_class_oid, oid);
  }
  if (const Relation* relation = catalog.find_relation(oid);
      relation != nullptr && relation->kind != RelationKind::composite_type) {
    return ObjectAddress(pg_class_oid, oid);
  }
  if (catalog.find_routine(oid) != nullptr) {
    return ObjectAddress(pg_proc_oid, oid);
  }
  return catalog.find_type(oid) ? std::optional(ObjectAddress(pg_type_oid, oid)) : std::nullopt;
}

void scan_object_dependencies(SystemScan& scan) {
  const auto scan_type = [&](Oid oid, Oid schema_oid) {
    scan.emit_row({pg_type_oid, oid, 0, pg_namespace_oid, schema_oid, 0, 'n'});
    scan.emit_row({pg_type_oid, oid + 1, 0, pg_type_oid, oid, 0, 'i'});
  };
  for (const auto& [oid, enumeration] : scan.catalog.get_enums()) {
    scan_type(oid, enumeration->schema_oid);
  }
  for (const auto& [oid, domain] : scan.catalog.get_domains()) {
    scan_type(oid, domain->schema_oid);
    for (const Constraint& check : domain->constraints) {
      scan.emit_row({pg_constraint_oid, check.oid, 0, pg_type_oid, oid, 0, 'a'});
      // A parallel restore then adds the constraint after the rows, which it would abort or refuse.
      for (const auto& [table_oid, table] : scan.catalog.get_relations()) {
        if (!check.is_validated && table->kind == RelationKind::table &&
            std::ranges::any_of(table->columns, [](const Column& column) {
              // The domain may be a part of any user's type.
              return column.type.get_declared_oid() >= first_user_oid;
            })) {
          scan.emit_row({pg_constraint_oid, check.oid, 0, pg_class_oid, table_oid, 0, 'n'});
        }
      }
    }
  }
  for (const auto& [oid, relation] : scan.catalog.get_relations()) {
    if (relation->kind == RelationKind::composite_type) {
      scan_type(oid, relation->schema_oid);
      scan.emit_row({pg_class_oid, oid, 0, pg_type_oid, oid, 0, 'i'});
    } else if (is_composite_type(relation->get_row_type())) {
      scan.emit_row({pg_type_oid, oid, 0, pg_class_oid, oid, 0, 'i'});
      scan.emit_row({pg_type_oid, oid + 1, 0, pg_type_oid, oid, 0, 'i'});
    }
    for (const Trigger& trigger : relation->triggers) {
      scan.emit_row({pg_trigger_oid, trigger.oid, 0, pg_class_oid, oid, 0, 'a'});
    }
    for (const Policy& policy : relation->policies) {
      scan.emit_row({pg_policy_oid, policy.oid, 0, pg_class_oid, oid, 0, 'a'});
    }
    for (const auto& [publication_oid, member] : relation->feed.members) {
      scan.emit_row({pg_publication_rel_oid, member.oid, 0, pg_class_oid, oid, 0, 'a'});
      scan.emit_row(
          {pg_publication_rel_oid, member.oid, 0, pg_publication_oid, publication_oid, 0, 'a'});
    }
  }
  for (const Publication& publication : scan.catalog.get_database().publications) {
    for (const auto& [schema_oid, oid] : publication.schemas) {
      scan.emit_row({pg_publication_namespace_oid, oid, 0, pg_namespace_oid, schema_oid, 0, 'a'});
      scan.emit_row(
          {pg_publication_namespace_oid, oid, 0, pg_publication_oid, publication.oid, 0, 'a'});
    }
  }
  for (const auto& [oid, routine] : scan.catalog.get_routines()) {
    scan.emit_row({pg_proc_oid, oid, 0, pg_namespace_oid, routine->schema_oid, 0, 'n'});
  }
  // pg_dump then creates each object before the definitions that need it.
  visit_dependencies(scan.context, [&](const DefinitionSite& site, const ObjectReference& used) {
    using enum DefinitionSite::Kind;
    // The other kinds are a part of their relation's own definition.
    const bool is_separate =
        site.kind == trigger || site.kind == policy || site.kind == publication;
    const std::optional<ObjectAddress> dependent = find_site_address(scan.catalog, site);
    if (const auto object = find_object_address(scan.catalog, used.oid);
        object && dependent && (is_separate || used.oid != site.relation_oid)) {
      scan.emit_row({dependent->first, dependent->second, 0, object->first, object->second,
                     used.column ? *used.column + 1 : 0, 'n'});
    }
  });
}

void scan_dependencies(SystemScan& scan, const Relation& relation) {
  const Oid oid = relation.oid;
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
  if (!relation.view_query.empty()) {
    scan.emit_row({pg_rewrite_oid, make_view_rule_oid(relation), 0, pg_class_oid, oid, 0, 'i'});
  }
  if (relation.parent_oid != 0) {
    scan.emit_row({pg_class_oid, oid, 0, pg_class_oid, relation.parent_oid, 0, 'a'});
  }
  for (const Index& index : list_named_indexes(relation)) {
    if (index.parent_oid != 0) {
      const ObjectAddress part = find_object_address(scan.catalog, index.oid).value();
      const ObjectAddress parent = find_object_address(scan.catalog, index.parent_oid).value();
      scan.emit_row({part.first, part.second, 0, parent.first, parent.second, 0, 'P'});
    }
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
  if (!relation.view_query.empty()) {
    scan.emit_row({make_view_rule_oid(relation), relation.oid});
  }
}

void scan_table_summaries(SystemScan& scan, const Relation& relation) {
  if (get_kind_code(relation) == 'r' || relation.partitioning) {
    scan.set_column("rowsecurity", relation.has_row_security);
    scan.emit_row({scan.get_schema_name(relation), relation.name,
                   scan.get_role_name(relation.access.owner), !list_named_indexes(relation).empty(),
                   has_triggers(relation)});
  }
}

void scan_view_summaries(SystemScan& scan, const Relation& relation) {
  if (get_kind_code(relation) == 'v') {
    scan.emit_row(
        {scan.get_schema_name(relation), relation.name, scan.get_role_name(relation.access.owner),
         relation.kind == RelationKind::view ? Cell(format_view_definition(relation, scan.context))
                                             : std::nullopt});
  }
}

void scan_materialized_views(SystemScan& scan, const Relation& view) {
  if (view.is_materialized_view()) {
    scan.emit_row({scan.get_schema_name(view), view.name, scan.get_role_name(view.access.owner),
                   !list_named_indexes(view).empty(), !view.is_unpopulated,
                   format_view_definition(view, scan.context)});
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

std::vector<SystemRowSource> list_relation_sources() {
  return {
      {"pg_class",
       "oid, relname, relnamespace, reltype=0, reloftype=0, relowner, relam, relfilenode=0, "
       "reltablespace=0, relpages=0, relallvisible=0, reltoastrelid=0, relhasindex, relisshared=f, "
       "relpersistence=p, relkind, relnatts, relchecks, relhasrules, relhastriggers, "
       "relhassubclass=f, relrowsecurity=f, relforcerowsecurity=f, relispopulated=t, relreplident, "
       "relispartition=f, relrewrite=0, relfrozenxid=0, relminmxid=0, relacl, reloptions",
       nullptr, scan_classes},
      {"pg_attribute",
       "attrelid, attname, atttypid, attstattarget=-1, attlen, attnum, attndims, attcacheoff=-1, "
       "atttypmod, attbyval, attalign, attstorage, attcompression='', attnotnull, atthasdef, "
       "atthasmissing=f, attidentity, attgenerated, attisdropped, attislocal=t, attinhcount=0, "
       "attcollation",
       nullptr, scan_attributes},
      {"pg_attrdef", "oid, adrelid, adnum, adbin", nullptr, scan_defaults},
      {"pg_index",
       "indexrelid, indrelid, indnatts, indnkeyatts, indisunique, indnullsnotdistinct, "
       "indisprimary, indisexclusion=f, indimmediate=t, indisclustered=f, indisvalid, "
       "indcheckxmin=f, indisready=t, indislive=t, indkey, indcollation, "
       "indclass, indoption, indexprs, indpred",
       nullptr, scan_indexes},
      {"pg_constraint",
       "oid, conname, connamespace, contype, condeferrable, condeferred, convalidated, conrelid, "
       "contypid=0, conindid, conparentid, confrelid, confupdtype, confdeltype, confmatchtype, "
       "conislocal, coninhcount=0, connoinherit, conkey, confkey, conbin",
       nullptr, scan_constraints},
      {"pg_depend", "classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype",
       scan_object_dependencies, scan_dependencies},
      {"pg_sequence",
       "seqrelid, seqtypid, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle", nullptr,
       scan_sequences},
      {"pg_rewrite", "oid, rulename=_RETURN, ev_class, ev_type=1, ev_enabled=O, is_instead=t",
       nullptr, scan_view_rules},
      {"pg_tables",
       "schemaname, tablename, tableowner, hasindexes, hasrules=f, hastriggers, rowsecurity=f",
       nullptr, scan_table_summaries},
      {"pg_views", "schemaname, viewname, viewowner, definition", nullptr, scan_view_summaries},
      {"pg_matviews", "schemaname, matviewname, matviewowner, hasindexes, ispopulated, definition",
       nullptr, scan_materialized_views},
      {"pg_indexes", "schemaname, tablename, indexname, indexdef", nullptr, scan_index_summaries},
      {"pg_sequences",
       "schemaname, sequencename, sequenceowner, data_type, start_value, min_value, max_value, "
       "increment_by, cycle, cache_size, last_value",
       nullptr, scan_sequence_summaries},
  };
}

}  // namespace quorate::sql
