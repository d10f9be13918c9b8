#include "sql/table/triggers.h"

#include <algorithm>

#include "common/assert.h"
#include "sql/catalog/routine_runner.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/stored_definition.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

constexpr std::int64_t statement_event_index = -1;
constexpr std::string_view foreign_key_trigger_prefix = "RI_ConstraintTrigger_";

Value make_record(const TriggerPlan& plan, std::span<const Value> row) {
  if (row.empty()) {
    return {};
  }
  std::vector<Value> fields;
  fields.reserve(plan.visible_columns.size());
  for (const ColumnIndex column : plan.visible_columns) {
    fields.push_back(row[column]);
  }
  return Value::from_record(std::move(fields), plan.row_shape);
}

// The trigger may be dropped before the commit, so it is resolved again.
void defer_trigger(Oid table_oid, Oid trigger_oid, TriggerEvent event, const Value& old_row,
                   const Value& new_row, WritePosition position, SchemaSession& session) {
  const auto fire_trigger = [=, &session](StatementContext& context) {
    const Relation* table = context.catalog->find_relation(table_oid);
    const std::shared_ptr<const Catalog> owner = context.catalog->make_shared_copy();
    for (const Trigger& trigger : table != nullptr ? table->triggers : std::span<const Trigger>()) {
      if (trigger.oid == trigger_oid) {
        session.get_routine_runner().call_trigger({*table, trigger, event, old_row, new_row});
      }
    }
  };
  session.defer_check({.constraint_oid = trigger_oid,
                       .table_oid = table_oid,
                       .run_check = fire_trigger,
                       .is_trigger = true,
                       .event_position = position});
}

}  // namespace

std::shared_ptr<const TriggerPlan> create_trigger_plan(const Relation& relation,
                                                       StatementContext& context) {
  if (relation.triggers.empty()) {
    return nullptr;
  }
  TriggerPlan plan{context.catalog->make_shared_copy(), &relation, relation.make_row_shape()};
  for (const RecordField& field : *plan.row_shape) {
    plan.visible_columns.push_back(*relation.find_column(field.name));
  }
  for (const Trigger& trigger : relation.triggers) {
    TriggerPlan::BoundTrigger bound{.trigger = &trigger, .columns = trigger.columns};
    if (!trigger.condition.empty()) {
      bound.condition = lower_standalone_expression(
          *load_expression(trigger.condition, relation, types::boolean, context), &relation,
          context);
    }
    for (const ColumnIndex index : trigger.columns) {
      if (const Column& column = relation.columns[index];
          column.generation == ColumnGeneration::stored) {
        const ResolvedPtr value =
            load_expression(column.default_expression, relation, column.type, context);
        std::ranges::copy(list_read_columns(*value, relation), std::back_inserter(bound.columns));
      }
    }
    plan.triggers.push_back(std::move(bound));
  }
  return std::make_shared<const TriggerPlan>(std::move(plan));
}

void StatementTriggers::begin_operation(const std::shared_ptr<const TriggerPlan>& plan,
                                        TriggerEvent event,
                                        std::span<const ColumnIndex> updated_columns) {
  if (find_open_operation(plan->relation->oid, event) != nullptr) {
    return;
  }
  const auto create_table = [&](std::string Trigger::* name) {
    return std::ranges::any_of(plan->relation->triggers,
                               [&](const Trigger& trigger) {
                                 return trigger.has_event(event) && !(trigger.*name).empty();
                               })
               ? std::make_shared<ValueLog>()
               : nullptr;
  };
  Operation& operation = operations_.emplace_back(
      Operation{next_operation_id_++, plan, event, create_table(&Trigger::old_table_name),
                create_table(&Trigger::new_table_name)});
  for (const TriggerPlan::BoundTrigger& bound : plan->triggers) {
    if (is_selected(bound, operation, TriggerTiming::before, {*plan->relation, updated_columns})) {
      call_trigger(operation, *bound.trigger, {}, {});
    }
  }
}

