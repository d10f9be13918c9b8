#include "sql/planner/join_alias_repair.h"

#include <algorithm>
#include <set>
#include <vector>

#include "sql/parser/parser.h"
#include "sql/planner/bound_definition.h"

namespace quorate::sql {
namespace {

using ColumnList = std::vector<std::pair<Oid, ColumnIndex>>;

// Each candidate is bound once.
constexpr std::size_t max_candidate_count = 1000;

// Of the columns that existed when the view was created, or that had been dropped by then.
std::size_t count_dropped_columns(const Relation& view, const Catalog& catalog) {
  std::size_t count = 0;
  for (const ViewDependency& dependency : view.view_dependencies) {
    if (const Relation* table = catalog.find_relation(dependency.relation_oid)) {
      const std::span columns(table->columns);
      count += std::ranges::count_if(
          columns.first(std::min<std::size_t>(columns.size(), dependency.column_count)),
          &Column::is_dropped);
    }
  }
  return count;
}

bool has_join_aliases(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR && node.join_expr->alias != nullptr &&
         node.join_expr->alias->n_colnames > 0;
}

// Adds each text that has one column alias of a join less than `query`.
void add_shorter_queries(const std::string& query, std::set<std::string>& queries) {
  SyntaxTree tree(*parse_statements(query).at(0).node);
  visit_all_nodes(tree.get_root(), [&](const Node& node) {
    if (!has_join_aliases(node)) {
      return;
    }
    PgQuery__Alias& alias = *node.join_expr->alias;
    const std::vector<std::string> names = get_strings(QUORATE_NODES(alias, colnames));
    for (std::size_t index = 0; index < names.size() && queries.size() <= max_candidate_count;
         ++index) {
      std::vector<std::string> other_names = names;
      other_names.erase(other_names.begin() + static_cast<std::ptrdiff_t>(index));
      tree.assign_strings(alias.colnames, alias.n_colnames, other_names);
      queries.insert(tree.print_text());
    }
    tree.assign_strings(alias.colnames, alias.n_colnames, names);
  });
}

struct ColumnComparison {
  ColumnList read_columns;
  bool reads_other_column = false;
  bool is_match = false;
};

// Compares the columns of user relations that `query` reads with the view's dependencies, and its
// result types with the view's columns.
ColumnComparison compare_read_columns(const Relation& view, const Node& query,
                                      StatementContext& context) {
  const auto bound = try_bind_definition(view, query, std::nullopt, context);
  if (bound == nullptr) {
    return {};
  }
  const ColumnList& columns = bound->bindings.read_columns;
  const bool reads_other_column = std::ranges::any_of(columns, [&](const auto& column) {
    return column.first >= first_user_oid && !view.reads_column(column.first, column.second);
  });
  // Those releases recorded every column of a whole row.
  std::set<Oid> whole_row_oids;
  for (const auto& [item, entry] : bound->bindings.from_items) {
    if (entry.relation != nullptr && bound->bindings.whole_row_items.contains(item)) {
      whole_row_oids.insert(entry.relation->oid);
    }
  }
  const auto is_covered = [&](const ViewDependency& dependency) {
    const Oid oid = dependency.relation_oid;
    return oid < first_user_oid || whole_row_oids.contains(oid) ||
           std::ranges::all_of(
               dependency.read_columns,
               [&](ColumnIndex column) {
                 return std::ranges::count(columns, std::pair(oid, column)) > 0;
               });
  };
  // An alias can also shift between two columns that the view reads anyway.
  const bool has_view_types = std::ranges::equal(
      bound->results, view.columns, [](const ScopeColumn& result, const Column& column) {
        return result.expression->type.is(column.type);
      });
  return {columns, reads_other_column,
          !reads_other_column && has_view_types &&
              std::ranges::all_of(view.view_dependencies, is_covered)};
}

}  // namespace

std::optional<std::string> repair_join_aliases(const Relation& view, std::string_view query,
                                               StatementContext& context) {
  std::string text(query);
  const std::size_t dropped_count = count_dropped_columns(view, *context.catalog);
  if (dropped_count == 0) {
    return text;
  }
  const ParsedStatement parsed = parse_statements(query).at(0);
  bool has_aliases = false;
  visit_nodes(*parsed.node, [&](const Node& node) {
    has_aliases |= has_join_aliases(node);
    return !has_aliases;
  });
  if (!has_aliases) {
    return text;
  }
  const ColumnComparison stored = compare_read_columns(view, *parsed.node, context);
  if (stored.is_match) {
    return text;
  }
  std::set<std::string> candidates = {text};
  for (std::size_t removed_count = 0; removed_count < dropped_count; ++removed_count) {
    for (const std::string& candidate : std::exchange(candidates, {})) {
      context.check_interrupts();
      add_shorter_queries(candidate, candidates);
    }
    if (candidates.size() > max_candidate_count) {
      break;
    }
    // Candidates that lack different unused aliases read the same columns in the same order.
    std::map<ColumnList, std::string> matches;
    for (const std::string& candidate : candidates) {
      const ColumnComparison comparison =
          compare_read_columns(view, *parse_statements(candidate).at(0).node, context);
      if (comparison.is_match) {
        matches.emplace(comparison.read_columns, candidate);
      }
    }
    if (!matches.empty()) {
      return matches.size() == 1 ? std::optional(matches.begin()->second) : std::nullopt;
    }
  }
  return stored.reads_other_column ? std::nullopt : std::optional(text);
}

}  // namespace quorate::sql
