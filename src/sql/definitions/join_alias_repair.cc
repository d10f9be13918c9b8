#include "sql/definitions/join_alias_repair.h"

#include <algorithm>
#include <map>
#include <set>

#include <spdlog/spdlog.h>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/catalog.h"
#include "sql/definitions/stored_definition.h"
#include "sql/definitions/version_3_text.h"

namespace quorate::sql {
namespace {

using AliasList = std::vector<const Node*>;

// Each candidate is analyzed once.
constexpr std::size_t max_candidate_count = 1000;

// Of the columns that existed when the view was created, or that had been dropped by then.
std::size_t count_dropped_columns(const Relation& view, const Catalog& catalog) {
  std::size_t count = 0;
  for (const ViewDependency& dependency : view.view_text_dependencies) {
    if (const Relation* table = catalog.find_relation(dependency.relation_oid)) {
      const std::span columns(table->columns);
      count += std::ranges::count_if(
          columns.first(std::min<std::size_t>(columns.size(), dependency.column_count)),
          &Column::is_dropped);
    }
  }
  return count;
}

[[noreturn]] void throw_shifted_aliases() {
  throw SqlError(SqlState::invalid_object_definition,
                 "the column aliases of a join may name other columns since a column was dropped");
}

// A dropped column was not read, so the text does not mention its alias, unless another column has
// that name too. Among adjacent aliases that it does not mention, only the number of stale ones
// matters. Returns those runs, and every other alias as a run of its own.
std::vector<AliasList> list_alias_runs(const Node& select) {
  std::map<std::string_view, std::size_t> mention_counts;
  std::vector<NodeList> alias_lists;
  visit_nodes(select, [&](const Node& node) {
    ++mention_counts[get_string(node)];
    if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR && node.join_expr->alias != nullptr) {
      alias_lists.push_back(QUORATE_NODES(*node.join_expr->alias, colnames));
    }
    return true;
  });
  std::vector<AliasList> runs;
  for (const NodeList aliases : alias_lists) {
    bool is_in_run = false;
    for (const Node* alias : aliases) {
      const bool is_unused = mention_counts[get_string(*alias)] == 1;
      if (!std::exchange(is_in_run, is_unused) || !is_unused) {
        runs.emplace_back();
      }
      runs.back().push_back(alias);
    }
  }
  return runs;
}

// The distinguishable choices of at most `dropped_count` stale aliases. The first one is empty.
// Stops after max_candidate_count + 1.
std::vector<AliasList> list_candidates(const Node& select, std::size_t dropped_count) {
  std::vector<AliasList> candidates(1);
  for (const AliasList& run : list_alias_runs(select)) {
    for (AliasList candidate : std::vector(candidates)) {
      for (auto alias = run.rbegin(); alias != run.rend() && candidate.size() < dropped_count &&
                                      candidates.size() <= max_candidate_count;
           ++alias) {
        candidate.push_back(*alias);
        candidates.push_back(candidate);
      }
    }
  }
  return candidates;
}

// One reading of the text, compared with what the view recorded when it was created.
struct Interpretation {
  QueryPtr query;
  // Equal for readings that mean the same.
  std::vector<std::pair<RangeId, std::uint32_t>> read_columns;
  bool reads_other_column = false;
  bool is_match = false;
};

Interpretation compare_with_view(const Relation& view, const QueryPtr& query) {
  Interpretation result{query};
  // Those releases recorded every column of a whole row.
  std::set<Oid> whole_row_oids;
  walk_expressions(*query, [&](const ResolvedExpression& node, std::size_t) {
    if (node.kind == ResolvedKind::column) {
      result.read_columns.emplace_back(node.range, node.index);
    } else if (node.kind == ResolvedKind::whole_row) {
      whole_row_oids.insert(node.relation_oid);
    }
    return true;
  });
  const std::vector<ObjectReference> actual = collect_references(*query);
  const std::vector<ObjectReference> recorded =
      list_unresolved_references("", view.view_text_dependencies);
  const auto is_missing = [](const ObjectReference& reference, const auto& references) {
    return reference.column && reference.oid >= first_user_oid &&
           !std::ranges::binary_search(references, reference);
  };
  result.reads_other_column = std::ranges::any_of(
      actual, [&](const ObjectReference& reference) { return is_missing(reference, recorded); });
  const bool omits_column = std::ranges::any_of(recorded, [&](const ObjectReference& reference) {
    return !whole_row_oids.contains(reference.oid) && is_missing(reference, actual);
  });
  // An alias can also shift between two columns that the view reads anyway.
  const bool has_view_types = std::ranges::equal(
      query->get_columns(), view.columns, [](const NamedValue& target, const Column& column) {
        return target.value->type.is(column.type);
      });
  result.is_match = !result.reads_other_column && !omits_column && has_view_types;
  return result;
}

}  // namespace

QueryPtr repair_join_aliases(const Relation& view, const Node& select, StatementContext& context,
                             absl::FunctionRef<QueryPtr(NodeList)> analyze) {
  const std::size_t dropped_count = count_dropped_columns(view, *context.catalog);
  const std::vector<AliasList> candidates =
      dropped_count > 0 ? list_candidates(select, dropped_count) : std::vector<AliasList>();
  if (candidates.size() <= 1) {
    return analyze({});
  }
  std::optional<Interpretation> match;
  bool is_text_unchanged = false;
  for (const AliasList& stale_aliases : candidates) {
    Interpretation interpretation;
    try {
      interpretation = compare_with_view(view, analyze(stale_aliases));
    } catch (const SqlError& error) {
      if (!is_definition_error(error)) {
        throw;
      }
    }
    if (interpretation.is_match && !match) {
      match = std::move(interpretation);
      is_text_unchanged = stale_aliases.empty();
    } else if (interpretation.is_match && interpretation.read_columns != match->read_columns) {
      if (!is_text_unchanged) {
        throw_shifted_aliases();
      }
      // A correct view that was created after the drop is stored in the same way.
      spdlog::warn(
          "a view keeps join aliases that an earlier release may have shifted; compare its "
          "definition with its source: view={:?}",
          view.name);
      break;
    }
  }
  // An incomplete search does not show that a repair is the only one.
  if (match && (is_text_unchanged || candidates.size() <= max_candidate_count)) {
    return match->query;
  }
  const Interpretation stored = compare_with_view(view, analyze({}));
  if (stored.reads_other_column || match) {
    throw_shifted_aliases();
  }
  return stored.query;
}

}  // namespace quorate::sql
