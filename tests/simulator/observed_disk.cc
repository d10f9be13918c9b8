#include "observed_disk.h"

#include "common/assert.h"
#include "group/durable_state.h"
#include "log/segment.h"
#include "storage/staged_rows.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

class ObservedFile final : public File {
 public:
  ObservedFile(std::shared_ptr<File> file, std::uint64_t segment_id, Model& model,
               std::size_t node_index, std::uint64_t& allocation_count)
      : file_(std::move(file)),
        segment_id_(segment_id),
        model_(model),
        node_index_(node_index),
        allocation_count_(allocation_count) {}

  absl::Status write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    QUORATE_ASSERT(parts.size() == 1, "part_count={}", parts.size());
    const std::uint64_t end_offset = offset + parts.front().size();
    allocation_count_ += offset == 0 || end_offset > file_->get_size().value() ? 1 : 0;
    absl::Status status = file_->write(offset, parts);
    const auto trailer = log_format::read_sector_trailer(parts.front(), offset);
    if (trailer && trailer->frame_offset > 0) {
      // A frame's first sector may be written last.
      written_offset_ = std::max(written_offset_, end_offset);
      const log_format::Segment segment{file_, {segment_id_}};
      log_format::RecordScanner scanner(segment, trailer->frame_offset, written_offset_);
      while (observe_record(scanner.read_next_record().value())) {
      }
    }
    return status;
  }

  absl::Status sync() override {
    absl::Status status = file_->sync();
    for (const LogPosition position : std::exchange(unsynced_positions_, {})) {
      if (status.ok()) {
        model_.record_synced_batch(node_index_, position, promised_epoch_);
      }
    }
    return status;
  }

  absl::StatusOr<std::string> read(std::uint64_t offset, std::size_t max_size) override {
    return file_->read(offset, max_size);
  }
  absl::Status resize(std::uint64_t size) override { return file_->resize(size); }
  absl::StatusOr<std::uint64_t> get_size() override { return file_->get_size(); }
  absl::StatusOr<std::uint64_t> get_link_count() override { return file_->get_link_count(); }
  absl::StatusOr<std::uint64_t> get_identity() override { return file_->get_identity(); }
  void drop_cache(std::uint64_t offset, std::uint64_t size) override {
    file_->drop_cache(offset, size);
  }

 private:
  // Returns false after the last record.
  bool observe_record(const log_format::RecordScanner::Record& record) {
    if (const auto* batch = std::get_if<Batch>(&record)) {
      model_.record_written_batch(*batch);
      unsynced_positions_.push_back(batch->get_last_position());
    } else if (const auto* note = std::get_if<log_format::FrameNote>(&record);
               note != nullptr && note->metadata && !note->metadata->bytes.empty()) {
      promised_epoch_ = decode<DurableState>(note->metadata->bytes).promised_epoch;
    }
    return !std::holds_alternative<std::monostate>(record);
  }

  std::shared_ptr<File> file_;
  std::uint64_t segment_id_;
  Model& model_;
  std::size_t node_index_;
  std::uint64_t& allocation_count_;
  std::uint64_t written_offset_ = 0;
  // The last one written through this object, so at most the node's.
  Epoch promised_epoch_;
  std::vector<LogPosition> unsynced_positions_;
};

