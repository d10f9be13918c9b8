#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

struct WritePlan;
struct ForeignKey;
struct ForeignKeyEvent;
class IndexEntryEncoder;

// Binds the table's checks and index expressions. Call it at plan time: the result is immutable
// and thread-safe, and keeps context.catalog, to which `table` belongs, alive.
[[nodiscard]] std::shared_ptr<const WritePlan> create_write_plan(const Relation& table,
                                                                 StatementContext& context);

// Changes one table's rows for one statement. It maintains indexes, enforces every constraint and
// certifies the table's schema version. The caller checks privileges, and supplies complete rows:
// defaults, generated columns and assignment casts applied, and NULL for dropped columns. An old
// row has every column, as read with ScanLayout(table, index). Not thread-safe.
class RowWriter {
 public:
  // Both must outlive the writer's use. Allocates nothing.
  RowWriter(const WritePlan& plan, StatementContext& context);
  RowWriter(RowWriter&&) noexcept;
  RowWriter& operator=(RowWriter&&) noexcept;
  ~RowWriter();

  // Names the tables whose referenced keys the statement may change or delete, which must outlive
  // the writer's use.
  void set_changed_tables(std::span<const Oid> table_oids) { changed_table_oids_ = table_oids; }

  // Queues this writer's foreign-key events in `writer`, so that those of one statement run in the
  // order of its row changes. `writer` must not move or end before this one.
  void share_event_queue(RowWriter& writer) { event_queue_owner_ = &writer; }

  // Assigns the row identifier, if the table has one.
  void insert_row(std::span<Value> row);
  // Leaves unchanged index entries alone. `new_row` carries the old row identifier.
  void update_row(std::span<const Value> old_row, std::span<const Value> new_row);
  void delete_row(std::span<const Value> old_row);
  // Runs foreign-key checks and actions. Call once, after the statement's last write.
  void finish_statement();

  // INSERT ... ON CONFLICT. Checks NOT NULL and CHECK. If `row` then conflicts in one of the unique
  // `arbiters` (empty: in any unique index), returns false and, unless `existing_row` is empty,
  // assigns the conflicting row to it. Otherwise inserts `row`, without reading any key twice.
  [[nodiscard]] bool try_insert_row(std::span<Value> row, std::span<const Index* const> arbiters,
                                    std::span<Value> existing_row);
  // True if this statement has inserted, updated or deleted the row with the clustered key of
  // `row`. UPDATE and DELETE skip such a row; ON CONFLICT DO UPDATE raises 21000.
  [[nodiscard]] bool is_modified_by_statement(std::span<const Value> row);

  // For cascading actions, which process these themselves instead of calling finish_statement().
  [[nodiscard]] std::vector<ForeignKeyEvent> take_foreign_key_events();

 private:
  [[nodiscard]] bool can_remove_parent(const ForeignKey& foreign_key) const;
  [[nodiscard]] std::vector<ForeignKeyEvent>& get_event_queue() {
    return event_queue_owner_ != nullptr ? event_queue_owner_->foreign_key_events_
                                         : foreign_key_events_;
  }
  void check_row(std::span<const Value> row);
  void find_unused_key_ranges();
  void prepare_insert(std::span<Value> row);
  void write_new_row(std::span<const Value> row, std::span<const Index* const> checked_indexes,
                     bool are_all_indexes_checked);
  void encode_old_row_key(std::span<const Value> old_row);
  void require_unused_row_key(std::span<const Value> row);
  void put_row(std::span<const Value> row, WallTime expiry);
  void put_mirrored_row(std::span<const Value> row, WallTime expiry);
  void remove_index_entry(const IndexEntryEncoder& index, std::span<const Value> row);
  // The clustered key of the row, other than `own_clustered_key`, that has the unique entry_key_.
  [[nodiscard]] std::optional<std::string> find_duplicate_row(const IndexEntryEncoder& index,
                                                              std::string_view own_clustered_key);
  void put_index_entry(const IndexEntryEncoder& index, std::span<const Value> row, WallTime expiry,
                       bool is_known_unique);

  const WritePlan* plan_;
  StatementContext* context_;
  std::span<const Oid> changed_table_oids_;
  RowWriter* event_queue_owner_ = nullptr;
  std::size_t insert_count_ = 0;
  // See InheritedIndex::find_row().
  std::size_t scanned_row_count_ = 0;
  std::string row_key_;
  std::string old_row_key_;
  std::string entry_key_;
  std::vector<ForeignKeyEvent> foreign_key_events_;
};

}  // namespace quorate::sql
