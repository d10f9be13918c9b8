#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/partitioning.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/table_elements.h"
#include "sql/definitions/definition_text.h"
#include "sql/schema_change/change_parts.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/partition_hash.h"
#include "sql/table/partitions.h"

namespace quorate::sql {
namespace {

using enum SqlState;
using BoundSyntax = PgQuery__PartitionBoundSpec;
using BoundInterval = PartitionScheme::Interval;

void require_rule(bool is_satisfied, SqlState sqlstate, std::string_view message) {
  if (!is_satisfied) {
    throw SqlError(sqlstate, std::string(message));
  }
}

std::vector<ColumnIndex> list_key_columns(DdlContext& ddl, const Relation& table,
                                          const IndexKey& key) {
  if (key.column) {
    return {*key.column};
  }
  std::vector<ColumnIndex> columns;
  for (const auto& [oid, column] : list_references(table, key.expression, {}, ddl.context)) {
    if (oid == table.oid && column) {
      columns.push_back(*column);
    }
  }
  return columns;
}

[[noreturn]] void throw_overlap(const DdlContext& ddl, const Relation& table, Oid other_oid) {
  throw_sql_error(invalid_object_definition, R"(partition "{}" would overlap partition "{}")",
                  table.name, ddl.catalog.get_relation(other_oid).name);
}

// Appends the value to table.bound_values, and its encoding to `key`.
BoundValue::Kind add_bound_value(DdlContext& ddl, const Node& node, Type type, bool is_range,
                                 Relation& table, std::string& key) {
  BoundValue& bound = table.bound_values.emplace_back();
  if (is_range && node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
      node.column_ref->n_fields == 1) {
    if (const std::string_view name = get_string(*node.column_ref->fields[0]);
        name == "minvalue" || name == "maxvalue") {
      bound.kind = name == "minvalue" ? BoundValue::Kind::minimum : BoundValue::Kind::maximum;
      key.push_back(static_cast<char>(bound.kind));
      return bound.kind;
    }
  }
  const Value value =
      lower_standalone_expression(
          *analyze_definition(ddl, node, {nullptr, type, "partition bound"}), nullptr, ddl.context)
          .evaluate({}, *ddl.context.evaluation);
  require_rule(!is_range || !value.is_null(), invalid_object_definition,
               "cannot specify NULL in range bound");
  bound.kind = value.is_null() ? BoundValue::Kind::null : BoundValue::Kind::finite;
  append_stored_value(bound.stored_value, value);
  append_partition_key(key, value);
  return bound.kind;
}

std::string add_range_bound(DdlContext& ddl, const PartitionScheme& scheme, NodeList nodes,
                            Relation& table) {
  require_rule(nodes.size() == scheme.keys.size(), invalid_table_definition,
               "FROM and TO must each specify exactly one value per partitioning column");
  std::string key;
  BoundValue::Kind previous_kind = BoundValue::Kind::finite;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const BoundValue::Kind kind =
        add_bound_value(ddl, *nodes[index], scheme.keys[index].type, /*is_range=*/true, table, key);
    require_rule(previous_kind == BoundValue::Kind::finite || kind == previous_kind,
                 datatype_mismatch, "every bound after MINVALUE or MAXVALUE must repeat it");
    previous_kind = kind;
  }
  return key;
}

// Returns false if the table already has that interval.
bool insert_interval(const DdlContext& ddl, PartitionScheme& scheme, const Relation& table,
                     std::string begin, std::string end) {
  const auto next = std::ranges::upper_bound(scheme.intervals, begin, {}, &BoundInterval::end);
  if (next != scheme.intervals.end() && next->begin < end) {
    if (next->partition_oid == table.oid) {
      return false;
    }
    throw_overlap(ddl, table, next->partition_oid);
  }
  scheme.intervals.insert(next, {std::move(begin), std::move(end), table.oid});
  return true;
}

void add_hash_bound(const DdlContext& ddl, PartitionScheme& scheme, const Relation& table,
                    const BoundSyntax& bound) {
  require_rule(bound.modulus > 0 && bound.remainder >= 0 && bound.remainder < bound.modulus,
               invalid_table_definition,
               "the modulus of a hash partition must be positive, and above its remainder");
  const PartitionScheme::Partition added{table.oid, static_cast<std::uint32_t>(bound.modulus),
                                         static_cast<std::uint32_t>(bound.remainder)};
  for (const PartitionScheme::Partition& other : scheme.partitions) {
    const auto [smaller, larger] = std::minmax(other.modulus, added.modulus);
    require_rule(larger % smaller == 0, invalid_object_definition,
                 "every hash partition modulus must be a factor of the next larger modulus");
    if (other.remainder % smaller == added.remainder % smaller) {
      throw_overlap(ddl, table, other.oid);
    }
  }
  scheme.partitions.push_back(added);
  std::ranges::sort(scheme.partitions, {}, [](const auto& partition) {
    return std::pair(partition.modulus, partition.remainder);
  });
}

void add_bound(DdlContext& ddl, PartitionScheme& scheme, Relation& table,
               const BoundSyntax& bound) {
  require_rule(bound.is_default != 0 ? scheme.strategy != PartitionStrategy::hash
                                     : *bound.strategy == static_cast<char>(scheme.strategy),
               invalid_table_definition,
               "the bound does not fit the table's partitioning strategy");
  if (scheme.strategy == PartitionStrategy::hash) {
    return add_hash_bound(ddl, scheme, table, bound);
  }
  if (bound.is_default != 0) {
    if (const Oid other_oid = std::exchange(scheme.default_partition_oid, table.oid)) {
      throw_overlap(ddl, table, other_oid);
    }
  } else if (scheme.strategy == PartitionStrategy::range) {
    std::string begin = add_range_bound(ddl, scheme, QUORATE_NODES(bound, lowerdatums), table);
    std::string end = add_range_bound(ddl, scheme, QUORATE_NODES(bound, upperdatums), table);
    require_rule(begin < end, invalid_object_definition,
                 fmt::format("empty range bound specified for partition \"{}\"", table.name));
    insert_interval(ddl, scheme, table, std::move(begin), std::move(end));
  }
  for (const Node* node : QUORATE_NODES(bound, listdatums)) {
    ddl.check_limits();
    std::string key;
    add_bound_value(ddl, *node, scheme.keys[0].type, /*is_range=*/false, table, key);
    if (!insert_interval(ddl, scheme, table, key, get_prefix_end(key))) {
      table.bound_values.pop_back();
    }
  }
  std::set<Oid> listed_oids;
  scheme.partitions.clear();
  for (const BoundInterval& interval : scheme.intervals) {
    if (listed_oids.insert(interval.partition_oid).second) {
      scheme.partitions.push_back({interval.partition_oid});
    }
  }
  if (scheme.default_partition_oid != 0) {
    scheme.partitions.push_back({scheme.default_partition_oid});
  }
}

// Requires that the rows below `table` are routed to it.
void validate_partition_rows(DdlContext& ddl, const Relation& table) {
  for (const Relation* member : list_partition_tree(ddl.catalog, table)) {
    require_rule(
        list_ancestors(ddl.catalog, *member).size() <= max_partition_depth + 1,
        program_limit_exceeded,
        fmt::format("partitions can be nested at most {} levels deep", max_partition_depth));
    const MaintenanceScope maintenance(ddl.context, member->access.owner);
    const PartitionConstraint constraint(*member, ddl.context);
    visit_existing_rows(ddl.context, *member, [&](const Row& row) {
      if (!constraint.is_satisfied(row, *ddl.context.evaluation)) {
        throw_sql_error(check_violation,
                        "partition constraint of relation \"{}\" is violated by some row",
                        member->name);
      }
    });
  }
}

void require_attachable_table(const DdlContext& ddl, const Relation& parent,
                              const Relation& table) {
  require_rule(table.parent_oid == 0, wrong_object_type,
               fmt::format("\"{}\" is already a partition", table.name));
  require_rule(list_ancestors(ddl.catalog, parent).back()->oid != table.oid, duplicate_table,
               "circular inheritance not allowed");
  require_rule(parent.make_row_shape()->size() == table.make_row_shape()->size(), datatype_mismatch,
               fmt::format(R"(tables "{}" and "{}" have different numbers of columns)", table.name,
                           parent.name));
  for (const Column& column : parent.columns) {
    const std::optional<ColumnIndex> index = table.find_column(column.name);
    require_rule(
        !column.is_visible() || (index && table.columns[*index].type == column.type &&
                                 (table.columns[*index].is_not_null || !column.is_not_null) &&
                                 (column.generation != ColumnGeneration::stored ||
                                  table.columns[*index].generation == column.generation)),
        datatype_mismatch,
        fmt::format(
            R"(table "{}" lacks column "{}" with its parent's type, NOT NULL and generation)",
            table.name, column.name));
    if (column.is_visible()) {
      const Type type = table.columns[*index].type;
      require_rule(type.domain_oid == column.type.domain_oid, datatype_mismatch,
                   fmt::format(R"(child table "{}" has different type for column "{}")", table.name,
                               column.name));
      const auto format_generation = [&](const Relation& owner, const Column& generated) {
        return format_expression(owner, generated.default_expression, generated.type, ddl.context,
                                 /*is_pretty=*/false);
      };
      require_rule(
          column.generation != ColumnGeneration::stored ||
              format_generation(parent, column) == format_generation(table, table.columns[*index]),
          datatype_mismatch,
          fmt::format(R"(child table "{}" generates column "{}" with another expression)",
                      table.name, column.name));
      require_rule(type.collation == column.type.collation, collation_mismatch,
                   fmt::format(R"(child table "{}" has different collation for column "{}")",
                               table.name, column.name));
    }
  }
  // The functions of those keys will run as the owner of each partition.
  if (std::ranges::any_of(list_ancestors(ddl.catalog, parent), &Relation::has_key_expressions)) {
    for (const Relation* member : list_partition_tree(ddl.catalog, table)) {
      ddl.require_owner(*member);
    }
  }
  for (const Constraint& constraint : parent.constraints) {
    require_rule(constraint.kind != ConstraintKind::check ||
                     table.find_constraint(constraint.name) != nullptr,
                 datatype_mismatch,
                 fmt::format("child table is missing constraint \"{}\"", constraint.name));
  }
}

void detach_partition(DdlContext& ddl, const Relation& parent, const Relation& table) {
  require_rule(
      table.parent_oid == parent.oid, undefined_table,
      fmt::format(R"(relation "{}" is not a partition of relation "{}")", table.name, parent.name));
  const std::vector<ForeignKey> old_foreign_keys = list_incoming_foreign_keys(ddl.catalog, parent);
  for (const Oid oid : table.list_pending_oids()) {
    if (is_inherited_change(ddl.catalog, table, oid)) {
      erase_pending_change(ddl.editor, table, oid);
    }
  }
  ddl.editor.edit_partition_list(parent.oid,
                                 [&](Relation& edited) { erase_partition(edited, table.oid); });
  ddl.editor.edit_relation(table.oid, [](Relation& edited) {
    const auto clear_parent = [](auto& element) { element.parent_oid = 0; };
    clear_parent(edited);
    edited.bound_values.clear();
    std::ranges::for_each(edited.indexes, clear_parent);
    std::ranges::for_each(edited.constraints, clear_parent);
    std::erase_if(edited.triggers, [](const Trigger& trigger) { return trigger.parent_oid != 0; });
  });
  Transaction& transaction = *ddl.context.transaction;
  for (const ForeignKey& old_key : old_foreign_keys) {
    const ForeignKey new_key(ddl.catalog, *old_key.child, *old_key.constraint);
    visit_existing_rows(ddl.context, *old_key.child, [&](const Row& row) {
      if (!is_reference_satisfied(new_key, row, transaction, ReadIntent::uncertified) &&
          is_reference_satisfied(old_key, row, transaction, ReadIntent::uncertified)) {
        throw_sql_error(foreign_key_violation,
                        R"(removing partition "{}" violates foreign key constraint "{}")",
                        table.name, old_key.constraint->name);
      }
    });
  }
}

}  // namespace

