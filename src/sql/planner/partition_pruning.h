#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/expression/plan_node.h"

namespace quorate::sql {

// Selects the leaf partitions that can hold the rows of a scan. Immutable and thread-safe.
class PartitionPruner {
 public:
  // `conditions` read the slots of `table`.
  PartitionPruner(std::shared_ptr<const TableReference> table, const ExpressionList& conditions);

  // What the conditions compare the partition keys with.
  [[nodiscard]] const ExpressionList& get_operands() const { return operands_; }
  // Returns ascending indexes into TableReference::partitions. A null operand is unknown.
  // `reads`, unless it is null, receives what the result depends on.
  [[nodiscard]] std::vector<std::size_t> select_leaves(std::span<const Value* const> operands,
                                                       const PartitionReads* reads = nullptr) const;

 private:
  // `key <comparison> operand`, `key = ANY (operand)` or `key IS NULL`.
  struct Term {
    std::size_t key_index = 0;
    Comparison comparison = Comparison::equal;
    // Nullopt for IS NULL.
    std::optional<std::size_t> operand_index;
    bool is_array = false;
  };
  struct Conjunction {
    std::vector<Term> terms;
    std::vector<std::vector<Conjunction>> disjunctions;
  };
  class Selection;

  void add_condition(Conjunction& conjunction, const ExpressionPtr& condition,
                     const ExpressionList& keys);
  void append_leaves(std::size_t level_index, std::span<const Value* const> operands,
                     const PartitionReads* reads, std::vector<std::size_t>& leaf_indexes) const;

  std::shared_ptr<const TableReference> table_;
  ExpressionList operands_;
  // For each of TableReference::partition_levels.
  std::vector<Conjunction> conjunctions_;
  // By OID, an index into TableReference::partitions or partition_levels.
  absl::flat_hash_map<Oid, std::size_t> leaf_indexes_;
  absl::flat_hash_map<Oid, std::size_t> level_indexes_;
};

}  // namespace quorate::sql
