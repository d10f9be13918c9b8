#pragma once

// The keys and values of rows and index entries. See docs/formats/rows.md.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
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

  // Assigns the stored value of `row`.
  void encode_value(std::string& value, std::span<const Value> row) const;
  // The columns of the stored value, in order.
  [[nodiscard]] const std::vector<std::optional<ColumnIndex>>& get_value_columns() const {
    return value_columns_;
  }

 private:
  // All columns but those that the key restores. Nullopt stands for a dropped one.
  std::vector<std::optional<ColumnIndex>> value_columns_;
};

// Immutable and thread-safe. `table` must outlive it. Throws DecodeError on malformed input.
class RowDecoder {
 public:
  RowDecoder(const Relation& table, std::span<const ColumnIndex> needed_columns);

  // `clustered_key` has no storage prefix.
  void decode_key(std::string_view clustered_key, std::span<Value> row) const;
  void decode_value(std::string_view value, std::span<Value> row) const {
    read_stored_fields(value, value_fields_, row);
  }
  // Both of the above, for an entry of the clustered index.
  void decode_row(std::string_view row_key, std::string_view value, std::span<Value> row) const;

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
