#include "sql/table/write_plan.h"

#include <algorithm>

#include "sql/table/change_capture.h"

namespace quorate::sql {
namespace {

bool is_becoming_not_null(const Relation& table, ColumnIndex column) {
  return std::ranges::any_of(table.constraints, [&](const Constraint& constraint) {
    return (constraint.kind == ConstraintKind::primary_key ||
            constraint.kind == ConstraintKind::not_null) &&
           std::ranges::count(constraint.columns, column) != 0;
  });
}

}  // namespace

std::vector<ColumnIndex> WritePlan::list_uninspected_columns() const {
  if (triggers != nullptr || capture != nullptr || mirror != nullptr || table->partitioning ||
      partition_constraint) {
    return {};
  }
  std::vector<bool> is_inspected(table->columns.size());
  const auto add_columns = [&](std::span<const ColumnIndex> columns) {
    std::ranges::for_each(columns, [&](ColumnIndex column) { is_inspected[column] = true; });
  };
  if (generated_columns) {
    generated_columns->visit_expressions(
        [&](const StandaloneExpression& expression) { add_columns(expression.column_positions); });
  }
  for (const Check& check : checks) {
    add_columns(check.condition.get_expression().column_positions);
  }
  // These include the columns of exclusion constraints.
  for (const IndexEntryEncoder& index : secondary_indexes) {
    add_columns(index.get_columns());
  }
  for (const ForeignKey& foreign_key : outgoing_foreign_keys) {
    add_columns(foreign_key.constraint->columns);
  }
  for (const ForeignKey& foreign_key : incoming_foreign_keys) {
    add_columns(foreign_key.referenced_columns);
  }
  if (table->expiry && table->expiry->column) {
    is_inspected[*table->expiry->column] = true;
  }
  std::vector<ColumnIndex> columns = list_all_columns(*table);
  std::erase_if(columns, [&](ColumnIndex column) { return is_inspected[column]; });
  return columns;
}

std::shared_ptr<const WritePlan> create_write_plan(const Relation& table, ModificationCause cause,
                                                   StatementContext& context,
                                                   const Relation* routing_table) {
  const bool changes_rows = cause != ModificationCause::rewrite;
  WritePlan plan{.catalog = context.catalog->make_shared_copy(),
                 .table = &table,
                 .cause = cause,
                 .encoder = RowEncoder(table),
                 .decoder = RowDecoder(table, list_all_columns(table))};
  std::vector<ColumnIndex> generated_columns;
  for (const ColumnIndex index : list_all_columns(table)) {
    const Column& column = table.columns[index];
    if (column.is_row_id) {
      plan.row_id_column = index;
    } else if (column.is_not_null || is_becoming_not_null(table, index)) {
      plan.not_null_columns.push_back(index);
    }
    if (is_domain_type(column.type) &&
        (cause == ModificationCause::copy || cause == ModificationCause::referential_action)) {
      plan.domain_columns.push_back(index);
    }
    if (changes_rows && column.is_visible() && column.generation == ColumnGeneration::stored) {
      generated_columns.push_back(index);
    }
  }
  if (!generated_columns.empty()) {
    plan.generated_columns.emplace(table, generated_columns, context);
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::check && changes_rows) {
      plan.checks.push_back({&constraint, CheckCondition(table, constraint, context)});
    }
  }
  // PostgreSQL tests them in name order.
  std::ranges::sort(plan.checks, {},
                    [](const WritePlan::Check& check) { return check.constraint->name; });
  for (const Index& index : std::span(table.indexes).subspan(1)) {
    plan.secondary_indexes.emplace_back(table, index, context);
    if (!index.exclusion_elements.empty()) {
      plan.exclusions.emplace_back(table, index, context);
    }
  }
  if (table.has_next_storage()) {
    plan.mirror = std::make_unique<const RowMirror>(table, context);
  }
  if (changes_rows) {
    plan.triggers = create_trigger_plan(table, context);
    plan.capture = ChangeCapture::create(table, context);
  }
  if (plan.triggers != nullptr && (table.partitioning || routing_table != nullptr)) {
    auto triggers = std::make_shared<TriggerPlan>(*plan.triggers);
    std::erase_if(triggers->triggers, [&](const TriggerPlan::BoundTrigger& bound) {
      return bound.trigger->is_for_each_row == table.partitioning.has_value();
    });
    plan.triggers = std::move(triggers);
  }
  if (table.parent_oid != 0 && changes_rows) {
    plan.partition_constraint.emplace(table, context);
  }
  // Listing a foreign key makes the writer depend on its other table.
  if (changes_rows && !(table.ignores_foreign_keys && table.enforced_foreign_key_oids.empty())) {
    if (!table.partitioning) {
      plan.outgoing_foreign_keys = list_outgoing_foreign_keys(*context.catalog, table);
    }
    if (cause != ModificationCause::key_preserving_statement) {
      plan.incoming_foreign_keys =
          list_incoming_foreign_keys(*context.catalog, table, routing_table);
    }
    const auto is_disabled = [&](const ForeignKey& foreign_key) {
      return table.ignores_foreign_keys &&
             std::ranges::count(table.enforced_foreign_key_oids, foreign_key.constraint->oid) == 0;
    };
    std::erase_if(plan.outgoing_foreign_keys, is_disabled);
    std::erase_if(plan.incoming_foreign_keys, is_disabled);
  }
  return std::make_shared<const WritePlan>(std::move(plan));
}

}  // namespace quorate::sql
