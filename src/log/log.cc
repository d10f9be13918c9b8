#include "log/log.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <set>

#include <absl/container/inlined_vector.h>

#include "common/assert.h"
#include "common/removed_files.h"
#include "common/status_macros.h"
#include "log/continuation.h"
#include "log/manifest.h"
#include "log/recovery.h"
#include "log/segment_reader.h"
#include "log/segment_writer.h"
#include "log/spare_segment.h"
#include "log/stable_position_file.h"
#include "log/truncated_entries.h"

namespace quorate {

using log_format::batch_tag;
using log_format::Extent;
using log_format::ExtentList;
using log_format::format_segment_name;
using log_format::FrameNote;
using log_format::VersionedMetadata;

class Log::Implementation {
 public:
  Implementation(FileSystem& file_system, const LogOptions& options)
      : file_system_(file_system), options_(options), spare_(file_system, options.segment_size) {}

  absl::Status recover() {
    if (const std::optional<LogPosition> position = options_.continued_position) {
      QUORATE_ASSERT(options_.access_mode == AccessMode::read_only, "a continuation is read-only");
      QUORATE_DECLARE_OR_RETURN(extents, log_format::find_continuation(file_system_, *position));
      extents_ = std::move(extents);
      recovery_ = {LogCondition::damaged,
                   fmt::format("the entries through position {} are not all readable", *position)};
      return absl::OkStatus();
    }
    QUORATE_DECLARE_OR_RETURN(recovered, recover_log(file_system_, manifest_store_, options_));
    const auto& active = recovered.active_segment;
    manifest_ = std::move(recovered.manifest);
    metadata_ = manifest_.metadata;
    stable_position_ = stable_position_file_.read_position();
    if (active) {
      extents_ = active->extents;
      extents_.prepend_extents(manifest_.extents);
      stable_position_ = std::max(stable_position_, active->stable_position);
    }
    recovery_ = {manifest_.condition, manifest_.description, metadata_.bytes, stable_position_};
    if (options_.access_mode == AccessMode::read_only) {
      return absl::OkStatus();
    }
    if (!active) {
      return reset({});
    }
    QUORATE_DECLARE_OR_RETURN(is_writable, writer_.resume_segment(*active));
    return is_writable ? absl::OkStatus() : roll_segment(std::nullopt);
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
  [[nodiscard]] log_format::TruncatedEntries& get_truncated_entries() { return truncated_entries_; }
  [[nodiscard]] std::uint64_t get_sync_count() const {
    return writer_.get_sync_count() + manifest_store_.get_sync_count();
  }

  [[nodiscard]] LogState get_state() const {
    const std::lock_guard lock(state_mutex_);
    const log_format::LogSummary& summary = extents_.get_summary();
    return {extents_.get_base_position(), summary.last_position, summary.epoch_starts};
  }

  [[nodiscard]] LogPosition get_base_position() const {
    const std::lock_guard lock(state_mutex_);
    return extents_.get_base_position();
  }

  [[nodiscard]] std::uint64_t get_size() const {
    const std::lock_guard lock(state_mutex_);
    return extents_.sum_segment_sizes();
  }

  [[nodiscard]] std::uint64_t get_evictable_size(SequenceNumber first_required) const {
    const std::lock_guard lock(state_mutex_);
    return extents_.sum_evictable_sizes(first_required);
  }

  absl::Status write(LogChange change) {
    std::unique_lock lock(state_mutex_);
    FrameNote note{.stable_position = stable_position_};
    if (change.metadata) {
      replace_metadata(*std::move(change.metadata));
      note.metadata = metadata_;
    }
    std::optional<SequenceNumber>& last_kept = note.truncation_sequence_number;
    if (change.truncation_sequence_number != extents_.get_last_sequence_number()) {
      last_kept = change.truncation_sequence_number;
    }
    // Recovery reads only the active segment's notes, so they cannot shorten a closed one.
    bool needs_new_segment = last_kept && *last_kept < extents_.get_last_segment_base();
    lock.unlock();

    for (std::span batches = change.batches; note.metadata || last_kept || !batches.empty();
         note = {.stable_position = note.stable_position}) {
      std::uint64_t payload_size = encode_frame_note(note).size();
      for (const Batch& batch : batches) {
        payload_size += get_record_size(batch);
      }
      if (std::exchange(needs_new_segment, false) || writer_.is_full_for(payload_size)) {
        QUORATE_RETURN_IF_ERROR(roll_segment(std::exchange(last_kept, std::nullopt)));
      }
      QUORATE_DECLARE_OR_RETURN(batch_count, write_frame(note, batches));
      batches = batches.subspan(batch_count);
    }
    return absl::OkStatus();
  }

  absl::Status reset(LogPosition base_position) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    return start_segment({}, {base_position}, /*continues_log=*/false, [&](const Extent& extent) {
      extents_ = ExtentList(extent, {base_position});
      ++rewrite_count_;
    });
  }

