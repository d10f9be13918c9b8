#include "sql/executor/batch_plan.h"

#include <algorithm>
#include <array>

#include <xxhash.h>

#include "common/codec.h"
#include "sql/executor/plan_instance.h"
#include "sql/functions/volatile_results.h"
#include "sql/table/index_cursor.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {
namespace {

// Statement triggers and transition tables see all rows at once. An index that is incomplete or
// inherited, or whose functions may fail, is searched once for many rows.
bool are_changes_independent(const WritePlan& plan) {
  const Relation& table = *plan.table;
  const auto is_row_trigger = [](const Trigger& trigger) {
    return trigger.is_for_each_row && trigger.old_table_name.empty() &&
           trigger.new_table_name.empty();
  };
  const auto is_plain_index = [](const IndexEntryEncoder& index) {
    return index.get_index().is_ready && !index.may_have_wrong_entries() && !index.calls_routine();
  };
  return !table.partitioning && plan.mirror == nullptr &&
         std::ranges::all_of(table.triggers, is_row_trigger) &&
         std::ranges::all_of(plan.secondary_indexes, is_plain_index);
}

class BatchPlanner {
 public:
  explicit BatchPlanner(const ModifyNode& modify) : modify_(modify) {}

  std::optional<BatchPlan> plan_batch(const PlanBody& body) {
    // A batch is never a final run, which alone rechecks a row and its source.
    PlanNode root{.details = modify_};
    std::get<ModifyNode>(root.details).recheck.clear();
    add_node(root);
    for (const ExpressionPtr& output : body.outputs) {
      add_expression(*output);
    }
    BatchPlan plan;
    const PlanNode* node = body.root->children[0].get();
    // An INSERT reads its conflicting row itself.
    for (has_target_ = modify_.command == CommandKind::insert; !has_target_;) {
      if (const auto* scan = node->find_details<ScanNode>()) {
        is_valid_ &= add_target_scan(*node, *scan);
        plan.input_kind = is_valid_ && scan->has_unique_key() ? BatchPlan::InputKind::keys
                                                              : BatchPlan::InputKind::entries;
        break;
      }
      const auto* join = node->find_details<JoinNode>();
      if (join != nullptr ? !is_row_by_row(*node) : !is_stateless(*node)) {
        return std::nullopt;
      }
      add_node(*node);
      if (join != nullptr) {
        add_probe(*node->children[1]);
      }
      node = node->children[0].get();
    }
    if (!is_valid_ || node->is_single_row) {
      return std::nullopt;
    }
    plan.input = node;
    if (plan.input_kind == BatchPlan::InputKind::rows) {
      const SlotSet slots = read_slots_.get_intersection(node->produced_slots);
      plan.input_slots.assign(slots.begin(), slots.end());
    }
    Encoder{description_}(plan.input_slots, plan.input_kind);
    plan.digest = XXH3_64bits(description_.data(), description_.size());
    return plan;
  }

 private:
  [[nodiscard]] static bool is_stateless(const PlanNode& node) {
    const auto* filter = node.find_details<FilterNode>();
    const auto* project = node.find_details<ProjectNode>();
    return (filter != nullptr && !filter->is_one_time) ||
           (project != nullptr && !project->assigns_at_start && !project->runs_once);
  }

  [[nodiscard]] bool is_target(const ScanNode& scan) const {
    return scan.table->first_slot == modify_.old_row_slot;
  }

  // The right side of a nested loop, which starts again for each row.
  void add_probe(const PlanNode& node) {
    // A write builds no hash table in place of a selective probe.
    if (const auto* lookup = node.find_details<LookupNode>();
        lookup != nullptr && lookup->is_direct_selective && node.children.size() > 1) {
      return add_probe(*node.children[1]);
    }
    if (const auto* scan = node.find_details<ScanNode>();
        scan != nullptr && scan->index != nullptr && scan->token_conditions.empty() &&
        node.children.empty()) {
      has_target_ |= is_target(*scan);
      Encoder{description_}(scan->index->index->storage_id.value, scan->table->first_slot);
      return add_node(node);
    }
    is_valid_ &= is_stateless(node);
    if (is_valid_) {
      add_node(node);
      add_probe(*node.children[0]);
    }
  }