class ObservedFileSystem final : public FileSystem {
 public:
  ObservedFileSystem(FileSystem& file_system, Model& model, std::size_t node_index,
                     std::uint64_t& allocation_count)
      : file_system_(file_system),
        model_(model),
        node_index_(node_index),
        allocation_count_(allocation_count) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view name, OpenMode mode) override {
    auto file = file_system_.open_file(name, mode);
    const std::optional<std::uint64_t> segment_id = log_format::parse_segment_name(name);
    if (!file.ok() || !segment_id) {
      return file;
    }
    allocation_count_ += mode == OpenMode::create_if_missing ? 1 : 0;
    return std::make_shared<ObservedFile>(*std::move(file), *segment_id, model_, node_index_,
                                          allocation_count_);
  }

  absl::Status rename_file(std::string_view old_name, std::string_view new_name) override {
    return file_system_.rename_file(old_name, new_name);
  }
  absl::Status remove_file(std::string_view name) override {
    return file_system_.remove_file(name);
  }
  absl::Status sync_directory() override { return file_system_.sync_directory(); }
  absl::StatusOr<std::vector<DirectoryEntry>> list_files() override {
    return file_system_.list_files();
  }
  absl::StatusOr<DiskSpace> get_disk_space() override { return file_system_.get_disk_space(); }
  [[nodiscard]] std::string get_path(std::string_view name) const override {
    return file_system_.get_path(name);
  }

 private:
  FileSystem& file_system_;
  Model& model_;
  std::size_t node_index_;
  std::uint64_t& allocation_count_;
};

class SyncLimitingExecutor final : public Executor {
 public:
  SyncLimitingExecutor(Executor& executor, std::uint64_t max_sync_count,
                       const SimulatedFileSystem& directory, const std::uint64_t& allocation_count)
      : executor_(executor),
        max_sync_count_(max_sync_count),
        directory_(directory),
        allocation_count_(allocation_count) {}

  void post(Task task) override { executor_.post(wrap_task(std::move(task))); }
  void post_after(Duration delay, Task task) override {
    executor_.post_after(delay, wrap_task(std::move(task)));
  }

 private:
  Task wrap_task(Task task) {
    return [this, task = std::move(task)]() mutable {
      const std::uint64_t old_sync_count = directory_.get_sync_count();
      const std::uint64_t old_allocation_count = allocation_count_;
      task();
      const std::uint64_t sync_count = directory_.get_sync_count() - old_sync_count;
      QUORATE_EXPECT(sync_count <= max_sync_count_ || allocation_count_ != old_allocation_count,
                     "syncs", "a task has sync_count={}, expected at most {}", sync_count,
                     max_sync_count_);
    };
  }

  Executor& executor_;
  std::uint64_t max_sync_count_;
  const SimulatedFileSystem& directory_;
  const std::uint64_t& allocation_count_;
};

absl::Status make_transfer_error() {
  return absl::ResourceExhaustedError("simulated storage error");
}

class ObservedStorage final : public Storage {
 public:
  ObservedStorage(MemoryStorage& storage, bool& is_damaged, Executor& flush_executor,
                  std::function<bool()> draw_transfer_error, Model& model, std::size_t node_index)
      : storage_(storage),
        is_damaged_(is_damaged),
        flush_executor_(flush_executor),
        draw_transfer_error_(std::move(draw_transfer_error)),
        model_(model),
        node_index_(node_index) {}

  absl::Status apply(std::span<const CommittedMutations> commits,
                     const StorageState& state) override {
    model_.record_apply(node_index_, storage_.get_snapshot()->get_sequence_number(), commits,
                        state);
    absl::Status status = storage_.apply(commits, state);
    // Storage also flushes by itself.
    if (state.position.sequence_number.value % 16 == node_index_) {
      request_flush();
    }
    return status;
  }

  absl::Status apply_staged_mutations(StagedMutations staged, const StorageState& state) override {
    const SequenceNumber sequence_number = state.position.sequence_number;
    const absl::StatusOr<std::string> mutations =
        StagedRows(staged, storage_.get_snapshot(), sequence_number).read_all_mutations();
    QUORATE_EXPECT(mutations.ok(), "staging", "n{} cannot apply entry {}: {}", node_index_,
                   sequence_number, mutations.status().ToString());
    model_.record_apply(node_index_, storage_.get_snapshot()->get_sequence_number(),
                        {{{sequence_number, *mutations}}}, state);
    return storage_.apply_staged_mutations(std::move(staged), state);
  }

