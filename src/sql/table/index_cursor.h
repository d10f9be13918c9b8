#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// Whether an entry of `index` restores the value of `column` without its row.
[[nodiscard]] bool is_column_in_entries(const Relation& table, const Index& index,
                                        ColumnIndex column);

// What a cursor reads. Built at plan time; immutable and thread-safe. `table` must outlive it.
class ScanLayout {
 public:
  // `index` is one of table.indexes. Only `needed_columns` are decoded.
  ScanLayout(const Relation& table, const Index& index,
             std::span<const ColumnIndex> needed_columns);
  // Decodes every column, as RowWriter needs of old rows.
  ScanLayout(const Relation& table, const Index& index);

  [[nodiscard]] const Relation& get_table() const { return decoder_.get_table(); }
  [[nodiscard]] const Index& get_index() const { return *index_; }
  // False if each entry costs a second read, of its row.
  [[nodiscard]] bool is_covering() const { return is_covering_; }

 private:
  friend class IndexCursor;

  struct KeyDestination {
    // The needed column that is decoded from the key.
    std::optional<ColumnIndex> column;
    std::optional<int> numeric_scale;
  };

  const Index* index_;
  RowDecoder decoder_;
  bool is_clustered_;
  bool has_columns_;
  bool is_covering_ = true;
  // One per index key.
  std::vector<KeyDestination> key_destinations_;
};

struct RangeBound {
  // Empty means unbounded. Values after the first bound the following keys, in the index's order,
  // among the entries that equal the preceding values. None is SQL NULL.
  std::span<const Value> values;
  bool is_inclusive = true;
};

// Values have the kind of the key's type; integers may be out of its range.
struct IndexRange {
  // Values of the leading keys, which continue with the clustered key unless the index is unique.
  // NULL matches NULL, as IS NULL does.
  std::span<const Value> equal_prefix;
  // Bounds on the next key in SQL order, also for a descending key. Either one excludes NULL.
  RangeBound lower;
  RangeBound upper;
  // IS NOT NULL on the next key.
  bool excludes_nulls = false;
  // The result of IndexCursor::find_next_first_key() replaces equal_prefix[0], which is NULL.
  bool uses_found_first_key = false;
};

// Reads a table's rows in the order of one index. Only what next() has passed is certified.
// Reuse it for further seeks: it keeps its buffers. Not thread-safe.
class IndexCursor {
 public:
  // `layout` must outlive the cursor.
  explicit IndexCursor(const ScanLayout& layout) : layout_(&layout) {}

  // Copies `range`. A complete unique key without NULL becomes a point read. `direction` is
  // relative to the index's order.
  void seek(Transaction& transaction, const IndexRange& range = {},
            ScanDirection direction = ScanDirection::forward, ReadMode mode = {});
  // Finds the index's first value of its first key, or the next one. Returns false at the end.
  [[nodiscard]] bool find_next_first_key(Transaction& transaction, ScanDirection direction,
                                         ReadMode mode);
  void forget_first_key() { first_key_.clear(); }
  // Assigns the needed columns of `row`, which has one slot per table column, and leaves the rest.
  [[nodiscard]] bool next(std::span<Value> row) {
    const bool has_row = read_next_entry(row);
    if (has_row && !layout_->is_covering_) {
      fetch_row(row);
    }
    return has_row;
  }
  // The two steps of next(): the first assigns the columns that the index entry holds.
  [[nodiscard]] bool read_next_entry(std::span<Value> row);
  void fetch_row(std::span<Value> row);
  // The bytes of the value of the current entry of a range. Zero after a point read.
  [[nodiscard]] std::size_t get_scanned_size() const {
    return cursor_ ? cursor_->get_value().size() : 0;
  }
  // Whether the last fetch_row() stepped from the previous row instead of reading by key.
  [[nodiscard]] bool is_stepping_through_rows() const { return row_cursor_.has_value(); }
  // Lets fetch_row() pass, and certify, a few unrelated rows on the way to each that it fetches.
  void allow_neighbouring_rows(bool is_allowed) { reads_neighbouring_rows_ = is_allowed; }
  // Lets read_next_entry() read, and certify, up to entry_batch_size entries early, to prefetch
  // their rows. That excludes decode_current_entry() and get_key_suffix().
  void allow_read_ahead(bool is_allowed) { reads_ahead_ = is_allowed; }
  // For a range: repeats the assignments of read_next_entry().
  void decode_current_entry(std::span<Value> row) {
    decode_entry(cursor_.value().get_key(), cursor_.value().get_value(), row);
  }
  // For a range: the current entry's encoded keys after IndexRange::equal_prefix.
  [[nodiscard]] std::string_view get_key_suffix() const {
    return cursor_.value().get_key().substr(prefix_size_);
  }
  // Assigns further columns of the row that next() found in a range of the clustered index.
  void decode_current_row(const RowDecoder& decoder, std::span<Value> row) const {
    decoder.decode_row(cursor_.value().get_key(), cursor_.value().get_value(), row);
  }
  // Releases the transaction's resources, and keeps the buffers.
  void close() {
    cursor_.reset();
    row_cursor_.reset();
    state_ = State::exhausted;
  }

 private:
  enum class State : std::uint8_t { exhausted, point_read, range_scan, batched_scan };

  static constexpr std::uint64_t min_point_fetch_limit = 32;
  static constexpr std::size_t entry_batch_size = 16;
  // A batch is read only after this many consecutive entries whose rows were fetched by key.
  static constexpr std::uint64_t min_fetch_run_length = 4 * entry_batch_size;

  // Entries that cursor_ has passed. Those in [next_index, size) have not been returned.
  struct EntryBatch {
    std::array<std::string, entry_batch_size> keys;
    std::array<std::string, entry_batch_size> values;
    std::array<std::string, entry_batch_size> row_keys;
    std::size_t next_index = 0;
    std::size_t size = 0;
  };

  // Tries to move row_cursor_ to row_key_.
  [[nodiscard]] bool find_in_row_cursor();
  void read_entry_batch();
  void assign_row_key(std::string& row_key, std::string_view clustered_key) const;
  void open_range(const IndexRange& range, ScanDirection direction);
  void decode_entry(std::string_view key, std::string_view value, std::span<Value> row);

  const ScanLayout* layout_;
  Transaction* transaction_ = nullptr;
  ReadMode mode_;
  State state_ = State::exhausted;
  std::optional<Cursor> cursor_;
  std::string begin_key_;
  std::string end_key_;
  std::string row_key_;
  // The storage prefix and the encoded value. Empty before the first.
  std::string first_key_;
  std::size_t prefix_size_ = 0;
  ScanDirection direction_ = ScanDirection::forward;

  bool reads_neighbouring_rows_ = false;
  // Over the clustered index. It is opened after point_fetch_limit_ fetches without it.
  std::optional<Cursor> row_cursor_;
  std::uint64_t point_fetch_count_ = 0;
  std::uint64_t point_fetch_limit_ = 0;
  std::uint32_t step_budget_ = 0;

  bool reads_ahead_ = false;
  bool is_entry_fetched_by_key_ = false;
  std::uint64_t fetch_run_length_ = 0;
  // Valid in State::batched_scan.
  std::unique_ptr<EntryBatch> batch_;
};

// Certifies the row at every isolation level. `row` needs the columns of
// the clustered index only.
void certify_row(Transaction& transaction, const Relation& table, std::span<const Value> row);
void certify_row_key(Transaction& transaction, const Relation& table, std::string_view key);

}  // namespace quorate::sql
