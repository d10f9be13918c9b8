#include "storage/tables/run_cursor.h"

#include <algorithm>

namespace quorate::tables {
namespace {

// A longer scan leaves the block cache to others.
constexpr std::size_t max_cached_block_count = 128;
constexpr std::size_t short_range_block_count = 16;

// Returns a chunk with only the pages of `block`.
std::shared_ptr<const Chunk> extract_block(std::shared_ptr<const Chunk> chunk, Section block) {
  if (chunk->get_memory_size() == round_up_to_page(block.end) - round_down_to_page(block.begin)) {
    return chunk;
  }
  auto copy = std::make_shared<Chunk>(block);
  chunk->get_bytes(block).copy(&copy->buffer.get_bytes()[block.begin - copy->offset],
                               block.get_size());
  return copy;
}

}  // namespace

RunCursor::RunCursor(Run extents, KeyRange range, ScanDirection direction, ReadPolicy policy)
    : remaining_extents_(extents),
      range_(range),
      is_forward_(direction == ScanDirection::forward),
      max_read_size_(policy.max_read_size),
      fields_(policy.fields),
      visited_block_count_(policy.is_bulk_read ? max_cached_block_count : 0) {}

std::optional<ChunkRead> RunCursor::prepare_first_read() {
  open_next_extent();
  return prepare_block();
}

void RunCursor::open_next_extent() {
  const Extent& extent = is_forward_ ? remaining_extents_.front() : remaining_extents_.back();
  remaining_extents_ =
      remaining_extents_.subspan(is_forward_ ? 1 : 0, remaining_extents_.size() - 1);
  file_ = extent.file.get();
  read_chunk_ = nullptr;
  index_ = file_->load_index();
  bounds_ = extent.intersect_range(range_);
  first_block_index_ = index_->find_block(is_forward_ ? bounds_.begin : bounds_.end);
  last_block_index_ = index_->find_block(is_forward_ ? bounds_.end : bounds_.begin);
  block_index_ = first_block_index_;
}

std::optional<ChunkRead> RunCursor::prepare_block() {
  Section section = index_->locate_block(block_index_);
  const bool is_read = read_chunk_ != nullptr && read_chunk_->contains(section);
  cached_chunk_ = !is_read && visited_block_count_ < max_cached_block_count
                      ? file_->find_cached_block(section)
                      : nullptr;
  if (is_read || cached_chunk_ != nullptr) {
    if (!is_read && read_chunk_ != nullptr &&
        read_chunk_->get_memory_size() > max_retained_chunk_size) {
      read_chunk_ = nullptr;
    }
    return std::nullopt;
  }
  // Another request to the disk costs more than the rest of a short range.
  const std::size_t remaining_count =
      is_forward_ ? last_block_index_ - block_index_ : block_index_ - last_block_index_;
  const bool reads_whole_range =
      remaining_count < short_range_block_count && file_->uses_direct_io();
  const std::size_t block_count =
      visited_block_count_ + (reads_whole_range ? short_range_block_count : 1);
  const std::uint64_t max_size = std::min(2 * block_count * page_size, max_read_size_);
  for (std::size_t index = block_index_; index != last_block_index_;) {
    const Section next = index_->locate_block(is_forward_ ? ++index : --index);
    const Section extended{std::min(section.begin, next.begin), std::max(section.end, next.end)};
    if (extended.get_size() > max_size) {
      break;
    }
    section = extended;
  }
  read_chunk_ = nullptr;  // Lets the allocator reuse its pages.
  read_chunk_ = std::make_shared<Chunk>(section);
  return ChunkRead{file_, read_chunk_.get()};
}

void RunCursor::open_block() {
  const Section block = index_->locate_block(block_index_);
  if (cached_chunk_ != nullptr) {
    reader_.open_block(cached_chunk_->get_bytes({block.begin, block.end - checksum_size}));
  } else {
    reader_.open_block(file_->verify_section(*read_chunk_, block));
    if (visited_block_count_ < max_cached_block_count) {
      file_->cache_block(block, extract_block(read_chunk_, block));
    }
  }
  if (fields_.bits != all_fields.bits) {
    reader_.select_fields(fields_);
  }
}

// Returns false if the block has no row within the bounds.
bool RunCursor::enter_block() {
  open_block();
  ++visited_block_count_;
  is_in_block_ = true;
  if (block_index_ != first_block_index_) {
    is_forward_ ? reader_.seek_first() : reader_.seek_last();
  } else if (is_forward_ ? !reader_.seek_first_at_or_after(bounds_.begin)
                         : !reader_.seek_last_before(bounds_.end)) {
    return false;
  }
  return is_row_within_bounds();
}

std::span<const StoredRow> RunCursor::get_decoded_rows(std::size_t max_row_count) const {
  std::span<const StoredRow> rows = reader_.get_decoded_rows();
  rows = take_rows(rows, max_row_count);
  if (block_index_ != last_block_index_) {
    return rows;
  }
  return rows.first(
      1 + (is_forward_
               ? count_rows_before(rows.subspan(1), bounds_.end, ScanDirection::forward)
               : count_rows_before(rows.subspan(1), bounds_.begin, ScanDirection::reverse)));
}

void RunCursor::read_released_block() {
  const std::string key(get_row().key);
  if (const std::optional<ChunkRead> read = prepare_block()) {
    read_chunks({&*read, 1});
  }
  open_block();
  reader_.seek_first_at_or_after(key);
  is_released_ = false;
}

bool RunCursor::advance_to_next_block() {
  do {
    // prepare_first_read() has chosen the first block.
    if (!is_in_block_) {
      continue;
    }
    if (block_index_ != last_block_index_) {
      is_forward_ ? ++block_index_ : --block_index_;
    } else if (!remaining_extents_.empty()) {
      open_next_extent();
    } else {
      return false;
    }
    if (const std::optional<ChunkRead> read = prepare_block()) {
      read_chunks({&*read, 1});
    }
  } while (!enter_block());
  return true;
}

}  // namespace quorate::tables