  absl::Status install_staged_checkpoint() override {
    absl::Status status = storage_.install_staged_checkpoint();
    if (status.ok()) {
      is_damaged_ = false;
      model_.record_installed_checkpoint(node_index_, storage_);
    }
    return status;
  }

  void request_flush() override {
    storage_.request_flush();
    post_flush();
  }
  void set_flush_limit(SequenceNumber sequence_number) override {
    storage_.set_flush_limit(sequence_number);
    if (std::exchange(flush_limit_, sequence_number) != sequence_number &&
        std::exchange(may_flush_be_waiting_, false)) {
      post_flush();
    }
  }

  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const override {
    return storage_.get_snapshot();
  }
  [[nodiscard]] StorageState get_applied_state() const override {
    return storage_.get_applied_state();
  }
  [[nodiscard]] LogPosition get_flushed_position() const override {
    return storage_.get_flushed_position();
  }
  absl::Status flush() override { return storage_.flush(); }
  [[nodiscard]] StorageStatistics get_statistics() const override {
    StorageStatistics statistics = storage_.get_statistics();
    statistics.is_damaged = is_damaged_;
    return statistics;
  }
  absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint() override {
    return draw_transfer_error_() ? make_transfer_error() : storage_.create_checkpoint();
  }
  absl::StatusOr<std::uint64_t> begin_staging(const CheckpointManifest& manifest) override {
    return draw_transfer_error_() ? make_transfer_error() : storage_.begin_staging(manifest);
  }
  absl::Status stage_chunk(std::uint64_t offset, std::string_view chunk) override {
    if (!draw_transfer_error_()) {
      return storage_.stage_chunk(offset, chunk);
    }
    return draw_transfer_error_() ? storage_.stage_chunk(offset, std::string(chunk.size(), '?'))
                                  : make_transfer_error();
  }
  std::vector<LeasedCheckpoint> take_leased_checkpoints() override {
    return storage_.take_leased_checkpoints();
  }
  absl::Status record_staging_donor(NodeId donor) override {
    return storage_.record_staging_donor(donor);
  }
  [[nodiscard]] std::optional<StagedCheckpoint> read_staged_checkpoint() const override {
    return storage_.read_staged_checkpoint();
  }
  absl::Status discard_all() override { return storage_.discard_all(); }

 private:
  void post_flush() {
    flush_executor_.post([this] {
      const LogPosition previous_position = storage_.get_flushed_position();
      may_flush_be_waiting_ =
          !storage_.complete_requested_flush() && storage_.exceeds_flush_limit();
      if (storage_.get_flushed_position() != previous_position) {
        model_.check_flush(node_index_, storage_.get_flushed_position());
      }
    });
  }

  SequenceNumber flush_limit_;
  bool may_flush_be_waiting_ = false;
  MemoryStorage& storage_;
  bool& is_damaged_;
  Executor& flush_executor_;
  std::function<bool()> draw_transfer_error_;
  Model& model_;
  std::size_t node_index_;
};

}  // namespace

std::unique_ptr<FileSystem> observe_file_system(FileSystem& file_system, Model& model,
                                                std::size_t node_index,
                                                std::uint64_t& allocation_count) {
  return std::make_unique<ObservedFileSystem>(file_system, model, node_index, allocation_count);
}

std::unique_ptr<Executor> limit_syncs_per_task(Executor& executor, std::uint64_t max_sync_count,
                                               const SimulatedFileSystem& directory,
                                               const std::uint64_t& allocation_count) {
  return std::make_unique<SyncLimitingExecutor>(executor, max_sync_count, directory,
                                                allocation_count);
}

std::unique_ptr<Storage> observe_storage(MemoryStorage& storage, bool& is_damaged,
                                         Executor& flush_executor,
                                         std::function<bool()> draw_transfer_error, Model& model,
                                         std::size_t node_index) {
  return std::make_unique<ObservedStorage>(storage, is_damaged, flush_executor,
                                           std::move(draw_transfer_error), model, node_index);
}

}  // namespace quorate::simulation
