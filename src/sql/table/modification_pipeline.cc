#include "sql/table/modification_pipeline.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "sql/table/access_counters.h"
#include "sql/table/generated_keys.h"
#include "sql/table/partition_reads.h"
#include "sql/table/partition_router.h"
#include "sql/table/row_locks.h"
#include "sql/table/violations.h"
#include "sql/table/write_plan.h"
#include "sql/types/comparison.h"
#include "sql/types/user_types.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

bool has_called_routine(const StatementContext& context) {
  return context.transaction->get_statement_effects().contains(Effect::routine_call);
}

[[noreturn]] void throw_nested_change(const Relation& table) {
  throw SqlError(SqlState::triggered_data_change_violation,
                 fmt::format("a row of \"{}\" that the statement changes was already modified by a "
                             "trigger or function that it called",
                             table.name))
      .with_hint("Change other rows in an AFTER trigger.");
}

}  // namespace

StatementTriggers& StatementModifications::get_triggers(StatementContext& context) {
  if (!triggers_) {
    triggers_ = std::make_unique<StatementTriggers>(context);
    events_ = events_ ? std::move(events_) : std::make_unique<EventQueue>();
  }
  return *triggers_;
}

void StatementModifications::end_operation(Oid relation_oid, TriggerEvent event,
                                           std::span<const ColumnIndex> updated_columns,
                                           StatementContext& context) {
  if (get_triggers(context).end_operation(relation_oid, event, updated_columns)) {
    queue_trigger_events(1, context);
  }
}

void StatementModifications::queue_trigger_events(std::size_t count,
                                                  const StatementContext& context) {
  for (; count > 0; --count) {
    events_->push_event({.kind = ForeignKeyEvent::Kind::trigger}, context);
  }
}

void StatementModifications::record_nested_writes(const Transaction& transaction) {
  if (const WritePosition position = transaction.get_write_position();
      position.write_count != own_write_end_.write_count) {
    nested_writes_.emplace_back(std::exchange(own_write_end_, position), position);
  }
}

void StatementModifications::finish_statement(StatementContext& context) {
  if (!events_) {
    return lock_plan_writes(context);
  }
  process_foreign_key_events(*events_, *this, context);
  if (context.is_in_block) {
    context.transaction->get_locks().lock_referenced_rows();
  }
}

ModificationPipeline::ModificationPipeline(const WritePlan& plan, StatementModifications& statement,
                                           StatementContext& context)
    : plan_(plan), statement_(statement), context_(context), writer_(plan, context) {
  if (plan.table->partitioning) [[unlikely]] {
    router_ = std::make_unique<PartitionRouter>(*this);
  }
}

ModificationPipeline::~ModificationPipeline() = default;

void ModificationPipeline::retain_row(std::span<const Value> row,
                                      std::vector<ColumnIndex> assigned_columns) {
  if (router_ != nullptr) [[unlikely]] {
    const auto [pipeline, leaf_row] = router_->locate_row(row);
    for (ColumnIndex& column : assigned_columns) {
      column = map_column(*plan_.table, column, *pipeline.plan_.table);
    }
    return pipeline.retain_row(leaf_row, std::move(assigned_columns));
  }
  writer_.retain_row(row, MutationKind::put, assigned_columns);
}

bool ModificationPipeline::is_modified_by_statement(std::span<const Value> row) {
  if (router_ != nullptr) [[unlikely]] {
    const auto [pipeline, leaf_row] = router_->locate_row(row);
    return pipeline.is_modified_by_statement(leaf_row);
  }
  return writer_.is_modified_by_statement(row);
}

inline void ModificationPipeline::prepare_new_row(std::span<Value> row,
                                                  std::span<const Value> old_row) {
  if (check_policies) [[unlikely]] {
    if (plan_.generated_columns) {
      plan_.generated_columns->complete_row(row, *context_.evaluation);
    }
    check_policies();
  }
  prepare_row(plan_, row, context_, old_row);
}

void ModificationPipeline::begin_operation(TriggerEvent event,
                                           std::span<const ColumnIndex> updated_columns) {
  if (event == TriggerEvent::update && (plan_.triggers != nullptr || router_ != nullptr)) {
    updated_columns_.assign(updated_columns.begin(), updated_columns.end());
  }
  if (plan_.triggers == nullptr) {
    return;
  }
  statement_.get_triggers(context_).begin_operation(plan_.triggers, event, updated_columns);
  begun_events_.push_back(event);
}

void ModificationPipeline::end_operations() {
  if (router_ != nullptr) [[unlikely]] {
    router_->end_operations();
  }
  // Those of MERGE and of ON CONFLICT end in the reverse order of their start.
  for (; !begun_events_.empty(); begun_events_.pop_back()) {
    statement_.end_operation(plan_.table->oid, begun_events_.back(), updated_columns_, context_);
  }
}

bool ModificationPipeline::fire_before_triggers(std::span<const Value> old_row,
                                                std::span<Value> new_row) {
  return plan_.triggers == nullptr || call_before_triggers(old_row, new_row);
}

