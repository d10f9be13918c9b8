#pragma once

// The uncompressed block: ascending rows, padding, the offset of each group of rows, and a
// RowBlockTrailer. A key omits the bytes that it shares with the previous key of its group.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/snapshot.h"

namespace quorate::tables {

struct [[gnu::packed]] RowBlockTrailer {
  // Rows store their difference from these two.
  std::uint64_t base_sequence_number = 0;
  std::uint64_t base_expiry = 0;
  std::uint32_t row_count = 0;
};

// See BlockBuilder for the methods.
class RowBlockBuilder {
 public:
  void begin_block(std::uint64_t file_offset);
  bool try_add_row(const StoredRow& row, std::size_t shared_size, bool omits_value);
  std::string_view finish_block();
  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  [[nodiscard]] std::uint64_t get_end_offset(std::size_t rows_size, std::size_t row_count) const;
  char* reserve_bytes(std::size_t byte_count);

  std::uint64_t file_offset_ = 0;
  // Its first size_ bytes are rows.
  std::string buffer_;
  std::size_t size_ = 0;
  std::vector<std::uint32_t> group_offsets_;
  RowBlockTrailer trailer_;
};

// Visits the rows of a block in ascending order. Throws DecodeError for a malformed block.
class RowBlockDecoder {
 public:
  // `contents` must stay valid. Returns the row count.
  std::size_t open_block(std::string_view contents);
  // Moves to just before the group's first row.
  void seek_group(std::size_t group_index);
  // Precondition: there is a next row.
  void move_to_next();

  // Valid until the position changes.
  [[nodiscard]] std::string_view get_key() const { return row_.key; }
  [[nodiscard]] RowVersion get_version() const { return row_.version; }
  [[nodiscard]] std::size_t get_max_output_size() const { return row_.key.size(); }
  // `row` then refers to the block and to at most get_max_output_size() bytes of `output`. Returns
  // the end of those.
  char* decode_row(StoredRow& row, char* output) const;

 private:
  std::string_view rows_;
  const char* group_offsets_ = nullptr;
  RowBlockTrailer trailer_;
  std::string_view unread_rows_;
  absl::InlinedVector<char, 64> key_buffer_;
  StoredRow row_;
};

}  // namespace quorate::tables
