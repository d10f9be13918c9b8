#include "storage/tables/table_engine.h"

#include <set>
#include <utility>

#include "common/framed_record.h"
#include "common/status_macros.h"
#include "storage/background_checksum.h"
#include "storage/checkpoint_files.h"
#include "storage/damage_marker.h"
#include "storage/periodic_thread.h"
#include "storage/tables/increment.h"
#include "storage/tables/merge_workers.h"
#include "storage/tables/migration.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;
using tables::TableStore;

constexpr Duration maintenance_interval = std::chrono::milliseconds(250);

// A merge step needs about this much memory, and up to twice as much disk space.
std::uint64_t choose_max_file_size(const DiskStorageOptions& options) {
  constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
  std::error_code error;  // Makes the capacity the greatest integer.
  const std::uint64_t disk_size = fs::space(options.directory, error).capacity;
  return std::min({std::clamp(options.memory_budget / 24, 8 * mebibyte, 64 * mebibyte),
                   options.memory_budget / 8, std::max(disk_size / 256, mebibyte)});
}

int choose_thread_count(const DiskStorageOptions& options) {
  const std::uint64_t affordable_count = options.memory_budget / 6 / choose_max_file_size(options);
  return std::min(options.background_thread_count, std::max(static_cast<int>(affordable_count), 2));
}

absl::Status check_open_file_limit(std::size_t file_count) {
  const DescriptorReserve reserve(file_count);
  return reserve.count_client_descriptors() > 0
             ? absl::OkStatus()
             : absl::FailedPreconditionError(reserve.describe_shortage());
}

// Both nodes read all their rows to compare checksums, so an increment must save this share.
constexpr double min_increment_saving = 0.1;

std::uint64_t sum_file_sizes(const tables::Manifest& manifest) {
  std::uint64_t size = 0;
  for (const tables::TableDescriptor& file : manifest.files) {
    size += file.file_size;
  }
  return size;
}

// Returns the manifest of the files that the checkpoint needs.
tables::Manifest store_checkpoint_manifest(const tables::Layout& layout, const StorageState& state,
                                           SequenceNumber base_sequence_number,
                                           FileSystem& destination) {
  tables::Manifest manifest = make_manifest(layout, state);
  if (base_sequence_number) {
    tables::Increment increment = make_increment(layout, state, base_sequence_number);
    if (static_cast<double>(sum_file_sizes(increment.manifest)) <
        (1 - min_increment_saving) * static_cast<double>(sum_file_sizes(manifest))) {
      const auto file =
          destination
              .open_file(format_increment_name(base_sequence_number), OpenMode::create_if_missing)
              .value();
      tables::throw_if_error(file->write_bytes(0, frame_record(encode(increment))));
      tables::throw_if_error(file->sync());
      return std::move(increment.manifest);
    }
  }
  tables::ManifestFiles(destination).store_manifest(manifest);
  return manifest;
}

void link_file(const fs::path& source, const fs::path& directory) {
  std::error_code error;
  fs::create_hard_link(source, directory / source.filename(), error);
  tables::throw_if_error(absl::ErrnoToStatus(error.value(), "cannot link " + source.string()));
}

class TableDatabase final : public Database {
 public:
  TableDatabase(fs::path directory, DiskStorageOptions options, std::shared_ptr<BackgroundIo> io)
      : directory_(std::move(directory)), options_(std::move(options)), io_(std::move(io)) {}
  ~TableDatabase() override {
    // The sampling thread may be waiting for a merge step.
    if (workers_) {
      workers_->request_stop();
    }
    threads_.clear();
    workers_.reset();
    store_.reset();
    if (is_obsolete_) {
      io_->remover.remove_directory(directory_);
    }
  }

  absl::Status open() {
    QUORATE_DECLARE_OR_RETURN(file_system, open_posix_file_system(directory_));
    file_system_ = std::move(file_system);
    tables::TableStoreOptions options{.key_prefix_rule = options_.key_prefix_rule,
                                      .max_file_size = choose_max_file_size(options_),
                                      .reserved_disk_size = options_.reserved_disk_size / 2};
    if (tables::is_rocksdb_directory(directory_)) {
      QUORATE_RETURN_IF_ERROR(tables::convert_rocksdb_directory(directory_, *file_system_, options,
                                                                choose_thread_count(options_)));
    }
    options.allows_format_v2 = options_.allows_format_v2;
    options.flush_pacer = &io_->flush_pacer;
    options.merge_pacer = &merge_pacer_;
    options.delete_file = [this](const std::string& name) {
      io_->remover.remove_file(directory_ / name);
    };
    options.handle_damage = [this](const absl::Status& status) { report_damage(status); };
    QUORATE_DECLARE_OR_RETURN(store, TableStore::open(*file_system_, std::move(options)));
    store_ = std::move(store);
    if (store_->get_state().position.sequence_number) {
      tables::remove_rocksdb_files(directory_, io_->remover);
    }
    start_threads();
    return absl::OkStatus();
  }

