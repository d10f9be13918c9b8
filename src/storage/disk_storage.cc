// Commits are applied to the tables of a LayerStack. The Flusher writes each full one to the
// Database, together with its log position. See journal/apply-path.md.

#include "storage/disk_storage.h"

#include <algorithm>
#include <utility>

#include "common/cache_loan.h"
#include "common/status_macros.h"
#include "storage/database_directory.h"
#include "storage/flusher.h"
#include "storage/loan_limit.h"
#include "storage/periodic_thread.h"
#include "storage/tables/table_engine.h"

namespace quorate {
namespace {

constexpr Duration maintenance_interval = std::chrono::milliseconds(200);
constexpr std::size_t max_loan_reserve_size = std::size_t{512} << 20U;

class DiskStorage final : public Storage {
 public:
  explicit DiskStorage(DiskStorageOptions options) : options_(std::move(options)) {}

  absl::Status open();

  absl::Status apply(std::span<const CommittedMutations> commits,
                     const StorageState& state) override {
    return layers_.apply(commits, state);
  }
  absl::Status apply_staged_mutations(StagedMutations staged, const StorageState& state) override {
    if (options_.repair_staged_commit) {
      QUORATE_RETURN_IF_ERROR(
          options_.repair_staged_commit(staged, state.position.sequence_number));
    }
    return layers_.apply_staged_mutations(std::move(staged), state);
  }
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const override {
    return layers_.get_snapshot();
  }
  [[nodiscard]] StorageState get_applied_state() const override {
    return layers_.get_applied_state();
  }
  [[nodiscard]] LogPosition get_flushed_position() const override {
    return layers_.get_flushed_position();
  }
  void request_flush() override { layers_.request_flush(); }
  absl::Status flush() override { return layers_.wait_for_flush(); }
  void stop_waiting_for_disk_space() override {
    flusher_.stop_waiting_for_disk_space();
    layers_.stop_waiting_for_flush_limit();
  }
  void set_flush_limit(SequenceNumber sequence_number) override {
    layers_.set_flush_limit(sequence_number);
  }
  void set_background_rate_factor(double factor) override { io_->rate_factor = factor; }
  absl::Status verify_files(FileSelector is_selected) override {
    return flusher_.get_database()->verify_files(is_selected);
  }
  absl::Status check_path() const override {
    return flusher_.get_database()->get_file_system().check_path();
  }
  [[nodiscard]] std::optional<DiskSpace> get_disk_space() const override {
    const auto space = flusher_.get_database()->get_file_system().get_disk_space();
    return space.ok() ? std::optional(*space) : std::nullopt;
  }
  [[nodiscard]] StorageStatistics get_statistics() const override {
    StorageStatistics statistics = flusher_.get_database()->get_statistics();
    layers_.add_statistics(statistics);
    return statistics;
  }

  absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint() override {
    return create_incremental_checkpoint({});
  }
  absl::StatusOr<std::shared_ptr<Checkpoint>> create_incremental_checkpoint(
      SequenceNumber base_sequence_number) override;
  absl::StatusOr<std::uint64_t> begin_staging(const CheckpointManifest& manifest) override {
    return directory_.get_staging().begin(manifest);
  }
  std::vector<LeasedCheckpoint> take_leased_checkpoints() override {
    return directory_.take_leased_checkpoints(*flusher_.get_database());
  }
  absl::Status record_staging_donor(NodeId donor) override {
    return directory_.get_staging().record_donor(donor);
  }
  [[nodiscard]] std::optional<StagedCheckpoint> read_staged_checkpoint() const override {
    return directory_.get_staging().read_staged_checkpoint();
  }
  absl::Status stage_chunk(std::uint64_t offset, std::string_view chunk) override;
  absl::StatusOr<bool> combine_staged_checkpoint(
      const std::optional<DataChecksum>& expected_checksum) override {
    return directory_.get_staging().combine_increment(flusher_.get_database(), expected_checksum);
  }
  absl::Status install_staged_checkpoint() override {
    return switch_database(directory_.replace_with_staged());
  }
  absl::Status discard_all() override { return switch_database(directory_.replace_with_empty()); }

 private:
  absl::Status switch_database(absl::StatusOr<std::shared_ptr<Database>> database) {
    return database.ok() ? flusher_.switch_database(*std::move(database)) : database.status();
  }
  void run_maintenance();
  void resize_caches(Database& database, std::uint64_t database_memory_size);