void set_partition_key(DdlContext& ddl, Oid table_oid,
                       const PgQuery__PartitionSpec& specification) {
  require_cluster_version(ddl, ClusterVersion::v6, "a partitioned table");
  const Relation& table = ddl.catalog.get_relation(table_oid);
  const std::string strategy = absl::AsciiStrToLower(specification.strategy);
  require_rule(strategy == "range" || strategy == "list" || strategy == "hash",
               invalid_parameter_value,
               fmt::format("unrecognized partitioning strategy \"{}\"", strategy));
  PartitionScheme scheme{.strategy = static_cast<PartitionStrategy>(strategy[0])};
  require_rule(specification.n_part_params <= max_index_key_count, too_many_columns,
               fmt::format("cannot partition using more than {} columns", max_index_key_count));
  require_rule(scheme.strategy != PartitionStrategy::list || specification.n_part_params == 1,
               invalid_object_definition, "list partitioning needs exactly one column");
  for (const Node* node : QUORATE_NODES(specification, part_params)) {
    const PgQuery__PartitionElem& element = *node->partition_elem;
    const IndexKey& key =
        scheme.keys.emplace_back(make_index_key(ddl, table,
                                                {.name = element.name,
                                                 .expr = element.expr,
                                                 .n_collation = element.n_collation,
                                                 .collation = element.collation,
                                                 .n_opclass = element.n_opclass,
                                                 .opclass = element.opclass}));
    const std::vector<ColumnIndex> columns = list_key_columns(ddl, table, key);
    require_rule(
        !columns.empty() && std::ranges::none_of(columns,
                                                 [&](ColumnIndex column) {
                                                   return table.columns[column].generation ==
                                                          ColumnGeneration::stored;
                                                 }),
        invalid_object_definition, "a partition key cannot be constant or use a generated column");
    if (scheme.strategy == PartitionStrategy::range &&
        get_key_collation(key.type, table, ddl.context)) {
      throw make_unsupported_error("range partitioning under a Unicode collation")
          .with_hint("Add COLLATE \"C\" to the partition key.");
    }
    if (scheme.strategy == PartitionStrategy::hash && !is_hash_partition_type(key.type)) {
      throw_unsupported("hash partitioning by type " +
                        format_type(key.type, ddl.context.evaluation->catalog));
    }
  }
  ddl.editor.edit_relation(table_oid, [&](Relation& edited) { edited.partitioning = scheme; });
}

