#pragma once

// The keys and values of rows and index entries. See docs/formats/rows.md.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/table/external_values.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "storage/snapshot.h"

namespace quorate::sql {

// One value per column of a table, dropped columns and the row identifier included.
using Row = std::vector<Value>;

// The bytes that start every key of an index: one for the first 200 storage identifiers.
void append_storage_prefix(std::string& key, StorageId storage_id);
[[nodiscard]] std::string make_storage_prefix(StorageId storage_id);
// Consumes the prefix. Returns zero, consuming nothing, if `key` belongs to no index.
StorageId read_storage_prefix(std::string_view& key);
[[nodiscard]] std::string_view strip_storage_prefix(std::string_view key);
// The size of the storage prefix and the first column, read as ascending, or zero if `key` has no
// such start. Stored filters depend on the result: rename first_column_rule_name if it changes.
[[nodiscard]] std::size_t get_first_column_prefix_size(std::string_view key);
inline constexpr const char* first_column_rule_name = "quorate.first_column_filter.1";

// As `output = read_key(...)`, whose copy of a Value just written in parts would stall the
// processor.
inline void assign_key(Value& output, std::string_view& input, KeyOrder order = {}) {
  output = Value();
  new (&output) Value(read_key(input, order));
}

// Assigns the complete key of `row`.
void encode_row_key(std::string& key, const Relation& table, std::span<const Value> row);

[[nodiscard]] std::vector<ColumnIndex> list_all_columns(const Relation& table);

// Immutable and thread-safe.
class RowEncoder {
 public:
  explicit RowEncoder(const Relation& table);

  // Assigns the stored value of `row`, which must then pass separate_values().
  void encode_value(std::string& value, std::span<const Value> row) const;
  // False if separate_values() would have no effect.
  [[nodiscard]] bool may_separate_values(std::string_view value) const {
    return value.size() >= min_separated_size_;
  }
  // Replaces the fields of `value` that belong under their own keys by references, and passes each
  // such key and encoding to `put_value`. There are none below cluster version 6.
  void separate_values(
      std::string_view row_key, std::string& value, const Transaction& transaction,
      absl::FunctionRef<void(std::string_view key, std::string_view encoding)> put_value) const;
  // False if the stored row that has been decoded to `row` certainly has no reference.
  [[nodiscard]] bool may_have_references(std::span<const Value> row) const;
  // The columns of the stored value, in order.
  [[nodiscard]] const std::vector<std::optional<ColumnIndex>>& get_value_columns() const {
    return value_columns_;
  }

 private:
  // All columns but those that the key restores. Nullopt stands for a dropped one.
  std::vector<std::optional<ColumnIndex>> value_columns_;
  // Per field, the least encoded size of a new external value. Then the least of them.
  std::vector<std::size_t> separated_sizes_;
  std::size_t min_separated_size_ = SIZE_MAX;
  bool has_irregular_values_ = false;
};

// Immutable and thread-safe. `table` must outlive it. Throws DecodeError on malformed input.
class RowDecoder {
 public:
  // An external value of one of `unread_columns` is decoded as a reference.
  RowDecoder(const Relation& table, std::span<const ColumnIndex> needed_columns,
             std::span<const ColumnIndex> unread_columns = {});

  // `clustered_key` has no storage prefix.
  void decode_key(std::string_view clustered_key, std::span<Value> row) const;
  // Returns the size of the external values that it has read.
  std::size_t decode_value(std::string_view row_key, std::string_view value, std::span<Value> row,
                           const ValueSource& source) const {
    return read_stored_fields(value, value_fields_, row)
               ? read_external_values(row_key, row, source)
               : 0;
  }
  // Both of the above, for an entry of the clustered index.
  std::size_t decode_row(std::string_view row_key, std::string_view value, std::span<Value> row,
                         const ValueSource& source) const;
  // The same for the current row of `cursor`.
  std::size_t decode_row(const Cursor& cursor, std::span<Value> row) const;
  // The same for the row at `row_key`. Returns false if there is none.
  [[nodiscard]] bool read_row(Transaction& transaction, std::string_view row_key, ReadMode mode,
                              std::span<Value> row) const;
  // Replaces the references in `row`, as decode_value() does.
  std::size_t read_external_values(std::string_view row_key, std::span<Value> row,
                                   const ValueSource& source) const;

  // False if decode_key() assigns nothing.
  [[nodiscard]] bool needs_key() const {
    return !key_destinations_.empty() || !dropped_columns_.empty();
  }
  [[nodiscard]] const Relation& get_table() const { return *table_; }
  [[nodiscard]] FieldSet get_needed_fields() const;
  // The needed columns that decode_key() does not assign, ascending.
  [[nodiscard]] std::vector<ColumnIndex> list_value_columns() const;

 private:
  const Relation* table_;
  // Per leading clustered key, up to the last needed one.
  std::vector<std::optional<ColumnIndex>> key_destinations_;
  std::vector<StoredField> value_fields_;
  // Ascending.
  std::vector<ColumnIndex> unread_columns_;
  std::vector<ColumnIndex> dropped_columns_;
};

// A buffer for one stored value that reuses this thread's allocation. It owns the allocation while
// it lives, because a read may suspend the fiber and fill the buffer from another thread.
struct ValueBuffer {
  ValueBuffer();
  ValueBuffer(const ValueBuffer&) = delete;
  ValueBuffer& operator=(const ValueBuffer&) = delete;
  ~ValueBuffer();

  std::string bytes;
};

}  // namespace quorate::sql