bool ModificationPipeline::call_before_triggers(std::span<const Value> old_row,
                                                std::span<Value> new_row) {
  if (!old_row.empty()) {
    require_current_row(old_row);
  }
  TransactionLocks& locks = context_.transaction->get_locks();
  const LockMode mode = new_row.empty() ? LockMode::exclusive : LockMode::share_row_exclusive;
  std::string key;
  if (!old_row.empty()) {
    encode_row_key(key, *plan_.table, old_row);
    locks.begin_row_change(key, mode);
  }
  const absl::Cleanup end_row_change = [&] {
    if (!old_row.empty()) {
      locks.end_row_change();
    }
  };
  if (statement_.get_triggers(context_).fire_row_triggers(
          TriggerTiming::before, {*plan_.table, updated_columns_, old_row, new_row})) {
    return true;
  }
  // The trigger has decided on this version of the row.
  if (!old_row.empty()) {
    writer_.retain_row(old_row, new_row.empty() ? MutationKind::remove : MutationKind::put,
                       updated_columns_);
  }
  return false;
}

bool ModificationPipeline::is_repeated_row(std::span<const Value> row) {
  if (router_ != nullptr) [[unlikely]] {
    const auto [pipeline, leaf_row] = router_->locate_row(row);
    return pipeline.is_repeated_row(leaf_row);
  }
  if (!writer_.is_modified_by_statement(row)) {
    return false;
  }
  if (has_called_routine(context_)) {
    const Transaction& transaction = *context_.transaction;
    statement_.record_nested_writes(transaction);
    std::string key;
    encode_row_key(key, *plan_.table, row);
    const auto interval =
        std::ranges::partition_point(statement_.nested_writes_, [&](const auto& other) {
          return !transaction.is_written_by_current_statement(key, other.second);
        });
    if (interval != statement_.nested_writes_.end() &&
        !transaction.is_written_by_current_statement(key, interval->first)) {
      throw_nested_change(*plan_.table);
    }
  }
  return true;
}

void ModificationPipeline::require_current_row(std::span<const Value> old_row) {
  if (!has_called_routine(context_)) [[likely]] {
    return;
  }
  statement_.record_nested_writes(*context_.transaction);
  if (!writer_.is_modified_by_statement(old_row)) {
    return;
  }
  // A referential action has read the statement's own changes.
  std::string key;
  encode_row_key(key, *plan_.table, old_row);
  Row current_row(old_row.size());
  if (context_.calling_role_oid == 0 ||
      !plan_.decoder.read_row(*context_.transaction, key, constraint_read_mode, current_row) ||
      !std::ranges::equal(current_row, old_row, are_values_identical)) {
    throw_nested_change(*plan_.table);
  }
}

bool ModificationPipeline::insert_row(std::span<Value> row) {
  if (router_ != nullptr) [[unlikely]] {
    return router_->insert_row(row);
  }
  if (!fire_before_triggers({}, row)) {
    return false;
  }
  prepare_new_row(row);
  writer_.insert_row(row);
  if (Transaction& transaction = *context_.transaction; writer_.takes_locks()) [[unlikely]] {
    bool& is_generated = transaction.get_locks().is_generated_insert;
    is_generated =
        is_generated && has_only_generated_keys(plan_, generated_columns_, row, transaction);
  }
  record_change({}, row);
  return true;
}

void ModificationPipeline::copy_row(std::span<Value> row, std::optional<WallTime> kept_deadline) {
  prepare_new_row(row);
  writer_.insert_row(row, kept_deadline);
  record_change({}, row);
}

bool ModificationPipeline::try_insert_row(std::span<Value> row,
                                          std::span<const Index* const> arbiters,
                                          std::span<Value> existing_row) {
  if (router_ != nullptr) [[unlikely]] {
    return router_->try_insert_row(row, arbiters, existing_row);
  }
  is_row_skipped_ = !fire_before_triggers({}, row);
  if (is_row_skipped_) {
    return false;
  }
  prepare_new_row(row);
  for (const ExclusionCheck& exclusion : plan_.exclusions) {
    if ((arbiters.empty() || std::ranges::count(arbiters, &exclusion.get_index()) != 0) &&
        exclusion.find_conflicting_row(row, {}, context_)) {
      return false;
    }
  }
  const bool is_inserted = writer_.try_insert_row(row, arbiters, existing_row);
  if (is_inserted) {
    record_change({}, row);
  }
  return is_inserted;
}

bool ModificationPipeline::update_row(std::span<const Value> old_row, std::span<Value> new_row) {
  if (router_ != nullptr) [[unlikely]] {
    return router_->update_row(old_row, new_row);
  }
  if (!fire_before_triggers(old_row, new_row)) {
    return false;
  }
  store_update(old_row, new_row);
  return true;
}

void ModificationPipeline::store_update(std::span<const Value> old_row, std::span<Value> new_row) {
  prepare_new_row(new_row, old_row);
  require_current_row(old_row);
  writer_.update_row(old_row, new_row);
  statement_.own_write_end_ = context_.transaction->get_write_position();
  record_change(old_row, new_row);
}

