#include "log/log.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include "common/assert.h"
#include "common/removed_files.h"
#include "common/status_macros.h"
#include "log/manifest.h"
#include "log/recovery.h"
#include "log/segment.h"
#include "log/spare_segment.h"
#include "log/stable_position_file.h"
#include "log/truncated_entries.h"

namespace quorate {

using log_format::BatchScanner;
using log_format::format_segment_name;
using log_format::LogSummary;
using log_format::Manifest;
using log_format::SegmentDescriptor;
using log_format::SegmentHeader;
using log_format::SparseIndex;

class Log::Implementation {
 public:
  Implementation(FileSystem& file_system, const LogOptions& options)
      : file_system_(file_system), options_(options), spare_(file_system, options.segment_size) {}

  absl::Status recover() {
    QUORATE_DECLARE_OR_RETURN(recovered, recover_log(file_system_, manifest_store_, options_));
    manifest_ = std::move(recovered.manifest);
    recovery_ = {manifest_.condition, manifest_.description, manifest_.metadata,
                 stable_position_file_.read_position()};
    if (!recovered.active_segment && options_.access_mode == AccessMode::read_only) {
      segments_.push_back({{}, SparseIndex({})});
      return absl::OkStatus();
    }
    if (!recovered.active_segment) {
      return reset({});
    }
    for (const SegmentDescriptor& descriptor : manifest_.segments) {
      segments_.push_back({descriptor, SparseIndex(descriptor)});
    }
    activate_segment(*std::move(recovered.active_segment));
    return absl::OkStatus();
  }

  // Runs a writer operation, unless an earlier one has failed.
  absl::Status run_writer_operation(const auto& operation) {
    if (writer_failure_.ok()) {
      writer_failure_ = operation();
    }
    return writer_failure_;
  }

  [[nodiscard]] const LogRecovery& get_recovery() const { return recovery_; }
  [[nodiscard]] FileSystem& get_file_system() const { return file_system_; }
  [[nodiscard]] std::mutex& get_saved_entries_mutex() { return saved_entries_mutex_; }
  [[nodiscard]] std::uint64_t get_sync_count() const {
    return sync_count_ + manifest_store_.get_sync_count();
  }

  [[nodiscard]] LogState get_state() const {
    const std::lock_guard lock(state_mutex_);
    return {segments_.front().descriptor.base_position, summary_.last_position,
            summary_.epoch_starts};
  }

  [[nodiscard]] LogPosition get_base_position() const {
    const std::lock_guard lock(state_mutex_);
    return segments_.front().descriptor.base_position;
  }

  [[nodiscard]] std::uint64_t get_size() const {
    const std::lock_guard lock(state_mutex_);
    return sum_segment_sizes();
  }

  absl::Status append(std::span<const Batch> batches) {
    while (!batches.empty()) {
      if (is_active_segment_full(write_offset_)) {
        QUORATE_RETURN_IF_ERROR(roll_segment());
      }
      absl::InlinedVector<std::string_view, 16> parts;
      std::uint64_t end_offset = write_offset_;
      while (parts.size() < batches.size() && !is_active_segment_full(end_offset)) {
        parts.push_back(batches[parts.size()].get_bytes().get_view());
        end_offset += parts.back().size();
      }
      QUORATE_RETURN_IF_ERROR(write_batches(parts));
      publish_batches(batches.first(parts.size()));
      batches = batches.subspan(parts.size());
    }
    return absl::OkStatus();
  }

  absl::Status sync() {
    if (synced_offset_ == write_offset_) {
      return absl::OkStatus();
    }
    QUORATE_RETURN_IF_ERROR(sync_segment(*active_file_));
    synced_offset_ = write_offset_;
    // Without a durable marker, later damage to these batches would look like a torn tail. One sync
    // for both could store the marker without them, and a torn tail would then look like damage.
    QUORATE_RETURN_IF_ERROR(log_format::write_sync_marker(*active_file_, synced_offset_));
    return sync_segment(*active_file_);
  }

