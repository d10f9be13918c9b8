#include "sql/executor/explain.h"

#include <ranges>

#include <nlohmann/json.hpp>

#include "sql/executor/expression_printer.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {
namespace {

using Json = nlohmann::ordered_json;

struct NodeDescription {
  const PlanNode* node = nullptr;
  // Set for the root of a subquery or a WITH query.
  std::string subplan_name;
  std::string type;
  // Follows the type in the text format.
  std::string target;
  std::vector<std::pair<std::string, std::string>> json_targets;
  std::vector<std::pair<std::string, std::string>> properties;
  std::vector<NodeDescription> children;
};

double to_milliseconds(std::chrono::nanoseconds time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

bool is_index_only(const ScanNode& scan) {
  return scan.index != scan.table->indexes.data() && scan.layout->is_covering();
}

class NodeDescriber {
 public:
  NodeDescriber(const ExpressionPrinter& printer, NodeDescription& description)
      : printer_(printer), description_(description) {}

  void operator()(const SingleRowNode&) { description_.type = "Result"; }
  void operator()(const ScanNode& scan) {
    const Relation& table = *scan.table->relation;
    const bool is_full_scan = scan.index_conditions.empty() && !scan.is_backward &&
                              (scan.index == nullptr || scan.index->index == &table.indexes[0]);
    description_.type = is_full_scan          ? "Seq Scan"
                        : scan.merges_ranges  ? "Merging Index Scan"
                        : is_index_only(scan) ? "Index Only Scan"
                                              : "Index Scan";
    if (!is_full_scan) {
      description_.target =
          fmt::format("{} using {}", scan.is_backward ? " Backward" : "", scan.index->index->name);
      description_.json_targets = {{"Scan Direction", scan.is_backward ? "Backward" : "Forward"},
                                   {"Index Name", scan.index->index->name}};
    }
    set_relation(table.name, scan.table->alias);
    add_conditions("Index Cond", scan.index_conditions);
    add_conditions("Index Filter", scan.entry_conditions);
    for (const PlanNodePtr& child : description_.node->children) {
      add_property("Intersected With", std::get<ScanNode>(child->details).index->index->name);
    }
  }
  void operator()(const ValuesNode&) { description_.type = "Values Scan"; }
  void operator()(const FilterNode& filter) {
    description_.type = "Result";
    add_conditions(filter.is_one_time ? "One-Time Filter" : "Filter", filter.conditions);
  }
  void operator()(const ProjectNode&) { description_.type = "Result"; }
  void operator()(const JoinNode& join) {
    description_.type = join.kind == JoinKind::full    ? "Hash Full Join"
                        : join.kind == JoinKind::right ? "Hash Right Join"
                        : join.kind == JoinKind::left  ? "Nested Loop Left Join"
                                                       : "Nested Loop";
    add_hash_keys(join.left_keys, join.right_keys);
    add_conditions("Join Filter", join.conditions);
  }
  void operator()(const LookupNode& lookup) {
    description_.type =
        fmt::format("{}{}", description_.node->children.size() > 1 ? "Adaptive " : "",
                    lookup.build_keys.empty() ? "Materialize" : "Hash Lookup");
    add_hash_keys(lookup.build_keys, lookup.probe_keys);
    add_conditions("Build Filter", lookup.build_conditions);
    add_conditions("Probe Filter", lookup.probe_conditions);
  }
  void operator()(const AggregateNode& aggregate) {
    description_.type = !aggregate.is_input_grouped ? "HashAggregate"
                        : aggregate.keys.empty()    ? "Aggregate"
                                                    : "GroupAggregate";
    ExpressionList keys;
    std::ranges::transform(aggregate.keys, std::back_inserter(keys), &Assignment::expression);
    add_property("Group Key", printer_.print_list(keys));
  }
  void operator()(const SortNode& sort) {
    description_.type = sort.presorted_key_count > 0 ? "Incremental Sort" : "Sort";
    add_property("Sort Key", printer_.print_keys(sort.keys));
  }
  void operator()(const UniqueNode&) { description_.type = "Unique"; }
  void operator()(const LimitNode&) { description_.type = "Limit"; }
  void operator()(const SetOperationNode& operation) {
    constexpr std::array<std::string_view, 4> names = {"Append", "HashSetOp Intersect",
                                                       "HashSetOp Except", "Recursive Union"};
    description_.type = operation.merge_keys.empty()
                            ? names.at(static_cast<std::size_t>(operation.kind))
                            : "Merge Append";
  }
  void operator()(const WorkTableScanNode& scan) {
    description_.type = "WorkTable Scan";
    set_relation(scan.name, scan.name);
  }
  void operator()(const CommonTableScanNode& scan) {
    description_.type = "CTE Scan";
    set_relation(scan.table->name, scan.table->name);
  }
  void operator()(const WindowNode&) { description_.type = "WindowAgg"; }
  void operator()(const SetFunctionNode&) { description_.type = "ProjectSet"; }
  void operator()(const LockNode&) { description_.type = "LockRows"; }
  void operator()(const ModifyNode& modify) {
    constexpr std::array<std::string_view, 5> names = {"", "Insert", "Update", "Delete", "Merge"};
    description_.type = names.at(static_cast<std::size_t>(modify.command));
    set_relation(modify.table->name, modify.table->name);
    if (modify.conflict_action) {
      add_property("Conflict Resolution",
                   modify.conflict_action->command == CommandKind::update ? "UPDATE" : "NOTHING");
    }
  }

 private:
  void set_relation(const std::string& name, const std::string& alias) {
    description_.target += alias == name ? " on " + name : fmt::format(" on {} {}", name, alias);
    description_.json_targets.insert(description_.json_targets.end(),
                                     {{"Relation Name", name}, {"Alias", alias}});
  }
  void add_property(std::string name, std::string value) {
    if (!value.empty()) {
      description_.properties.emplace_back(std::move(name), std::move(value));
    }
  }
  void add_conditions(std::string name, const ExpressionList& conditions) {
    const std::string text = printer_.print_list(conditions, " AND ");
    add_property(std::move(name), conditions.size() > 1 ? fmt::format("({})", text) : text);
  }
  void add_hash_keys(const ExpressionList& left, const ExpressionList& right) {
    if (!left.empty()) {
      add_property("Hash Cond", fmt::format("({}) = ({})", printer_.print_list(left),
                                            printer_.print_list(right)));
    }
  }

  const ExpressionPrinter& printer_;
  NodeDescription& description_;
};

class Explainer {
 public:
  Explainer(const PlanBody& body, const PlanStatistics& statistics,
            const EvaluationContext& context)
      : body_(body), options_(*body.explain), statistics_(statistics), printer_(body, context) {}

  NodeDescription describe_plan() {
    NodeDescription root = describe_query(*body_.root, body_.outputs, "");
    for (const auto& table : body_.common_tables) {
      if (table->root != nullptr) {
        root.children.push_back(describe_query(*table->root, table->outputs, "CTE " + table->name));
      }
    }
    for (const auto& subquery : std::views::reverse(body_.subqueries)) {
      if (subquery->root != nullptr) {
        root.children.push_back(describe_query(*subquery->root, subquery->outputs,
                                               fmt::format("SubPlan {}", subquery->index + 1)));
      }
    }
    return root;
  }

  void append_lines(const NodeDescription& description, std::string indentation,
                    std::vector<std::string>& lines) const {
    if (!description.subplan_name.empty()) {
      lines.push_back(indentation + description.subplan_name);
      indentation += "  ";
    }
    const std::string_view arrow = indentation.empty() ? "" : "->  ";
    std::string line =
        fmt::format("{}{}{}{}", indentation, arrow, description.type, description.target);
    const Estimate& estimate = description.node->estimate;
    if (options_.shows_costs) {
      line += fmt::format("  (cost={:.2f}..{:.2f} rows={:.0f} width=0)", estimate.setup_cost,
                          estimate.get_total_cost(), estimate.row_count);
    }
    if (shows_actual_counts(*description.node)) {
      const NodeStatistics& actual = statistics_.at(description.node);
      const auto loops = static_cast<double>(actual.start_count);
      const std::string time =
          options_.shows_timing
              ? fmt::format("time={:.3f} ", to_milliseconds(actual.elapsed_time) / loops)
              : "";
      line += actual.start_count == 0
                  ? " (never executed)"
                  : fmt::format(" (actual {}rows={:.0f} loops={})", time,
                                static_cast<double>(actual.row_count) / loops, actual.start_count);
    }
    lines.push_back(std::move(line));
    indentation.append(arrow.size() + 2, ' ');
    for (const auto& [name, value] : description.properties) {
      lines.push_back(fmt::format("{}{}: {}", indentation, name, value));
    }
    for (const NodeDescription& child : description.children) {
      append_lines(child, indentation, lines);
    }
  }

  [[nodiscard]] Json convert_to_json(const NodeDescription& description) const {
    Json object = {{"Node Type", description.type}};
    if (!description.subplan_name.empty()) {
      object["Subplan Name"] = description.subplan_name;
    }
    for (const auto* pairs : {&description.json_targets, &description.properties}) {
      for (const auto& [name, value] : *pairs) {
        object[name] = value;
      }
    }
    if (options_.shows_costs) {
      const Estimate& estimate = description.node->estimate;
      object["Startup Cost"] = estimate.setup_cost;
      object["Total Cost"] = estimate.get_total_cost();
      object["Plan Rows"] = static_cast<std::int64_t>(std::min(estimate.row_count, 1e18));
    }
    if (shows_actual_counts(*description.node)) {
      const NodeStatistics& actual = statistics_.at(description.node);
      const std::uint64_t loops = std::max<std::uint64_t>(actual.start_count, 1);
      if (options_.shows_timing) {
        object["Actual Total Time"] =
            to_milliseconds(actual.elapsed_time) / static_cast<double>(loops);
      }
      object["Actual Rows"] = actual.row_count / loops;
      object["Actual Loops"] = actual.start_count;
    }
    for (const NodeDescription& child : description.children) {
      object["Plans"].push_back(convert_to_json(child));
    }
    return object;
  }

 private:
  // Under a policy, the counts of every node but the root can include hidden rows.
  [[nodiscard]] bool shows_actual_counts(const PlanNode& node) const {
    return options_.is_analyzing &&
           (body_.row_security_table == nullptr || &node == body_.root.get());
  }

  NodeDescription describe_query(const PlanNode& root, const ExpressionList& outputs,
                                 std::string name) {
    NodeDescription description = describe_node(root);
    description.subplan_name = std::move(name);
    if (options_.is_verbose && !outputs.empty()) {
      description.properties.emplace(description.properties.begin(), "Output",
                                     printer_.print_list(outputs));
    }
    return description;
  }

  NodeDescription describe_node(const PlanNode& node) {
    check_stack_space();
    NodeDescription description{.node = &node};
    for (const PlanNodePtr& child : node.children) {
      description.children.push_back(describe_node(*child));
    }
    printer_.name_computed_slots(node);
    std::visit(NodeDescriber(printer_, description), node.details);
    if (const auto actual = statistics_.find(&node); actual != statistics_.end() &&
                                                     actual->second.worker_count > 0 &&
                                                     body_.row_security_table == nullptr) {
      description.properties.emplace_back(
          "Workers", fmt::format("threads={} ranges={}", actual->second.worker_count,
                                 actual->second.worker_range_count));
    }
    // A projection or a filter is shown as a part of its input.
    const auto* filter = node.find_details<FilterNode>();
    if (node.find_details<ProjectNode>() != nullptr ||
        (filter != nullptr && !filter->is_one_time)) {
      NodeDescription input = std::move(description.children[0]);
      input.node = &node;
      for (auto& [name, value] : description.properties) {
        if (!input.properties.empty() && input.properties.back().first == name) {
          input.properties.back().second += " AND " + value;
        } else {
          input.properties.emplace_back(name, value);
        }
      }
      return input;
    }
    return description;
  }

  const PlanBody& body_;
  const ExplainOptions& options_;
  const PlanStatistics& statistics_;
  ExpressionPrinter printer_;
};

}  // namespace

std::vector<std::string> explain_plan(const PlanBody& body, const PlanStatistics& statistics,
                                      std::chrono::nanoseconds execution_time,
                                      const EvaluationContext& context) {
  Explainer explainer(body, statistics, context);
  const NodeDescription root = explainer.describe_plan();
  const bool shows_execution_time = body.explain->is_analyzing && body.explain->shows_summary;
  if (body.explain->is_json) {
    Json document = {{"Plan", explainer.convert_to_json(root)}};
    if (shows_execution_time) {
      document["Execution Time"] = to_milliseconds(execution_time);
    }
    return {Json::array({document}).dump(2, ' ', false, Json::error_handler_t::replace)};
  }
  std::vector<std::string> lines;
  explainer.append_lines(root, "", lines);
  if (shows_execution_time) {
    lines.push_back(fmt::format("Execution Time: {:.3f} ms", to_milliseconds(execution_time)));
  }
  return lines;
}

}  // namespace quorate::sql
