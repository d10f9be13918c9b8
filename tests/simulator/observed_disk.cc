#include "observed_disk.h"

#include "log/segment.h"
#include "storage/staged_rows.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

class ObservedFile final : public File {
 public:
  ObservedFile(std::shared_ptr<File> file, Model& model, std::size_t node_index)
      : file_(std::move(file)), model_(model), node_index_(node_index) {}

  absl::Status write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    const auto header = log_format::read_segment_header(*file_, "");
    for (const std::string_view part : parts) {
      if (part.size() < Batch::header_size) {
        continue;
      }
      std::string unmasked_bytes(part);
      log_format::toggle_checksum_mask(unmasked_bytes, header.ok() ? header->checksum_mask : 0);
      SharedBytes bytes(std::move(unmasked_bytes));
      while (const std::optional<Batch> batch = Batch::parse_prefix(bytes)) {
        model_.record_written_batch(*batch);
        unsynced_positions_.push_back(batch->get_last_position());
        bytes = bytes.share_subview(bytes.get_view().substr(batch->get_bytes().size()));
      }
    }
    return file_->write(offset, parts);
  }

  absl::Status sync() override {
    absl::Status status = file_->sync();
    for (const LogPosition position : std::exchange(unsynced_positions_, {})) {
      if (status.ok()) {
        model_.record_synced_batch(node_index_, position);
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
  std::shared_ptr<File> file_;
  Model& model_;
  std::size_t node_index_;
  std::vector<LogPosition> unsynced_positions_;
};

class ObservedFileSystem final : public FileSystem {
 public:
  ObservedFileSystem(FileSystem& file_system, Model& model, std::size_t node_index)
      : file_system_(file_system), model_(model), node_index_(node_index) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view name, OpenMode mode) override {
    auto file = file_system_.open_file(name, mode);
    if (!file.ok() || !name.ends_with(".segment")) {
      return file;
    }
    return std::make_shared<ObservedFile>(*std::move(file), model_, node_index_);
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
    flush_executor_.post([this] { storage_.complete_requested_flush(); });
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
  absl::Status discard_all() override { return storage_.discard_all(); }

 private:
  MemoryStorage& storage_;
  bool& is_damaged_;
  Executor& flush_executor_;
  std::function<bool()> draw_transfer_error_;
  Model& model_;
  std::size_t node_index_;
};

}  // namespace

std::unique_ptr<FileSystem> observe_file_system(FileSystem& file_system, Model& model,
                                                std::size_t node_index) {
  return std::make_unique<ObservedFileSystem>(file_system, model, node_index);
}

std::unique_ptr<Storage> observe_storage(MemoryStorage& storage, bool& is_damaged,
                                         Executor& flush_executor,
                                         std::function<bool()> draw_transfer_error, Model& model,
                                         std::size_t node_index) {
  return std::make_unique<ObservedStorage>(storage, is_damaged, flush_executor,
                                           std::move(draw_transfer_error), model, node_index);
}

}  // namespace quorate::simulation