  absl::Status truncate_after(SequenceNumber sequence_number) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    if (sequence_number == summary_.last_position.sequence_number) {
      return sync();
    }
    auto& descriptors = manifest_.segments;
    QUORATE_ASSERT(descriptors.front().base_position.sequence_number <= sequence_number,
                   "sequence_number={} base_position={}", sequence_number,
                   descriptors.front().base_position);
    // A later segment that would keep no entry is removed unread, because it may be damaged.
    const auto first_removed = std::ranges::lower_bound(
        std::next(descriptors.begin()), descriptors.end(), sequence_number, {},
        [](const auto& descriptor) { return descriptor.base_position.sequence_number; });
    auto scanned =
        log_format::scan_segment(file_system_, std::prev(first_removed)->id, sequence_number);
    const absl::Status scan_status = scanned.ok() ? scanned->damage : scanned.status();
    if (absl::IsDataLoss(scan_status)) {
      // The damaged segment becomes the last one, which the next open() scans and repairs.
      descriptors.erase(first_removed, descriptors.end());
      manifest_.condition = LogCondition::damaged;
      manifest_.description = std::string(scan_status.message());
      QUORATE_RETURN_IF_ERROR(manifest_store_.store(manifest_));
    }
    QUORATE_RETURN_IF_ERROR(scan_status);
    log_format::RecoveredSegment& segment = *scanned;
    QUORATE_ASSERT(segment.summary.last_position.sequence_number == sequence_number,
                   "sequence_number={} is not a batch boundary; found {}", sequence_number,
                   segment.summary.last_position);

    const RewriteGuard rewrite_guard(*this);
    const std::vector<SegmentDescriptor> removed(first_removed, descriptors.end());
    if (!removed.empty()) {
      descriptors.erase(first_removed, descriptors.end());
      QUORATE_RETURN_IF_ERROR(manifest_store_.store(manifest_));
      QUORATE_RETURN_IF_ERROR(remove_segment_files(removed));
    }
    QUORATE_RETURN_IF_ERROR(remove_segment_tail(segment));
    const std::lock_guard lock(state_mutex_);
    segments_.erase(segments_.end() - std::ssize(removed), segments_.end());
    activate_segment(std::move(segment));
    return absl::OkStatus();
  }

