#include "storage/tables/migration.h"

#include <future>
#include <set>

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/version.h>
#include <spdlog/spdlog.h>

namespace quorate::tables {
namespace {

namespace fs = std::filesystem;

constexpr const char* current_file_name = "CURRENT";
constexpr std::string_view state_key = "\xFFstate";
constexpr std::uint64_t rocksdb_format_version = 1;

// Nothing is written, so an I/O error means an unreadable file.
void require_readable(const rocksdb::Status& status) {
  if (!status.ok()) {
    throw TableError(absl::DataLossError("RocksDB: " + status.ToString()));
  }
}

rocksdb::ReadOptions make_sequential_read_options() {
  rocksdb::ReadOptions options;
  options.readahead_size = std::size_t{512} << 10U;
  options.fill_cache = false;
  return options;
}

StorageState decode_state(std::string_view encoded) {
  Decoder decoder(encoded);
  if (const std::uint64_t version = decoder.read_varint(); version != rocksdb_format_version) {
    throw TableError(absl::FailedPreconditionError(fmt::format(
        "RocksDB holds storage format version {}, expected {}", version, rocksdb_format_version)));
  }
  return decode<StorageState>(decoder.get_remaining());
}

// `stored` is varint(sequence number * 2 + has deadline), the deadline if any, and the value.
StoredRow decode_row(std::string_view key, std::string_view stored) {
  Decoder decoder(stored);
  const std::uint64_t header = decoder.read_varint();
  RowVersion version{SequenceNumber{header / 2}};
  if (header % 2 == 1) {
    version.expiry = WallTime(Duration(decoder.read_fixed<Duration::rep>()));
  }
  return {key, decoder.get_remaining(), version};
}

// Zero unless the file is complete and holds a state.
SequenceNumber read_last_sequence_number(const fs::path& path) {
  rocksdb::SstFileReader reader{rocksdb::Options()};
  if (!reader.Open(path).ok()) {
    return {};
  }
  const rocksdb::ReadOptions options;
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(options));
  iterator->Seek(state_key);
  return iterator->Valid() ? decode_state(iterator->value().ToStringView()).position.sequence_number
                           : SequenceNumber{};
}

// Leaves its directory unchanged. Throws TableError. Thread-safe.
class RocksdbReader {
 public:
  explicit RocksdbReader(const fs::path& directory) {
    rocksdb::Options options;
    // Opens the files on demand. Their sizes are still checked.
    options.max_open_files = 64;
    options.skip_stats_update_on_db_open = true;
#if ROCKSDB_MAJOR >= 10
    require_readable(rocksdb::DB::OpenForReadOnly(options, directory, &database_));
#else
    rocksdb::DB* database = nullptr;
    require_readable(rocksdb::DB::OpenForReadOnly(options, directory, &database));
    database_.reset(database);
#endif
  }

  [[nodiscard]] StorageState read_state() const {
    std::string encoded;
    const rocksdb::Status status = database_->Get({}, state_key, &encoded);
    require_readable(status.IsNotFound() ? rocksdb::Status::OK() : status);
    return status.ok() ? decode_state(encoded) : StorageState{};
  }
  // Sorted by their first key. The names have no directory.
  [[nodiscard]] std::vector<rocksdb::LiveFileMetaData> list_files() const {
    std::vector<rocksdb::LiveFileMetaData> files;
    database_->GetLiveFilesMetaData(&files);
    for (rocksdb::LiveFileMetaData& file : files) {
      file.name = fs::path(file.name).filename();
    }
    std::ranges::sort(files, {}, &rocksdb::LiveFileMetaData::smallestkey);
    return files;
  }
  void copy_rows(KeyRange range, RunWriter& writer) const {
    const rocksdb::Slice end = range.end;
    rocksdb::ReadOptions options = make_sequential_read_options();
    options.iterate_upper_bound = &end;
    const std::unique_ptr<rocksdb::Iterator> rows(database_->NewIterator(options));
    for (rows->Seek(range.begin); rows->Valid(); rows->Next()) {
      writer.add_row(decode_row(rows->key().ToStringView(), rows->value().ToStringView()));
    }
    require_readable(rows->status());
  }

