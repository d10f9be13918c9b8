#include "sql/table/modification_pipeline.h"

#include <algorithm>

#include "sql/table/violations.h"
#include "sql/table/write_plan.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {

void StatementModifications::finish_statement(StatementContext& context) {
  if (!events_) {
    return;
  }
  process_foreign_key_events(*events_, *this, context);
  if (context.is_in_block) {
    context.transaction->get_locks().lock_referenced_rows();
  }
}

void ModificationPipeline::insert_row(std::span<Value> row) {
  prepare_row(plan_, row, context_);
  writer_.insert_row(row);
  record_change({}, row);
}

bool ModificationPipeline::try_insert_row(std::span<Value> row,
                                          std::span<const Index* const> arbiters,
                                          std::span<Value> existing_row) {
  prepare_row(plan_, row, context_);
  const bool is_inserted = writer_.try_insert_row(row, arbiters, existing_row);
  if (is_inserted) {
    record_change({}, row);
  }
  return is_inserted;
}

void ModificationPipeline::update_row(std::span<const Value> old_row, std::span<Value> new_row) {
  prepare_row(plan_, new_row, context_);
  writer_.update_row(old_row, new_row);
  record_change(old_row, new_row);
}

void ModificationPipeline::delete_row(std::span<const Value> old_row) {
  writer_.delete_row(old_row);
  record_change(old_row, {});
}

void prepare_row(const WritePlan& plan, std::span<Value> row, StatementContext& context) {
  if (plan.generated_columns) {
    plan.generated_columns->complete_row(row, *context.evaluation);
  }
  const Relation& table = *plan.table;
  for (const ColumnIndex column : plan.not_null_columns) {
    if (row[column].is_null()) [[unlikely]] {
      const std::string& column_name = table.columns[column].name;
      throw_violation(
          context, table,
          {.sqlstate = SqlState::not_null_violation,
           .message = fmt::format(
               R"(null value in column "{}" of relation "{}" violates not-null constraint)",
               column_name, table.name),
           .detail = describe_failing_row(table, row, *context.evaluation),
           .column_name = column_name});
    }
  }
  for (const WritePlan::Check& check : plan.checks) {
    const Value result = check.expression.evaluate(row, *context.evaluation);
    if (!result.is_null() && !result.get_bool()) [[unlikely]] {
      throw_violation(
          context, table,
          {.sqlstate = SqlState::check_violation,
           .message = fmt::format(R"(new row for relation "{}" violates check constraint "{}")",
                                  table.name, check.constraint->name),
           .detail = describe_failing_row(table, row, *context.evaluation),
           .constraint_name = check.constraint->name});
    }
  }
}

void ModificationPipeline::record_change(std::span<const Value> old_row,
                                         std::span<const Value> new_row) {
  if (plan_.incoming_foreign_keys.empty() && plan_.outgoing_foreign_keys.empty()) {
    return;
  }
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
    queue_event(make_parent_event(foreign_key, change));
  }
  for (const ForeignKey& foreign_key : plan_.outgoing_foreign_keys) {
    const bool may_remove_parent =
        std::ranges::count(statement_.changed_parent_oids, foreign_key.parent->oid) != 0;
    queue_event(make_child_event(foreign_key, change, may_remove_parent, *context_.transaction));
  }
}

}  // namespace quorate::sql
