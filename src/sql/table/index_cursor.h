#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "certification/key_interval_set.h"
#include "sql/catalog/descriptors.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {

class IndexEntryEncoder;

// Whether an entry of `index` restores the value of `column` without its row.
[[nodiscard]] bool is_column_in_entries(const Relation& table, const Index& index,
                                        ColumnIndex column);

// What a cursor reads. Built at plan time; immutable and thread-safe. `table` must outlive it.
class ScanLayout {
 public:
  // `index` is one of table.indexes. Only `needed_columns` are decoded. See RowDecoder for the
  // last.
  ScanLayout(const Relation& table, const Index& index, std::span<const ColumnIndex> needed_columns,
             bool may_have_stale_entries = false, std::span<const ColumnIndex> unread_columns = {});
  // Decodes every column, as RowWriter needs of old rows.
  ScanLayout(const Relation& table, const Index& index);

  [[nodiscard]] const Relation& get_table() const { return decoder_.get_table(); }
  [[nodiscard]] const Index& get_index() const { return *index_; }
  [[nodiscard]] FieldSet get_needed_fields() const { return decoder_.get_needed_fields(); }
  // False if each entry costs a second read, of its row.
  [[nodiscard]] bool is_covering() const { return is_covering_; }
  // The results of a user's function can change, after which a write misses the row's old entry.
  [[nodiscard]] bool may_have_stale_entries() const { return may_have_stale_entries_; }

 private:
  friend class IndexCursor;

  const Index* index_;
  RowDecoder decoder_;
  bool is_clustered_;
  bool has_columns_;
  bool is_covering_;
  bool may_have_stale_entries_;
  // Per index key, the needed column that is decoded from it.
  std::vector<std::optional<ColumnIndex>> key_destinations_;
};

struct RangeBound {
  // Null means unbounded. Otherwise not SQL NULL.
  const Value* value = nullptr;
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
  // Entries whose first keys are below these may be skipped. Those keys are ascending.
  std::span<const Value> min_leading_keys;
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
  // Starts a scan of stored keys, which are part of a range that seek() has scanned. Its rows
  // may lack the columns that complete_layout does not need.
  void seek_keys(Transaction& transaction, KeyRange keys, ScanDirection direction,
                 const ScanLayout& complete_layout);
  // Starts a point read of the entry with the stored `key`.
  void seek_entry(Transaction& transaction, std::string_view key) {
    begin_seek(transaction, ScanDirection::forward, {});
    begin_key_ = key;
    state_ = State::point_read;
  }
  // The stored key of the current entry.
  [[nodiscard]] std::string_view get_entry_key() const {
    return cursor_ ? cursor_->get_key() : std::string_view(begin_key_);
  }
  // The keys of the range that follow the current entry. Nullopt if there is no such entry.
  [[nodiscard]] std::optional<KeyInterval> get_remaining_keys() const;
  // For a range: the bytes of the current entry.
  [[nodiscard]] std::size_t get_entry_size() const {
    return cursor_.value().get_key().size() + cursor_.value().get_value().size();
  }
  // The bytes of the external values that were last read with an entry of the clustered index.
  [[nodiscard]] std::size_t get_external_size() const { return external_size_; }
  // Assigns the needed columns of `row`, which has one slot per table column, and leaves the rest.
  [[nodiscard]] bool next(std::span<Value> row) {
    const bool has_row = read_next_entry(row);
    if (has_row && !layout_->is_covering_) {
      fetch_row(row);
    }
    return has_row;
  }
  // The two steps of next(): the first assigns the columns that the index entry holds.
  [[nodiscard, gnu::always_inline]] bool read_next_entry(std::span<Value> row) {
    if (state_ != State::range_scan || !cursor_.value().next()) {
      return std::exchange(state_, State::exhausted) == State::point_read && read_point_entry(row);
    }
    if (layout_->has_columns_) {
      decode_current_entry(row);
    }
    return true;
  }
  // Returns true if it needed a point read.
  bool fetch_row(std::span<Value> row);
  // Replaces fetch_row() if entries may be stale. Returns false unless the row exists and `encoder`
  // gives it the current entry. If `encoder` omits keys, it compares only the others, so several
  // entries may match one row.
  [[nodiscard]] bool try_fetch_matching_row(std::span<Value> row, const IndexEntryEncoder& encoder,
                                            EvaluationContext& context);
  // If entries may be stale: the stored key of the current entry's row, and the entry's first
  // `key_count` encoded keys.
  [[nodiscard]] std::string_view get_row_key() const { return row_key_; }
  [[nodiscard]] std::string_view get_leading_keys(std::size_t key_count) const;
  // Lets fetch_row() pass, and certify, a few unrelated rows on the way to each that it fetches.
  void allow_neighbouring_rows(bool is_allowed) { reads_neighbouring_rows_ = is_allowed; }
  // For a range: repeats the assignments of read_next_entry().
  void decode_current_entry(std::span<Value> row) {
    const Cursor& cursor = cursor_.value();
    decode_entry(cursor.get_key(), cursor.get_value(), row, ValueSource(cursor));
  }
  // For a range: the current entry's encoded keys after IndexRange::equal_prefix.
  [[nodiscard]] std::string_view get_key_suffix() const {
    return cursor_.value().get_key().substr(prefix_size_);
  }
  // Assigns further columns of the row that next() found in a range of the clustered index.
  void decode_current_row(const RowDecoder& decoder, std::span<Value> row) const {
    const Cursor& cursor = cursor_.value();
    decoder.decode_row(cursor.get_key(), cursor.get_value(), row, ValueSource(cursor));
  }
  // Releases the transaction's resources, and keeps the buffers.
  void close() {
    cursor_.reset();
    row_cursor_.reset();
    state_ = State::exhausted;
  }

 private:
  enum class State : std::uint8_t { exhausted, point_read, range_scan };

  static constexpr std::uint64_t min_point_fetch_limit = 32;

  void begin_seek(Transaction& transaction, ScanDirection direction, ReadMode mode);
  [[nodiscard]] bool read_point_entry(std::span<Value> row);
  [[nodiscard]] bool matches_partial_key(std::string_view key,
                                         std::uint64_t omitted_key_mask) const;
  // Tries to move row_cursor_ to row_key_.
  [[nodiscard]] bool find_in_row_cursor();
  void open_range(const IndexRange& range, ScanDirection direction);
  void decode_entry(std::string_view key, std::string_view value, std::span<Value> row,
                    const ValueSource& source);
  [[nodiscard]] ValueSource get_point_source() const { return {*transaction_, mode_.visibility}; }

  const ScanLayout* layout_;
  Transaction* transaction_ = nullptr;
  ReadMode mode_;
  State state_ = State::exhausted;
  std::optional<Cursor> cursor_;
  std::string begin_key_;
  std::string end_key_;
  std::string row_key_;
  // Set only if entries may be stale.
  std::string entry_key_;
  std::size_t prefix_size_ = 0;
  std::size_t external_size_ = 0;
  ScanDirection direction_ = ScanDirection::forward;

  bool reads_neighbouring_rows_ = false;
  // Over the clustered index. It is opened after point_fetch_limit_ fetches without it.
  std::optional<Cursor> row_cursor_;
  std::uint64_t point_fetch_count_ = 0;
  std::uint64_t point_fetch_limit_ = 0;
  std::uint32_t step_budget_ = 0;
};

}  // namespace quorate::sql
