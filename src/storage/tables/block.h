#pragma once

// Writes and reads blocks of either encoding: row_block.h and column_block.h.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "storage/storage_options.h"
#include "storage/tables/block_common.h"
#include "storage/tables/column_block.h"
#include "storage/tables/row_block.h"

namespace quorate::tables {

// Builds the consecutive blocks of one file, and chooses the encoding of each.
class BlockBuilder {
 public:
  // `prefix_rule` must outlive the builder.
  BlockBuilder(const KeyPrefixRule& prefix_rule, bool allows_compression)
      : prefix_rule_(prefix_rule), allows_compression_(allows_compression) {}

  // Starts a block at `file_offset` with `row`. shared_size is relative to the previous row's key.
  // With omits_value, the block must be finished next, and the caller inserts the value after the
  // first get_size() bytes of the contents.
  void begin_block(std::uint64_t file_offset, const StoredRow& row, std::size_t shared_size,
                   bool omits_value = false);
  // Returns false if the block is full, and must be finished.
  bool try_add_row(const StoredRow& row, std::size_t shared_size) {
    return is_compressed_ ? columns_->try_add_row(row, shared_size)
                          : rows_.try_add_row(row, shared_size, /*omits_value=*/false);
  }
  // Returns the section's contents, valid until begin_block().
  std::string_view finish_block();
  // Of the block's rows, without compression.
  [[nodiscard]] std::size_t get_size() const {
    return is_compressed_ ? columns_->get_size() : rows_.get_size();
  }
  [[nodiscard]] bool is_compressed() const { return is_compressed_; }

 private:
  bool prepare_compression(const StoredRow& row, std::size_t shared_size);

  const KeyPrefixRule& prefix_rule_;
  const bool allows_compression_;
  RowBlockBuilder rows_;
  std::optional<ColumnBlockBuilder> columns_;
  bool is_compressed_ = false;
  CompressionBackoff backoff_;
};

// A position in one block. It decodes more rows at a time the further it moves. Throws DecodeError
// for a malformed block. Must not be moved after open_block().
class BlockReader {
 public:
  // `contents` must stay valid. Seek before reading a row.
  void open_block(std::string_view contents);
  // Before the block's first seek. See RowIterator::expect_bulk_read().
  void select_fields(FieldSet fields);

  // Nullopt if the block has neither the row nor its removal. Assigns to `*value` unless it is
  // null. Leaves no position.
  std::optional<RowVersion> find_row(std::string_view key, std::string* value);

  // Each of these returns false if there is no such row. Between seeks, move in one direction.
  bool seek_first_at_or_after(std::string_view key);
  bool seek_last_before(std::string_view key);
  bool move_to_next() { return try_move_within_batch() || decode_next_batch(); }
  bool move_to_previous() { return try_move_within_batch() || decode_previous_batch(); }
  // Only move_to_next() may follow the first, and only move_to_previous() the second.
  void seek_first();
  void seek_last();

  // Valid until the position changes.
  [[nodiscard]] const StoredRow& get_row() const { return decoded_rows_.front(); }
  // The current row, and those after it in the direction of the moves that are already decoded.
  // Valid until a seek, or a move beyond the last of them.
  [[nodiscard]] std::span<const StoredRow> get_decoded_rows() const { return decoded_rows_; }
  // Precondition: row_count < get_decoded_rows().size().
  void skip_decoded_rows(std::size_t row_count) {
    decoded_rows_ = decoded_rows_.subspan(row_count);
  }

 private:
  bool try_move_within_batch() {
    if (decoded_rows_.size() < 2) [[unlikely]] {
      return false;
    }
    skip_decoded_rows(1);
    return true;
  }
  bool decode_next_batch();
  bool decode_previous_batch();
  std::size_t grow_batch_size();
  void decode_rows(std::size_t begin_index, std::size_t end_index);
  // Returns the index of the first row at or after `key`, or the row count.
  std::size_t search_rows(auto& decoder, std::string_view key);
  void seek_row(auto& decoder, std::size_t index);

  std::variant<RowBlockDecoder, ColumnBlockDecoder> decoder_;
  std::size_t row_count_ = 0;
  // One more than the index of the decoder's row, or zero if it has none.
  std::size_t decoder_end_index_ = 0;
  // The rows of batch_.
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  std::size_t batch_size_ = 2;
  absl::InlinedVector<StoredRow, 4> batch_;
  std::span<const StoredRow> decoded_rows_;
  std::unique_ptr<char[]> buffer_;
  std::size_t buffer_size_ = 0;
};

}  // namespace quorate::tables
