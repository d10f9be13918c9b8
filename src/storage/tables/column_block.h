#pragma once

// The compressed block, which holds rows of one table or index. A key is split into the table's
// prefix, leading integers and a tail, and a value into fields. The numbers form a matrix of
// bit-packed columns. See docs/formats/table-files.md and journal/compression.md.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/snapshot.h"
#include "storage/tables/block_text.h"
#include "storage/tables/integer_columns.h"

namespace quorate::tables {

// Of a key and its value. A reader holds two copies of such a row, and a scan has a reader per run.
inline constexpr std::size_t max_compressed_row_size = std::size_t{256} << 10U;

struct ColumnBlockTrailer {
  // The columns of the matrix. A tail shares its first bytes with the previous one of its group.
  static constexpr std::size_t key_integer_count_column = first_stored_column;
  static constexpr std::size_t shared_tail_size_column = first_stored_column + 1;
  static constexpr std::size_t own_tail_size_column = first_stored_column + 2;
  static constexpr std::size_t row_kind_column = first_stored_column + 3;
  static constexpr std::size_t first_key_column = first_stored_column + 4;
  // Each field has a column of kinds, and then one of numbers.
  [[nodiscard]] std::size_t get_first_field_column() const {
    return first_key_column + key_integer_count;
  }
  // The deadlines follow it.
  [[nodiscard]] std::size_t get_sequence_number_column() const {
    return get_first_field_column() + 2 * std::size_t{field_count};
  }
  [[nodiscard]] std::size_t get_column_count() const { return get_sequence_number_column() + 2; }

  std::uint16_t row_count = 0;
  // No row has more.
  std::uint8_t key_integer_count = 0;
  std::uint8_t field_count = 0;
  // Zero, where a row block has its row count.
  std::uint32_t marker = 0;
};

[[nodiscard]] bool is_column_block(std::string_view contents);

// Builds consecutive blocks of one table or index. See BlockBuilder for the methods.
class ColumnBlockBuilder {
 public:
  explicit ColumnBlockBuilder(std::string_view table_prefix);

  [[nodiscard]] std::string_view get_table_prefix() const { return table_prefix_; }
  // The first row must start with the prefix, and have at most max_compressed_row_size bytes.
  void begin_block(std::uint64_t file_offset);
  bool try_add_row(const StoredRow& row, std::size_t shared_size);
  std::string_view finish_block();
  [[nodiscard]] std::size_t get_size() const { return uncompressed_size_; }

 private:
  [[nodiscard]] std::size_t estimate_row_size(const StoredRow& row, std::size_t shared_size) const;
  bool try_split_key(std::string_view& key);
  bool try_split_value(std::string_view value);

  const std::string table_prefix_;
  // Its counts of integers and fields only grow, at the start of a block.
  ColumnBlockTrailer trailer_;
  std::uint64_t file_offset_ = 0;
  std::uint64_t end_offset_ = 0;
  std::size_t uncompressed_size_ = 0;
  // The matrix row. A number that a row lacks repeats the previous one, and so widens no column.
  std::vector<std::uint64_t> numbers_;
  IntegerColumnsBuilder matrix_;
  TextBuilder text_;
  std::string tails_;
  std::string last_tail_;
  // Per group.
  std::vector<std::uint16_t> tail_offsets_;
  std::vector<std::uint16_t> text_offsets_;
  std::string contents_;
};

// See RowBlockDecoder for the methods.
class ColumnBlockDecoder {
 public:
  std::size_t open_block(std::string_view contents);
  void select_fields(FieldSet fields);
  void seek_group(std::size_t group_index);
  void move_to_next() {
    matrix_.read_row(next_index_++, numbers_.data());
    if (has_bytes_) {
      locate_bytes();
    }
  }

  [[nodiscard]] std::string_view get_key();
  [[nodiscard]] RowVersion get_version() const;
  [[nodiscard]] std::size_t get_max_output_size() const {
    return max_fixed_size_ + tail_.size() + text_size_;
  }
  char* decode_row(StoredRow& row, char* output);

 private:
  // The kind and the number of each field of the current row.
  [[nodiscard]] std::span<const std::uint64_t> get_fields() const;
  void locate_bytes();
  char* write_key(char* output) const;
  template <bool has_selection>
  char* write_value(char* output);

  ColumnBlockTrailer trailer_;
  std::string_view table_prefix_;
  IntegerColumnsReader matrix_;
  TextReader text_;
  std::string_view tails_;
  // Empty if all are zero.
  std::string_view tail_offsets_;
  std::string_view text_offsets_;
  // Whether any row has a tail or a field with text.
  bool has_bytes_ = false;
  std::size_t max_fixed_size_ = 0;
  FieldSet selected_fields_;

  std::size_t next_index_ = 0;
  std::string_view unread_tails_;
  // Of the current row.
  absl::InlinedVector<std::uint64_t, 32> numbers_;
  std::string tail_;
  std::size_t text_offset_ = 0;
  std::size_t text_size_ = 0;
  absl::InlinedVector<char, 64> key_buffer_;
};

}  // namespace quorate::tables
