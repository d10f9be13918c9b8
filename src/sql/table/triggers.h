#pragma once

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "sql/analysis/command_kind.h"
#include "sql/catalog/catalog.h"
#include "sql/context/value_log.h"
#include "sql/expression/stored_expression.h"
#include "transaction/options.h"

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
//
// A query is the statement, one of its WITH queries, or the action for one referenced row. Queries
// share an Operation, and so its statement triggers and transition tables, until a trigger has
// received one of those tables. The next query then starts another.
class StatementTriggers {
 public:
  // One kind of change of one relation.
  struct Operation {
    std::int64_t id;
    std::shared_ptr<const TriggerPlan> plan;
    TriggerEvent event;
    // Null unless a trigger has that transition table.
    std::shared_ptr<ValueLog> old_rows;
    std::shared_ptr<ValueLog> new_rows;
    // Its transition tables accept no more rows.
    bool is_closed = false;
    std::size_t queued_event_count = 0;
    // Only the last of these fires `after_statement_triggers`.
    std::size_t queued_statement_event_count = 0;
    std::vector<const Trigger*> after_statement_triggers;
  };
  // PostgreSQL enforces foreign keys by triggers, and fires all triggers in the order of their
  // names.
  struct QueuedEventCounts {
    std::size_t before_foreign_keys = 0;
    std::size_t after_foreign_keys = 0;
  };
  // A row has every column. `old_row` is empty for an insert, and `new_row` for a delete.
  struct Change {
    const Relation& relation;
    std::span<const ColumnIndex> updated_columns;
    std::span<const Value> old_row;
    std::span<Value> new_row;
    // Of `new_row`, for record_change().
    std::string_view new_row_key;
  };

  explicit StatementTriggers(StatementContext& context) : context_(context) {}

  // Call it before a query's changes. The first call for an operation fires its BEFORE STATEMENT
  // triggers.
  void begin_operation(const std::shared_ptr<const TriggerPlan>& plan, TriggerEvent event,
                       std::span<const ColumnIndex> updated_columns = {});
  // Fires the BEFORE or INSTEAD OF row triggers, which may change the new row. Returns false if one
  // has returned NULL.
  [[nodiscard]] bool fire_row_triggers(TriggerTiming timing, const Change& change);
  // Queues the AFTER row triggers.
  [[nodiscard]] QueuedEventCounts record_change(const Change& change);
  // Call it after a query's changes. Queues the AFTER STATEMENT triggers, in place of any that the
  // operation has queued before. Returns whether it has queued an event.
  [[nodiscard]] bool end_operation(Oid relation_oid, TriggerEvent event,
                                   std::span<const ColumnIndex> updated_columns = {});
  [[nodiscard]] bool has_deferrable_events() const { return has_deferrable_events_; }
  // Examines the first event that is neither examined nor fired. Returns true if its trigger is
  // deferred, which passes the event to the transaction.
  [[nodiscard]] bool try_defer_queued_trigger();
  // `is_deferred` is that result for the event, which is then only removed.
  void fire_queued_trigger(bool is_deferred = false);
  // For TRUNCATE, which has no other events: ends each operation, and fires its triggers.
  void finish_operations();

 private:
  struct QueuedEvent {
    std::list<Operation>::iterator operation;
    // Null for the statement triggers.
    const Trigger* trigger = nullptr;
    Value old_row;
    Value new_row;
    // Only for a deferrable trigger. See DeferredCheck::event_position.
    WritePosition position;
  };

  // Advances `position` to the next event.
  [[nodiscard]] QueuedEvent read_event(std::size_t& position);
  [[nodiscard]] Operation* find_open_operation(Oid relation_oid, TriggerEvent event);
  [[nodiscard]] Operation& get_operation(const Change& change);
  [[nodiscard]] bool is_selected(const TriggerPlan::BoundTrigger& bound, const Operation& operation,
                                 TriggerTiming timing, const Change& change) const;
  void queue_event(Operation& operation, std::int64_t trigger_index);
  Value call_trigger(Operation& operation, const Trigger& trigger, Value old_row, Value new_row,
                     std::span<const ColumnIndex> updated_columns = {});

  StatementContext& context_;
  // A closed one is removed after its last event.
  std::list<Operation> operations_;
  std::int64_t next_operation_id_ = 0;
  // For each event: the identifier of its operation, and either -1 for the statement triggers, or
  // the index of a row trigger, both rows and, if it is deferrable, QueuedEvent::position.
  ValueLog queue_;
  std::size_t queue_position_ = 0;
  std::size_t deferral_position_ = 0;
  bool has_deferrable_events_ = false;
};

}  // namespace quorate::sql
