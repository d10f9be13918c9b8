#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/planner/bound_definition.h"

namespace quorate::sql {

// Rewrites the FROM items of a view for another catalog, so that every column keeps the name that
// it has inside the view. Aliases make up for whatever was renamed, dropped or added.
class FromItemRewriter {
 public:
  struct ItemColumn {
    // Empty for a merged column of a join without an alias.
    std::string qualifier;
    std::string name;
    std::string original_name;
    // The name without the item's own alias list.
    std::string source_name;
    PgQuery__JoinExpr* merging_join = nullptr;
    bool is_later = false;
    bool is_dropped = false;
  };
  struct RewrittenItem {
    std::vector<ItemColumn> columns;
    // If not empty, references to the item need this qualifier in place of theirs.
    std::string new_qualifier;
  };

  // If `is_portable`, the result does not rely on ViewDependency::column_count to hide the columns
  // that are newer than the view, provided that the caller expands each `*`.
  FromItemRewriter(BoundDefinition& view, const Catalog& catalog, bool is_portable);

  [[nodiscard]] const RewrittenItem& get_item(const Node* item) const { return items_.at(item); }
  // References to the columns of `items` as the view knows them, each with its name.
  [[nodiscard]] std::vector<std::pair<Node*, std::string>> expand_items(
      const std::vector<const Node*>& items);

 private:
  void rewrite_item(Node& item, const RangeEntry& entry);
  [[nodiscard]] std::vector<ItemColumn> rewrite_relation(PgQuery__RangeVar& range,
                                                         const RangeEntry& entry);
  [[nodiscard]] std::vector<ItemColumn> merge_join_inputs(PgQuery__JoinExpr& join);
  void resolve_name_conflicts(std::vector<ItemColumn>& columns, bool renames_duplicates);
  // Returns the column alias list that gives `columns` their names.
  [[nodiscard]] static std::vector<std::string> list_column_aliases(
      const std::vector<ItemColumn>& columns);
  [[nodiscard]] std::string make_unique_name(const std::string& base_name);

  SyntaxTree& tree_;
  const DefinitionBindings& bindings_;
  const Catalog& catalog_;
  bool is_portable_;
  std::map<const Node*, RewrittenItem> items_;
  std::multiset<std::string> aliases_;
  // The column names that the view uses without a qualifier.
  std::set<std::string> unqualified_names_;
  std::set<std::string> used_names_;
};

}  // namespace quorate::sql
