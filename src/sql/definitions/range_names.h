#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/catalog.h"

namespace quorate::sql {

// Chooses the aliases under which the text of a query means the same columns as its tree, whatever
// names the tables and their columns have now. An alias is unique among the visible ones, every
// reference is qualified, and both columns of USING have one name that no other column of the join
// has.
class RangeNames {
 public:
  struct ItemNames {
    // Empty for a join without one.
    std::string alias;
    std::vector<NamedValue> columns;
    // Whether a column has another name than its source gives it.
    bool has_renamed_column = false;
    // For a function: whether `columns` omits later fields, which its whole row must not gain.
    bool omits_columns = false;
    std::vector<std::string> using_names;
  };

  RangeNames(const ResolvedQuery& root, const Catalog& catalog);

  // Names the ranges of `query`. Their aliases are taken until close_level().
  void open_level(const ResolvedQuery& query);
  void close_level();
  // From now on, the columns of the aliased `join` are reached through its alias.
  void hide_join_inputs(const FromItem& join);

  [[nodiscard]] const ItemNames& get_names(RangeId range) const { return items_.at(range); }
  // Whether a FROM item or a target of the open levels has the alias, or any alias if it is empty.
  [[nodiscard]] bool has_alias(const std::string& alias = {}) const;
  // Nullopt unless `expression` is a column or a whole row.
  [[nodiscard]] std::optional<std::string> find_reference(
      const ResolvedExpression& expression) const;

 private:
  std::string reserve_alias(const std::string& preferred_name);
  void name_target(const Modification& modification);
  // `required_names` are those of the enclosing USING clauses. Returns the item's columns.
  std::vector<NamedValue> name_item(const FromItem& item,
                                    const std::vector<NamedValue>& required_names);
  [[nodiscard]] std::vector<NamedValue> list_source_columns(const FromItem& item) const;
  std::vector<NamedValue> name_join_inputs(const JoinSource& join,
                                           std::vector<NamedValue> required_names,
                                           ItemNames& names);
  void name_columns(const FromItem& item, const std::vector<NamedValue>& required_names,
                    ItemNames& names) const;
  void publish_columns(const ItemNames& names);

  struct QualifiedColumn {
    std::string alias;
    std::string name;
  };

  const Catalog& catalog_;
  std::set<RangeId> whole_row_ranges_;
  std::map<RangeId, std::set<std::uint32_t>> row_columns_;
  // Per open level.
  std::vector<std::set<std::string>> aliases_;
  std::map<RangeId, ItemNames> items_;
  std::map<std::pair<RangeId, std::uint32_t>, QualifiedColumn> columns_;
  // The converted or combined columns of aliased joins, inner joins first.
  std::vector<std::pair<ResolvedPtr, QualifiedColumn>> merged_columns_;
};

}  // namespace quorate::sql
