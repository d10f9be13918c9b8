#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "sql/analysis/command_kind.h"
#include "sql/catalog/catalog.h"
#include "sql/context/value_log.h"
#include "sql/expression/stored_expression.h"

namespace quorate::sql {

// The triggers of one table or view. Immutable and thread-safe.
struct TriggerPlan {
  struct BoundTrigger {
    const Trigger* trigger;
    // Reads the new row followed by the old one.
    std::optional<StandaloneExpression> condition;
    // Those of UPDATE OF, and those from which they are generated.
    std::vector<ColumnIndex> columns;
  };

  // Keeps `relation` alive.
  std::shared_ptr<const Catalog> catalog;
  const Relation* relation;
  RecordShape row_shape;
  std::vector<ColumnIndex> visible_columns;
  std::vector<BoundTrigger> triggers;
};

// Precondition: `command` is INSERT, UPDATE or DELETE.
[[nodiscard]] constexpr TriggerEvent get_trigger_event(CommandKind command) {
  return command == CommandKind::insert   ? TriggerEvent::insert
         : command == CommandKind::update ? TriggerEvent::update
                                          : TriggerEvent::remove;
}

// Null if the relation has no trigger.
[[nodiscard]] std::shared_ptr<const TriggerPlan> create_trigger_plan(const Relation& relation,
                                                                     StatementContext& context);

// Fires the triggers of one statement, including those of its referential actions. Not thread-safe.
class StatementTriggers {
 public:
  // One kind of change of one relation.
  struct Operation {
    std::size_t index;
    std::shared_ptr<const TriggerPlan> plan;
    TriggerEvent event;
    // All that the statement assigns.
    std::vector<ColumnIndex> updated_columns;
    // Null unless a trigger has that transition table.
    std::shared_ptr<ValueLog> old_rows;
    std::shared_ptr<ValueLog> new_rows;
  };
  // A row has every column. `old_row` is empty for an insert, and `new_row` for a delete.
  struct Change {
    const Relation& relation;
    std::span<const ColumnIndex> updated_columns;
    std::span<const Value> old_row;
    std::span<Value> new_row;
  };

  explicit StatementTriggers(StatementContext& context) : context_(context) {}

  // Call it before the changes. The first call for an operation fires its BEFORE STATEMENT
  // triggers.
  void begin_operation(const std::shared_ptr<const TriggerPlan>& plan, TriggerEvent event,
                       std::span<const ColumnIndex> updated_columns = {});
  // Fires the BEFORE or INSTEAD OF row triggers, which may change the new row. Returns false if one
  // has returned NULL.
  [[nodiscard]] bool fire_row_triggers(TriggerTiming timing, const Change& change);
  // Returns how many AFTER row triggers the change has queued.
  [[nodiscard]] std::size_t record_change(const Change& change);
  void fire_queued_trigger();
  // Fires the AFTER STATEMENT triggers.
  void finish_operations();

 private:
  [[nodiscard]] Operation& get_operation(const Change& change);
  [[nodiscard]] bool is_selected(const TriggerPlan::BoundTrigger& bound, const Operation& operation,
                                 TriggerTiming timing, const Change* change) const;
  void fire_statement_triggers(const Operation& operation, TriggerTiming timing);
  Value call_trigger(const Operation& operation, const Trigger& trigger, Value old_row,
                     Value new_row);

  StatementContext& context_;
  std::deque<Operation> operations_;
  // For each queued trigger: the indexes of its operation and of itself, and both rows.
  ValueLog queue_;
  std::size_t queue_position_ = 0;
};

}  // namespace quorate::sql