  absl::Status ingest(std::span<RowIterator* const> parts, const DiscardedRanges& discarded_ranges,
                      const StorageState& state) override {
    absl::Status status = store_->ingest(parts, discarded_ranges, state);
    poll_backlog();
    // Merges are then behind for lack of space.
    if (absl::IsUnavailable(status) &&
        get_free_disk_size(directory_) < options_.reserved_disk_size) {
      return absl::ResourceExhaustedError("the disk has no space for merges");
    }
    return status;
  }
  [[nodiscard]] StorageState get_state() const override { return store_->get_state(); }
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot(ExpiryState expiry) override {
    return store_->take_snapshot(std::move(expiry), shared_from_this());
  }
  absl::StatusOr<std::vector<std::string>> write_checkpoint(
      const fs::path& directory, SequenceNumber base_sequence_number) override {
    const std::shared_ptr<const tables::Layout> layout = store_->get_layout();
    std::vector<std::string> names;
    absl::Status status = tables::catch_error([&] {
      const tables::Manifest manifest = store_checkpoint_manifest(
          *layout, get_state(), base_sequence_number, *open_posix_file_system(directory).value());
      std::set<tables::FileNumber> numbers;
      for (const tables::TableDescriptor& file : manifest.files) {
        numbers.insert(file.number);
        names.push_back(tables::format_table_name(file.number));
      }
      for (const tables::TableFile* file : layout->list_files()) {
        if (numbers.contains(file->get_descriptor().number)) {
          link_table_file(*file, directory);
        }
      }
    });
    if (!status.ok()) {
      io_->remover.remove_directory(directory);
      return status;
    }
    return names;
  }
  absl::StatusOr<DataChecksum> write_combination(const fs::path& increment_path,
                                                 const fs::path& directory,
                                                 const std::stop_token& stop_token) override {
    QUORATE_DECLARE_OR_RETURN(destination, open_posix_file_system(directory));
    QUORATE_RETURN_IF_ERROR(tables::catch_error(
        [&] { combine_files(increment_path, directory, *destination, stop_token); }));
    QUORATE_DECLARE_OR_RETURN(
        store, TableStore::open(*destination, {.key_prefix_rule = options_.key_prefix_rule,
                                               .access_mode = AccessMode::read_only}));
    store->set_direct_io(io_->bypasses_page_cache);
    store->resize_caches(choose_max_file_size(options_));
    return compute_stored_checksum(*store->take_snapshot({}), choose_thread_count(options_),
                                   stop_token);
  }

  absl::Status verify_files(FileSelector is_selected) override {
    QUORATE_RETURN_IF_ERROR(store_->verify_files(is_selected));
    return file_system_->check_path();
  }
  void report_damage(const absl::Status& status) override {
    if (!is_damaged_ && !is_obsolete_) {
      damage_marker_.record_if_damaged(status).IgnoreError();
    }
  }

  [[nodiscard]] const fs::path& get_directory() const override { return directory_; }
  [[nodiscard]] FileSystem& get_file_system() const override { return *file_system_; }
  [[nodiscard]] StorageStatistics get_statistics() const override {
    const tables::TableStoreStatistics statistics = store_->get_statistics();
    return {.disk_byte_count = statistics.disk_byte_count,
            .memory_byte_count = statistics.memory_byte_count,
            .pending_compaction_byte_count = statistics.pending_merge_byte_count,
            .compaction_debt = statistics.merge_debt,
            .read_count = statistics.read_count,
            .written_byte_count = statistics.written_byte_count,
            .is_damaged = is_damaged_};
  }
  std::size_t resize_caches(std::size_t cache_size) override {
    return store_->resize_caches(cache_size);
  }
  void stop_background_work() override { workers_->request_stop(); }
  void mark_obsolete() override { is_obsolete_ = true; }

