#pragma once

#include <map>

#include "sql/table/modification_pipeline.h"
#include "sql/table/partitions.h"

namespace quorate::sql {

// Passes the changes of a partitioned table's pipeline to those of its leaf partitions, which it
// opens at their first use. The methods are those of ModificationPipeline. Every row but that of a
// plain insert has the PartitionFields after its columns. Not thread-safe.
class PartitionRouter {
 public:
  explicit PartitionRouter(ModificationPipeline& root);

  void end_operations();
  bool insert_row(std::span<Value> row);
  [[nodiscard]] bool try_insert_row(std::span<Value> row, std::span<const Index* const> arbiters,
                                    std::span<Value> existing_row);
  // A row that leaves its partition is deleted there, and inserted into another.
  bool update_row(std::span<const Value> old_row, std::span<Value> new_row);
  bool delete_row(std::span<const Value> old_row);
  // Returns the pipeline of a stored row's partition, and the row as that has it.
  [[nodiscard]] std::pair<ModificationPipeline&, std::span<const Value>> locate_row(
      std::span<const Value> row);

 private:
  struct Leaf {
    Leaf(const WritePlan& plan, ModificationPipeline& root);

    ColumnMap columns;
    ModificationPipeline pipeline;
    Row old_row;
    Row new_row;
  };

  [[nodiscard]] Leaf& open_leaf(Oid oid);
  // Assigns the leaf's old_row.
  [[nodiscard]] Leaf& load_old_row(std::span<const Value> row);
  // Assigns the leaf's new_row. Throws 23514.
  [[nodiscard]] Leaf& route_new_row(std::span<Value> row);
  void copy_to_root(const Leaf& leaf, std::span<const Value> leaf_row, std::span<Value> row) const;

  ModificationPipeline& root_;
  const Relation& table_;
  StatementContext& context_;
  std::map<Oid, PartitionKeyReader> key_readers_;
  std::map<Oid, Leaf> leaves_;
  // That of the current insert or update.
  std::span<Value> new_row_;
};

}  // namespace quorate::sql
