#pragma once

// Every change of a row passes these stages, as far as its WritePlan has them:
//
//   1. BEFORE triggers may change or skip the row. Then generated columns are computed.
//   2. NOT NULL and CHECK constraints are tested.
//   3. RowWriter stores the row and its index entries, and enforces uniqueness.
//   4. The change queues its events, which run after the statement's last change, and may cause
//      further changes.
//
// See journal/modification-pipeline.md.

#include <map>
#include <memory>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "sql/table/event_queue.h"
#include "sql/table/row_writer.h"
#include "sql/table/triggers.h"
#include "transaction/options.h"

namespace quorate::sql {

class PartitionRouter;
enum class ModificationCause : std::uint8_t;

// The rest of stage 1, and stage 2. An update passes `old_row`.
void prepare_row(const WritePlan& plan, std::span<Value> row, StatementContext& context,
                 std::span<const Value> old_row = {});

// What the pipelines of one statement share. Not thread-safe.
class StatementModifications {
 public:
  // Runs the events in the order of the changes. Call once, after the statement's last change.
  void finish_statement(StatementContext& context);

  [[nodiscard]] StatementTriggers& get_triggers(StatementContext& context);
  [[nodiscard]] bool has_deferrable_trigger_events() const {
    return triggers_ && triggers_->has_deferrable_events();
  }
  // See StatementTriggers::end_operation().
  void end_operation(Oid relation_oid, TriggerEvent event,
                     std::span<const ColumnIndex> updated_columns, StatementContext& context);

  // The tables whose referenced keys the statement may change or delete, if that is known.
  std::vector<Oid> changed_parent_oids;

 private:
  friend class ModificationPipeline;
  friend class PartitionRouter;

  void queue_trigger_events(std::size_t count, const StatementContext& context);
  // Call it before an update or a delete.
  void record_nested_writes(const Transaction& transaction);

  // Those that PartitionRouter has created, by partition, routing table and cause. Events refer to
  // them.
  std::map<std::tuple<Oid, Oid, ModificationCause>, std::shared_ptr<const WritePlan>>
      partition_plans_;
  // Null until a table with a foreign key or a trigger changes.
  std::unique_ptr<EventQueue> events_;
  std::unique_ptr<StatementTriggers> triggers_;
  // After the statement's last update or delete.
  WritePosition own_write_end_;
  // The intervals between those, in which a routine may have written.
  std::vector<std::pair<WritePosition, WritePosition>> nested_writes_;
};

// Changes one table's rows for one statement. The caller checks privileges, and supplies rows with
// defaults and assignment casts applied, and NULL for dropped columns. An old row has every column,
// as read with ScanLayout(table, index), or with references as RowWriter::update_row() allows. Not
// thread-safe.
class ModificationPipeline {
 public:
  // All three must outlive the pipeline's use, and `plan` also the statement's events.
  ModificationPipeline(const WritePlan& plan, StatementModifications& statement,
                       StatementContext& context);
  ModificationPipeline(const ModificationPipeline&) = delete;
  ModificationPipeline& operator=(const ModificationPipeline&) = delete;
  ~ModificationPipeline();

  // Optional. Tests the new row against the row security policies, between stages 1 and 2.
  std::function<void()> check_policies;

  // Call it before the first change of each kind, even if there may be none.
  void begin_operation(TriggerEvent event, std::span<const ColumnIndex> updated_columns = {});
  // Call it after the last change. The pipeline may then begin other operations.
  void end_operations();

  // For a caller that fires no statement triggers, in place of begin_operation().
  void set_updated_columns(const std::vector<ColumnIndex>& columns) { updated_columns_ = columns; }

  // Call it before the first insert if every row has a new value of nextval() or a random UUID in
  // each of `columns`. See TransactionLocks::is_generated_insert.
  void set_generated_columns(std::vector<ColumnIndex> columns) {
    generated_columns_ = std::move(columns);
  }

  // These return false if a trigger has skipped the change. An update or a delete throws 27000 if a
  // routine has changed the row since it was read.

  // Assigns the generated columns, and the row identifier if the table has one.
  bool insert_row(std::span<Value> row);
  // For ModificationCause::rewrite. See RowWriter::insert_row().
  void copy_row(std::span<Value> row, std::optional<WallTime> kept_deadline);
  // INSERT ... ON CONFLICT: as insert_row(), but see RowWriter::try_insert_row().
  [[nodiscard]] bool try_insert_row(std::span<Value> row, std::span<const Index* const> arbiters,
                                    std::span<Value> existing_row);
  // Whether a trigger, and not a conflict, has stopped the last try_insert_row().
  [[nodiscard]] bool is_row_skipped() const { return is_row_skipped_; }
  // Assigns the generated columns. `new_row` carries the old row identifier.
  bool update_row(std::span<const Value> old_row, std::span<Value> new_row);
  bool delete_row(std::span<const Value> old_row);
  // For the conflicting row that ON CONFLICT DO UPDATE leaves unchanged.
  void retain_row(std::span<const Value> row, std::vector<ColumnIndex> assigned_columns);

  // True if this statement has inserted, updated or deleted the row with the clustered key of
  // `row`. ON CONFLICT DO UPDATE then raises 21000.
  [[nodiscard]] bool is_modified_by_statement(std::span<const Value> row);
  // The same for UPDATE and DELETE, which skip such a row. Throws 27000 if a routine has changed
  // it.
  [[nodiscard]] bool is_repeated_row(std::span<const Value> row);

 private:
  friend class PartitionRouter;

  void prepare_new_row(std::span<Value> row, std::span<const Value> old_row = {});
  // An update after its BEFORE triggers.
  void store_update(std::span<const Value> old_row, std::span<Value> new_row);
  [[nodiscard]] bool fire_before_triggers(std::span<const Value> old_row, std::span<Value> new_row);
  [[nodiscard]] bool call_before_triggers(std::span<const Value> old_row, std::span<Value> new_row);
  void require_current_row(std::span<const Value> old_row);
  // Stage 4. `old_row` is empty for an insert, and `new_row` for a delete.
  void record_change(std::span<const Value> old_row, std::span<Value> new_row);

  void queue_foreign_key_events(std::span<const Value> old_row, std::span<const Value> new_row);

  const WritePlan& plan_;
  StatementModifications& statement_;
  StatementContext& context_;
  RowWriter writer_;
  // Empty without triggers.
  std::vector<TriggerEvent> begun_events_;
  // Set for a partitioned table.
  std::unique_ptr<PartitionRouter> router_;
  // Empty without triggers or partitions.
  std::vector<ColumnIndex> updated_columns_;
  std::vector<ColumnIndex> generated_columns_;
  bool is_row_skipped_ = false;
};

}  // namespace quorate::sql