void attach_partition(DdlContext& ddl, Oid parent_oid, Oid table_oid, const BoundSyntax& bound) {
  const Relation& parent = ddl.catalog.get_relation(parent_oid);
  Relation table = ddl.catalog.get_relation(table_oid);
  require_rule(parent.partitioning.has_value(), invalid_object_definition,
               fmt::format("table \"{}\" is not partitioned", parent.name));
  require_rule(parent.schema_oid == table.schema_oid ||
                   (!is_temporary_schema(ddl.catalog, parent.schema_oid) &&
                    !is_temporary_schema(ddl.catalog, table.schema_oid)),
               wrong_object_type,
               "a partition and its parent must both be permanent, or both be temporary");
  require_no_column_rewrite(parent);
  PartitionScheme scheme = *parent.partitioning;
  require_rule(scheme.partitions.size() < max_partition_count, program_limit_exceeded,
               fmt::format("a table can have at most {} partitions", max_partition_count));
  const Oid default_oid = scheme.default_partition_oid;
  table.parent_oid = parent_oid;
  add_bound(ddl, scheme, table, bound);
  ddl.editor.edit_partition_list(
      parent_oid, [&](Relation& edited) { edited.partitioning = std::move(scheme); });
  ddl.editor.put_descriptor(std::move(table));
  if (default_oid != 0) {
    // It no longer accepts the rows of the new partition.
    ddl.editor.invalidate_definition(default_oid);
  }
  for (const Oid oid : {table_oid, default_oid}) {
    if (oid != 0) {
      validate_partition_rows(ddl, ddl.catalog.get_relation(oid));
    }
  }
  inherit_all_elements(ddl, ddl.catalog.get_relation(parent_oid), table_oid);
}

