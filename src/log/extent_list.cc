#include "log/extent_list.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate::log_format {
namespace {

std::uint64_t measure_ended_segment(const Extent& extent, const Extent& next_extent) {
  return extent.segment_id != next_extent.segment_id ? extent.end_offset : 0;
}

}  // namespace

bool LogSummary::is_continued_by(const Batch& batch) const {
  const BatchHeader& header = batch.get_header();
  return header.first_sequence_number == last_position.sequence_number + 1 &&
         header.epoch >= last_position.epoch;
}

void SparseIndex::add_entry(Entry entry) {
  if (entry.offset >= entries_.back().offset + stride) {
    entries_.push_back(entry);
  }
}

SparseIndex::Entry SparseIndex::find_preceding_entry(SequenceNumber sequence_number) const {
  return *std::prev(
      std::ranges::upper_bound(entries_, sequence_number, {}, &Entry::sequence_number));
}

void ExtentList::prepend_extents(std::span<const Extent> extents) {
  for (std::size_t index = extents.size(); index-- > 0;) {
    const IndexedExtent& next = extents_.front();
    extents_.push_front(
        {extents[index], SparseIndex(extents[index]),
         next.cumulative_size - measure_ended_segment(extents[index], next.extent)});
  }
  trim_epoch_starts();
}

void ExtentList::add_batch(const Batch& batch, std::uint64_t offset) {
  const BatchHeader& header = batch.get_header();
  QUORATE_ASSERT(summary_.is_continued_by(batch), "last_position={} batch=({}, {})",
                 summary_.last_position, header.epoch, header.first_sequence_number);
  extents_.back().index.add_entry({header.first_sequence_number, offset});
  if (summary_.epoch_starts.empty() || summary_.epoch_starts.back().epoch != header.epoch) {
    summary_.epoch_starts.push_back({header.epoch, header.first_sequence_number});
  }
  summary_.last_position = batch.get_last_position();
}

void ExtentList::start_extent(SequenceNumber last_kept, std::uint64_t segment_id,
                              std::uint64_t offset) {
  summary_ = summarize_prefix(last_kept);
  extents_.erase(extents_.begin() + static_cast<std::ptrdiff_t>(count_extents_before(last_kept)),
                 extents_.end());
  const Extent extent{segment_id, summary_.last_position, offset, offset};
  const std::uint64_t cumulative_size =
      extents_.empty()
          ? 0
          : extents_.back().cumulative_size + measure_ended_segment(get_last_extent(), extent);
  extents_.push_back({extent, SparseIndex(extent), cumulative_size});
}

bool ExtentList::is_oldest_segment_evictable(SequenceNumber first_required) const {
  const std::uint64_t segment_id = get_first_extent().segment_id;
  return segment_id < get_last_extent().segment_id &&
         find_segment_start(segment_id + 1).base_position.sequence_number < first_required;
}

Extent ExtentList::remove_oldest_segment() {
  Extent extent = get_first_extent();
  for (; get_first_extent().segment_id == extent.segment_id; extents_.pop_front()) {
    extent = get_first_extent();
  }
  trim_epoch_starts();
  return extent;
}

ReadRange ExtentList::find_read_range(SequenceNumber sequence_number) const {
  const std::size_t next_index = count_extents_before(sequence_number);
  const auto& [extent, index, cumulative_size] = extents_[next_index - 1];
  return {extent.segment_id, index.find_preceding_entry(sequence_number), extent.end_offset,
          next_index < extents_.size() ? extents_[next_index].extent.base_position.sequence_number
                                       : get_last_sequence_number()};
}

void ExtentList::add_index_entry(SparseIndex::Entry entry) {
  extents_[count_extents_before(entry.sequence_number) - 1].index.add_entry(entry);
}

SequenceNumber ExtentList::get_last_segment_base() const {
  return find_segment_start(get_last_extent().segment_id).base_position.sequence_number;
}

LogSummary ExtentList::summarize_prefix(SequenceNumber last_kept) const {
  LogSummary summary{get_base_position(), summary_.epoch_starts};
  QUORATE_ASSERT(
      summary.last_position.sequence_number <= last_kept && last_kept <= get_last_sequence_number(),
      "last_kept={} base_position={} last_position={}", last_kept, summary.last_position,
      summary_.last_position);
  std::erase_if(summary.epoch_starts,
                [&](LogPosition start) { return start.sequence_number > last_kept; });
  if (!summary.epoch_starts.empty()) {
    summary.last_position = {summary.epoch_starts.back().epoch, last_kept};
  }
  return summary;
}

std::vector<Extent> ExtentList::list_extents(SequenceNumber last_kept) const {
  std::vector<Extent> extents(count_extents_before(last_kept));
  for (std::size_t index = 0; index < extents.size(); ++index) {
    extents[index] = extents_[index].extent;
  }
  return extents;
}

std::uint64_t ExtentList::sum_segment_sizes() const {
  return extents_.back().cumulative_size - extents_.front().cumulative_size +
         get_last_extent().end_offset;
}

std::uint64_t ExtentList::sum_evictable_sizes(SequenceNumber first_required) const {
  const std::size_t index = std::max<std::size_t>(count_extents_before(first_required), 1) - 1;
  return extents_[index].cumulative_size - extents_.front().cumulative_size;
}

std::size_t ExtentList::count_extents_before(SequenceNumber sequence_number) const {
  return std::ranges::lower_bound(
             extents_, sequence_number, {},
             [](const IndexedExtent& each) { return each.extent.base_position.sequence_number; }) -
         extents_.begin();
}

const Extent& ExtentList::find_segment_start(std::uint64_t segment_id) const {
  return std::ranges::lower_bound(extents_, segment_id, {},
                                  [](const IndexedExtent& each) { return each.extent.segment_id; })
      ->extent;
}

void ExtentList::trim_epoch_starts() {
  std::vector<LogPosition>& epoch_starts = summary_.epoch_starts;
  const SequenceNumber first_retained = get_base_position().sequence_number + 1;
  if (get_last_sequence_number() < first_retained) {
    epoch_starts.clear();
    return;
  }
  auto containing =
      std::ranges::upper_bound(epoch_starts, first_retained, {}, &LogPosition::sequence_number);
  if (containing != epoch_starts.begin()) {
    --containing;
    containing->sequence_number = first_retained;
    epoch_starts.erase(epoch_starts.begin(), containing);
  }
}

}  // namespace quorate::log_format
