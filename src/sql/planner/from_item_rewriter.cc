#include "sql/planner/from_item_rewriter.h"

#include <algorithm>

#include "sql/types/text.h"

namespace quorate::sql {
namespace {

PgQuery__Alias*& get_item_alias(Node& item) {
  switch (item.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return item.range_var->alias;
    case PG_QUERY__NODE__NODE_RANGE_SUBSELECT:
      return item.range_subselect->alias;
    case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
      return item.range_function->alias;
    default:
      return item.join_expr->alias;
  }
}

}  // namespace

FromItemRewriter::FromItemRewriter(BoundDefinition& view, const Catalog& catalog, bool is_portable)
    : tree_(view.tree), bindings_(view.bindings), catalog_(catalog), is_portable_(is_portable) {
  for (const auto& [item, entry] : bindings_.from_items) {
    aliases_.insert(entry.alias);
    used_names_.insert(entry.alias);
    for (const std::vector<ScopeColumn>* columns : {&entry.columns, &entry.later_columns}) {
      for (const ScopeColumn& column : *columns) {
        used_names_.insert(column.name);
      }
    }
  }
  for (const auto& [join, names] : bindings_.merged_names) {
    unqualified_names_.insert(names.begin(), names.end());
    if (join->join_using_alias != nullptr) {
      aliases_.insert(join->join_using_alias->aliasname);
      used_names_.insert(join->join_using_alias->aliasname);
    }
  }
  visit_all_nodes(tree_.get_root(), [&](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1) {
      unqualified_names_.emplace(get_string(*node.column_ref->fields[0]));
    }
  });
  used_names_.insert(unqualified_names_.begin(), unqualified_names_.end());
  visit_all_nodes(tree_.get_root(), [&](Node& node) {
    if (const auto found = bindings_.from_items.find(&node); found != bindings_.from_items.end()) {
      rewrite_item(node, found->second);
    }
  });
}

void FromItemRewriter::rewrite_item(Node& item, const RangeEntry& entry) {
  RewrittenItem& result = items_[&item];
  std::vector<ItemColumn>& columns = result.columns;
  bool has_new_schema = false;
  if (entry.relation != nullptr) {
    const std::string_view old_schema_name = item.range_var->schemaname;
    columns = rewrite_relation(*item.range_var, entry);
    has_new_schema = old_schema_name != item.range_var->schemaname;
  } else if (item.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
    columns = merge_join_inputs(*item.join_expr);
    if (entry.alias.empty()) {
      return;
    }
  } else {
    for (const ScopeColumn& column : entry.columns) {
      columns.push_back({.name = column.name});
    }
  }
  for (std::size_t index = 0; ItemColumn & column : columns) {
    column.source_name = column.name;
    column.merging_join = nullptr;
    if (!column.is_later) {
      column.name = column.original_name = entry.columns.at(index++).name;
    }
  }
  // The names in a whole-row value are part of the result.
  resolve_name_conflicts(columns, is_portable_ && !bindings_.whole_row_items.contains(&item));

  std::string name = entry.alias;
  std::vector<std::string> column_aliases = list_column_aliases(columns);
  PgQuery__Alias*& alias = get_item_alias(item);
  if (entry.relation != nullptr) {
    const bool needs_alias =
        alias != nullptr || !column_aliases.empty() || name != item.range_var->relname;
    if (needs_alias || is_portable_ || has_new_schema) {
      // Without its schema, the name of a relation might mean another item.
      result.new_qualifier = name =
          name == entry.relation->name && aliases_.count(name) > 1 ? make_unique_name(name) : name;
    }
    if (needs_alias || name != entry.alias) {
      tree_.assign_alias(alias, name);
    }
  } else if (item.node_case != PG_QUERY__NODE__NODE_JOIN_EXPR) {
    // Here `source_name` includes the written alias list, which therefore stays.
    for (std::size_t index = column_aliases.size(); alias != nullptr && index < alias->n_colnames;
         ++index) {
      column_aliases.push_back(columns.at(index).name);
    }
    if (!column_aliases.empty()) {
      tree_.assign_alias(alias, name);
    }
  }
  if (alias != nullptr) {
    tree_.assign_strings(alias->colnames, alias->n_colnames, column_aliases);
  }
  for (ItemColumn& column : columns) {
    column.qualifier = name;
  }
}