 private:
  std::unique_ptr<rocksdb::DB> database_;
};

// Calls `task` with every index below task_count, and rethrows the first exception.
void run_in_parallel(std::size_t task_count, int thread_count, const auto& task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_tasks = [&] {
    absl::Status status;
    for (std::size_t index = next_index++; status.ok() && index < task_count;
         index = next_index++) {
      status = catch_error([&] { task(index); });
    }
    next_index = task_count;
    return status;
  };
  std::vector<std::future<absl::Status>> results(thread_count);
  std::ranges::generate(results, [&] { return std::async(std::launch::async, run_tasks); });
  for (std::future<absl::Status>& result : results) {
    throw_if_error(result.get());
  }
}

bool is_converted_file(std::string_view name) {
  return parse_table_name(name) || std::ranges::count(manifest_file_names, name) > 0;
}

void remove_converted_files(FileSystem& file_system) {
  const std::vector<DirectoryEntry> entries = file_system.list_files().value();
  for (const DirectoryEntry& entry : entries) {
    if (is_converted_file(entry.name)) {
      throw_if_error(file_system.remove_file(entry.name));
    }
  }
  throw_if_error(file_system.sync_directory());
}

void require_free_space(const fs::path& directory, const RocksdbReader& reader,
                        std::uint64_t free_size, std::uint64_t reserved_size) {
  std::uint64_t size = 0;
  for (const rocksdb::LiveFileMetaData& file : reader.list_files()) {
    size += file.size;
  }
  if (free_size < size + reserved_size) {
    throw TableError(absl::FailedPreconditionError(fmt::format(
        "converting {} to this release's format needs {} free bytes, found {}. Free some space, or "
        "if another node has been upgraded, delete the data directory to copy the data from there",
        directory.string(), size + reserved_size, free_size)));
  }
  spdlog::info("converting the storage to this release's format: directory={} bytes={}",
               directory.string(), size);
}

// Cuts the key space into ranges of about min_size bytes or more.
std::vector<std::string> choose_range_bounds(const RocksdbReader& reader, std::uint64_t min_size) {
  std::vector<std::string> bounds{""};
  std::uint64_t size = 0;
  for (const rocksdb::LiveFileMetaData& file : reader.list_files()) {
    if (size >= min_size && bounds.back() < file.smallestkey && file.smallestkey < key_space_end) {
      bounds.push_back(file.smallestkey);
      size = 0;
    }
    size += file.size;
  }
  bounds.emplace_back(key_space_end);
  return bounds;
}

void write_table_files(const RocksdbReader& reader, FileSystem& file_system,
                       const TableStoreOptions& options, int thread_count) {
  const StorageState state = reader.read_state();
  TableContext context(file_system);
  context.uses_direct_io = true;
  FileSet files(context, nullptr);
  const std::vector<std::string> bounds = choose_range_bounds(reader, 4 * options.max_file_size);
  std::mutex mutex;
  std::vector<Extent> extents;
  run_in_parallel(bounds.size() - 1, thread_count, [&](std::size_t index) {
    RunWriter writer(
        files, {options.key_prefix_rule, nullptr, RunNumber{1}, state.position.sequence_number,
                options.max_file_size, options.get_max_file_row_count()});
    reader.copy_rows({bounds[index], bounds[index + 1]}, writer);
    for (Extent& extent : writer.finish_run()) {
      extent.file->verify_sections();
      // Frees the planes. Only the descriptor is used from here on.
      extent.file->key_filter.planes = RibbonFilter();
      extent.file->prefix_filter.planes = RibbonFilter();
      const std::scoped_lock lock(mutex);
      extents.push_back(std::move(extent));
    }
  });
  std::vector<std::string> boundaries =
      choose_boundaries({extents, {""}}, options.get_min_partition_size());
  ManifestFiles(file_system)
      .store_manifest(make_manifest({std::move(extents), std::move(boundaries)}, state));
}

}  // namespace

bool is_rocksdb_directory(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(directory / current_file_name, ignored);
}

// RocksDB takes a truncated MANIFEST, or one with a damaged record length, for a torn tail, and
// ignores every table file that the remaining records do not list.
absl::StatusOr<StorageState> validate_rocksdb_directory(const fs::path& directory,
                                                        const RetainedEntries& entries) {
  StorageState state;
  const absl::Status status = catch_error([&] {
    const RocksdbReader reader(directory);
    state = reader.read_state();
    std::set<fs::path> listed_names;
    for (const rocksdb::LiveFileMetaData& file : reader.list_files()) {
      listed_names.insert(file.name);
    }
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
      const fs::path& path = entry.path();
      if (path.extension() == ".sst" && !listed_names.contains(path.filename()) &&
          !entries.can_replay(state.position.sequence_number, read_last_sequence_number(path))) {
        throw_damage(path.native(), fmt::format("is newer than the MANIFEST at position {}, and "
                                                "the log cannot restore its rows",
                                                state.position));
      }
    }
    throw_if_error(absl::ErrnoToStatus(error.value(), "cannot list " + directory.string()));
  });
  return status.ok() ? absl::StatusOr<StorageState>(std::move(state)) : status;
}

absl::Status verify_rocksdb_file(const fs::path& path) {
  return catch_error([&] {
    if (path.extension() == ".sst") {
      require_readable(
          rocksdb::VerifySstFileChecksum({}, {}, make_sequential_read_options(), path));
    }
  });
}

absl::Status convert_rocksdb_directory(const fs::path& directory, FileSystem& file_system,
                                       const TableStoreOptions& options, int thread_count) {
  return catch_error([&] {
    const RocksdbReader reader(directory);
    remove_converted_files(file_system);
    require_free_space(directory, reader, file_system.get_disk_space().value().free_bytes,
                       options.reserved_disk_size);
    // Before RocksDB 8.7, an iterator that enters a file at a damaged block skips the rest of its
    // level without an error.
    const std::vector<rocksdb::LiveFileMetaData> files = reader.list_files();
    run_in_parallel(files.size(), thread_count, [&](std::size_t index) {
      throw_if_error(verify_rocksdb_file(directory / files[index].name));
    });
    write_table_files(reader, file_system, options, thread_count);
    throw_if_error(file_system.remove_file(current_file_name));
    throw_if_error(file_system.sync_directory());
  });
}

void remove_rocksdb_files(const fs::path& directory, FileRemover& remover) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    const std::string name = entry.path().filename();
    const auto starts_with = [&](const char* prefix) { return name.starts_with(prefix); };
    const auto ends_with = [&](const char* suffix) { return name.ends_with(suffix); };
    if (std::ranges::any_of(std::array{"MANIFEST-0", "OPTIONS-", "LOG", "LOCK", "IDENTITY"},
                            starts_with) ||
        std::ranges::any_of(std::array{".sst", ".log", ".trash", ".partial"}, ends_with)) {
      remover.remove_file(entry.path());
    }
  }
}

}  // namespace quorate::tables
