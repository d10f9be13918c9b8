#include "sql/routines/routine_runtime.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/schema_session.h"
#include "sql/context/value_log.h"
#include "sql/planner/plan_body.h"
#include "sql/routines/activation.h"
#include "sql/routines/builtin_triggers.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

class LoggedValueGenerator final : public RowGenerator {
 public:
  explicit LoggedValueGenerator(std::shared_ptr<ValueLog> values) : values_(std::move(values)) {}

  bool generate_row(std::span<Value> row) override {
    if (next_index_ == values_->get_size()) {
      return false;
    }
    row[0] = values_->read_value(next_index_++);
    return true;
  }

 private:
  std::shared_ptr<ValueLog> values_;
  std::size_t next_index_ = 0;
};

void append_relations(std::vector<Oid>& oids, std::vector<const Relation*> relations,
                      bool is_writing, const Catalog& catalog) {
  for (std::size_t index = 0; index < relations.size(); ++index) {
    const Relation& relation = *relations[index];
    oids.push_back(relation.oid);
    if (!is_writing) {
      continue;
    }
    std::ranges::transform(relation.constraints, std::back_inserter(oids),
                           &Constraint::referenced_table_oid);
    for (const Oid child_oid : relation.referencing_table_oids) {
      if (std::ranges::count(relations, child_oid, &Relation::oid) == 0) {
        relations.push_back(&catalog.get_relation(child_oid));
      }
    }
  }
}

}  // namespace

RoutineRuntime& RoutineRuntime::from_context(const EvaluationContext& evaluation) {
  return static_cast<RoutineRuntime&>(evaluation.get_service<SchemaSession>().get_routine_runner());
}

Value RoutineRuntime::call_function(const FunctionCall& call) {
  if (context.catalog->get_database_oid() == 0) [[unlikely]] {
    // Without a session, as in an index build, the body's names are those of the routine's
    // database.
    const Oid schema_oid =
        context.catalog->resolve_routine(call.function.definition->routine_oid).schema_oid;
    const Catalog catalog =
        context.catalog->select_database(context.catalog->get_schema(schema_oid).database_oid);
    const ScopedAssignment selected_catalog(context.catalog, &catalog);
    return call_function(call);
  }
  Activation callee(*this, call.function, call.arguments);
  callee.run_body();
  return callee.take_result();
}

std::unique_ptr<RowGenerator> RoutineRuntime::call_set_function(const FunctionCall& call) {
  Activation callee(*this, call.function, call.arguments);
  callee.run_body();
  return std::make_unique<LoggedValueGenerator>(callee.get_result_set());
}

Value RoutineRuntime::call_trigger(TriggerCall call) {
  if (call.trigger.function_oid < first_user_oid) {
    return call_builtin_trigger(call, context);
  }
  Activation callee(*this, call);
  callee.run_body();
  return callee.take_result();
}

int RoutineRuntime::count_running_triggers() const {
  // PostgreSQL implements a referential action as a trigger.
  int count = context.calling_role_oid != 0 ? 1 : 0;
  for (const Activation* level = activation; level != nullptr; level = level->get_caller()) {
    count += level->get_trigger() != nullptr ? 1 : 0;
  }
  return count;
}

std::unique_ptr<RowGenerator> RoutineRuntime::read_transition_table(bool is_new) const {
  const TriggerCall* trigger = activation != nullptr ? activation->get_trigger() : nullptr;
  if (trigger == nullptr || (is_new ? trigger->new_rows : trigger->old_rows) == nullptr) {
    throw_unsupported("reading a transition table outside its trigger function");
  }
  return std::make_unique<LoggedValueGenerator>(is_new ? trigger->new_rows : trigger->old_rows);
}

void RoutineRuntime::require_write_access(bool is_volatile) const {
  if (!is_volatile) {
    throw SqlError(
        SqlState::feature_not_supported,
        "a statement that writes, locks or sets is not allowed in a non-volatile function");
  }
  if (context.catalog_edit_id != 0) {
    throw_unsupported_in_context("writing in a function that a schema change calls");
  }
  context.require_effect(Effect::write, "writing");
  if (needs_savepoint_ != nullptr) {
    *needs_savepoint_ = true;
    throw_unsupported_in_context("writing without a savepoint");
  }
}

bool RoutineRuntime::try_run_action(absl::FunctionRef<void()> action,
                                    absl::FunctionRef<bool(const SqlError&)> is_handled) {
  bool needs_savepoint = false;
  const auto try_action = [&] {
    try {
      action();
    } catch (const SqlError& error) {
      if (!needs_savepoint && !is_handled(error)) {
        throw;
      }
      if (context.transaction->is_in_statement()) {
        require_origin(context, "a handled error");
      }
      return false;
    }
    return true;
  };
  // Few of these actions write, and a savepoint for each would slow a large statement.
  if (const ScopedAssignment read_only(needs_savepoint_, &needs_savepoint); try_action()) {
    return true;
  }
  if (!std::exchange(needs_savepoint, false)) {
    return false;
  }
  const std::function<void()> roll_back = host->create_savepoint();
  if (try_action()) {
    return true;
  }
  roll_back();
  return false;
}

std::vector<Oid> RoutineRuntime::list_used_relations() const {
  std::vector<Oid> oids;
  for (const Plan* plan : running_plans) {
    append_used_relations(oids, *plan);
  }
  for (const auto& [oid, is_written] : SchemaSession::from_context(context).utility_relations) {
    if (const Relation* relation = context.catalog->find_relation(oid)) {
      append_relations(oids, {relation}, is_written, *context.catalog);
    }
  }
  for (const Activation* level = activation; level != nullptr; level = level->get_caller()) {
    if (const TriggerCall* trigger = level->get_trigger()) {
      oids.push_back(trigger->table.oid);
    }
  }
  return oids;
}

void append_used_relations(std::vector<Oid>& oids, const Plan& plan) {
  append_relations(oids, list_plan_relations(plan), plan.is_writing, *plan.body->catalog);
}

}  // namespace quorate::sql
