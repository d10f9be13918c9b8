#include "transaction/bulk_insert.h"

#include <algorithm>
#include <deque>

#include "runtime/background_tasks.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

constexpr std::size_t samples_per_partition = 32;
// A partition's sorted bytes, and what sorts them.
constexpr std::size_t lane_memory_per_partition_byte = 4;
constexpr std::size_t cancellation_check_interval = 256;

// Where at most two segments overlap, cutting at their ends leaves slices that need no merge.
void add_segment_ends(const std::vector<KeyInterval>& spans, std::vector<std::string>& bounds) {
  std::vector<std::pair<std::string_view, int>> ends;
  for (const KeyInterval& span : spans) {
    ends.emplace_back(span.begin, 1);
    ends.emplace_back(span.end, -1);
  }
  std::ranges::sort(ends);
  int depth = 0;
  for (const auto& [key, change] : ends) {
    if (std::max(depth, depth + change) <= 2) {
      bounds.emplace_back(key);
    }
    depth += change;
  }
}

// Returns ascending keys, between which `segments` hold at most about partition_size bytes.
std::vector<std::string> choose_partition_bounds(const std::vector<RowSegment>& segments,
                                                 const std::vector<KeyInterval>& spans,
                                                 std::size_t partition_size) {
  std::vector<std::string_view> samples;
  std::size_t offset = 0;
  for (const RowSegment& segment : segments) {
    const std::size_t size = segment.get_encoded_size();
    while (offset < size) {
      samples.push_back(segment.get_key(offset * segment.get_count() / size));
      // At a constant distance, segments of equal size could all be sampled at the same ranks.
      offset += 1 + KeyHash(std::to_string(samples.size()))
                        .get_index(2 * partition_size / samples_per_partition);
    }
    offset -= size;
  }
  std::ranges::sort(samples, is_key_less);
  std::vector<std::string> bounds;
  for (std::size_t index = samples_per_partition; index < samples.size();
       index += samples_per_partition) {
    bounds.emplace_back(samples[index]);
  }
  add_segment_ends(spans, bounds);
  std::ranges::sort(bounds);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
  return bounds;
}

// Checks the sorted puts of one key range, on a background thread.
class DuplicateSearch {
 public:
  DuplicateSearch(const Transaction::State& state, const BulkInsertOptions& options,
                  const BackgroundTasks& tasks)
      : state_(state), options_(options), tasks_(tasks) {}

  [[nodiscard]] std::optional<DuplicateKey> find_duplicate(const RowSegment& segment) {
    const KeyInterval span = KeyInterval::from_keys(segment.get_key(0), segment.get_last_key());
    const KeyRange range{span.begin, span.end};
    std::optional<bool> has_stored_rows;
    std::string_view previous_key;
    for (std::size_t index = 0; index < segment.get_count(); ++index) {
      if (segment.get_row_number(index) == 0) {
        continue;
      }
      if (!has_stored_rows) {
        has_stored_rows =
            read_next_row(*state_.snapshot->scan(range, ScanDirection::forward)) != nullptr;
      }
      const Mutation put = segment.get_put(index);
      if (previous_key == put.key ||
          (*has_stored_rows && read_row(*state_.snapshot, put.key, nullptr).is_present())) {
        record_duplicate(segment, index);
      }
      if (put.expiry == expired_put_expiry) {
        has_expired_puts_ = true;
      } else {
        previous_key = put.key;
      }
      count_step();
    }
    find_written_duplicates(segment, range);
    return duplicate_;
  }

  // Call it after find_duplicate(). Nullopt if no put remains.
  [[nodiscard]] std::optional<RowSegment> remove_expired_puts(RowSegment segment) {
    if (!has_expired_puts_) {
      return segment;
    }
    RowSegmentBuilder builder;
    for (std::size_t index = 0; index < segment.get_count(); ++index) {
      if (const Mutation put = segment.get_put(index); put.expiry != expired_put_expiry) {
        builder.add_put(put.key, put.value, put.expiry, segment.get_row_number(index));
      }
      count_step();
    }
    if (builder.get_encoded_size() == 0) {
      return std::nullopt;
    }
    return std::move(builder).build_segment(state_.services.write_memory);
  }

