#include "storage/tables/migration.h"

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
  options.readahead_size = std::size_t{1} << 20U;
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

// All rows of a directory that it leaves unchanged. Throws TableError.
class RocksdbReader final : public RowIterator {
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
  [[nodiscard]] std::set<fs::path> list_table_names() const {
    std::vector<rocksdb::LiveFileMetaData> files;
    database_->GetLiveFilesMetaData(&files);
    std::set<fs::path> names;
    for (const rocksdb::LiveFileMetaData& file : files) {
      names.insert(fs::path(file.name).filename());
    }
    return names;
  }

  // A value is varint(sequence number * 2 + has deadline), the deadline if any, and the row's
  // value.
  const StoredRow* read_next() override {
    if (iterator_ == nullptr) {
      iterator_.reset(database_->NewIterator(make_sequential_read_options()));
      iterator_->SeekToFirst();
    } else {
      iterator_->Next();
    }
    if (++row_count_ % (1U << 20U) == 0) {
      report_progress();
    }
    require_readable(iterator_->status());
    if (!iterator_->Valid() || iterator_->key().ToStringView() >= key_space_end) {
      return nullptr;
    }
    Decoder decoder(iterator_->value().ToStringView());
    const std::uint64_t header = decoder.read_varint();
    row_ = {.key = iterator_->key().ToStringView(), .version = {SequenceNumber{header / 2}}};
    if (header % 2 == 1) {
      row_.version.expiry = WallTime(Duration(decoder.read_fixed<Duration::rep>()));
    }
    row_.value = decoder.get_remaining();
    return &row_;
  }
  [[nodiscard]] absl::Status get_status() const override { return absl::OkStatus(); }

  // Called once per million rows.
  std::function<void()> report_progress;

 private:
  std::uint64_t row_count_ = 0;
  std::unique_ptr<rocksdb::DB> database_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  StoredRow row_;
};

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

void check_source_files(const fs::path& directory, const RocksdbReader& reader,
                        std::uint64_t free_size, std::uint64_t reserved_size) {
  const std::set<fs::path> names = reader.list_table_names();
  std::uint64_t size = 0;
  for (const fs::path& name : names) {
    std::error_code ignored;  // Opening has checked the sizes.
    size += fs::file_size(directory / name, ignored);
  }
  if (free_size < size + reserved_size) {
    throw TableError(absl::FailedPreconditionError(fmt::format(
        "converting {} to this release's format needs {} free bytes, found {}. Free some space, or "
        "if another node has been upgraded, delete the data directory to copy the data from there",
        directory.string(), size + reserved_size, free_size)));
  }
  spdlog::info("converting the storage to this release's format: directory={} bytes={}",
               directory.string(), size);
  // Before RocksDB 8.7, an iterator that enters a file at a damaged block skips the rest of its
  // level without an error.
  for (const fs::path& name : names) {
    throw_if_error(verify_rocksdb_file(directory / name));
  }
}

void copy_rows(RocksdbReader& reader, FileSystem& file_system, const TableStoreOptions& options) {
  throw_if_error(TableStore::create(file_system));
  const std::unique_ptr<TableStore> store = TableStore::open(file_system, options).value();
  store->set_direct_io(true);
  // Frees the filters of the finished files.
  reader.report_progress = [&] { store->run_maintenance(); };
  throw_if_error(store->ingest(reader, {}, reader.read_state()));
  const std::shared_ptr<const Layout> layout = store->get_layout();
  for (const TableFile* file : layout->list_files()) {
    file->verify_sections();
  }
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
    const std::set<fs::path> listed_names = reader.list_table_names();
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
                                       const TableStoreOptions& options) {
  return catch_error([&] {
    RocksdbReader reader(directory);
    remove_converted_files(file_system);
    check_source_files(directory, reader, file_system.get_disk_space().value().free_bytes,
                       options.reserved_disk_size);
    copy_rows(reader, file_system, options);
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
