#include "sql/analysis/tree_traversal.h"

#include <algorithm>

#include "sql/analysis/resolved_modification.h"
#include "sql/analysis/statement_limits.h"

namespace quorate::sql {
namespace {

// An archive for serialize() that only follows the fields.
class TreeWalker {
 public:
  explicit TreeWalker(TreeVisitor& visitor) : visitor_(visitor) {}

  void operator()(const auto&... fields) { (walk_field(fields), ...); }
  static void transfer_notation(const auto&... /*fields*/) {}
  static void transfer_relation(Oid /*oid*/) {}
  void record_item(const FromItem& item) { visitor_.visit_item(item); }

 private:
  void walk_field(const ResolvedExpression& expression) {
    if (visitor_.visit_expression(expression, depth_)) {
      (*this)(expression.arguments, expression.call, expression.query);
    }
  }
  void walk_field(const ResolvedQuery& query) {
    check_stack_space();
    EvaluationScope::check_limits(0);
    visitor_.visit_query(query);
    ++depth_;
    const_cast<ResolvedQuery&>(query).serialize(*this);
    --depth_;
  }
  template <typename T>
  void walk_field(const std::vector<T>& elements) {
    for (const T& element : elements) {
      walk_field(element);
    }
  }
  template <typename... Alternatives>
  void walk_field(const std::variant<Alternatives...>& variant) {
    std::visit(*this, variant);
  }
  template <typename T>
  void walk_field(const T& field) {
    if constexpr (requires { *field; }) {
      if (field) {
        walk_field(*field);
      }
    } else if constexpr (requires(T& value) { value.serialize(*this); }) {
      const_cast<T&>(field).serialize(*this);
    }
  }

  TreeVisitor& visitor_;
  std::size_t depth_ = 0;
};

class FunctionVisitor final : public TreeVisitor {
 public:
  explicit FunctionVisitor(NodeFunction function) : function_(function) {}

  bool visit_expression(const ResolvedExpression& expression, std::size_t depth) override {
    return function_(expression, depth);
  }

 private:
  NodeFunction function_;
};

}  // namespace

void walk_tree(const ResolvedExpression& root, TreeVisitor& visitor) {
  TreeWalker{visitor}(root);
}

void walk_tree(const ResolvedQuery& root, TreeVisitor& visitor) {
  TreeWalker{visitor}(root);
}

void walk_tree(const FromItem& root, TreeVisitor& visitor) {
  TreeWalker{visitor}(root);
}

void walk_actions(const ResolvedQuery& query, TreeVisitor& visitor) {
  if (query.modification == nullptr) {
    return;
  }
  TreeWalker walker(visitor);
  const auto walk_action = [&](const ResolvedAction& action) {
    walker(action.condition, action.sources, action.rows);
    for (const ColumnAssignment& assignment : action.assignments) {
      walker(assignment.value, assignment.position);
    }
  };
  std::ranges::for_each(query.modification->actions, walk_action);
  if (query.modification->conflict) {
    walk_action(query.modification->conflict->action);
  }
}

void walk_expressions(const ResolvedExpression& root, NodeFunction visitor) {
  FunctionVisitor adapter(visitor);
  walk_tree(root, adapter);
}

void walk_expressions(const ResolvedQuery& root, NodeFunction visitor) {
  FunctionVisitor adapter(visitor);
  walk_tree(root, adapter);
}

bool contains_node(const ResolvedExpression& root, NodeFunction predicate) {
  bool is_found = false;
  walk_expressions(root, [&](const ResolvedExpression& node, std::size_t depth) {
    is_found = is_found || predicate(node, depth);
    return !is_found;
  });
  return is_found;
}

bool contains_kind(const ResolvedExpression& root, ResolvedKind kind) {
  return contains_node(root, [&](const ResolvedExpression& node, std::size_t depth) {
    return depth == 0 && node.kind == kind;
  });
}

bool contains_aggregate(const ResolvedExpression& root, std::size_t levels_up) {
  return contains_node(root, [&](const ResolvedExpression& node, std::size_t depth) {
    return node.is_aggregate() && node.index >= depth && node.index <= depth + levels_up;
  });
}

bool reads_ranges(const ResolvedExpression& root, std::span<const RangeId> ranges) {
  return contains_node(root, [&](const ResolvedExpression& node, std::size_t) {
    return node.reads_range() && std::ranges::find(ranges, node.range) != ranges.end();
  });
}

std::uint64_t count_terms(const ResolvedQuery& query) {
  std::uint64_t term_count = 0;
  walk_expressions(query, [&](const ResolvedExpression& node, std::size_t) {
    term_count += node.size;
    return false;
  });
  return term_count;
}

void visit_from_items(const FromItem& item, absl::FunctionRef<void(const FromItem&)> visitor) {
  if (const auto* join = item.find_source<JoinSource>()) {
    for (const FromItem& input : join->inputs) {
      visit_from_items(input, visitor);
    }
  }
  visitor(item);
}

}  // namespace quorate::sql