  [[nodiscard]] bool add_target_scan(const PlanNode& node, const ScanNode& scan) {
    if (!is_target(scan) || scan.index == nullptr || !scan.token_conditions.empty() ||
        scan.merges_ranges || !node.children.empty()) {
      return false;
    }
    if (scan.has_unique_key() ? scan.key_set == nullptr || scan.lower_bound.expression != nullptr ||
                                    scan.upper_bound.expression != nullptr
                              : scan.layout->may_have_stale_entries()) {
      return false;
    }
    Encoder{description_}(scan.index->index->storage_id.value);
    for (const ExpressionPtr& condition : scan.entry_conditions) {
      add_expression(*condition);
    }
    return true;
  }

  void add_node(const PlanNode& node) {
    Encoder{description_}(node.details.index());
    if (const auto* join = node.find_details<JoinNode>()) {
      Encoder{description_}(join->kind);
    } else if (const auto* project = node.find_details<ProjectNode>()) {
      for (const Assignment& assignment : project->assignments) {
        Encoder{description_}(assignment.slot);
      }
    }
    visit_node_expressions(node.details,
                           [this](const ExpressionPtr& part) { add_expression(*part); });
  }

  // A subquery and an invariant call are evaluated once, for the first row that needs them.
  void add_expression(const Expression& expression) {
    read_slots_.insert_all(expression.slots);
    visit_expression(expression, [this](const Expression& part) {
      is_valid_ &= part.subquery == nullptr && !(part.is_invariant && part.calls_routine);
      const auto* function = part.function.definition;
      Encoder{description_}(part.kind, part.index, part.arguments.size(),
                            function != nullptr ? std::string_view(function->name) : "",
                            extend_digest(0, {&part.value, 1}));
    });
  }

  const ModifyNode& modify_;
  bool is_valid_ = true;
  bool has_target_ = false;
  SlotSet read_slots_;
  std::string description_;
};

class BatchInputOperator final : public Operator {
 public:
  BatchInputOperator(Operator& input, PlanInstance& plan_instance)
      : Operator(plan_instance),
        input_(input),
        slots_(plan_instance.batch_plan.value().input_slots),
        values_(slots_.size()) {}

  void open() override {
    if (instance.batch_handler == nullptr || !instance.batch_handler->is_replay()) {
      input_.open();
    }
  }
  bool next() override {
    if (instance.batch_handler == nullptr) {
      return input_.next();
    }
    const auto read_row = [this] {
      const bool has_row = input_.next();
      save_slots(slots_, values_.data());
      return has_row;
    };
    instance.get_context().check_interrupts();
    const bool has_row = instance.batch_handler->read_input(values_, read_row);
    if (has_row && instance.batch_handler->is_replay()) {
      restore_slots(slots_, values_.data());
    }
    return has_row;
  }
  void reset() override { std::ranges::fill(values_, Value()); }
  void expect_full_read() override { input_.expect_full_read(); }

 private:
  Operator& input_;
  const std::vector<Slot>& slots_;
  std::vector<Value> values_;
};

}  // namespace

std::optional<BatchPlan> find_batch_plan(const PlanBody& body) {
  const auto* modify = body.root->find_details<ModifyNode>();
  if (modify == nullptr || modify->write_plan == nullptr || body.explain ||
      body.root->children[0]->is_single_row ||
      (modify->command == CommandKind::insert && !modify->conflict_action) ||
      !are_changes_independent(*modify->write_plan)) {
    return std::nullopt;
  }
  return BatchPlanner(*modify).plan_batch(body);
}

OperatorPtr make_batch_input_operator(Operator& input, PlanInstance& instance) {
  return std::make_unique<BatchInputOperator>(input, instance);
}

}  // namespace quorate::sql