  absl::Status prepare_repair(std::string damage, std::optional<SequenceNumber> last_kept) const {
    LogRepair repair{std::move(damage)};
    std::unique_lock lock(state_mutex_);
    std::uint64_t shortened_id = 0;
    if (last_kept) {
      const std::vector<Extent> kept = extents_.list_extents(*last_kept);
      shortened_id = (kept.empty() ? extents_.get_first_extent() : kept.back()).segment_id;
      repair.shortened_file_name = format_segment_name(shortened_id);
    }
    for (const std::uint64_t id : list_segments_after(shortened_id)) {
      repair.removed_file_names.push_back(format_segment_name(id));
    }
    lock.unlock();
    return options_.prepare_repair ? options_.prepare_repair(repair) : absl::OkStatus();
  }

  absl::Status write_metadata(std::string_view metadata) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    std::unique_lock lock(state_mutex_);
    replace_metadata(std::string(metadata));
    std::vector<Extent> extents = extents_.list_extents();
    lock.unlock();
    manifest_.condition = LogCondition::intact;
    manifest_.description.clear();
    return store_manifest(std::move(extents));
  }

  void write_metadata_later(std::string metadata) {
    const std::lock_guard lock(state_mutex_);
    replace_metadata(std::move(metadata));
    is_manifest_outdated_ = true;
  }

  void set_stable_position(LogPosition position) {
    const std::lock_guard lock(state_mutex_);
    // The recovered position may be that of a log that was replaced since.
    stable_position_ = std::exchange(is_stable_position_recovered_, false)
                           ? position
                           : std::max(stable_position_, position);
  }

  absl::Status store_stable_position() {
    const std::lock_guard file_lock(stable_position_mutex_);
    std::unique_lock lock(state_mutex_);
    if (is_stable_position_recovered_) {
      return absl::OkStatus();
    }
    const LogPosition position = stable_position_;
    lock.unlock();
    return stable_position_file_.write_position(position);
  }

