#pragma once

// A block holds ascending rows, padding, the offset of each group of rows, and a BlockTrailer. A
// key omits the bytes that it shares with the previous key of its group.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/snapshot.h"

namespace quorate::tables {

struct [[gnu::packed]] BlockTrailer {
  // Rows store their difference from these two.
  std::uint64_t base_sequence_number = 0;
  std::uint64_t base_expiry = 0;
  std::uint32_t row_count = 0;
};

// Builds the consecutive blocks of one file. A block ends at a page boundary unless that needs much
// padding, so a point read of a narrow row takes one page and wide rows waste no space.
class BlockBuilder {
 public:
  // `file_offset` is where the block will start.
  void begin_block(std::uint64_t file_offset);
  // Returns false if the block is full. shared_size is relative to the previous row's key.
  // With omits_value, the block must be empty and be finished next, and the caller inserts the
  // value after the first get_size() bytes of the contents.
  bool try_add_row(const StoredRow& row, std::size_t shared_size, bool omits_value = false);
  // Returns the section's contents, valid until begin_block().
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
  BlockTrailer trailer_;
};

// A position in one block. Throws DecodeError for a malformed block.
class BlockReader {
 public:
  // `contents` must stay valid. Seek before reading a row.
  void open_block(std::string_view contents);

  // Each of these returns false if there is no such row. Between seeks, move in one direction.
  bool seek_first_at_or_after(std::string_view key);
  bool seek_last_before(std::string_view key);
  bool move_to_next();
  bool move_to_previous();
  void seek_first() { seek_row(0); }
  void seek_last() { seek_row(trailer_.row_count - 1); }

  // Valid until the position changes.
  [[nodiscard]] const StoredRow& get_row() const { return row_; }

 private:
  void seek_row(std::size_t index);
  [[nodiscard]] std::string_view get_group(std::size_t index) const;

  std::string_view rows_;
  const char* group_offsets_ = nullptr;
  BlockTrailer trailer_;
  // The rows from next_index_ on.
  std::string_view unread_rows_;
  std::size_t next_index_ = 0;
  absl::InlinedVector<char, 64> key_buffer_;
  StoredRow row_;
  // For moving backwards: the current group's rows before row_, and their concatenated keys.
  std::vector<StoredRow> earlier_rows_;
  std::string earlier_keys_;
};

}  // namespace quorate::tables