StatementTriggers::Operation* StatementTriggers::find_open_operation(Oid relation_oid,
                                                                     TriggerEvent event) {
  const auto operation = std::ranges::find_if(operations_, [&](const Operation& candidate) {
    return candidate.plan->relation->oid == relation_oid && candidate.event == event &&
           !candidate.is_closed;
  });
  return operation != operations_.end() ? &*operation : nullptr;
}

StatementTriggers::Operation& StatementTriggers::get_operation(const Change& change) {
  const TriggerEvent event = change.old_row.empty()   ? TriggerEvent::insert
                             : change.new_row.empty() ? TriggerEvent::remove
                                                      : TriggerEvent::update;
  Operation* operation = find_open_operation(change.relation.oid, event);
  QUORATE_ASSERT(operation != nullptr, "{} of relation {} precedes begin_operation()",
                 get_keywords(event), change.relation.oid);
  return *operation;
}

// `change` has no row for statement triggers.
bool StatementTriggers::is_selected(const TriggerPlan::BoundTrigger& bound,
                                    const Operation& operation, TriggerTiming timing,
                                    const Change& change) const {
  const bool has_row = !change.old_row.empty() || !change.new_row.empty();
  const Trigger& trigger = *bound.trigger;
  if (trigger.timing != timing || trigger.is_for_each_row != has_row ||
      !trigger.has_event(operation.event) ||
      (trigger.mode != TriggerMode::always &&
       trigger.mode != (context_.is_replica ? TriggerMode::replica : TriggerMode::origin))) {
    return false;
  }
  if (operation.event == TriggerEvent::update && !bound.columns.empty() &&
      std::ranges::find_first_of(bound.columns, change.updated_columns) == bound.columns.end()) {
    return false;
  }
  if (!bound.condition) {
    return true;
  }
  const std::ptrdiff_t column_count = std::ssize(operation.plan->relation->columns);
  std::vector<Value> rows(2 * column_count);
  std::ranges::copy(change.new_row, rows.begin());
  std::ranges::copy(change.old_row, rows.begin() + column_count);
  return bound.condition->evaluate(rows, *context_.evaluation).is_true();
}

Value StatementTriggers::call_trigger(Operation& operation, const Trigger& trigger, Value old_row,
                                      Value new_row, std::span<const ColumnIndex> updated_columns) {
  operation.is_closed |= !trigger.old_table_name.empty() || !trigger.new_table_name.empty();
  return SchemaSession::from_context(context_).get_routine_runner().call_trigger(
      {*operation.plan->relation, trigger, operation.event, std::move(old_row), std::move(new_row),
       operation.old_rows, operation.new_rows, updated_columns});
}

void StatementTriggers::queue_event(Operation& operation, std::int64_t trigger_index) {
  queue_.append_value(Value::from_integer(operation.id), context_);
  queue_.append_value(Value::from_integer(trigger_index), context_);
  ++operation.queued_event_count;
}

bool StatementTriggers::fire_row_triggers(TriggerTiming timing, const Change& change) {
  Operation& operation = get_operation(change);
  const TriggerPlan& plan = *operation.plan;
  for (const TriggerPlan::BoundTrigger& bound : plan.triggers) {
    if (!is_selected(bound, operation, timing, change)) {
      continue;
    }
    // Generated columns are computed after the triggers.
    for (std::size_t index = 0; index < change.new_row.size(); ++index) {
      if (change.relation.columns[index].generation == ColumnGeneration::stored) {
        change.new_row[index] = {};
      }
    }
    const Value result = call_trigger(operation, *bound.trigger, make_record(plan, change.old_row),
                                      make_record(plan, change.new_row), change.updated_columns);
    if (result.is_null()) {
      return false;
    }
    for (std::size_t index = 0; !change.new_row.empty() && index < plan.visible_columns.size();
         ++index) {
      change.new_row[plan.visible_columns[index]] = result.get_elements()[index];
    }
  }
  return true;
}

