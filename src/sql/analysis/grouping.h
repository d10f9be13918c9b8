#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sql/analysis/tree_equality.h"
#include "sql/catalog/catalog.h"

namespace quorate::sql {

// Each set has ascending positions of keys.
using GroupingSets = std::vector<std::vector<std::size_t>>;

// The keys and grouping sets of a grouped query, and which expressions they determine. As in
// PostgreSQL, a key is a target column, so two keys can have equal expressions.
class Grouping {
 public:
  // `query` must outlive it. Throws 54001 above max_grouping_set_count.
  Grouping(const ResolvedQuery& query, const Catalog& catalog);

  // For each key, its position in ResolvedQuery::targets.
  [[nodiscard]] const std::vector<std::size_t>& get_target_indexes() const {
    return target_indexes_;
  }
  [[nodiscard]] const ResolvedExpression& get_key(std::size_t position) const {
    return *query_.targets[target_indexes_[position]].value;
  }
  [[nodiscard]] const GroupingSets& get_sets() const { return sets_; }
  [[nodiscard]] bool is_in_every_set(std::size_t position) const;

  // Of several equivalent keys, returns the first among the target columns.
  [[nodiscard]] std::optional<std::size_t> find_key(const ResolvedExpression& expression,
                                                    Equivalence equivalence) const;
  // The index of the table's primary key if every set has all its columns, or else zero.
  [[nodiscard]] Oid find_determining_index(RangeId range) const;

  // Visits the nodes of `expression` that read a FROM item outside aggregates and keys.
  // `is_key` is asked about each node that a key can replace.
  void visit_ungrouped_reads(const ResolvedExpression& expression,
                             absl::FunctionRef<bool(const ResolvedExpression&)> is_key,
                             absl::FunctionRef<void(const ResolvedExpression&)> visitor) const;

 private:
  GroupingSets expand_element(const GroupingElement& element);
  [[nodiscard]] bool is_common_key(RangeId range, const Relation& table, ColumnIndex column) const;

  const ResolvedQuery& query_;
  // Null for a range that is not a relation.
  std::map<RangeId, const Relation*> relations_;
  std::vector<std::size_t> target_indexes_;
  GroupingSets sets_;
};

}  // namespace quorate::sql