 private:
  void find_written_duplicates(const RowSegment& segment, KeyRange range) {
    const WriteBuffer& writes = state_.writes;
    const auto rows = writes.scan(range, ScanDirection::forward, writes.get_position());
    while (const StoredRow* row = rows != nullptr ? rows->read_next() : nullptr) {
      const std::size_t index = segment.find_lower_bound(row->key);
      if (segment.get_key(index) == row->key && segment.get_row_number(index) != 0 &&
          row->version.is_live_at(state_.get_write_expiry_time(Visibility::latest))) {
        record_duplicate(segment, index);
      }
      count_step();
    }
  }

  void record_duplicate(const RowSegment& segment, std::size_t index) {
    if (duplicate_ && duplicate_->row_number <= segment.get_row_number(index)) {
      return;
    }
    duplicate_ = {segment.get_row_number(index), std::string(segment.get_key(index))};
    for (const auto& [prefix, replacement] : options_.prefix_replacements) {
      if (duplicate_->key.starts_with(replacement)) {
        duplicate_->key.replace(0, replacement.size(), prefix);
        return;
      }
    }
  }

  void count_step() {
    if (++step_count_ % cancellation_check_interval == 0) {
      tasks_.check_cancellation();
    }
  }

  const Transaction::State& state_;
  const BulkInsertOptions& options_;
  const BackgroundTasks& tasks_;
  std::optional<DuplicateKey> duplicate_;
  std::size_t step_count_ = 0;
  bool has_expired_puts_ = false;
};

std::vector<RowSegment> slice_segments(const std::vector<RowSegment>& segments,
                                       const std::vector<KeyInterval>& spans, KeyRange range) {
  std::vector<RowSegment> slices;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (spans[index].begin < range.end && range.begin < spans[index].end) {
      const RowSegment& segment = segments[index];
      const std::size_t begin = segment.find_lower_bound(range.begin);
      if (const std::size_t end = segment.find_lower_bound(range.end); begin < end) {
        slices.push_back(segment.get_slice(begin, end));
      }
    }
  }
  return slices;
}

std::vector<RowSegment> list_present_segments(std::vector<std::optional<RowSegment>> candidates) {
  std::vector<RowSegment> segments;
  for (std::optional<RowSegment>& candidate : candidates) {
    if (candidate) {
      segments.push_back(*std::move(candidate));
    }
  }
  return segments;
}

}  // namespace

WriteMemoryPool& BulkInserter::get_memory_pool() const {
  return state_.services.write_memory;
}

// A batch that fits one table of the storage spares it writing the fragments.
std::size_t BulkInserter::get_batch_size() const {
  constexpr std::size_t min_batch_size = std::size_t{8} << 20U;
  constexpr std::size_t max_batch_size = std::size_t{96} << 20U;
  return std::clamp(get_memory_pool().capacity / 10, min_batch_size, max_batch_size);
}

// Three eighths of the pool then hold the workspaces of at least twelve threads.
std::size_t BulkInserter::get_segment_size() const {
  constexpr std::size_t min_segment_size = std::size_t{256} << 10U;
  constexpr std::size_t max_segment_size = std::size_t{2} << 20U;
  return std::clamp(get_memory_pool().capacity / 128, min_segment_size, max_segment_size);
}

WallTime BulkInserter::get_expiry_time() const {
  return state_.get_write_expiry_time(Visibility::latest);
}

void BulkInserter::require_capacity(std::size_t byte_count) const {
  if (state_.services.channel->get_state() == NodeState::non_primary) {
    throw NotPrimaryError();
  }
  state_.services.admission->require_disk_space(state_.writes.get_encoded_size() + byte_count,
                                                /*adds_rows=*/true);
}

bool BulkInserter::can_insert(std::size_t encoded_size, std::size_t put_count) const {
  return state_.writes.has_room_for(encoded_size, state_.is_read_committed() ? put_count : 0);
}