bool is_partition_key_column(DdlContext& ddl, const Relation& table, ColumnIndex column) {
  return table.partitioning &&
         std::ranges::any_of(table.partitioning->keys, [&](const IndexKey& key) {
           return std::ranges::count(list_key_columns(ddl, table, key), column) != 0;
         });
}

void reject_partition_key_column(DdlContext& ddl, const Relation& table, ColumnIndex column) {
  if (is_partition_key_column(ddl, table, column)) {
    throw_sql_error(invalid_table_definition,
                    R"(column "{}" is part of the partition key of relation "{}")",
                    table.columns[column].name, table.name);
  }
}

void erase_partition(Relation& parent, Oid partition_oid) {
  PartitionScheme& scheme = *parent.partitioning;
  std::erase_if(scheme.partitions,
                [&](const auto& partition) { return partition.oid == partition_oid; });
  std::erase_if(scheme.intervals, [&](const BoundInterval& interval) {
    return interval.partition_oid == partition_oid;
  });
  if (scheme.default_partition_oid == partition_oid) {
    scheme.default_partition_oid = 0;
  }
}

void run_partition_command(DdlContext& ddl, const Relation& parent,
                           const PgQuery__AlterTableCmd& command) {
  const PgQuery__PartitionCmd& syntax = *command.def->partition_cmd;
  require_rule(parent.partitioning.has_value(), invalid_object_definition,
               fmt::format("table \"{}\" is not partitioned", parent.name));
  require_rule(syntax.concurrent == 0 || ddl.allows_online_change, active_sql_transaction,
               "DETACH CONCURRENTLY cannot run inside a transaction block");
  const bool is_detached = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition;
  const Relation& table =
      is_detached ? ddl.catalog.resolve_relation(get_name(*syntax.name), ddl.context.search_path)
                  : ddl.resolve_owned_table(*syntax.name);
  for (const Relation* member : list_partition_tree(ddl.catalog, table)) {
    SchemaSession::from_context(ddl.context).run_deferred_checks(member->oid);
  }
  if (is_detached) {
    return detach_partition(ddl, parent, table);
  }
  require_attachable_table(ddl, parent, table);
  attach_partition(ddl, parent.oid, table.oid, *syntax.bound);
}

}  // namespace quorate::sql
