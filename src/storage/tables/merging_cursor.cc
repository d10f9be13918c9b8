#include "storage/tables/merging_cursor.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace quorate::tables {

MergingCursor::MergingCursor(std::span<const Run> runs, KeyRange range, ScanDirection direction,
                             ReadPolicy policy)
    : is_forward_(direction == ScanDirection::forward) {
  cursors_.reserve(runs.size());
  absl::InlinedVector<ChunkRead, 16> reads;
  std::size_t started_count = 0;
  const auto start_cursors = [&] {
    read_chunks(reads);
    reads.clear();
    // The last cursor frees its wide block before another one can move on to such a block.
    const auto new_cursors =
        std::span(cursors_).subspan(std::exchange(started_count, cursors_.size()));
    for (RunCursor& cursor : std::views::reverse(new_cursors)) {
      if (cursor.advance()) {
        order_.insert(order_.begin(), &cursor);
        restore_order(0);
      }
      if (runs.size() > 1) {
        cursor.release_wide_block();
      }
    }
  };
  for (const Run run : runs) {
    if (const auto read =
            cursors_.emplace_back(run, range, direction, policy).prepare_first_read()) {
      reads.push_back(*read);
      if (read->chunk->get_memory_size() > RunCursor::max_retained_chunk_size) {
        start_cursors();
      }
    }
  }
  start_cursors();
}

bool MergingCursor::has_rows(std::size_t run_index) const {
  return std::ranges::find(order_, &cursors_[run_index]) != order_.end();
}

// A linear search mispredicts one branch where a heap mispredicts several, and takes one comparison
// while a large run supplies row after row.
void MergingCursor::restore_order(std::size_t position) {
  const std::span order(order_.data(), order_.size());
  RunCursor* cursor = order[position];
  is_first_key_unique_ = false;
  for (; position + 1 < order.size(); ++position) {
    RunCursor* other = order[position + 1];
    if (is_before(cursor, other)) {
      is_first_key_unique_ = position == 0;
      break;
    }
    if (cursor < other && !is_before(other, cursor)) {
      break;
    }
    order[position] = other;
  }
  order[position] = cursor;
}

void MergingCursor::advance_cursor(std::size_t position) {
  RunCursor& cursor = *order_[position];
  cursor.restore_block();
  if (cursor.advance()) {
    restore_order(position);
  } else {
    order_.erase(order_.begin() + position);
    is_first_key_unique_ = false;
  }
  if (order_.empty() || order_[0] != &cursor) {
    cursor.release_wide_block();
  }
}

const StoredRow* MergingCursor::read_next() {
  if (is_started_ && !order_.empty()) {
    while (!is_first_key_unique_ && order_.size() > 1 && !is_before(order_[0], order_[1])) {
      order_[0]->release_wide_block();
      advance_cursor(1);
    }
    advance_cursor(0);
  }
  is_started_ = true;
  if (order_.empty()) {
    return nullptr;
  }
  order_[0]->restore_block();
  return &order_[0]->get_row();
}

std::span<const StoredRow> MergingCursor::read_batch(std::size_t max_row_count) {
  if (read_next() == nullptr) {
    return {};
  }
  std::span<const StoredRow> rows = order_[0]->get_decoded_rows(max_row_count);
  if (order_.size() > 1) {
    const ScanDirection direction = is_forward_ ? ScanDirection::forward : ScanDirection::reverse;
    rows = rows.first(1 + count_rows_before(rows.subspan(1), order_[1]->get_row().key, direction));
  }
  order_[0]->skip_decoded_rows(rows.size() - 1);
  return rows;
}

}  // namespace quorate::tables
