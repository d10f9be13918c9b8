// The partitions below a table of a statement.

#include "sql/planner/query_lowering.h"
#include "sql/table/partitions.h"

namespace quorate::sql {
namespace {

// A schema change may call a routine before it has reached every partition.
void require_matching_partitions(const Catalog& catalog, const Relation& parent) {
  const auto list_types = [](const Relation& table) {
    std::map<std::string_view, Type> types;
    for (const Column& column : table.columns) {
      if (column.is_visible()) {
        types.emplace(column.name, column.type);
      }
    }
    return types;
  };
  for (const PartitionScheme::Partition& partition : parent.partitioning->partitions) {
    if (list_types(catalog.get_relation(partition.oid)) != list_types(parent)) {
      throw_sql_error(SqlState::object_in_use,
                      "cannot read \"{}\" while this statement changes its columns", parent.name);
    }
  }
}

}  // namespace

PlanNodePtr QueryLowering::lower_table_scan(LoweredRange& range, bool excludes_partitions) {
  if (!range.relation->partitioning) [[likely]] {
    return make_node(ScanNode{.table = range.table});
  }
  auto table = std::make_shared<TableReference>(
      TableReference{range.relation, range.table->alias, range.table->first_slot});
  add_partitions(*table, *range.relation, range);
  range.table = table;
  const PlanNodePtr scan = make_node(ScanNode{.table = table});
  return excludes_partitions
             ? make_node(FilterNode{{make_constant(Value::from_bool(false), types::boolean)}},
                         {scan})
             : scan;
}

void QueryLowering::add_partitions(TableReference& root, const Relation& parent,
                                   const LoweredRange& root_row) {
  if (context_.catalog_edit_id != 0) [[unlikely]] {
    require_matching_partitions(*context_.catalog, parent);
  }
  LoweredRange row{.relation = &parent, .columns = ExpressionList(parent.columns.size())};
  for (const auto& [own_column, root_column] : map_columns(parent, *root.relation)) {
    row.columns[own_column] = root_row.get_column(root_column);
  }
  ExpressionList keys;
  for (const IndexKey& key : parent.partitioning->keys) {
    keys.push_back(key.column ? row.get_column(*key.column)
                              : lower_stored_expression(key.expression, parent, std::nullopt, row));
  }
  root.partition_levels.emplace_back(&parent, std::move(keys));
  // An execution certifies the partitions that it reads.
  const Catalog uncertified_catalog(*context_.catalog, nullptr);
  for (const PartitionScheme::Partition& entry : parent.partitioning->partitions) {
    context_.check_interrupts();
    const Relation& partition = uncertified_catalog.get_relation(entry.oid);
    body_.partitions.push_back(&partition);
    if (partition.partitioning) {
      add_partitions(root, partition, root_row);
      continue;
    }
    auto leaf = std::const_pointer_cast<TableReference>(
        make_table_range(partition, partition.name, /*needs_indexes=*/true).table);
    leaf->root_slot = root.first_slot;
    root.partitions.push_back(std::move(leaf));
  }
}

}  // namespace quorate::sql
