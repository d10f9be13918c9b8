#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/mutation.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/table/index_entry_search.h"
#include "sql/table/row_codec.h"

namespace quorate {
class WriteDependencies;
}

namespace quorate::sql {

struct WritePlan;
class ExternalValueWriter;
class IndexEntryEncoder;

inline constexpr std::int64_t row_id_step = 1024;

// Returns the first of `count` identifiers at row_id_step. They ascend within a process and roughly
// across nodes, so scans return rows in insertion order. The low bits differ between processes; the
// caller handles the rare collision. Thread-safe.
[[nodiscard]] std::int64_t reserve_row_ids(WallTime current_time, std::size_t count);

[[noreturn]] void throw_duplicate_key(const Relation& table, const Index& index,
                                      std::span<const Value> row, StatementContext& context);

// What an update has done to the clustered key of its row.
enum class KeyChange : std::uint8_t { none, moved_committed_row, moved_own_row };

// The storage stage of ModificationPipeline: it writes rows and index entries, and enforces
// uniqueness. Not thread-safe.
class RowWriter {
 public:
  // Both must outlive the writer's use.
  RowWriter(const WritePlan& plan, StatementContext& context);

  [[nodiscard]] bool takes_locks() const { return dependencies_ != nullptr; }
  // Assigns the row identifier, if the table has one. A copy of a stored row passes its deadline.
  void insert_row(std::span<Value> row, std::optional<WallTime> kept_deadline = {});
  // If `row` conflicts in one of the unique `arbiters` (empty: in any unique index), returns false
  // and, unless `existing_row` is empty, assigns the conflicting row to it. Otherwise inserts
  // `row`, without reading any key twice.
  [[nodiscard]] bool try_insert_row(std::span<Value> row, std::span<const Index* const> arbiters,
                                    std::span<Value> existing_row);
  // Leaves unchanged index entries and external values alone. Both rows may have references in
  // the columns of WritePlan::list_uninspected_columns().
  void update_row(std::span<const Value> old_row, std::span<const Value> new_row);
  void delete_row(std::span<const Value> old_row);
  // Call after delete_row() if that row leaves the table for another partition. See MovedRows.
  void record_move();
  // Certifies or locks `row` as a write of `kind` would. An update that assigns a column of a key
  // that could be referenced counts as a removal.
  void retain_row(std::span<const Value> row, MutationKind kind,
                  std::span<const ColumnIndex> assigned_columns);
  [[nodiscard]] bool is_modified_by_statement(std::span<const Value> row);

  // Of the last insert or update.
  [[nodiscard]] std::string_view get_row_key() const { return row_key_; }
  // Of the last update.
  [[nodiscard]] KeyChange get_key_change() const { return key_change_; }

 private:
  void declare_indexes() const;
  // For the change feed. `old_row` is empty for an insert, and `new_row` for a delete.
  void capture_change(std::span<const Value> old_row, std::span<const Value> new_row);
  void find_unused_key_ranges();
  void prepare_insert(std::span<Value> row);
  // Returns the key on which try_insert_row() conflicts, or null.
  [[nodiscard]] const std::string* find_conflict(std::span<const Value> row,
                                                 std::span<const Index* const> arbiters,
                                                 std::span<Value> existing_row);
  // In a final run, returns whether there is one. Locks `existing_row`, or else the keys of `row`.
  [[nodiscard]] bool lock_conflict(std::span<const Value> row,
                                   std::span<const Index* const> arbiters,
                                   std::span<Value> existing_row);
  [[nodiscard]] std::vector<std::string> list_unique_keys(std::span<const Value> row);
  void write_new_row(std::span<const Value> row, std::span<const Index* const> checked_indexes,
                     bool are_all_indexes_checked, std::optional<WallTime> kept_deadline = {});
  void record_rekeyed_row();
  void record_reused_row_key();
  void encode_old_row_key(std::span<const Value> old_row);
  void require_unused_row_key(std::span<const Value> row);
  void put_row(std::span<const Value> row, WallTime expiry, ExternalValueWriter& values);
  void put_mirrored_row(std::span<const Value> row, WallTime expiry);
  // Writes only the entries that differ.
  void update_token_entries(const IndexEntryEncoder& index, std::span<const Value> old_row,
                            std::span<const Value> new_row, WallTime expiry);
  void remove_index_entry(const IndexEntryEncoder& index, std::span<const Value> row);
  void remove_entries(std::span<const std::string> keys);
  // For an old row whose keys the index's function can no longer compute.
  [[nodiscard]] std::vector<std::string> search_old_entries(const Index& index);
  // Ascending.
  [[nodiscard]] std::vector<std::string> list_old_token_keys(const IndexEntryEncoder& index,
                                                             std::span<const Value> old_row);
  // The clustered key of the row, other than `own_clustered_key`, that has the unique entry_key_.
  [[nodiscard]] std::optional<std::string> find_duplicate_row(const IndexEntryEncoder& index,
                                                              std::string_view own_clustered_key);
  void put_index_entry(const IndexEntryEncoder& index, std::span<const Value> row, WallTime expiry,
                       bool is_known_unique);

  const WritePlan* plan_;
  StatementContext* context_;
  // Null unless the level is READ COMMITTED.
  WriteDependencies* dependencies_;
  KeyChange key_change_ = KeyChange::none;
  bool has_described_table_ = false;
  std::size_t moved_row_count_ = 0;
  std::size_t insert_count_ = 0;
  // See InheritedIndex::find_row().
  std::size_t scanned_row_count_ = 0;
  // By index.
  std::map<Oid, IndexEntrySearch> entry_searches_;
  std::string row_key_;
  std::string old_row_key_;
  std::string entry_key_;
};

}  // namespace quorate::sql
