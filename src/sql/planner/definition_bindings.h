#pragma once

// What each name in a view or a stored expression resolved to. The keys point into its parse tree.

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sql/planner/scope.h"

namespace quorate::sql {

struct DefinitionBindings {
  struct ImplicitCast {
    Type source_type;
    Type target_type;
  };

  // By FROM item.
  std::map<const Node*, RangeEntry> from_items;
  // The columns of USING or NATURAL.
  std::map<const PgQuery__JoinExpr*, std::vector<std::string>> merged_names;
  // By the first part of a qualified column name or of a whole-row reference: its FROM item. That
  // is null for the table of a stored expression, and for the alias of USING.
  std::map<const Node*, const Node*> qualifiers;
  std::set<const Node*> whole_row_items;
  // By `*` or `alias.*`: the FROM items that it expands.
  std::map<const Node*, std::vector<const Node*>> expanded_items;
  // By the `.name` or `.*` step after a record: the fields that it selects.
  std::map<const Node*, std::vector<ScopeColumn>> selected_fields;
  // By location: the string literals that name an enum label or a catalog object.
  std::map<int, ExpressionPtr> catalog_literals;
  // Stored expressions only.
  std::map<const Node*, ImplicitCast> implicit_casts;
  // The relation and index of each column that is read, in the order of binding.
  std::vector<std::pair<Oid, ColumnIndex>> read_columns;
  // The indexes of the primary keys that GROUP BY relies on.
  std::set<Oid> grouping_index_oids;
};

}  // namespace quorate::sql