  const DiskStorageOptions options_;
  const MemoryPlan memory_plan_{options_};
  const std::shared_ptr<BackgroundIo> io_ = std::make_shared<BackgroundIo>(options_);
  DatabaseDirectory directory_{options_, make_table_engine(options_, io_), io_};
  RetiredTables retired_{options_.directory, memory_plan_.recent_table_size, io_->flush_pacer};
  LayerStack layers_{options_, retired_, io_->flush_pacer};
  Flusher flusher_{layers_, retired_, io_->flush_pacer, memory_plan_.cache_size, options_};
  LoanLimit loan_limit_{
      static_cast<std::int64_t>(std::min(options_.memory_budget / 16, max_loan_reserve_size))};
  std::chrono::steady_clock::time_point last_sweep_time_ = std::chrono::steady_clock::now();
  std::jthread maintenance_thread_;
};

absl::Status DiskStorage::open() {
  if (absl::Status status = switch_database(directory_.open_current(options_.retained_entries));
      !status.ok()) {
    return status;
  }
  maintenance_thread_ =
      start_periodic_thread("storage-memory", maintenance_interval, [this] { run_maintenance(); });
  return absl::OkStatus();
}

void DiskStorage::run_maintenance() {
  layers_.populate_active_table();
  const std::shared_ptr<Database> database = flusher_.get_database();
  const StorageStatistics statistics = database->get_statistics();
  resize_caches(*database, statistics.memory_byte_count);
  if (get_free_disk_size(options_.directory) < options_.reserved_disk_size) {
    directory_.release_outdated_checkpoints(*database);
  }
  directory_.get_staging().remove_if_superseded(get_applied_state().position.sequence_number);
  // A sweep costs the same for any number of ranges, so a minute's worth is collected.
  if (std::chrono::steady_clock::now() - last_sweep_time_ >= 6 * options_.reclamation_interval &&
      layers_.continue_cache_sweep()) {
    last_sweep_time_ = std::chrono::steady_clock::now();
  }
}

void DiskStorage::resize_caches(Database& database, std::uint64_t database_memory_size) {
  const std::shared_ptr<RowCache> cache = layers_.get_cache();
  const auto planned_size = static_cast<std::int64_t>(memory_plan_.cache_size);
  std::int64_t available_size = planned_size;
  std::int64_t loan_size = 0;
  if (options_.measure_free_memory) {
    const auto usage = static_cast<std::int64_t>(cache->get_memory_usage() + database_memory_size);
    available_size = usage + options_.measure_free_memory();
    if (CacheLoan* loan = options_.cache_loan.get()) {
      loan->borrowed_size = std::max<std::int64_t>(usage - planned_size, 0);
      loan_size = loan_limit_.update_limit(available_size - planned_size - loan->awaited_size,
                                           SystemClock().get_monotonic_time());
    }
  }
  // The buckets were sized when the database was opened, perhaps empty.
  const std::size_t bucket_size = cache->get_bucket_memory_size();
  const std::size_t shared_size =
      std::clamp(available_size, planned_size / 4, planned_size) + loan_size - bucket_size;
  const std::size_t row_size = database.resize_caches(shared_size);
  cache->set_capacity(bucket_size + row_size);

  // Smaller tables cost some more merging, while missing filters multiply the disk reads. The
  // tables grow again only when that leaves the caches their whole share.
  const std::size_t table_size = memory_plan_.recent_table_size;
  if (available_size < planned_size / 4 * 3 && row_size < shared_size / 2) {
    retired_.set_fill_size(table_size / 4);
  } else if (available_size >= planned_size + static_cast<std::int64_t>(table_size / 2 * 3)) {
    retired_.set_fill_size(table_size);
  }
}

absl::StatusOr<std::shared_ptr<Checkpoint>> DiskStorage::create_incremental_checkpoint(
    SequenceNumber base_sequence_number) {
  if (absl::Status status = flush(); !status.ok()) {
    return status;
  }
  absl::StatusOr<std::shared_ptr<Checkpoint>> checkpoint;
  flusher_.run_between_flushes([&](Database& database) {
    checkpoint = directory_.create_checkpoint(database, base_sequence_number);
  });
  return checkpoint;
}

absl::Status DiskStorage::stage_chunk(std::uint64_t offset, std::string_view chunk) {
  StagingDirectory& staging = directory_.get_staging();
  const std::uint64_t free_size = get_free_disk_size(options_.directory);
  if (free_size >= options_.reserved_disk_size) {
    absl::Status status = staging.append_chunk(offset, chunk);
    // Another writer has just filled the disk. The next attempt finds out what would help.
    return absl::IsResourceExhausted(status) ? absl::UnavailableError(status.message()) : status;
  }
  const std::uint64_t data_size = flusher_.get_database()->get_statistics().disk_byte_count;
  const std::uint64_t missing_size = staging.get_missing_size();
  return {free_size + data_size >= options_.reserved_disk_size + missing_size
              ? absl::StatusCode::kResourceExhausted
              : absl::StatusCode::kFailedPrecondition,
          fmt::format("no disk space for the checkpoint: missing_bytes={} free_bytes={} "
                      "reserved_bytes={} current_data_bytes={}",
                      missing_size, free_size, options_.reserved_disk_size, data_size)};
}

}  // namespace

absl::StatusOr<StorageState> read_disk_storage_state(const DiskStorageOptions& options) {
  const auto io = std::make_shared<BackgroundIo>(options);
  return DatabaseDirectory(options, make_table_engine(options, io), io)
      .read_current_state(options.retained_entries);
}

absl::StatusOr<std::unique_ptr<Storage>> open_disk_storage(const DiskStorageOptions& options) {
  // MemoryPlan needs the directory's file system. open() reports a failure.
  std::error_code ignored;
  std::filesystem::create_directories(options.directory, ignored);
  auto storage = std::make_unique<DiskStorage>(options);
  if (absl::Status status = storage->open(); !status.ok()) {
    return status;
  }
  return storage;
}

}  // namespace quorate
