#pragma once

#include <memory>
#include <optional>

#include "storage/tables/block.h"
#include "storage/tables/layout.h"

namespace quorate::tables {

struct ReadPolicy {
  // A cursor starts with single blocks through the cache, and reads further ahead as it goes on.
  // This skips that phase.
  bool is_bulk_read = false;
  std::uint64_t max_read_size = std::uint64_t{256} << 10U;
  // See RowIterator::expect_bulk_read().
  FieldSet fields = all_fields;
};

// Reads the rows and removals of one run within a key range. Throws TableError.
class RunCursor {
 public:
  // `extents` is not empty, and each overlaps `range`. Both must outlive the cursor, which must not
  // be moved after its first use.
  RunCursor(Run extents, KeyRange range, ScanDirection direction, ReadPolicy policy);

  // Call once, first. Pass the result, if any, to read_chunks() before advance(). This lets the
  // cursors of several runs wait for the disk together.
  std::optional<ChunkRead> prepare_first_read();
  // Moves to the next row, or returns false at the end.
  bool advance() {
    if (is_in_block_ && (is_forward_ ? reader_.move_to_next() : reader_.move_to_previous()) &&
        is_row_within_bounds()) [[likely]] {
      return true;
    }
    return advance_to_next_block();
  }
  // Valid until advance().
  [[nodiscard]] const StoredRow& get_row() const { return reader_.get_row(); }
  [[nodiscard]] bool is_block_cached() const { return cached_chunk_ != nullptr; }
  // The current row, and later ones that are decoded and within the range.
  [[nodiscard]] std::span<const StoredRow> get_decoded_rows(std::size_t max_row_count) const;
  // Precondition: row_count is below the size of that result.
  void skip_decoded_rows(std::size_t row_count) { reader_.skip_decoded_rows(row_count); }
  // Frees the current block if it has a wide row. Only the key and version of the row stay valid,
  // and restore_block() must precede any other use.
  void release_wide_block() {
    const Chunk* chunk = cached_chunk_ != nullptr ? cached_chunk_.get() : read_chunk_.get();
    if (chunk != nullptr && chunk->get_memory_size() > max_retained_chunk_size) [[unlikely]] {
      cached_chunk_ = nullptr;
      read_chunk_ = nullptr;
      is_released_ = true;
    }
  }
  void restore_block() {
    if (is_released_) [[unlikely]] {
      read_released_block();
    }
  }

  // Exceeds ReadPolicy::max_read_size.
  static constexpr std::size_t max_retained_chunk_size = std::size_t{1} << 20U;

 private:
  void read_released_block();
  [[nodiscard]] bool is_row_within_bounds() const {
    return block_index_ != last_block_index_ ||
           (is_forward_ ? is_key_less(get_row().key, bounds_.end)
                        : !is_key_less(get_row().key, bounds_.begin));
  }
  bool advance_to_next_block();
  void open_next_extent();
  std::optional<ChunkRead> prepare_block();
  void open_block();
  bool enter_block();

  Run remaining_extents_;
  KeyRange range_;
  bool is_forward_;
  std::uint64_t max_read_size_;
  FieldSet fields_;
  // Counts from a high value for a bulk read.
  std::size_t visited_block_count_;

  // The current extent. Its blocks are first and last in the direction of the scan.
  const TableFile* file_ = nullptr;
  std::shared_ptr<const BlockIndex> index_;
  KeyRange bounds_;
  std::size_t first_block_index_ = 0;
  std::size_t last_block_index_ = 0;
  std::size_t block_index_ = 0;

  // The current block is in the first of these that is not null.
  std::shared_ptr<const Chunk> cached_chunk_;
  std::shared_ptr<Chunk> read_chunk_;
  bool is_in_block_ = false;
  bool is_released_ = false;
  BlockReader reader_;
};

}  // namespace quorate::tables
