#include "sql/analysis/replay_version.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/analysis/resolved_modification.h"
#include "sql/analysis/tree_traversal.h"

namespace quorate::sql {
namespace {

// tests/cluster/upgrades/test_portable_statements.py compares the lists with this release.
constexpr ClusterVersion portable_version = ClusterVersion::v5;

constexpr std::array portable_types = {
    types::boolean,   types::int2,        types::int4,    types::int8,    types::float4,
    types::float8,    types::numeric,     types::text,    types::varchar, types::bpchar,
    types::bytea,     types::uuid,        types::jsonb,   types::unknown, types::date,
    types::timestamp, types::timestamptz, types::interval};

// Operators, functions and aggregates.
constexpr auto portable_function_names = std::to_array<std::string_view>({"=",
                                                                          "<>",
                                                                          "<",
                                                                          "<=",
                                                                          ">",
                                                                          ">=",
                                                                          "+",
                                                                          "-",
                                                                          "*",
                                                                          "/",
                                                                          "%",
                                                                          "||",
                                                                          "->",
                                                                          "->>",
                                                                          "abs",
                                                                          "round",
                                                                          "length",
                                                                          "now",
                                                                          "statement_timestamp",
                                                                          "clock_timestamp",
                                                                          "date_trunc",
                                                                          "gen_random_uuid",
                                                                          "count",
                                                                          "sum",
                                                                          "min",
                                                                          "max"});

bool is_portable_type(Type type) {
  const Type element = is_array_type(type) ? get_element_type(type) : type;
  return !type.collation &&
         (is_enum_type(element) ||
          std::ranges::any_of(portable_types, [&](Type listed) { return element.is(listed); }));
}

bool is_portable_function(const FunctionDefinition& function) {
  return function.routine_oid == 0 && function.min_cluster_version <= portable_version &&
         std::ranges::count(portable_function_names, function.name) != 0;
}

bool is_portable_node(const ResolvedExpression& node) {
  if (!is_portable_type(node.type) ||
      (node.call != nullptr && !is_portable_function(node.get_overload()))) {
    return false;
  }
  switch (node.kind) {
    case ResolvedKind::constant:
    case ResolvedKind::parameter:
    case ResolvedKind::column:
    case ResolvedKind::placeholder:
    case ResolvedKind::cast:
    case ResolvedKind::operator_call:
    case ResolvedKind::function_call:
    case ResolvedKind::aggregate_call:
    case ResolvedKind::logical_and:
    case ResolvedKind::logical_or:
    case ResolvedKind::logical_not:
    case ResolvedKind::value_test:
    case ResolvedKind::is_distinct:
    case ResolvedKind::searched_case:
    case ResolvedKind::simple_case:
    case ResolvedKind::coalesce:
    case ResolvedKind::greatest:
    case ResolvedKind::least:
    case ResolvedKind::array_constructor:
    case ResolvedKind::any_element:
    case ResolvedKind::all_elements:
    case ResolvedKind::subquery:
      return true;
    case ResolvedKind::value_function:
      return node.get_variant<ValueFunction>() <= ValueFunction::localtimestamp;
    default:
      return false;
  }
}

bool has_partial_assignment(const ResolvedAction& action) {
  return std::ranges::any_of(action.assignments, [](const ColumnAssignment& assignment) {
    return assignment.position != nullptr || !assignment.field_path.empty();
  });
}

class PortabilityCheck final : public TreeVisitor {
 public:
  explicit PortabilityCheck(const Catalog& catalog) : catalog_(catalog) {}

  [[nodiscard]] bool is_portable() const { return is_portable_; }

  bool visit_expression(const ResolvedExpression& node, std::size_t /*depth*/) override {
    is_portable_ = is_portable_ && is_portable_node(node);
    return is_portable_;
  }
  void visit_item(const FromItem& item) override {
    const auto* relation = item.find_source<RelationSource>();
    is_portable_ = is_portable_ &&
                   (relation != nullptr ? is_user_table(catalog_.get_relation(relation->oid))
                                        : item.find_source<JoinSource>() != nullptr ||
                                              item.find_source<SubquerySource>() != nullptr ||
                                              item.find_source<CommonTableSource>() != nullptr);
  }
  void visit_query(const ResolvedQuery& query) override {
    is_portable_ = is_portable_ && !query.set_operation && query.group_by.empty() &&
                   query.windows.empty() &&
                   (query.modification == nullptr || is_portable_modification(*query.modification));
    if (is_portable_) {
      walk_actions(query, *this);
    }
  }

 private:
  // The system relations differ between releases, and a view may read them.
  static bool is_user_table(const Relation& relation) {
    return relation.kind == RelationKind::table;
  }
  static bool is_portable_modification(const Modification& modification) {
    return modification.command != CommandKind::merge && is_user_table(*modification.target) &&
           std::ranges::none_of(modification.actions, has_partial_assignment) &&
           !(modification.conflict && has_partial_assignment(modification.conflict->action));
  }

  const Catalog& catalog_;
  bool is_portable_ = true;
};

}  // namespace

ClusterVersion get_min_replay_version(const ResolvedQuery& query, const Catalog& catalog) {
  PortabilityCheck check(catalog);
  walk_tree(query, check);
  return check.is_portable() ? portable_version : latest_cluster_version;
}

}  // namespace quorate::sql
