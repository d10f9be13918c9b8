#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "sql/table/check_condition.h"
#include "sql/table/column_defaults.h"
#include "sql/table/exclusion_check.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/index_entry.h"
#include "sql/table/partitions.h"
#include "sql/table/row_mirror.h"
#include "sql/table/triggers.h"

namespace quorate::sql {

class ChangeCapture;

// Why rows change, which selects the stages of ModificationPipeline.
enum class ModificationCause : std::uint8_t {
  // INSERT, UPDATE, DELETE or MERGE.
  statement,
  // One that neither deletes a row nor changes a unique key, and so depends on no referencing
  // table.
  key_preserving_statement,
  copy,
  referential_action,
  // CREATE TABLE AS.
  table_creation,
  // Existing rows move to new storage. They are complete, and no user has changed them.
  rewrite,
};

// What each stage does for one table and cause. Immutable and thread-safe.
struct WritePlan {
  struct Check {
    const Constraint* constraint;
    CheckCondition condition;
  };

  // Keeps `table` alive.
  std::shared_ptr<const Catalog> catalog;
  const Relation* table;
  ModificationCause cause;

  std::optional<ColumnDefaults> generated_columns;

  std::vector<ColumnIndex> not_null_columns;
  std::vector<Check> checks;
  std::optional<PartitionConstraint> partition_constraint;

  RowEncoder encoder;
  RowDecoder decoder;
  std::optional<ColumnIndex> row_id_column;
  std::vector<IndexEntryEncoder> secondary_indexes;
  std::unique_ptr<const RowMirror> mirror;
  std::vector<ExclusionCheck> exclusions;

  std::vector<ForeignKey> outgoing_foreign_keys;
  std::vector<ForeignKey> incoming_foreign_keys;
  // Null if none can fire.
  std::shared_ptr<const TriggerPlan> triggers;
  // Null unless the table is published, or a subscription is copying it.
  std::shared_ptr<const ChangeCapture> capture;
  // Those of a domain, if the cause can supply a NULL that no conversion has checked.
  std::vector<ColumnIndex> domain_columns;

  // The columns of which no stage of an update or a delete needs more than whether they are NULL.
  // A new stage must be added here.
  [[nodiscard]] std::vector<ColumnIndex> list_uninspected_columns() const;
};

// Binds the table's expressions. `table` belongs to context.catalog, or outlives the result.
// `routing_table` is the ancestor through which the statement writes it, which fires the statement
// triggers and enforces the foreign keys that reference it.
[[nodiscard]] std::shared_ptr<const WritePlan> create_write_plan(
    const Relation& table, ModificationCause cause, StatementContext& context,
    const Relation* routing_table = nullptr);

}  // namespace quorate::sql
