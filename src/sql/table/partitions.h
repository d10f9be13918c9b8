#pragma once

// Each partition is a table of its own, whose columns have its parent's names and types in any
// order. See journal/partitioning.md.

#include "sql/catalog/catalog.h"
#include "sql/expression/stored_expression.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

// For each visible column of one table, its index there and in another table.
using ColumnMap = std::vector<std::pair<ColumnIndex, ColumnIndex>>;
// Precondition: `target` has every column of `source`.
[[nodiscard]] ColumnMap map_columns(const Relation& source, const Relation& target);
[[nodiscard]] inline ColumnIndex map_column(const Relation& source, ColumnIndex column,
                                            const Relation& target) {
  return target.find_column(source.columns[column].name).value();
}

// `root` and all its descendants, level by level.
[[nodiscard]] std::vector<const Relation*> list_partition_tree(const Catalog& catalog,
                                                               const Relation& root);
// `table`, its parent, and so on.
[[nodiscard]] std::vector<const Relation*> list_ancestors(const Catalog& catalog,
                                                          const Relation& table);
// The index of `table` that is the index `ancestor_oid` or a part of it, or null.
[[nodiscard]] const Index* find_partition_index(const Catalog& catalog, const Relation& table,
                                                Oid ancestor_oid);
// Whether the index is ready, as is its part in every partition.
[[nodiscard]] bool is_complete_index(const Catalog& catalog, const Relation& table,
                                     const Index& index);

// As encode_row_key(), but a partitioned table's row, with its PartitionFields, gets the key that
// it has in its partition.
void encode_scanned_row_key(std::string& key, const Catalog& catalog, const Relation& table,
                            std::span<const Value> row);

// The encoding of PartitionScheme::Interval.
void append_partition_key(std::string& key, const Value& value);
// Zero if no partition accepts the key.
[[nodiscard]] Oid find_partition(const PartitionScheme& scheme, std::span<const Value> key);

// Computes a table's partition key from a row of it, of an ancestor or of a descendant. Immutable
// and thread-safe.
class PartitionKeyReader {
 public:
  // `table` must outlive the reader.
  PartitionKeyReader(const Relation& table, const Relation& row_table, StatementContext& context);

  [[nodiscard]] Row read_key(std::span<const Value> row, EvaluationContext& context) const;
  [[nodiscard]] Oid find_row_partition(std::span<const Value> row,
                                       EvaluationContext& context) const {
    return find_partition(*table_->partitioning, read_key(row, context));
  }

 private:
  const Relation* table_;
  // Only the columns that the keys read.
  ColumnMap columns_;
  // Per key; unbound for a column.
  std::vector<StandaloneExpression> expressions_;
};

// The condition that every ancestor of a table routes a row towards it. Immutable and thread-safe.
class PartitionConstraint {
 public:
  PartitionConstraint(const Relation& table, StatementContext& context);

  [[nodiscard]] bool is_satisfied(std::span<const Value> row, EvaluationContext& context) const;
  [[nodiscard]] bool has_expressions() const { return has_expressions_; }
  // Throws 23514.
  void check_row(std::span<const Value> row, StatementContext& context) const;

 private:
  const Relation* table_;
  bool has_expressions_ = false;
  // Each ancestor's key, and the partition that it must select.
  std::vector<std::pair<PartitionKeyReader, Oid>> levels_;
};

}  // namespace quorate::sql
