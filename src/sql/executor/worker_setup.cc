#include "sql/executor/worker_setup.h"

#include <algorithm>

#include "sql/executor/subquery_runner.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {
namespace {

// Finds what workers would read besides the driving scan's keys.
class InputCollector {
 public:
  InputCollector(PlanInstance& instance, WorkerSetup& setup, double remaining_ratio)
      : instance_(instance), setup_(setup), remaining_ratio_(remaining_ratio) {}

  void visit_expressions(const NodeDetails& details) {
    visit_node_expressions(details,
                           [&](const ExpressionPtr& expression) { visit_parts(*expression); });
  }

  void visit_node(const PlanNode& node) {
    check_stack_space();
    visit_expressions(node.details);
    if (const auto* functions = node.find_details<SetFunctionNode>()) {
      for (const SetFunctionCall& call : functions->calls) {
        if (const FunctionDefinition* definition = call.function.definition) {
          requires_session_ |= definition->routine_oid != 0;
          may_read_settings_ |= definition->options.volatility != Volatility::immutable;
        }
      }
    }
    if (const auto* scan = node.find_details<ScanNode>()) {
      requires_session_ |= scan->index == nullptr || scan->layout->may_have_stale_entries() ||
                           (&node != setup_.driving_scan && has_own_writes(*scan->index->index)) ||
                           (!scan->layout->is_covering() &&
                            has_own_writes(scan->table->relation->get_clustered_index()));
    }
    // The choice of partitions reads the session's catalog, which certifies their definitions.
    if (const auto* operation = node.find_details<SetOperationNode>()) {
      requires_session_ |= operation->select_inputs != nullptr;
    }
    requires_session_ |= node.find_details<WorkTableScanNode>() != nullptr ||
                         node.find_details<CommonTableScanNode>() != nullptr;
    if (requires_session_ || try_share_table(node)) {
      return;
    }
    for (const PlanNodePtr& child : node.children) {
      visit_node(*child);
    }
  }

  [[nodiscard]] bool requires_session() const { return requires_session_; }
  [[nodiscard]] bool may_read_settings() const { return may_read_settings_; }

 private:
  bool try_share_table(const PlanNode& node) {
    if (node.find_details<LookupNode>() == nullptr && &node != setup_.driving_scan) {
      return false;
    }
    const auto lookup = instance_.sharing_operators.find(&node);
    return lookup != instance_.sharing_operators.end() &&
           try_share_result(&node, lookup->second->share_result(remaining_ratio_));
  }

  bool try_share_result(const void* owner, const std::optional<SharedResult>& result) {
    if (result) {
      setup_.shared_results[owner] = *result;
    }
    return result.has_value();
  }

  void visit_parts(const Expression& expression) {
    requires_session_ |= expression.calls_routine;
    may_read_settings_ |= expression.volatility != Volatility::immutable;
    visit_expression(expression, [&](const Expression& part) {
      const Subquery* subquery = part.subquery.get();
      if (subquery == nullptr || !visited_subqueries_.insert(subquery).second ||
          try_share_result(subquery, instance_.get_subquery_runner(*subquery).share_result())) {
        return;
      }
      visit_node(*subquery->root);
      for (const ExpressionPtr& output : subquery->outputs) {
        visit_parts(*output);
      }
    });
  }

  [[nodiscard]] bool has_own_writes(const Index& index) const {
    const std::string prefix = make_storage_prefix(index.storage_id);
    return instance_.get_context().transaction->has_written_in({prefix, get_prefix_end(prefix)});
  }

  PlanInstance& instance_;
  WorkerSetup& setup_;
  double remaining_ratio_;
  absl::flat_hash_set<const Subquery*> visited_subqueries_;
  bool requires_session_ = false;
  bool may_read_settings_ = false;
};

// A volatile call anywhere in the statement may change a setting between two rows.
bool has_volatile_call(const PlanBody& body) {
  const auto is_volatile = [](const auto& query) {
    return query->root != nullptr &&
           (query->root->is_volatile ||
            std::ranges::any_of(query->outputs, &Expression::is_volatile));
  };
  return is_volatile(&body) || std::ranges::any_of(body.common_tables, is_volatile);
}

}  // namespace

std::unique_ptr<WorkerSetup> prepare_workers(PlanInstance& instance, const PlanNode& root,
                                             const PlanNode& driving_scan,
                                             std::span<const NodeDetails> parent_details,
                                             double remaining_ratio, bool may_change_settings) {
  const PlanBody& body = instance.get_body();
  if (has_volatile_call(body)) {
    return nullptr;
  }
  const StatementContext& context = instance.get_context();
  auto setup = std::make_unique<WorkerSetup>(WorkerSetup{
      .body = &body,
      .root = &root,
      .driving_scan = &driving_scan,
      .reader = context.transaction->fork_reader(nullptr),
      .context = {.is_read_only = context.is_read_only, .is_in_block = context.is_in_block},
      .parameters = instance.get_parameters()});
  InputCollector collector(instance, *setup, remaining_ratio);
  for (const NodeDetails& details : parent_details) {
    collector.visit_expressions(details);
  }
  collector.visit_node(root);
  if (collector.requires_session() || (may_change_settings && collector.may_read_settings())) {
    return nullptr;
  }
  setup->evaluation.settings = context.evaluation->get_settings();
  setup->evaluation.transaction_time = context.evaluation->transaction_time;
  setup->evaluation.statement_time = context.evaluation->statement_time;
  setup->slots.assign(instance.frame.slots, instance.frame.slots + body.slot_names.size());
  for (std::uint32_t index = 0; index < body.cache_count; ++index) {
    setup->cached_values.push_back(instance.get_cached_value(index));
  }
  return setup;
}

}  // namespace quorate::sql