void BulkInserter::put_each_row(const std::vector<RowSegment>& segments,
                                const BulkInsertOptions& options) {
  for (const RowSegment& segment : segments) {
    for (std::size_t index = 0; index < segment.get_count(); ++index) {
      const Mutation put = segment.get_put(index);
      // The snapshot lacks the key, and the statement depends on that.
      if (segment.get_row_number(index) != 0) {
        std::ignore = transaction_.contains(put.key, {ReadIntent::certified, Visibility::latest});
      }
      transaction_.put(put.key, put.value, put.expiry);
      if (index % cancellation_check_interval == 0 && options.check_interrupts) {
        options.check_interrupts();
      }
    }
  }
}

std::optional<DuplicateKey> BulkInserter::insert_rows(const std::vector<RowSegment>& segments,
                                                      const BulkInsertOptions& options) {
  return insert_sorted_rows(sort_rows(segments, options), options);
}

std::vector<RowSegment> BulkInserter::sort_rows(const std::vector<RowSegment>& segments,
                                                const BulkInsertOptions& options) const {
  if (segments.empty()) {
    return {};
  }
  const std::size_t partition_size = get_segment_size();
  std::vector<KeyInterval> spans;
  std::vector<std::string> bounds;
  run_on_reader_thread([&] {
    for (const RowSegment& segment : segments) {
      spans.push_back(KeyInterval::from_keys(segment.get_key(0), segment.get_last_key()));
    }
    bounds = choose_partition_bounds(segments, spans, partition_size);
  });
  // The first lane needs no reservation.
  std::size_t lane_count = 1;
  OptionalWriteMemory lane_memory;
  while (lane_count < get_background_thread_count() &&
         lane_memory.try_reserve_workspace(get_memory_pool(),
                                           lane_memory_per_partition_byte * partition_size)) {
    ++lane_count;
  }
  std::vector<std::optional<RowSegment>> partitions(bounds.size() - 1);
  const auto merge_partition = [&](std::size_t index, const BackgroundTasks&) {
    const std::vector<RowSegment> slices =
        slice_segments(segments, spans, {bounds[index], bounds[index + 1]});
    if (!slices.empty()) {
      partitions[index] =
          merge_row_segments(slices, options.prefix_replacements, get_memory_pool());
    }
  };
  run_background_tasks(partitions.size(), lane_count, merge_partition, options.check_interrupts);
  // Each file is checked after its last use.
  verify_segment_files(segments);
  return list_present_segments(std::move(partitions));
}

std::optional<DuplicateKey> BulkInserter::insert_sorted_rows(std::vector<RowSegment> segments,
                                                             const BulkInsertOptions& options) {
  if (segments.empty()) {
    return std::nullopt;
  }
  std::vector<std::optional<DuplicateKey>> duplicates(segments.size());
  std::vector<std::optional<RowSegment>> live_parts(segments.size());
  const auto check_segment = [&](std::size_t index, const BackgroundTasks& tasks) {
    DuplicateSearch search(state_, options, tasks);
    duplicates[index] = search.find_duplicate(segments[index]);
    live_parts[index] = search.remove_expired_puts(segments[index]);
  };
  run_background_tasks(segments.size(), get_background_thread_count(), check_segment,
                       options.check_interrupts);
  std::erase(duplicates, std::nullopt);
  if (!duplicates.empty()) {
    verify_segment_files(segments);
    return std::ranges::min(duplicates);
  }
  // The commit checks the files that the writes keep.
  std::vector<RowSegment> replaced_segments;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (!live_parts[index] || live_parts[index]->get_count() != segments[index].get_count()) {
      replaced_segments.push_back(segments[index]);
    }
  }
  verify_segment_files(replaced_segments);
  segments = list_present_segments(std::move(live_parts));
  if (state_.is_read_committed() || segments.empty()) {
    put_each_row(segments, options);
    verify_segment_files(segments);
    return std::nullopt;
  }
  state_.adds_rows = true;
  run_on_reader_thread(
      [&] { state_.writes.add_segments(std::move(segments), get_memory_pool().spill_directory); });
  return std::nullopt;
}

}  // namespace quorate