  absl::Status reset(LogPosition base_position) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    const RewriteGuard rewrite_guard(*this);
    const SegmentHeader header{.id = manifest_.next_segment_id, .summary = {base_position}};
    const std::vector<SegmentDescriptor> removed = std::exchange(manifest_.segments, {});
    QUORATE_DECLARE_OR_RETURN(segment, create_segment(header));
    {
      const std::lock_guard lock(state_mutex_);
      segments_.assign(1, {segment.descriptor, segment.index});
      activate_segment(std::move(segment));
    }
    return remove_segment_files(removed);
  }

  absl::Status prepare_repair(std::string damage, std::optional<SequenceNumber> last_kept) const {
    LogRepair repair{std::move(damage)};
    std::unique_lock lock(state_mutex_);
    for (const Segment& segment : segments_) {
      std::string name = format_segment_name(segment.descriptor.id);
      if (last_kept && (&segment == &segments_.front() ||
                        segment.descriptor.base_position.sequence_number < *last_kept)) {
        repair.shortened_file_name = std::move(name);
      } else {
        repair.removed_file_names.push_back(std::move(name));
      }
    }
    lock.unlock();
    return options_.prepare_repair ? options_.prepare_repair(repair) : absl::OkStatus();
  }

  absl::Status write_metadata(std::string_view metadata) {
    QUORATE_ASSERT(metadata.size() <= max_metadata_size, "metadata size={}", metadata.size());
    const std::lock_guard manifest_lock(manifest_mutex_);
    (void)take_deferred_metadata();
    manifest_.metadata = metadata;
    manifest_.condition = LogCondition::intact;
    manifest_.description.clear();
    return manifest_store_.store(manifest_);
  }

  void write_metadata_later(std::string metadata) {
    const std::lock_guard lock(state_mutex_);
    deferred_metadata_ = std::move(metadata);
  }

  absl::Status record_stable_position(LogPosition position, bool is_sync_needed) {
    const absl::Status status = stable_position_file_.write_position(position);
    if (!is_sync_needed) {
      return absl::OkStatus();
    }
    return status.ok() ? stable_position_file_.sync() : status;
  }

  void enable_recycling(std::uint64_t random_seed) { checksum_mask_seed_ = random_seed; }

  absl::StatusOr<SharedBytes> read(SequenceNumber first_sequence_number, std::size_t max_bytes,
                                   bool allows_earlier_start) {
    std::unique_lock lock(state_mutex_);
    const std::uint64_t rewrite_count = rewrite_count_;
    QUORATE_RETURN_IF_ERROR(check_readable(first_sequence_number, rewrite_count));
    const Segment& segment = find_segment(first_sequence_number);
    ReadCursor cursor{segment.descriptor,
                      segment.index.find_preceding_entry(first_sequence_number)};
    const bool is_cached =
        segment.descriptor.id + cached_segment_count > segments_.back().descriptor.id;
    lock.unlock();

    auto bytes =
        read_batches(cursor, first_sequence_number, max_bytes, is_cached, allows_earlier_start);

    lock.lock();
    if (!bytes.ok() || rewrite_count != rewrite_count_) {
      QUORATE_RETURN_IF_ERROR(check_readable(first_sequence_number, rewrite_count));
      // Still retained, so NotFound does not mean eviction.
      return absl::IsNotFound(bytes.status()) ? absl::DataLossError(bytes.status().message())
                                              : bytes.status();
    }
    if (first_sequence_number > segments_.front().descriptor.base_position.sequence_number) {
      SparseIndex& index = find_segment(first_sequence_number).index;
      for (const SparseIndex::Entry& entry : cursor.index_entries) {
        index.add_entry(entry);
      }
    }
    return bytes;
  }

  absl::Status evict(std::uint64_t retention_bytes, SequenceNumber first_required) {
    QUORATE_DECLARE_OR_RETURN(evicted, unlist_old_segments(retention_bytes, first_required));
    QUORATE_RETURN_IF_ERROR(remove_segment_files_gradually(evicted));
    std::unique_lock lock(state_mutex_);
    const SegmentDescriptor active = segments_.back().descriptor;
    const std::uint64_t first_id = segments_.front().descriptor.id;
    const std::uint64_t remaining_size =
        options_.segment_size - std::min(options_.segment_size, active.end_offset);
    const bool is_recycling_expected = can_recycle() &&
                                       is_oldest_segment_evictable(first_required) &&
                                       sum_segment_sizes() + remaining_size > retention_bytes;
    lock.unlock();
    drop_cached_segments(first_id, active.id);
    if (is_recycling_expected) {
      return absl::OkStatus();
    }
    // Paced by the writer: complete when the active segment is four fifths full.
    const absl::Status status = spare_.fill_with_zeros(
        std::min(options_.segment_size, (active.end_offset - active.data_offset) * 5 / 4));
    // The spare is only an optimization.
    return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
  }

 private:
  // The newest segments stay in the page cache, for members that are a few seconds behind.
  static constexpr std::uint64_t cached_segment_count = 2;
  static constexpr std::uint64_t page_size = 4096;

  struct Segment {
    SegmentDescriptor descriptor;
    SparseIndex index;
  };

  struct ReadCursor {
    SegmentDescriptor segment;
    SparseIndex::Entry next_batch;
    std::vector<SparseIndex::Entry> index_entries;

    // Returns false if `batch` is not the expected one.
    bool advance(const std::optional<Batch>& batch) {
      if (!batch || batch->get_header().first_sequence_number != next_batch.sequence_number) {
        return false;
      }
      const std::uint64_t end_offset = next_batch.offset + batch->get_bytes().size();
      if (end_offset / SparseIndex::stride != next_batch.offset / SparseIndex::stride) {
        index_entries.push_back(next_batch);
      }
      next_batch = {batch->get_last_position().sequence_number + 1, end_offset};
      return true;
    }
  };

  // A segment holds at least one batch before it is closed.
  [[nodiscard]] bool is_active_segment_full(std::uint64_t end_offset) const {
    return end_offset >= options_.segment_size && end_offset > active_data_offset_;
  }

  absl::Status sync_segment(File& file) {
    absl::Status status = file.sync();
    ++sync_count_;
    return status;
  }

  absl::Status write_batches(std::span<const std::string_view> parts) {
    if (active_checksum_mask_ == 0) {
      return active_file_->write(write_offset_, parts);
    }
    std::string bytes;
    bytes.reserve(parts.front().size() + page_size);
    for (const std::string_view part : parts) {
      bytes += part;
    }
    log_format::toggle_checksum_mask(bytes, active_checksum_mask_);
    // The kernel would read the old contents of a page that is only partly overwritten.
    bytes.append(-(write_offset_ + bytes.size()) % page_size, '\0');
    return active_file_->write_bytes(write_offset_, bytes);
  }

  std::optional<std::string> take_deferred_metadata() {
    const std::lock_guard lock(state_mutex_);
    return std::exchange(deferred_metadata_, std::nullopt);
  }

  [[nodiscard]] bool can_recycle() const { return checksum_mask_seed_ != 0 && spare_.is_missing(); }

  void publish_batches(std::span<const Batch> batches) {
    const std::lock_guard lock(state_mutex_);
    Segment& segment = segments_.back();
    for (const Batch& batch : batches) {
      QUORATE_ASSERT(summary_.is_continued_by(batch), "last_position={} batch=({}, {})",
                     summary_.last_position, batch.get_header().epoch,
                     batch.get_header().first_sequence_number);
      segment.index.add_entry({batch.get_header().first_sequence_number, write_offset_});
      summary_.add_batch(batch);
      write_offset_ += batch.get_bytes().size();
    }
    segment.descriptor.end_offset = write_offset_;
  }

  absl::Status roll_segment() {
    QUORATE_RETURN_IF_ERROR(sync());
    const std::lock_guard manifest_lock(manifest_mutex_);
    SegmentDescriptor& closed = manifest_.segments.back();
    closed.end_offset = write_offset_;
    QUORATE_DECLARE_OR_RETURN(
        segment, create_segment({manifest_.next_segment_id, closed.id, write_offset_, summary_}));
    const std::lock_guard lock(state_mutex_);
    segments_.push_back({segment.descriptor, segment.index});
    activate_segment(std::move(segment));
    return absl::OkStatus();
  }

  // Durably creates an empty segment and appends it to the manifest. Requires manifest_mutex_.
  absl::StatusOr<log_format::RecoveredSegment> create_segment(SegmentHeader header) {
    absl::Cleanup block_manifest = [this] { is_manifest_stale_ = true; };
    QUORATE_DECLARE_OR_RETURN(created, spare_.create_segment_file(format_segment_name(header.id)));
    const std::shared_ptr<File>& file = created.file;
    if (created.is_recycled) {
      header.checksum_mask =
          XXH3_64bits_withSeed(&header.id, sizeof(header.id), checksum_mask_seed_) | 1U;
    }
    QUORATE_RETURN_IF_ERROR(write_segment_header(*file, header));
    const SegmentDescriptor descriptor = header.describe_empty_segment();
    QUORATE_RETURN_IF_ERROR(sync_segment(*file));
    manifest_.next_segment_id = header.id + 1;
    manifest_.segments.push_back(descriptor);
    QUORATE_RETURN_IF_ERROR(manifest_store_.store(manifest_));
    std::move(block_manifest).Cancel();
    return log_format::RecoveredSegment{file, descriptor, SparseIndex(descriptor), header.summary,
                                        header.checksum_mask};
  }

  // Makes `segment` replace the last element of segments_. Requires state_mutex_.
  void activate_segment(log_format::RecoveredSegment segment) {
    active_file_ = std::move(segment.file);
    active_checksum_mask_ = segment.checksum_mask;
    active_data_offset_ = segment.descriptor.data_offset;
    write_offset_ = synced_offset_ = segment.descriptor.end_offset;
    segments_.back() = {segment.descriptor, std::move(segment.index)};
    summary_ = std::move(segment.summary);
    summary_.trim_epoch_starts(segments_.front().descriptor.base_position);
  }

  // Reads that overlap the guard's lifetime return Aborted.
  struct RewriteGuard {
    explicit RewriteGuard(Implementation& log) : log(log) { increment_count(); }
    ~RewriteGuard() { increment_count(); }
    void increment_count() {
      const std::lock_guard lock(log.state_mutex_);
      ++log.rewrite_count_;
    }
    Implementation& log;
  };

  absl::Status remove_segment_files(std::span<const SegmentDescriptor> descriptors) {
    for (const SegmentDescriptor& descriptor : descriptors) {
      const absl::Status status = file_system_.remove_file(format_segment_name(descriptor.id));
      if (!status.ok() && !absl::IsNotFound(status)) {
        return status;
      }
    }
    return descriptors.empty() ? absl::OkStatus() : file_system_.sync_directory();
  }

  absl::Status remove_segment_files_gradually(std::span<const SegmentDescriptor> descriptors) {
    for (const SegmentDescriptor& descriptor : descriptors) {
      auto file = file_system_.open_file(format_segment_name(descriptor.id), OpenMode::existing);
      // Another name, such as an operator's hard link, must keep the contents.
      if (can_recycle() && file.ok() && (*file)->get_link_count().value_or(0) == 1) {
        QUORATE_RETURN_IF_ERROR(spare_.recycle_segment(format_segment_name(descriptor.id)));
        continue;
      }
      QUORATE_RETURN_IF_ERROR(remove_segment_files({&descriptor, 1}));
      if (file.ok()) {
        evicted_files_.add_file(*std::move(file));
      }
    }
    evicted_files_.shrink_oldest_file();
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<SegmentDescriptor>> unlist_old_segments(
      std::uint64_t retention_bytes, SequenceNumber first_required) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    std::vector<SegmentDescriptor> evicted;
    {
      const std::lock_guard lock(state_mutex_);
      if (is_manifest_stale_ || manifest_.segments.size() != segments_.size()) {
        return absl::FailedPreconditionError("the log must be reopened after a failed write");
      }
      std::uint64_t size = sum_segment_sizes();
      while (size > retention_bytes && is_oldest_segment_evictable(first_required)) {
        evicted.push_back(segments_.front().descriptor);
        size -= evicted.back().end_offset;
        segments_.pop_front();
      }
      summary_.trim_epoch_starts(segments_.front().descriptor.base_position);
    }
    if (const auto metadata = take_deferred_metadata(); metadata || !evicted.empty()) {
      manifest_.metadata = metadata.value_or(manifest_.metadata);
      manifest_.segments.erase(manifest_.segments.begin(),
                               manifest_.segments.begin() + std::ssize(evicted));
      QUORATE_RETURN_IF_ERROR(manifest_store_.store(manifest_));
    }
    return evicted;
  }

  void drop_cached_segments(std::uint64_t first_id, std::uint64_t active_id) {
    for (first_cached_id_ = std::max(first_cached_id_, first_id);
         first_cached_id_ + cached_segment_count <= active_id; ++first_cached_id_) {
      // Truncation leaves gaps between identifiers.
      const auto file =
          file_system_.open_file(format_segment_name(first_cached_id_), OpenMode::existing);
      if (file.ok()) {
        (*file)->drop_cache(0, (*file)->get_size().value_or(0));
      }
    }
  }

  // The next four functions require state_mutex_.
  [[nodiscard]] bool is_oldest_segment_evictable(SequenceNumber first_required) const {
    return segments_.size() > 1 &&
           segments_[1].descriptor.base_position.sequence_number < first_required;
  }

  [[nodiscard]] std::uint64_t sum_segment_sizes() const {
    std::uint64_t size = 0;
    for (const Segment& segment : segments_) {
      size += segment.descriptor.end_offset;
    }
    return size;
  }

  Segment& find_segment(SequenceNumber sequence_number) {
    return *std::prev(std::ranges::lower_bound(
        segments_, sequence_number, {},
        [](const Segment& segment) { return segment.descriptor.base_position.sequence_number; }));
  }

  [[nodiscard]] absl::Status check_readable(SequenceNumber sequence_number,
                                            std::uint64_t rewrite_count) const {
    if (rewrite_count != rewrite_count_ || rewrite_count % 2 != 0) {
      return absl::AbortedError("the log was truncated or reset during the read");
    }
    const SequenceNumber base = segments_.front().descriptor.base_position.sequence_number;
    if (sequence_number <= base) {
      return absl::NotFoundError(
          fmt::format("entry {} is evicted; the log starts at {}", sequence_number, base + 1));
    }
    if (sequence_number > summary_.last_position.sequence_number) {
      return absl::OutOfRangeError(fmt::format("entry {} is after the last entry, {}",
                                               sequence_number,
                                               summary_.last_position.sequence_number));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<SharedBytes> read_batches(ReadCursor& cursor, SequenceNumber first_sequence_number,
                                           std::size_t max_bytes, bool is_cached,
                                           bool allows_earlier_start) const {
    const std::string name = format_segment_name(cursor.segment.id);
    const auto make_corruption_error = [&] {
      return absl::DataLossError(fmt::format(
          "\"{}\" has no valid batch for entry {} at offset {}", file_system_.get_path(name),
          cursor.next_batch.sequence_number, cursor.next_batch.offset));
    };
    QUORATE_DECLARE_OR_RETURN(file, file_system_.open_file(name, OpenMode::existing));
    QUORATE_DECLARE_OR_RETURN(header,
                              log_format::read_segment_header(*file, file_system_.get_path(name)));
    const std::uint64_t end_offset = cursor.segment.end_offset;

    BatchScanner seek_scanner(*file, header.checksum_mask, cursor.next_batch.offset, end_offset,
                              SparseIndex::stride);
    while (cursor.next_batch.sequence_number < first_sequence_number) {
      QUORATE_DECLARE_OR_RETURN(batch, seek_scanner.read_next_batch());
      if (!cursor.advance(batch)) {
        return make_corruption_error();
      }
      if (allows_earlier_start && cursor.next_batch.sequence_number > first_sequence_number) {
        return batch->get_bytes();
      }
    }
    if (cursor.next_batch.sequence_number != first_sequence_number) {
      return absl::InvalidArgumentError(
          fmt::format("no batch starts at entry {}", first_sequence_number));
    }

    const std::uint64_t start_offset = cursor.next_batch.offset;
    BatchScanner scanner(*file, header.checksum_mask, start_offset, end_offset, max_bytes);
    QUORATE_DECLARE_OR_RETURN(first_batch, scanner.read_next_batch());
    if (!cursor.advance(first_batch)) {
      return make_corruption_error();
    }
    // The result ends before a later batch that is corrupt; the next read reports it.
    while (cursor.advance(scanner.take_buffered_batch())) {
    }
    if (!is_cached) {
      // The last bytes read stay cached until the segment ends: the next read seeks through them.
      file->drop_cache(0, cursor.next_batch.offset == end_offset ? end_offset : start_offset);
    }
    const SharedBytes& first_bytes = first_batch->get_bytes();
    return first_bytes.share_subview(
        {first_bytes.get_view().data(), cursor.next_batch.offset - start_offset});
  }

  FileSystem& file_system_;
  const LogOptions options_;
  LogRecovery recovery_;
  log_format::SpareSegment spare_;
  log_format::StablePositionFile stable_position_file_{file_system_};
  // Zero while recycling is disabled.
  std::atomic<std::uint64_t> checksum_mask_seed_ = 0;
  std::atomic<std::uint64_t> sync_count_ = 0;

  // The writer thread's state.
  absl::Status writer_failure_;
  std::shared_ptr<File> active_file_;
  std::uint64_t active_data_offset_ = 0;
  std::uint64_t active_checksum_mask_ = 0;
  std::uint64_t write_offset_ = 0;
  std::uint64_t synced_offset_ = 0;

  // The evicting thread's state.
  std::uint64_t first_cached_id_ = 0;
  RemovedFiles<File> evicted_files_{/*max_file_count=*/2};

  // Held while a copy of truncated entries is written or deleted. Locked before the others.
  std::mutex saved_entries_mutex_;

  // Held across manifest writes, and never by append or sync unless the segment is full.
  // Locked before state_mutex_.
  std::mutex manifest_mutex_;
  log_format::ManifestStore manifest_store_;
  Manifest manifest_;
  // manifest_ holds a change that failed, and must not be stored.
  bool is_manifest_stale_ = false;

  // Never held across I/O. The writer reads summary_ under either mutex.
  mutable std::mutex state_mutex_;
  std::deque<Segment> segments_;
  LogSummary summary_;
  std::optional<std::string> deferred_metadata_;
  // Odd while a truncation or reset is in progress.
  std::uint64_t rewrite_count_ = 0;
};

absl::StatusOr<std::unique_ptr<Log>> Log::open(FileSystem& file_system, const LogOptions& options) {
  auto implementation = std::make_unique<Implementation>(file_system, options);
  QUORATE_RETURN_IF_ERROR(implementation->recover());
  return std::unique_ptr<Log>(new Log(std::move(implementation)));
}

Log::Log(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Log::~Log() = default;

const LogRecovery& Log::get_recovery() const {
  return implementation_->get_recovery();
}

LogState Log::get_state() const {
  return implementation_->get_state();
}

LogPosition Log::get_base_position() const {
  return implementation_->get_base_position();
}

std::uint64_t Log::get_size() const {
  return implementation_->get_size();
}

absl::StatusOr<DiskSpace> Log::get_disk_space() const {
  return implementation_->get_file_system().get_disk_space();
}

std::uint64_t Log::get_sync_count() const {
  return implementation_->get_sync_count();
}

absl::Status Log::append(std::span<const Batch> batches) {
  return implementation_->run_writer_operation([&] { return implementation_->append(batches); });
}

absl::Status Log::sync() {
  return implementation_->run_writer_operation([&] { return implementation_->sync(); });
}

absl::Status Log::truncate_after(SequenceNumber sequence_number) {
  return implementation_->run_writer_operation(
      [&] { return implementation_->truncate_after(sequence_number); });
}

absl::Status Log::reset(LogPosition base_position) {
  return implementation_->run_writer_operation(
      [&] { return implementation_->reset(base_position); });
}

absl::StatusOr<std::string> Log::save_entries_after(SequenceNumber sequence_number) {
  const std::lock_guard lock(implementation_->get_saved_entries_mutex());
  return log_format::save_truncated_entries(*this, implementation_->get_file_system(),
                                            sequence_number);
}

absl::Status Log::evict_saved_entries() {
  const std::unique_lock lock(implementation_->get_saved_entries_mutex(), std::try_to_lock);
  return lock ? log_format::evict_truncated_entries(implementation_->get_file_system())
              : absl::OkStatus();
}

absl::Status Log::prepare_repair(std::string damage,
                                 std::optional<SequenceNumber> last_kept_sequence_number) const {
  return implementation_->prepare_repair(std::move(damage), last_kept_sequence_number);
}

absl::Status Log::write_metadata(std::string_view metadata) {
  return implementation_->run_writer_operation(
      [&] { return implementation_->write_metadata(metadata); });
}

void Log::write_metadata_later(std::string metadata) {
  implementation_->write_metadata_later(std::move(metadata));
}

absl::Status Log::record_stable_position(LogPosition position, bool is_sync_needed) {
  return implementation_->record_stable_position(position, is_sync_needed);
}

void Log::enable_recycling(std::uint64_t random_seed) {
  implementation_->enable_recycling(random_seed);
}

absl::StatusOr<SharedBytes> Log::read(SequenceNumber first_sequence_number,
                                      std::size_t max_bytes) const {
  return implementation_->read(first_sequence_number, max_bytes, /*allows_earlier_start=*/false);
}

absl::StatusOr<WallTime> Log::read_timestamp(SequenceNumber sequence_number) const {
  QUORATE_DECLARE_OR_RETURN(bytes, implementation_->read(sequence_number, Batch::header_size,
                                                         /*allows_earlier_start=*/true));
  return Batch::parse_prefix(bytes).value().get_header().timestamp;
}

absl::Status Log::evict(std::uint64_t retention_bytes,
                        SequenceNumber first_required_sequence_number) {
  return implementation_->evict(retention_bytes, first_required_sequence_number);
}

}  // namespace quorate
