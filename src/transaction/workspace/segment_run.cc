#include "transaction/workspace/segment_run.h"

#include <algorithm>
#include <utility>

#include "transaction/snapshot_reads.h"

namespace quorate {

SegmentRun::SegmentRun(std::vector<RowSegment> segments, const BufferedWrite& shared_write)
    : segments_(std::move(segments)),
      shared_write_(shared_write),
      first_key_(segments_.front().get_key(0)) {
  for (const RowSegment& segment : segments_) {
    first_indexes_.push_back(first_indexes_.back() + segment.get_count());
    group_segment_indexes_.resize((first_indexes_.back() - 1) / group_entry_count + 1,
                                  last_keys_.size());
    last_keys_.emplace_back(segment.get_last_key());
  }
}

// As in ~WriteArena().
SegmentRun::~SegmentRun() {
  post_to_reader_thread([segments = std::move(segments_)]() mutable { segments.clear(); });
}

std::size_t SegmentRun::find_segment_index(std::size_t entry_index) const {
  std::size_t segment_index = group_segment_indexes_[entry_index / group_entry_count];
  while (first_indexes_[segment_index + 1] <= entry_index) {
    ++segment_index;
  }
  return segment_index;
}

std::optional<RowSegment> SegmentRun::get_slice(std::size_t index, std::string_view end_key,
                                                std::size_t max_size) const {
  const std::size_t segment_index = find_segment_index(index);
  const RowSegment& segment = segments_[segment_index];
  RowSegment slice = segment.get_slice(index - first_indexes_[segment_index], segment.get_count());
  slice = slice.get_slice(0, slice.count_puts_within(max_size));
  if (slice.get_count() > 0 && !is_key_less(slice.get_last_key(), end_key)) {
    slice = slice.get_slice(0, slice.find_lower_bound(end_key));
  }
  return slice.get_count() > 0 ? std::optional(std::move(slice)) : std::nullopt;
}

WriteIndexEntry SegmentRun::get_entry(std::size_t index) const {
  const std::size_t segment_index = find_segment_index(index);
  const RowSegment& segment = segments_[segment_index];
  index -= first_indexes_[segment_index];
  // Entries are usually read in ascending order, and the processor does not prefetch across pages.
  constexpr std::size_t prefetch_distance = 8;
  segment.prefetch_put(std::min(index + prefetch_distance, segment.get_count() - 1));
  return {segment.get_key(index), &shared_write_, segment.get_encoded_put(index),
          /*is_from_run=*/true};
}

std::size_t SegmentRun::find_lower_bound(std::string_view key) const {
  if (!is_key_less(first_key_, key)) {
    return 0;
  }
  const std::size_t index =
      std::ranges::lower_bound(last_keys_, key, is_key_less) - last_keys_.begin();
  return first_indexes_[index] +
         (index < segments_.size() ? segments_[index].find_lower_bound(key) : 0);
}

std::optional<WriteIndexEntry> SegmentRun::find_entry(std::string_view key,
                                                      KeyHash /*hash*/) const {
  if (is_key_less(key, first_key_) || is_key_less(last_keys_.back(), key)) {
    return std::nullopt;
  }
  const WriteIndexEntry entry = get_entry(find_lower_bound(key));
  return entry.key == key ? std::optional(entry) : std::nullopt;
}

}  // namespace quorate