 private:
  void link_table_file(const tables::TableFile& file, const fs::path& directory) const {
    file.restore_if_deleted();
    link_file(directory_ / tables::format_table_name(file.get_descriptor().number), directory);
  }
  void combine_files(const fs::path& increment_path, const fs::path& directory,
                     FileSystem& destination, const std::stop_token& stop_token) const {
    const auto received =
        open_posix_file_system(increment_path.parent_path(), AccessMode::read_only).value();
    const auto increment =
        read_record<tables::Increment>(
            *received->open_file(increment_path.filename().native(), OpenMode::existing).value(), 0,
            increment_path.native())
            .value();
    // A flush may run meanwhile, so these are bounds of the layout's position.
    const SequenceNumber lower_bound = get_state().position.sequence_number;
    const std::shared_ptr<const tables::Layout> layout = store_->get_layout();
    const SequenceNumber upper_bound = get_state().position.sequence_number;
    if (lower_bound < increment.base_sequence_number ||
        upper_bound > increment.manifest.state.position.sequence_number ||
        has_damage_marker(directory_)) {
      throw tables::TableError(absl::FailedPreconditionError(fmt::format(
          "the storage at sequence_number={} is damaged, or is not between the increment's base={} "
          "and position={}",
          upper_bound, increment.base_sequence_number, increment.manifest.state.position)));
    }
    const auto check_copy = [&](std::uint64_t file_size) {
      if (stop_token.stop_requested()) {
        throw tables::TableError(absl::CancelledError("the combination was cancelled"));
      }
      if (get_free_disk_size(directory) < options_.reserved_disk_size + file_size) {
        throw tables::TableError(absl::ResourceExhaustedError(
            fmt::format("no disk space to renumber a received file of {} bytes", file_size)));
      }
    };
    write_combined_store(*layout, increment,
                         {*received, destination,
                          [&](const tables::TableFile& file) { link_table_file(file, directory); },
                          [&](const std::string& name) {
                            link_file(increment_path.parent_path() / name, directory);
                          },
                          check_copy});
  }
  void start_threads() {
    choose_io_mode();
    workers_.emplace(*store_, merge_pacer_, choose_thread_count(options_));
    threads_.push_back(start_periodic_thread(
        "storage-filter", std::min(maintenance_interval, options_.reclamation_interval), [this] {
          choose_io_mode();
          store_->run_maintenance();
          poll_backlog();
        }));
    threads_.push_back(
        start_periodic_thread("storage-expiry", options_.reclamation_interval, [this] {
          store_->estimate_expired_shares();
          store_->find_hidden_rows();
          // A merge meets its damaged input only once.
          if (!is_obsolete_) {
            damage_marker_.repeat_report();
          }
        }));
  }
  // A page cache that holds a small part of the data saves fewer reads than its eviction costs.
  void choose_io_mode() {
    if (is_obsolete_) {
      return;
    }
    io_->bypasses_page_cache =
        store_->get_statistics().disk_byte_count / 4 > options_.page_cache_size;
    store_->set_direct_io(io_->bypasses_page_cache);
  }
  void poll_backlog() {
    workers_->poll_backlog(get_free_disk_size(directory_) / 4 < options_.reserved_disk_size);
  }

  const fs::path directory_;
  const DiskStorageOptions options_;
  const std::shared_ptr<BackgroundIo> io_;
  DamageMarker damage_marker_{directory_, options_.handle_damage};
  // check_damage_marker() has removed a marker that it could not confirm.
  const bool is_damaged_ = has_damage_marker(directory_);
  WritePacer merge_pacer_{io_->rate_factor};
  std::atomic<bool> is_obsolete_ = false;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<TableStore> store_;
  std::optional<tables::MergeWorkers> workers_;
  std::vector<std::jthread> threads_;
};

class TableEngine final : public DatabaseEngine {
 public:
  TableEngine(DiskStorageOptions options, std::shared_ptr<BackgroundIo> io)
      : options_(std::move(options)), io_(std::move(io)) {}

  absl::Status create_database(const fs::path& directory) override {
    QUORATE_DECLARE_OR_RETURN(file_system, open_posix_file_system(directory));
    return TableStore::create(*file_system);
  }
  absl::StatusOr<StorageState> validate_database(const fs::path& directory,
                                                 const RetainedEntries& entries) override {
    if (tables::is_rocksdb_directory(directory)) {
      return tables::validate_rocksdb_directory(directory, entries);
    }
    QUORATE_DECLARE_OR_RETURN(file_system,
                              open_posix_file_system(directory, AccessMode::read_only));
    QUORATE_DECLARE_OR_RETURN(
        store, TableStore::open(*file_system, {.access_mode = AccessMode::read_only,
                                               .retained_entries = entries,
                                               .check_file_count = check_open_file_limit}));
    return store->get_state();
  }
  absl::StatusOr<std::shared_ptr<Database>> open_database(const fs::path& directory) override {
    auto database = std::make_shared<TableDatabase>(directory, options_, io_);
    QUORATE_RETURN_IF_ERROR(database->open());
    return database;
  }
  absl::Status verify_file(const fs::path& path) override { return verify_checkpoint_file(path); }

 private:
  const DiskStorageOptions options_;
  const std::shared_ptr<BackgroundIo> io_;
};

}  // namespace

absl::Status verify_checkpoint_file(const fs::path& path) {
  const std::optional<tables::FileNumber> number =
      tables::parse_table_name(path.filename().native());
  if (!number) {
    return tables::verify_rocksdb_file(path);
  }
  QUORATE_DECLARE_OR_RETURN(file_system,
                            open_posix_file_system(path.parent_path(), AccessMode::read_only));
  return tables::verify_table_file(*file_system, *number, /*uses_direct_io=*/false);
}

std::shared_ptr<DatabaseEngine> make_table_engine(const DiskStorageOptions& options,
                                                  std::shared_ptr<BackgroundIo> io) {
  return std::make_shared<TableEngine>(options, std::move(io));
}

}  // namespace quorate