StatementTriggers::QueuedEventCounts StatementTriggers::record_change(const Change& change) {
  Operation& operation = get_operation(change);
  const TriggerPlan& plan = *operation.plan;
  if (operation.old_rows != nullptr) {
    operation.old_rows->append_value(make_record(plan, change.old_row), context_);
  }
  if (operation.new_rows != nullptr) {
    operation.new_rows->append_value(make_record(plan, change.new_row), context_);
  }
  QueuedEventCounts counts;
  for (std::int64_t index = 0; index < std::ssize(plan.triggers); ++index) {
    if (is_selected(plan.triggers[index], operation, TriggerTiming::after, change)) {
      queue_event(operation, index);
      queue_.append_value(make_record(plan, change.old_row), context_);
      queue_.append_value(make_record(plan, change.new_row), context_);
      const Trigger& trigger = *plan.triggers[index].trigger;
      const bool precedes_foreign_keys = trigger.name < foreign_key_trigger_prefix;
      ++(precedes_foreign_keys ? counts.before_foreign_keys : counts.after_foreign_keys);
      if (trigger.is_deferrable) {
        has_deferrable_events_ = true;
        const Transaction& transaction = *context_.transaction;
        WritePosition position = transaction.get_write_position();
        if (precedes_foreign_keys && !change.new_row.empty()) {
          position =
              transaction.find_write_position(change.new_row_key, position).value_or(position);
        }
        queue_.append_value(Value::from_integer(position.write_count), context_);
      }
    }
  }
  return counts;
}

bool StatementTriggers::end_operation(Oid relation_oid, TriggerEvent event,
                                      std::span<const ColumnIndex> updated_columns) {
  Operation* operation = find_open_operation(relation_oid, event);
  if (operation == nullptr) {
    return false;
  }
  const TriggerPlan& plan = *operation->plan;
  operation->after_statement_triggers.clear();
  for (const TriggerPlan::BoundTrigger& bound : plan.triggers) {
    if (is_selected(bound, *operation, TriggerTiming::after, {*plan.relation, updated_columns})) {
      operation->after_statement_triggers.push_back(bound.trigger);
    }
  }
  if (operation->after_statement_triggers.empty()) {
    return false;
  }
  queue_event(*operation, statement_event_index);
  ++operation->queued_statement_event_count;
  return true;
}

StatementTriggers::QueuedEvent StatementTriggers::read_event(std::size_t& position) {
  const auto read_next = [&] { return queue_.read_value(position++); };
  QueuedEvent event{std::ranges::find(operations_, read_next().get_integer(), &Operation::id)};
  if (const std::int64_t index = read_next().get_integer(); index != statement_event_index) {
    event.trigger = event.operation->plan->triggers[index].trigger;
    event.old_row = read_next();
    event.new_row = read_next();
    if (event.trigger->is_deferrable) {
      event.position = {static_cast<std::uint32_t>(read_next().get_integer())};
    }
  }
  return event;
}

bool StatementTriggers::try_defer_queued_trigger() {
  deferral_position_ = std::max(deferral_position_, queue_position_);
  const auto [operation, trigger, old_row, new_row, position] = read_event(deferral_position_);
  SchemaSession& session = SchemaSession::from_context(context_);
  if (trigger == nullptr || !trigger->is_deferrable ||
      !session.savepoint_state.constraint_timing.is_deferred(*trigger)) {
    return false;
  }
  defer_trigger(operation->plan->relation->oid, trigger->oid, operation->event, old_row, new_row,
                position, session);
  return true;
}

void StatementTriggers::fire_queued_trigger(bool is_deferred) {
  auto [iterator, row_trigger, old_row, new_row, position] = read_event(queue_position_);
  Operation& operation = *iterator;
  if (row_trigger != nullptr) {
    if (!is_deferred) {
      call_trigger(operation, *row_trigger, std::move(old_row), std::move(new_row));
    }
  } else if (--operation.queued_statement_event_count == 0) {
    for (const Trigger* trigger : operation.after_statement_triggers) {
      call_trigger(operation, *trigger, {}, {});
    }
  }
  if (--operation.queued_event_count == 0 && operation.is_closed) {
    operations_.erase(iterator);
  }
}

void StatementTriggers::finish_operations() {
  for (const Operation& operation : operations_) {
    if (end_operation(operation.plan->relation->oid, operation.event)) {
      fire_queued_trigger();
    }
  }
}

}  // namespace quorate::sql