std::vector<FromItemRewriter::ItemColumn> FromItemRewriter::rewrite_relation(
    PgQuery__RangeVar& range, const RangeEntry& entry) {
  const Relation& relation = catalog_.get_relation(entry.relation->oid);
  range.schemaname = tree_.copy_string(catalog_.get_schema(relation.schema_oid).name);
  range.relname = tree_.copy_string(relation.name);
  std::vector<ItemColumn> columns;
  columns.reserve(relation.columns.size());
  for (const ScopeColumn& bound : entry.columns) {
    const Column& column = relation.columns[bound.column_index];
    columns.push_back({.name = column.name, .is_dropped = column.is_dropped});
  }
  if (is_portable_) {
    for (const ScopeColumn& column : entry.later_columns) {
      const auto position = std::ranges::count_if(
          std::span(relation.columns).first(column.column_index), &Column::is_visible);
      columns.insert(columns.begin() + position, {.name = column.name, .is_later = true});
    }
  }
  return columns;
}

std::vector<FromItemRewriter::ItemColumn> FromItemRewriter::merge_join_inputs(
    PgQuery__JoinExpr& join) {
  const std::vector<std::string>& merged_names = bindings_.merged_names.at(&join);
  std::vector<ItemColumn> columns;
  columns.reserve(merged_names.size());
  for (const std::string& name : merged_names) {
    columns.push_back({.name = name, .original_name = name, .merging_join = &join});
  }
  for (const Node* input : {join.larg, join.rarg}) {
    std::ranges::copy_if(
        items_.at(input).columns, std::back_inserter(columns), [&](const ItemColumn& column) {
          return column.is_later || std::ranges::count(merged_names, column.original_name) == 0;
        });
  }
  if (is_portable_ && std::exchange(join.is_natural, 0) != 0) {
    tree_.assign_strings(join.using_clause, join.n_using_clause, merged_names);
    join.quals = merged_names.empty() ? tree_.make_expression("true") : nullptr;
  }
  return columns;
}

void FromItemRewriter::resolve_name_conflicts(std::vector<ItemColumn>& columns,
                                              bool renames_duplicates) {
  std::set<std::string> names;
  for (ItemColumn& column : columns) {
    if (!column.is_later && !names.insert(column.name).second && renames_duplicates) {
      column.name = make_unique_name(column.name);
    }
  }
  for (ItemColumn& column : columns) {
    if (column.is_later &&
        (names.contains(column.name) || unqualified_names_.contains(column.name))) {
      column.name = make_unique_name(column.name);
    }
  }
}

std::vector<std::string> FromItemRewriter::list_column_aliases(
    const std::vector<ItemColumn>& columns) {
  std::vector<std::string> names;
  std::size_t required_count = 0;
  for (const ItemColumn& column : columns) {
    if (!column.is_dropped) {
      names.push_back(column.name);
      required_count = column.name != column.source_name ? names.size() : required_count;
    }
  }
  names.resize(required_count);
  return names;
}

std::string FromItemRewriter::make_unique_name(const std::string& base_name) {
  for (std::size_t number = 1;; ++number) {
    std::string name = fmt::format("{}_{}", base_name, number);
    name = truncate_name(name) == name ? name : fmt::format("name_{}", number);
    if (used_names_.insert(name).second) {
      return name;
    }
  }
}

std::vector<std::pair<Node*, std::string>> FromItemRewriter::expand_items(
    const std::vector<const Node*>& items) {
  std::vector<ItemColumn> columns;
  for (const Node* item : items) {
    std::ranges::remove_copy_if(items_.at(item).columns, std::back_inserter(columns),
                                &ItemColumn::is_later);
  }
  std::vector<std::pair<Node*, std::string>> references;
  for (ItemColumn& column : columns) {
    if (column.merging_join != nullptr &&
        std::ranges::count(columns, column.name, &ItemColumn::name) > 1) {
      PgQuery__Alias*& alias = column.merging_join->join_using_alias;
      column.qualifier = alias != nullptr ? alias->aliasname : make_unique_name("merged");
      tree_.assign_alias(alias, column.qualifier);
    }
    const std::string prefix =
        column.qualifier.empty() ? "" : quote_identifier(column.qualifier) + ".";
    references.emplace_back(tree_.make_expression(prefix + quote_identifier(column.name)),
                            column.original_name);
  }
  return references;
}

}  // namespace quorate::sql
