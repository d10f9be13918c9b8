#include "sql/session/statements/point_writes.h"

#include "sql/planner/plan_body.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {
namespace {

const PlanNode& find_source(const PlanNode& node) {
  const bool is_transparent =
      node.find_details<FilterNode>() != nullptr || node.find_details<ProjectNode>() != nullptr;
  return is_transparent ? find_source(*node.children.front()) : node;
}

}  // namespace

PointWriteKind classify_point_write(const CompiledStatement& statement) {
  if (statement.kind != StatementKind::query || statement.plan == nullptr) {
    return PointWriteKind::none;
  }
  const PlanBody& body = *statement.plan->body;
  const auto* modify = body.root != nullptr ? body.root->find_details<ModifyNode>() : nullptr;
  if (modify == nullptr || modify->write_plan == nullptr ||
      modify->write_plan->triggers != nullptr || modify->write_plan->mirror != nullptr ||
      modify->conflict_action || body.calls_routine || body.has_setval_call ||
      body.has_advisory_lock_call || body.explain || body.variants || !body.subqueries.empty() ||
      !body.common_tables.empty()) {
    return PointWriteKind::none;
  }
  const PlanNode& source = find_source(*body.root->children.front());
  if (modify->command == CommandKind::insert) {
    return source.find_details<ValuesNode>() != nullptr ||
                   source.find_details<SingleRowNode>() != nullptr
               ? PointWriteKind::insertion
               : PointWriteKind::none;
  }
  const auto* scan = source.find_details<ScanNode>();
  if (modify->command != CommandKind::update || scan == nullptr || !scan->has_unique_key() ||
      scan->key_set != nullptr || !source.children.empty()) {
    return PointWriteKind::none;
  }
  return statement.plan->returns_rows ? PointWriteKind::update : PointWriteKind::silent_update;
}

}  // namespace quorate::sql
