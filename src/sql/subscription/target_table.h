#pragma once

#include <optional>

#include "sql/table/index_cursor.h"
#include "sql/table/modification_pipeline.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {

// A Relation message.
struct SourceTable {
  Oid oid = 0;
  std::string schema_name;
  std::string name;
  std::vector<std::string> column_names;
  // By column, whether the replica identity has it.
  std::vector<bool> key_flags;
  bool has_full_identity = false;
};

// Throws 55000 if `table` lacks one, or generates it.
[[nodiscard]] std::vector<ColumnIndex> resolve_source_columns(
    const Relation& table, const std::vector<std::string>& names);

[[nodiscard]] bool has_replica_triggers(const Relation& table);

// Applies the Insert, Update and Delete messages of one table within one transaction. Not
// thread-safe.
class TargetTable {
 public:
  // All must outlive the object. `root` is the target through which a partition is written. Throws
  // SqlError, in a replay also if the table has triggers or is published.
  TargetTable(const SourceTable& source, const Relation& table, StatementContext& context,
              TargetTable* root = nullptr);
  TargetTable(const TargetTable&) = delete;
  TargetTable& operator=(const TargetTable&) = delete;

  // `tuples` is the rest of a message of that type after the table's OID. Throws SqlError.
  void apply_change(char type, std::string_view tuples);

 private:
  void apply_insert(Decoder& message);
  void apply_update(Decoder& message);
  void apply_delete(Decoder& message);
  // Replaces old_row_, and moves it to another partition if necessary.
  void store_updated_row(Row& row);
  // On a partitioned table: the leaf that accepts `row`. Throws 23514.
  [[nodiscard]] TargetTable& route_row(const Row& row);
  void require_identity_index() const;
  // Assigns the source's columns of `row`, except for those that it adds to unchanged_columns_.
  void read_tuple(Decoder& message, Row& row);
  // Assigns old_row_ if a row has the replica identity of `identity_row`.
  [[nodiscard]] bool find_row(const Row& identity_row);
  // Calls `change` as one statement, so that triggers see the earlier changes.
  void run_statement(absl::FunctionRef<void()> change);

  const SourceTable& source_;
  StatementContext& context_;
  TargetTable* root_;
  const Relation& table_;
  // As in PostgreSQL, it has no statement triggers.
  std::shared_ptr<const WritePlan> plan_;
  // By column of the source.
  std::vector<ColumnIndex> columns_;
  std::vector<ColumnIndex> identity_columns_;
  // Of the other columns.
  ColumnDefaults defaults_;
  // A unique index on identity_columns_ or a part of them, or null.
  const Index* search_index_;
  bool has_full_identity_;
  // Both are unset for a partitioned table, which has the next two instead, by OID.
  std::optional<ScanLayout> layout_;
  std::optional<IndexCursor> cursor_;
  std::map<Oid, PartitionKeyReader> key_readers_;
  std::map<Oid, std::unique_ptr<TargetTable>> leaves_;
  StatementModifications modifications_;
  ModificationPipeline pipeline_{*plan_, modifications_, context_};
  Row identity_row_;
  Row old_row_;
  Row new_row_;
  std::vector<Value> search_key_;
  std::vector<ColumnIndex> unchanged_columns_;
};

}  // namespace quorate::sql
