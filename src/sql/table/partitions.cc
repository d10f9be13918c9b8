#include "sql/table/partitions.h"

#include <algorithm>

#include "sql/catalog/definition_keys.h"
#include "sql/expression/plan_node.h"
#include "sql/table/partition_hash.h"
#include "sql/table/violations.h"

namespace quorate::sql {

ColumnMap map_columns(const Relation& source, const Relation& target) {
  ColumnMap columns;
  for (ColumnIndex index = 0; const Column& column : source.columns) {
    if (column.is_visible()) {
      const bool has_same_index =
          index < target.columns.size() && target.columns[index].name == column.name;
      columns.emplace_back(index, has_same_index ? index : map_column(source, index, target));
    }
    ++index;
  }
  return columns;
}

std::vector<const Relation*> list_partition_tree(const Catalog& catalog, const Relation& root) {
  std::vector<const Relation*> tables = {&root};
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (const auto& scheme = tables[index]->partitioning) {
      report_partition_list_read(catalog, tables[index]->oid);
      for (const PartitionScheme::Partition& partition : scheme->partitions) {
        tables.push_back(&catalog.get_relation(partition.oid));
      }
    }
  }
  return tables;
}

std::vector<const Relation*> list_ancestors(const Catalog& catalog, const Relation& table) {
  std::vector<const Relation*> tables;
  for (const Relation* ancestor = &table; ancestor != nullptr;
       ancestor = catalog.find_relation(ancestor->parent_oid)) {
    tables.push_back(ancestor);
  }
  return tables;
}

const Index* find_partition_index(const Catalog& catalog, const Relation& table, Oid ancestor_oid) {
  const Relation* parent = catalog.find_relation(table.parent_oid);
  if (const Index* own_index = table.find_index(ancestor_oid);
      own_index != nullptr || parent == nullptr) {
    return own_index;
  }
  const Index* parent_index = find_partition_index(catalog, *parent, ancestor_oid);
  const auto index = parent_index != nullptr
                         ? std::ranges::find(table.indexes, parent_index->oid, &Index::parent_oid)
                         : table.indexes.end();
  return index != table.indexes.end() ? &*index : nullptr;
}

bool is_complete_index(const Catalog& catalog, const Relation& table, const Index& index) {
  return std::ranges::all_of(list_partition_tree(catalog, table), [&](const Relation* member) {
    const Index* part = find_partition_index(catalog, *member, index.oid);
    return part != nullptr && part->is_ready;
  });
}

void encode_scanned_row_key(std::string& key, const Catalog& catalog, const Relation& table,
                            std::span<const Value> row) {
  if (!table.partitioning) [[likely]] {
    return encode_row_key(key, table, row);
  }
  const std::span<const Value> fields = row.subspan(table.columns.size());
  const Relation& leaf =
      catalog.get_relation(static_cast<Oid>(fields[PartitionFields::table_oid].get_integer()));
  Row leaf_row(leaf.columns.size());
  for (const IndexKey& index_key : leaf.get_clustered_index().keys) {
    const ColumnIndex column = *index_key.column;
    leaf_row[column] = leaf.columns[column].is_row_id ? fields[PartitionFields::row_id]
                                                      : row[map_column(leaf, column, table)];
  }
  encode_row_key(key, leaf, leaf_row);
}

void append_partition_key(std::string& key, const Value& value) {
  key.push_back(
      static_cast<char>(value.is_null() ? BoundValue::Kind::null : BoundValue::Kind::finite));
  if (!value.is_null()) {
    append_key(key, value, {});
  }
}

Oid find_partition(const PartitionScheme& scheme, std::span<const Value> key) {
  if (scheme.strategy == PartitionStrategy::hash) {
    const std::uint64_t hash = hash_partition_key(scheme.keys, key);
    const auto partition = std::ranges::find_if(scheme.partitions, [&](const auto& candidate) {
      return hash % candidate.modulus == candidate.remainder;
    });
    return partition != scheme.partitions.end() ? partition->oid : 0;
  }
  if (scheme.strategy == PartitionStrategy::range && std::ranges::any_of(key, &Value::is_null)) {
    return scheme.default_partition_oid;
  }
  std::string encoded_key;
  for (const Value& value : key) {
    append_partition_key(encoded_key, value);
  }
  const auto interval =
      std::ranges::upper_bound(scheme.intervals, encoded_key, {}, &PartitionScheme::Interval::end);
  return interval != scheme.intervals.end() && interval->begin <= encoded_key
             ? interval->partition_oid
             : scheme.default_partition_oid;
}

PartitionKeyReader::PartitionKeyReader(const Relation& table, const Relation& row_table,
                                       StatementContext& context)
    : table_(&table) {
  for (const IndexKey& key : table.partitioning->keys) {
    expressions_.push_back(
        key.column ? StandaloneExpression{.column_positions = {*key.column}}
                   : bind_table_expression(key.expression, context, table, std::nullopt));
    for (const ColumnIndex column : expressions_.back().column_positions) {
      columns_.emplace_back(column, map_column(table, column, row_table));
    }
  }
}

Row PartitionKeyReader::read_key(std::span<const Value> row, EvaluationContext& context) const {
  Row own_row(table_->columns.size());
  for (const auto& [own_column, row_column] : columns_) {
    own_row[own_column] = row[row_column];
  }
  Row key;
  for (const StandaloneExpression& expression : expressions_) {
    key.push_back(expression.root != nullptr ? expression.evaluate(own_row, context)
                                             : own_row[expression.column_positions[0]]);
  }
  return key;
}

PartitionConstraint::PartitionConstraint(const Relation& table, StatementContext& context)
    : table_(&table) {
  const std::vector<const Relation*> ancestors = list_ancestors(*context.catalog, table);
  for (std::size_t level = 1; level < ancestors.size(); ++level) {
    has_expressions_ |= std::ranges::any_of(ancestors[level]->partitioning->keys,
                                            [](const IndexKey& key) { return !key.column; });
    levels_.emplace_back(PartitionKeyReader(*ancestors[level], table, context),
                         ancestors[level - 1]->oid);
  }
}

bool PartitionConstraint::is_satisfied(std::span<const Value> row,
                                       EvaluationContext& context) const {
  return std::ranges::all_of(levels_, [&](const auto& level) {
    return level.first.find_row_partition(row, context) == level.second;
  });
}

void PartitionConstraint::check_row(std::span<const Value> row, StatementContext& context) const {
  if (!is_satisfied(row, *context.evaluation)) {
    // A default partition accepts the row once the partition for it is gone.
    for (const Relation* ancestor : list_ancestors(*context.catalog, *table_)) {
      report_partition_list_read(*context.catalog, ancestor->oid);
    }
    throw_violation(context, *table_,
                    {.sqlstate = SqlState::check_violation,
                     .message = fmt::format(
                         "new row for relation \"{}\" violates partition constraint", table_->name),
                     .detail = describe_failing_row(*table_, row.first(table_->columns.size()),
                                                    *context.evaluation)});
  }
}

}  // namespace quorate::sql