bool ModificationPipeline::delete_row(std::span<const Value> old_row) {
  if (router_ != nullptr) [[unlikely]] {
    return router_->delete_row(old_row);
  }
  if (!fire_before_triggers(old_row, {})) {
    return false;
  }
  require_current_row(old_row);
  writer_.delete_row(old_row);
  statement_.own_write_end_ = context_.transaction->get_write_position();
  record_change(old_row, {});
  return true;
}

void prepare_row(const WritePlan& plan, std::span<Value> row, StatementContext& context,
                 std::span<const Value> old_row) {
  if (plan.generated_columns) {
    plan.generated_columns->complete_row(row, *context.evaluation);
  }
  const Relation& table = *plan.table;
  const auto describe_row = [&] {
    if (std::ranges::any_of(row, &Value::is_reference)) {
      std::string key;
      encode_row_key(key, table, old_row);
      plan.decoder.read_external_values(key, row,
                                        {*context.transaction, Visibility::statement_start});
    }
    return describe_failing_row(table, row, *context.evaluation);
  };
  for (const ColumnIndex column : plan.domain_columns) {
    if (row[column].is_null()) {
      check_domain_constraints(row[column], table.columns[column].type, *context.evaluation);
    }
  }
  for (const ColumnIndex column : plan.not_null_columns) {
    if (row[column].is_null()) [[unlikely]] {
      const std::string& column_name = table.columns[column].name;
      throw_violation(
          context, table,
          {.sqlstate = SqlState::not_null_violation,
           .message = fmt::format(
               R"(null value in column "{}" of relation "{}" violates not-null constraint)",
               column_name, table.name),
           .detail = describe_row(),
           .column_name = column_name});
    }
  }
  for (const WritePlan::Check& check : plan.checks) {
    if (!check.condition.accepts_row(row, context)) [[unlikely]] {
      throw_violation(
          context, table,
          {.sqlstate = SqlState::check_violation,
           .message = fmt::format(R"(new row for relation "{}" violates check constraint "{}")",
                                  table.name, check.constraint->name),
           .detail = describe_row(),
           .constraint_name = check.constraint->name});
    }
  }
  if (plan.partition_constraint) [[unlikely]] {
    plan.partition_constraint->check_row(row, context);
  }
}

void ModificationPipeline::record_change(std::span<const Value> old_row, std::span<Value> new_row) {
  count_access(context_.catalog, plan_.table->oid,
               old_row.empty()   ? AccessCounter::inserted_rows
               : new_row.empty() ? AccessCounter::deleted_rows
                                 : AccessCounter::updated_rows);
  for (const ExclusionCheck& exclusion : plan_.exclusions) {
    if (!new_row.empty()) {
      exclusion.check_change(old_row, new_row, context_);
    }
  }
  StatementTriggers::QueuedEventCounts trigger_counts;
  if (plan_.triggers != nullptr) [[unlikely]] {
    trigger_counts = statement_.get_triggers(context_).record_change(
        {*plan_.table, updated_columns_, old_row, new_row, writer_.get_row_key()});
    statement_.queue_trigger_events(trigger_counts.before_foreign_keys, context_);
  }
  // As in PostgreSQL, where triggers enforce them.
  if ((!plan_.incoming_foreign_keys.empty() || !plan_.outgoing_foreign_keys.empty()) &&
      !context_.is_replica) {
    queue_foreign_key_events(old_row, new_row);
  }
  statement_.queue_trigger_events(trigger_counts.after_foreign_keys, context_);
}

void ModificationPipeline::queue_foreign_key_events(std::span<const Value> old_row,
                                                    std::span<const Value> new_row) {
  if (!statement_.events_) {
    statement_.events_ = std::make_unique<EventQueue>();
  }
  const RowChange change{old_row, new_row, writer_.get_row_key(), writer_.get_key_change()};
  const auto queue_event = [this](const std::optional<ForeignKeyEvent>& event) {
    if (event) {
      statement_.events_->push_event(*event, context_);
    }
  };
  for (const ForeignKey& foreign_key : plan_.incoming_foreign_keys) {
    const std::optional<ForeignKeyEvent> event = make_parent_event(foreign_key, change);
    if (event && foreign_key.constraint->parent_oid != 0) [[unlikely]] {
      const PartitionReads reads(context_, PartitionReads::Purpose::write);
      reads.record_partition_list(foreign_key.parent->oid);
      reads.record_partition(foreign_key.child->oid);
    }
    queue_event(event);
  }
  for (const ForeignKey& foreign_key : plan_.outgoing_foreign_keys) {
    const bool may_remove_parent =
        std::ranges::count(statement_.changed_parent_oids, foreign_key.parent->oid) != 0;
    record_child_write(foreign_key, change, context_);
    queue_event(make_child_event(foreign_key, change, may_remove_parent, *context_.transaction));
  }
}

}  // namespace quorate::sql