  absl::Status check_segments_exist(SequenceNumber first_sequence_number) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    for (const Extent& extent : std::views::reverse(manifest_.extents)) {
      const std::string name = log_format::format_segment_name(extent.segment_id);
      if (absl::IsNotFound(file_system_.open_file(name, OpenMode::existing).status())) {
        return absl::DataLossError(fmt::format("\"{}\" is missing", file_system_.get_path(name)));
      }
      if (extent.base_position.sequence_number < first_sequence_number) {
        break;
      }
    }
    return absl::OkStatus();
  }

  absl::Status check_paths(std::size_t closed_segment_count) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    QUORATE_RETURN_IF_ERROR(file_system_.check_path());
    QUORATE_RETURN_IF_ERROR(manifest_store_.check_paths());
    QUORATE_RETURN_IF_ERROR(writer_.check_path());
    const std::vector<Extent>& extents = manifest_.extents;
    for (std::size_t count = std::min(closed_segment_count, extents.size()); count > 0; --count) {
      const Extent& extent = extents[checked_extent_count_++ % extents.size()];
      QUORATE_RETURN_IF_ERROR(log_format::open_segment(file_system_, extent.segment_id).status());
    }
    return absl::OkStatus();
  }

  absl::StatusOr<SharedBytes> read(SequenceNumber first_sequence_number, std::size_t max_bytes) {
    const std::uint64_t rewrite_count = get_rewrite_count();
    auto result = read_extent({first_sequence_number, max_bytes}, rewrite_count);
    QUORATE_RETURN_IF_ERROR(result.status());
    if (!result->next_sequence_number || result->batches.size() >= max_bytes) {
      return std::move(result->batches);
    }
    std::string bytes(result->batches.get_view());
    while (result->next_sequence_number) {
      result =
          read_extent({*result->next_sequence_number, max_bytes - bytes.size()}, rewrite_count);
      if (!result.ok() || bytes.size() + result->batches.size() > max_bytes) {
        break;
      }
      bytes += result->batches.get_view();
    }
    return SharedBytes(std::move(bytes));
  }

  [[nodiscard]] std::uint64_t get_rewrite_count() const {
    const std::lock_guard lock(state_mutex_);
    return rewrite_count_;
  }

  // Aborted if get_rewrite_count() no longer returns rewrite_count.
  absl::StatusOr<log_format::ReadResult> read_extent(log_format::ReadRequest request,
                                                     std::uint64_t rewrite_count) {
    std::unique_lock lock(state_mutex_);
    QUORATE_RETURN_IF_ERROR(check_readable(request.first_sequence_number));
    const log_format::ReadRange range = extents_.find_read_range(request.first_sequence_number);
    request.allows_damaged_header = options_.continued_position.has_value();
    request.keeps_cache =
        range.segment_id + cached_segment_count > extents_.get_last_extent().segment_id;
    lock.unlock();

    absl::StatusOr<log_format::ReadResult> result = read_batches(file_system_, range, request);

    lock.lock();
    if (rewrite_count != rewrite_count_) {
      return absl::AbortedError("the log was truncated or reset during the read");
    }
    if (!result.ok()) {
      QUORATE_RETURN_IF_ERROR(check_readable(request.first_sequence_number));
      return result.status();
    }
    for (const log_format::SparseIndex::Entry& entry : result->index_entries) {
      if (entry.sequence_number > extents_.get_base_position().sequence_number) {
        extents_.add_index_entry(entry);
      }
    }
    if (result->next_sequence_number > extents_.get_last_sequence_number()) {
      result->next_sequence_number.reset();
    }
    return result;
  }

  absl::Status evict(std::uint64_t retention_bytes, SequenceNumber first_required) {
    // For a log that no further frame follows. Nothing depends on it within the fault model.
    store_stable_position().IgnoreError();
    QUORATE_DECLARE_OR_RETURN(evicted_ids, unlist_old_segments(retention_bytes, first_required));
    truncated_entries_.sync_copies();
    for (const std::uint64_t id : evicted_ids) {
      QUORATE_RETURN_IF_ERROR(recycle_or_remove_segment(id));
    }
    evicted_files_.shrink_oldest_file();
    std::unique_lock lock(state_mutex_);
    const Extent active = extents_.get_last_extent();
    const std::uint64_t first_id = extents_.get_first_extent().segment_id;
    const std::uint64_t remaining_size =
        options_.segment_size - std::min(options_.segment_size, active.end_offset);
    const bool is_eviction_expected =
        extents_.is_oldest_segment_evictable(first_required) &&
        extents_.sum_segment_sizes() + remaining_size > retention_bytes;
    lock.unlock();
    drop_cached_segments(first_id, active.segment_id);
    if (remaining_size <= options_.segment_size / 4) {
      QUORATE_DECLARE_OR_RETURN(is_prepared, prepare_segment_after(active.segment_id));
      if (is_prepared) {
        return absl::OkStatus();
      }
    }
    if (is_eviction_expected && can_recycle_segment(first_id)) {
      return absl::OkStatus();
    }
    // Paced by the writer: complete when the active segment is four fifths full.
    const absl::Status status =
        spare_.fill_with_blank_sectors(std::min(options_.segment_size, active.end_offset * 5 / 4));
    // The spare is only an optimization.
    return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
  }

 private:
  // The newest segments stay in the page cache, for members that are a few seconds behind.
  static constexpr std::uint64_t cached_segment_count = 2;

  static std::uint64_t get_record_size(const Batch& batch) {
    return batch_tag.size() + batch.get_bytes().size();
  }

  // Writes batches until the segment is full, but at least one. Returns their number.
  absl::StatusOr<std::size_t> write_frame(const FrameNote& note, std::span<const Batch> batches) {
    const std::string encoded_note = encode_frame_note(note);
    absl::InlinedVector<std::string_view, 32> parts{encoded_note};
    std::size_t batch_count = 0;
    for (std::uint64_t size = 0;
         batch_count < batches.size() && size <= writer_.get_remaining_payload_size();
         size += get_record_size(batches[batch_count++])) {
      parts.insert(parts.end(), {batch_tag, batches[batch_count].get_bytes().get_view()});
    }
    std::uint64_t payload_offset =
        log_format::to_payload_offset(writer_.get_end_offset()) + encoded_note.size();
    QUORATE_RETURN_IF_ERROR(writer_.write_frame(parts));

    const std::lock_guard lock(state_mutex_);
    if (note.truncation_sequence_number) {
      extents_.start_extent(*note.truncation_sequence_number, writer_.get_segment_id(),
                            log_format::to_file_offset(payload_offset));
      ++rewrite_count_;
    }
    for (const Batch& batch : batches.first(batch_count)) {
      extents_.add_batch(batch, log_format::to_file_offset(payload_offset));
      payload_offset += get_record_size(batch);
    }
    extents_.set_end_offset(writer_.get_end_offset());
    return batch_count;
  }

  // Does what start_segment() would otherwise make a write wait for. Returns false without a spare.
  absl::StatusOr<bool> prepare_segment_after(std::uint64_t active_id) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    if (manifest_.is_next_segment_prepared || writer_.get_segment_id() != active_id) {
      return true;
    }
    if (!spare_.is_complete() || has_segment_start_failed_) {
      return false;
    }
    QUORATE_RETURN_IF_ERROR(
        spare_.create_segment_file(format_segment_name(manifest_.next_segment_id)).status());
    manifest_.is_next_segment_prepared = true;
    absl::Status status = store_current_manifest();
    manifest_.is_next_segment_prepared = status.ok();
    has_segment_start_failed_ = !status.ok();
    QUORATE_RETURN_IF_ERROR(status);
    return true;
  }

  // Closes the active segment. With truncation_sequence_number, also removes the later entries.
  absl::Status roll_segment(std::optional<SequenceNumber> truncation_sequence_number) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    std::unique_lock lock(state_mutex_);
    const SequenceNumber last_kept =
        truncation_sequence_number.value_or(extents_.get_last_sequence_number());
    std::vector<Extent> kept = extents_.list_extents(last_kept);
    log_format::LogSummary summary = extents_.summarize_prefix(last_kept);
    lock.unlock();
    const bool continues_log = !truncation_sequence_number && !kept.empty() &&
                               kept.back().segment_id == writer_.get_segment_id();
    return start_segment(std::move(kept), std::move(summary), continues_log,
                         [&](const Extent& extent) {
                           extents_.start_extent(last_kept, extent.segment_id, extent.start_offset);
                           rewrite_count_ += truncation_sequence_number ? 1 : 0;
                         });
  }

  // Adds the metadata to `header` if the segment stays prepared. Requires manifest_mutex_.
  absl::StatusOr<std::shared_ptr<File>> open_next_segment(log_format::SegmentHeader& header,
                                                          bool continues_log) {
    const std::string name = format_segment_name(header.id);
    if (!manifest_.is_next_segment_prepared) {
      // The files may still call the segment prepared.
      if (manifest_store_.has_failed()) {
        QUORATE_RETURN_IF_ERROR(store_current_manifest());
      }
      return spare_.create_segment_file(name);
    }
    QUORATE_DECLARE_OR_RETURN(file, file_system_.open_file(name, OpenMode::existing));
    QUORATE_DECLARE_OR_RETURN(file_size, file->get_size());
    std::unique_lock lock(state_mutex_);
    header.metadata = metadata_;
    lock.unlock();
    // Recovery takes a prepared segment for a continuation, and its premature end for damage.
    if (!continues_log || log_format::compute_frame_size(encode_segment_header(header).size()) +
                                  log_format::sector_size >
                              file_size) {
      header.metadata = {};
      QUORATE_DECLARE_OR_RETURN(unprepared_file, spare_.create_segment_file(name));
      file = std::move(unprepared_file);
      manifest_.is_next_segment_prepared = false;
      QUORATE_RETURN_IF_ERROR(store_current_manifest());
    }
    return std::move(file);
  }

  // Durably makes the log consist of `kept`, which `summary` describes, and an empty segment.
  // `publish_extent` does the same to extents_. Requires manifest_mutex_.
  absl::Status start_segment(std::vector<Extent> kept, log_format::LogSummary summary,
                             bool continues_log, const auto& publish_extent) {
    has_segment_start_failed_ = true;
    const std::uint64_t previous_id = kept.empty() ? 0 : kept.back().segment_id;
    log_format::SegmentHeader header{
        manifest_.next_segment_id,
        {std::ranges::find(kept, previous_id, &Extent::segment_id), kept.end()},
        std::move(summary)};
    QUORATE_DECLARE_OR_RETURN(file, open_next_segment(header, continues_log));
    const bool uses_prepared_segment = std::exchange(manifest_.is_next_segment_prepared, false);
    QUORATE_RETURN_IF_ERROR(writer_.start_segment(file, header));
    const Extent extent{header.id, header.summary.last_position, writer_.get_end_offset(),
                        writer_.get_end_offset()};
    kept.push_back(extent);
    ++manifest_.next_segment_id;
    if (uses_prepared_segment) {
      manifest_.extents = std::move(kept);
    } else {
      QUORATE_RETURN_IF_ERROR(store_manifest(std::move(kept)));
    }
    has_segment_start_failed_ = false;

    std::unique_lock lock(state_mutex_);
    is_manifest_outdated_ |= uses_prepared_segment;
    const std::set<std::uint64_t> removed_ids = list_segments_after(previous_id);
    publish_extent(extent);
    lock.unlock();
    return remove_segment_files(removed_ids);
  }

  // These two require manifest_mutex_.
  absl::Status store_current_manifest() {
    std::unique_lock lock(state_mutex_);
    std::vector<Extent> extents = extents_.list_extents();
    lock.unlock();
    return store_manifest(std::move(extents));
  }

  absl::Status store_manifest(std::vector<Extent> extents) {
    manifest_.extents = std::move(extents);
    {
      const std::lock_guard lock(state_mutex_);
      manifest_.metadata = metadata_;
      is_manifest_outdated_ = false;
    }
    return manifest_store_.store(manifest_);
  }

  absl::Status remove_segment_files(const std::set<std::uint64_t>& ids) {
    if (ids.empty()) {
      return absl::OkStatus();
    }
    truncated_entries_.sync_copies();
    for (const std::uint64_t id : ids) {
      const absl::Status status = file_system_.remove_file(format_segment_name(id));
      if (!status.ok() && !absl::IsNotFound(status)) {
        return status;
      }
    }
    return file_system_.sync_directory();
  }

  [[nodiscard]] bool can_recycle_segment(std::uint64_t id) const {
    if (!spare_.is_missing()) {
      return false;
    }
    const auto segment = log_format::open_segment(file_system_, id);
    // Another name, such as an operator's hard link, must keep the contents.
    return segment.ok() && segment->header.is_framed &&
           segment->file->get_link_count().value_or(0) == 1;
  }

  absl::Status recycle_or_remove_segment(std::uint64_t id) {
    if (can_recycle_segment(id)) {
      return spare_.recycle_segment(format_segment_name(id));
    }
    auto file = file_system_.open_file(format_segment_name(id), OpenMode::existing);
    QUORATE_RETURN_IF_ERROR(remove_segment_files({id}));
    if (file.ok()) {
      evicted_files_.add_file(*std::move(file));
    }
    return absl::OkStatus();
  }

  // Returns their identifiers.
  absl::StatusOr<std::vector<std::uint64_t>> unlist_old_segments(std::uint64_t retention_bytes,
                                                                 SequenceNumber first_required) {
    const std::lock_guard manifest_lock(manifest_mutex_);
    std::unique_lock lock(state_mutex_);
    for (std::uint64_t size = extents_.sum_segment_sizes();
         size > retention_bytes && extents_.is_oldest_segment_evictable(first_required);) {
      const Extent extent = extents_.remove_oldest_segment();
      unlisted_ids_.push_back(extent.segment_id);
      size -= extent.end_offset;
    }
    if (is_manifest_outdated_ || !unlisted_ids_.empty() || manifest_store_.has_failed()) {
      std::vector<Extent> extents = extents_.list_extents();
      lock.unlock();
      QUORATE_RETURN_IF_ERROR(store_manifest(std::move(extents)));
    }
    return std::exchange(unlisted_ids_, {});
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

  // The next three functions require state_mutex_.
  void replace_metadata(std::string metadata) {
    QUORATE_ASSERT(metadata.size() <= max_metadata_size, "metadata size={}", metadata.size());
    metadata_ = {metadata_.version + 1, std::move(metadata)};
  }

  [[nodiscard]] std::set<std::uint64_t> list_segments_after(std::uint64_t segment_id) const {
    std::set<std::uint64_t> ids;
    for (const Extent& extent : extents_.list_extents()) {
      if (extent.segment_id > segment_id) {
        ids.insert(extent.segment_id);
      }
    }
    return ids;
  }

  [[nodiscard]] absl::Status check_readable(SequenceNumber sequence_number) const {
    const SequenceNumber base = extents_.get_base_position().sequence_number;
    if (sequence_number <= base) {
      return absl::NotFoundError(
          fmt::format("entry {} is evicted; the log starts at {}", sequence_number, base + 1));
    }
    if (sequence_number > extents_.get_last_sequence_number()) {
      return absl::OutOfRangeError(fmt::format("entry {} is after the last entry, {}",
                                               sequence_number,
                                               extents_.get_last_sequence_number()));
    }
    return absl::OkStatus();
  }

  FileSystem& file_system_;
  const LogOptions options_;
  LogRecovery recovery_;
  log_format::SpareSegment spare_;
  log_format::TruncatedEntries truncated_entries_{file_system_};

  // The writer thread's state. It changes the writer's file only under manifest_mutex_.
  absl::Status writer_failure_;
  log_format::SegmentWriter writer_{options_};

  // The evicting thread's state.
  std::uint64_t first_cached_id_ = 0;
  RemovedFiles<File> evicted_files_{/*max_file_count=*/2};

  // Held across manifest writes, and by write() only to start a segment. Locked before
  // state_mutex_.
  std::mutex manifest_mutex_;
  log_format::ManifestStore manifest_store_;
  log_format::Manifest manifest_;
  // The next segment or the manifest may then be partly written.
  bool has_segment_start_failed_ = false;
  // Evicted segments whose files stay until a manifest without them has been stored.
  std::vector<std::uint64_t> unlisted_ids_;
  std::size_t checked_extent_count_ = 0;

  // Locked before state_mutex_.
  std::mutex stable_position_mutex_;
  log_format::StablePositionFile stable_position_file_{file_system_};

  // Never held across I/O.
  mutable std::mutex state_mutex_;
  // Only what is durable.
  ExtentList extents_;
  VersionedMetadata metadata_;
  bool is_manifest_outdated_ = false;
  LogPosition stable_position_;
  bool is_stable_position_recovered_ = true;
  // Counts truncations and resets.
  std::uint64_t rewrite_count_ = 0;
};

