#pragma once

// Where the log's entries are in its segment files.

#include <deque>
#include <span>
#include <vector>

#include "common/batch.h"

namespace quorate::log_format {

// A range of a segment with consecutive batches. Those after the next extent's base_position are
// truncated. A segment has one extent, and one more for each truncation within it.
struct Extent {
  std::uint64_t segment_id = 0;
  // The position just before the first batch.
  LogPosition base_position;
  std::uint64_t start_offset = 0;
  std::uint64_t end_offset = 0;

  void serialize(auto& archive) { archive(segment_id, base_position, start_offset, end_offset); }
};

// What the log's user must know about a prefix of the log without reading it.
struct LogSummary {
  LogPosition last_position;
  std::vector<LogPosition> epoch_starts;

  [[nodiscard]] bool is_continued_by(const Batch& batch) const;
  void serialize(auto& archive) {
    std::string_view unused_field;
    archive(last_position, epoch_starts, unused_field);
  }
};

// Offsets of some batches of an extent, so that a read scans a bounded distance.
class SparseIndex {
 public:
  struct Entry {
    SequenceNumber sequence_number;
    std::uint64_t offset = 0;
  };
  static constexpr std::uint64_t stride = std::uint64_t{128} << 10U;

  explicit SparseIndex(const Extent& extent)
      : entries_{{extent.base_position.sequence_number + 1, extent.start_offset}} {}

  // Ignores an entry that is less than `stride` past the last one.
  void add_entry(Entry entry);
  // The last entry at or before sequence_number, which must be after the extent's base.
  [[nodiscard]] Entry find_preceding_entry(SequenceNumber sequence_number) const;

 private:
  std::vector<Entry> entries_;
};

// The part of an extent that a read may scan.
struct ReadRange {
  std::uint64_t segment_id = 0;
  SparseIndex::Entry first_batch;
  std::uint64_t end_offset = 0;
  SequenceNumber last_sequence_number;
};

// The extents of a log, oldest first. There is at least one.
class ExtentList {
 public:
  // `summary` describes the log through the end of `extent`.
  explicit ExtentList(const Extent& extent = {}, LogSummary summary = {})
      : extents_{{extent, SparseIndex(extent)}}, summary_(std::move(summary)) {}

  // Also drops the epochs before the resulting base from the summary.
  void prepend_extents(std::span<const Extent> extents);
  // `offset` is just past the previous record of the last extent.
  void add_batch(const Batch& batch, std::uint64_t offset);
  void set_end_offset(std::uint64_t offset) { extents_.back().extent.end_offset = offset; }
  // Removes the entries after last_kept, and continues in a new extent.
  void start_extent(SequenceNumber last_kept, std::uint64_t segment_id, std::uint64_t offset);
  // True if a later segment exists, and the oldest holds no entry from first_required on.
  [[nodiscard]] bool is_oldest_segment_evictable(SequenceNumber first_required) const;
  // Returns its last extent. Precondition: a later segment exists.
  Extent remove_oldest_segment();

  // Preconditions of both: the entry is after the base.
  [[nodiscard]] ReadRange find_read_range(SequenceNumber sequence_number) const;
  void add_index_entry(SparseIndex::Entry entry);

  [[nodiscard]] const Extent& get_first_extent() const { return extents_.front().extent; }
  [[nodiscard]] const Extent& get_last_extent() const { return extents_.back().extent; }
  [[nodiscard]] LogPosition get_base_position() const { return get_first_extent().base_position; }
  [[nodiscard]] SequenceNumber get_last_sequence_number() const {
    return summary_.last_position.sequence_number;
  }
  // The last entry that is not in the last segment.
  [[nodiscard]] SequenceNumber get_last_segment_base() const;
  [[nodiscard]] const LogSummary& get_summary() const { return summary_; }
  // Precondition: last_kept is the base or an entry.
  [[nodiscard]] LogSummary summarize_prefix(SequenceNumber last_kept) const;
  // Those that hold an entry through last_kept, or by default all.
  [[nodiscard]] std::vector<Extent> list_extents(SequenceNumber last_kept = {
                                                     ~std::uint64_t{0}}) const;
  [[nodiscard]] std::uint64_t sum_segment_sizes() const;
  // Of the segments before the one that holds the entry first_required, or before the last one.
  [[nodiscard]] std::uint64_t sum_evictable_sizes(SequenceNumber first_required) const;

 private:
  struct IndexedExtent {
    Extent extent;
    SparseIndex index;
    // The difference between two extents is the size of the segments from the first to the second.
    std::uint64_t cumulative_size = 0;
  };

  // The number of extents whose base is before the entry.
  [[nodiscard]] std::size_t count_extents_before(SequenceNumber sequence_number) const;
  // The first extent of that segment or a later one, which must exist.
  [[nodiscard]] const Extent& find_segment_start(std::uint64_t segment_id) const;
  void trim_epoch_starts();

  std::deque<IndexedExtent> extents_;
  LogSummary summary_;
};

}  // namespace quorate::log_format