absl::StatusOr<std::unique_ptr<Log>> Log::open(FileSystem& file_system, const LogOptions& options) {
  auto implementation = std::make_unique<Implementation>(file_system, options);
  QUORATE_RETURN_IF_ERROR(implementation->recover());
  return std::unique_ptr<Log>(new Log(std::move(implementation)));
}

absl::Status Log::adopt_copy(FileSystem& original, FileSystem& copy) {
  QUORATE_DECLARE_OR_RETURN(loaded,
                            log_format::ManifestStore().load(original, AccessMode::read_only));
  if (loaded.manifest && !loaded.is_copy) {
    log_format::ManifestStore store;
    QUORATE_RETURN_IF_ERROR(store.load(copy, AccessMode::read_write).status());
    QUORATE_RETURN_IF_ERROR(store.store(*loaded.manifest));
  }
  QUORATE_DECLARE_OR_RETURN(original_log, open(original, {.access_mode = AccessMode::read_only}));
  QUORATE_DECLARE_OR_RETURN(copied_log, open(copy, {.access_mode = AccessMode::read_only}));
  const auto summarize_log = [](const Log& log) {
    return std::tuple(log.get_recovery().condition, log.get_recovery().metadata,
                      log.get_base_position(), log.get_state().last_position);
  };
  return summarize_log(*original_log) == summarize_log(*copied_log)
             ? absl::OkStatus()
             : absl::DataLossError(fmt::format("\"{}\" differs from the log that it is a copy of",
                                               copy.get_path("")));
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

std::uint64_t Log::get_evictable_size(SequenceNumber first_required_sequence_number) const {
  return implementation_->get_evictable_size(first_required_sequence_number);
}

absl::StatusOr<DiskSpace> Log::get_disk_space() const {
  return implementation_->get_file_system().get_disk_space();
}

std::uint64_t Log::get_sync_count() const {
  return implementation_->get_sync_count();
}

absl::Status Log::write(LogChange change) {
  return implementation_->run_writer_operation(
      [&] { return implementation_->write(std::move(change)); });
}

absl::Status Log::reset(LogPosition base_position) {
  return implementation_->run_writer_operation(
      [&] { return implementation_->reset(base_position); });
}

absl::StatusOr<std::string> Log::save_entries_after(SequenceNumber sequence_number) {
  return implementation_->get_truncated_entries().save_copy(*this, sequence_number);
}

absl::Status Log::evict_saved_entries() {
  return implementation_->get_truncated_entries().evict_copy();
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

void Log::set_stable_position(LogPosition position) {
  implementation_->set_stable_position(position);
}

absl::Status Log::check_segments_exist(SequenceNumber first_sequence_number) {
  return implementation_->check_segments_exist(first_sequence_number);
}

absl::Status Log::check_paths(std::size_t closed_segment_count) {
  return implementation_->check_paths(closed_segment_count);
}

absl::StatusOr<SharedBytes> Log::read(SequenceNumber first_sequence_number,
                                      std::size_t max_bytes) const {
  return implementation_->read(first_sequence_number, max_bytes);
}

absl::StatusOr<SharedBytes> Log::read_from_entry(SequenceNumber sequence_number,
                                                 std::size_t max_bytes) const {
  QUORATE_DECLARE_OR_RETURN(result, implementation_->read_extent(
                                        {sequence_number, max_bytes, /*allows_earlier_start=*/true},
                                        implementation_->get_rewrite_count()));
  return std::move(result.batches);
}

absl::StatusOr<WallTime> Log::read_timestamp(SequenceNumber sequence_number) const {
  QUORATE_DECLARE_OR_RETURN(
      result, implementation_->read_extent(
                  {.first_sequence_number = sequence_number, .allows_earlier_start = true},
                  implementation_->get_rewrite_count()));
  return Batch::parse_prefix(result.batches).value().get_header().timestamp;
}

absl::Status Log::evict(std::uint64_t retention_bytes,
                        SequenceNumber first_required_sequence_number) {
  return implementation_->evict(retention_bytes, first_required_sequence_number);
}

}  // namespace quorate
