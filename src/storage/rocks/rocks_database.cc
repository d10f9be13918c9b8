#include "storage/rocks/rocks_database.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <tuple>
#include <utility>

#include <absl/strings/escaping.h>
#include <rocksdb/convenience.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/version.h>

#include "storage/nonblocking_scope.h"
#include "storage/overlay_iterator.h"
#include "storage/periodic_thread.h"
#include "storage/rocks/database_iterator.h"
#include "storage/rocks/flush_writer.h"
#include "storage/rocks/rocksdb_status.h"
#include "storage/rocks/stored_value.h"
#include "storage/rocks/table_file_system.h"

namespace quorate {
namespace {

// The prefixes of the tables that have their own column family.
constexpr std::string_view families_key = "\xFFprefixes";
constexpr std::string_view state_key = "\xFFstate";
constexpr std::uint32_t storage_format_version = 1;
// Ingestion bypasses RocksDB's own write stalls.
constexpr std::size_t max_level_zero_file_count = 36;
constexpr std::uint64_t min_background_bytes_per_second = std::uint64_t{48} << 20U;
constexpr std::uint64_t deletion_chunk_size = std::uint64_t{2} << 20U;
constexpr Duration poll_interval = std::chrono::milliseconds(200);

absl::StatusOr<StorageState> decode_state(std::string_view encoded,
                                          const std::filesystem::path& path) {
  try {
    Decoder decoder(encoded);
    if (const std::uint64_t version = decoder.read_varint(); version != storage_format_version) {
      return absl::FailedPreconditionError(
          fmt::format("{} has storage format version {}, expected {}", path.string(), version,
                      storage_format_version));
    }
    return decode<StorageState>(decoder.get_remaining());
  } catch (const DecodeError& error) {
    return absl::DataLossError(
        fmt::format("{} has a malformed state: {}", path.string(), error.what()));
  }
}

// Zero unless the table file is complete and holds a state.
SequenceNumber read_last_sequence_number(const std::filesystem::path& path) {
  rocksdb::SstFileReader reader{rocksdb::Options()};
  if (!reader.Open(path).ok()) {
    return {};
  }
  const rocksdb::ReadOptions options;
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(options));
  iterator->Seek(state_key);
  return iterator->Valid() ? decode_state(iterator->value().ToStringView(), path)
                                 .value_or(StorageState{})
                                 .position.sequence_number
                           : SequenceNumber{};
}

class BorrowedIterator final : public RowIterator {
 public:
  explicit BorrowedIterator(RowIterator& rows) : rows_(rows) {}
  const StoredRow* read_next() override { return rows_.read_next(); }
  [[nodiscard]] absl::Status get_status() const override { return rows_.get_status(); }

 private:
  RowIterator& rows_;
};

std::uint64_t estimate_segment_size(rocksdb::DB& database, const ColumnFamilies::Segment& segment) {
  const rocksdb::Range bounds(segment.range.begin,
                              std::max(segment.range.begin, segment.range.end));
  std::uint64_t size = 0;
  return database.GetApproximateSizes(segment.handle, &bounds, 1, &size).ok() ? size : 0;
}

}  // namespace

rocksdb::Status open_rocksdb(const DatabaseOptions& options, const std::string& directory,
                             std::unique_ptr<rocksdb::DB>& database, FamilyHandles& handles,
                             DatabaseMode mode) {
  std::vector<std::string> names;
  if (!rocksdb::DB::ListColumnFamilies(options, directory, &names).ok()) {
    // Opening reports the error, or creates the database.
    names = {rocksdb::kDefaultColumnFamilyName};
  }
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  families.reserve(names.size());
  for (const std::string& name : names) {
    families.emplace_back(name, name == rocksdb::kDefaultColumnFamilyName
                                    ? static_cast<const rocksdb::Options&>(options)
                                    : make_table_family_options(options));
  }
  std::vector<rocksdb::ColumnFamilyHandle*> opened_handles;
  const auto open = [&](auto* result) {
    return mode == DatabaseMode::read_only
               ? rocksdb::DB::OpenForReadOnly(options, directory, families, &opened_handles, result)
               : rocksdb::DB::Open(options, directory, families, &opened_handles, result);
  };
#if ROCKSDB_MAJOR >= 10
  rocksdb::Status status = open(&database);
#else
  rocksdb::DB* opened = nullptr;
  rocksdb::Status status = open(&opened);
  database.reset(opened);
#endif
  for (rocksdb::ColumnFamilyHandle* handle : opened_handles) {
    handles[handle->GetName()].reset(handle);
  }
  return status;
}

class RocksDatabase::DatabaseSnapshot final : public Snapshot {
 public:
  DatabaseSnapshot(std::shared_ptr<RocksDatabase> database, const StorageState& state,
                   ExpiryState expiry)
      : database_(std::move(database)),
        families_(database_->get_families()),
        sequence_number_(state.position.sequence_number),
        timestamp_(state.timestamp),
        reader_(database_->expiry_horizon_->add_reader(std::move(expiry))) {
    options_.snapshot = database_->rocksdb_->GetSnapshot();
  }
  ~DatabaseSnapshot() override {
    database_->rocksdb_->ReleaseSnapshot(options_.snapshot);
    database_->expiry_horizon_->remove_reader(reader_);
  }

  [[nodiscard]] SequenceNumber get_sequence_number() const override { return sequence_number_; }
  [[nodiscard]] WallTime get_timestamp() const override { return timestamp_; }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return sequence_number_;
  }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    if (!is_valid_key(key)) {
      return RowVersion{};
    }
    rocksdb::DB& database = *database_->rocksdb_;
    rocksdb::PinnableSlice stored_value;
    CachedReadAttempt attempt(NonblockingScope::is_active());
    const rocksdb::Status status =
        database.Get(options_, families_->find_handle(key), key, &stored_value);
    if (attempt.has_missed()) {
      return NonblockingScope::make_error();
    }
    if (status.IsNotFound()) {
      return RowVersion{};
    }
    if (!status.ok()) {
      return database_->damage_marker_.record_if_damaged(convert_status(status));
    }
    const StoredRow row = decode_stored_value(key, stored_value.ToStringView());
    if (value != nullptr) {
      value->assign(row.value);
    }
    return row.version;
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override {
    return make_database_iterator(*database_->rocksdb_, *options_.snapshot, *families_,
                                  database_->damage_marker_, database_->options_.key_prefix_rule,
                                  range, direction);
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override {
    std::uint64_t size = 0;
    for (const ColumnFamilies::Segment& segment : families_->split_range(range)) {
      size += estimate_segment_size(*database_->rocksdb_, segment);
    }
    return size;
  }

 private:
  std::shared_ptr<RocksDatabase> database_;
  std::shared_ptr<const ColumnFamilies> families_;
  SequenceNumber sequence_number_;
  WallTime timestamp_;
  ExpiryHorizon::Reader reader_;
  rocksdb::ReadOptions options_;
};

RocksDatabase::RocksDatabase(std::filesystem::path directory, DatabaseOptions options)
    : directory_(std::move(directory)), options_(std::move(options)) {
  configure_reclamation(options_, expiry_horizon_);
  // adjust_background_rates() bounds the backlog, so the limit on its ratio to the data is
  // disabled.
  options_.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options_.env, nullptr, "", min_background_bytes_per_second, /*delete_existing_trash=*/false,
      nullptr, /*max_trash_db_ratio=*/1e9, deletion_chunk_size));
}

RocksDatabase::~RocksDatabase() {
  if (compaction_thread_.joinable()) {
    stop_background_work();
    compaction_thread_ = {};
  }
  families_.reset();
  unused_families_.clear();
  rocksdb_.reset();
  if (is_obsolete_) {
    options_.background_io->remover.remove_directory(directory_);
  }
}

absl::Status RocksDatabase::create(const std::filesystem::path& directory,
                                   DatabaseOptions options) {
  options.create_if_missing = true;
  options.error_if_exists = true;
  return open(directory, std::move(options), DatabaseMode::read_write).status();
}

// RocksDB takes a truncated MANIFEST, or one with a damaged record length, for a torn tail, and
// deletes every table file that the remaining records do not list.
absl::StatusOr<StorageState> RocksDatabase::validate(const std::filesystem::path& directory,
                                                     DatabaseOptions options,
                                                     const RetainedEntries& entries) {
  // Leaves the table files closed. Their sizes are still checked.
  options.max_open_files = 20;
  const auto database = open(directory, std::move(options), DatabaseMode::read_only);
  if (!database.ok()) {
    return database.status();
  }
  StorageState state = (*database)->get_state();
  const std::vector<std::string> names = (*database)->list_files_by_expected_lifetime();
  const std::set<std::string> listed_names(names.begin(), names.end());
  std::error_code error;
  for (const std::filesystem::directory_entry& entry :
       std::filesystem::directory_iterator(directory, error)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() == ".sst" && !listed_names.contains(path.filename()) &&
        !entries.can_replay(state.position.sequence_number, read_last_sequence_number(path))) {
      return absl::DataLossError(
          fmt::format("the MANIFEST ends at position {} and does not list {}, whose rows the log "
                      "cannot restore",
                      state.position, path.string()));
    }
  }
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot list " + directory.string());
  }
  return state;
}

absl::StatusOr<std::shared_ptr<RocksDatabase>> RocksDatabase::open(
    const std::filesystem::path& directory, DatabaseOptions options, DatabaseMode mode) {
  std::shared_ptr<RocksDatabase> database(new RocksDatabase(directory, std::move(options)));
  FamilyHandles handles;
  const rocksdb::Status status =
      open_rocksdb(database->options_, directory, database->rocksdb_, handles, mode);
  if (status.IsInvalidArgument() || status.IsNotFound()) {  // The file CURRENT is missing.
    return absl::DataLossError(convert_status(status).message());
  }
  if (!status.ok()) {
    return convert_status(status);
  }
  const absl::StatusOr<StorageState> state = database->read_state();
  if (!state.ok()) {
    return state.status();
  }
  database->state_ = *state;
  if (absl::Status loaded = database->load_families(std::move(handles), mode); !loaded.ok()) {
    return loaded;
  }
  if (mode == DatabaseMode::read_write) {
    database->compaction_thread_ = start_periodic_thread(
        "storage-compact", std::min(database->options_.reclamation_interval, poll_interval),
        [self = database.get()] { self->run_due_compactions(); });
  }
  return database;
}

absl::Status RocksDatabase::load_families(FamilyHandles handles, DatabaseMode mode) {
  std::string encoded;
  const rocksdb::Status status = rocksdb_->Get({}, families_key, &encoded);
  if (!status.ok() && !status.IsNotFound()) {
    return convert_status(status);
  }
  ColumnFamilies families{.shared = handles.extract(rocksdb::kDefaultColumnFamilyName).mapped()};
  for (Decoder decoder{std::string_view(encoded)}; !decoder.is_at_end();) {
    std::string prefix;
    decoder(prefix);
    const auto entry = handles.extract(absl::BytesToHexString(prefix));
    if (entry.empty()) {
      return absl::DataLossError(fmt::format("{} lacks a column family", directory_.string()));
    }
    families.add_table({prefix, entry.mapped()});
  }
  families_ = std::make_shared<ColumnFamilies>(std::move(families));
  for (const auto& [name, handle] : handles) {
    if (mode == DatabaseMode::read_write) {
      if (const rocksdb::Status dropped = rocksdb_->DropColumnFamily(handle.get()); !dropped.ok()) {
        return convert_status(dropped);
      }
    }
  }
  return absl::OkStatus();
}

std::shared_ptr<const ColumnFamilies> RocksDatabase::get_families() const {
  const std::scoped_lock lock(families_mutex_);
  return families_;
}

rocksdb::Status RocksDatabase::create_due_families(ColumnFamilies& families,
                                                   const DiscardedRanges& discarded_ranges,
                                                   std::vector<DiscardedRange>& moved) {
  // A larger table is older than this layout, and copying it would stall the flushes.
  const std::uint64_t max_size = std::uint64_t{2} << 30U;
  for (const std::string& prefix : std::exchange(written_prefixes_, {})) {
    ColumnFamilies::Table table(prefix, nullptr);
    const std::uint64_t size =
        estimate_segment_size(*rocksdb_, {families.shared.get(), {prefix, table.end}});
    if (size < options_.min_family_size || size > max_size ||
        std::ranges::any_of(discarded_ranges.get_ranges(), [&](const DiscardedRange& range) {
          return range.begin < table.end && prefix < range.end;
        })) {
      continue;
    }
    const std::string name = absl::BytesToHexString(prefix);
    if (!unused_families_.contains(name)) {
      rocksdb::ColumnFamilyHandle* handle = nullptr;
      if (rocksdb::Status status =
              rocksdb_->CreateColumnFamily(make_table_family_options(options_), name, &handle);
          !status.ok()) {
        return status;
      }
      unused_families_[name].reset(handle);
    }
    table.handle = unused_families_[name];
    moved.push_back({prefix, table.end});
    families.add_table(std::move(table));
  }
  return rocksdb::Status::OK();
}

// A dropped column family stays readable until the last snapshot releases its handle.
void RocksDatabase::publish_families(ColumnFamilies families) {
  const std::shared_ptr<const ColumnFamilies> previous = get_families();
  for (const ColumnFamilies::Table& table : previous->tables) {
    if (families.find_handle(table.prefix) != table.handle.get()) {
      rocksdb_->DropColumnFamily(table.handle.get()).PermitUncheckedError();
    }
  }
  for (const ColumnFamilies::Table& table : families.tables) {
    unused_families_.erase(table.handle->GetName());
  }
  const std::scoped_lock lock(families_mutex_);
  families_ = std::make_shared<ColumnFamilies>(std::move(families));
}

rocksdb::Status RocksDatabase::write_and_ingest(RowIterator& rows,
                                                const DiscardedRanges& discarded_ranges,
                                                const StorageState& state) {
  const std::shared_ptr<const Snapshot> previous = take_snapshot({});
  ColumnFamilies families = *get_families();
  for (const DiscardedRange& range : discarded_ranges.get_ranges()) {
    std::erase_if(families.tables, [&](const ColumnFamilies::Table& table) {
      return range.begin <= table.prefix && table.end <= range.end;
    });
  }
  std::vector<DiscardedRange> moved_ranges;
  rocksdb::Status status = create_due_families(families, discarded_ranges, moved_ranges);
  if (!status.ok()) {
    return status;
  }

  std::map<rocksdb::ColumnFamilyHandle*, FlushWriter> writers;
  const auto get_writer = [&](rocksdb::ColumnFamilyHandle* handle) -> FlushWriter& {
    if (const auto entry = writers.find(handle); entry != writers.end()) {
      return entry->second;
    }
    return writers
        .try_emplace(handle,
                     handle == families.shared.get() ? make_flush_options(options_)
                                                     : make_table_family_options(options_),
                     directory_ / fmt::format("family{}-part", handle->GetID()),
                     options_.max_flush_file_key_count)
        .first->second;
  };
  FlushWriter& shared_writer = get_writer(families.shared.get());
  for (const DiscardedRange& range : discarded_ranges.get_ranges()) {
    for (const ColumnFamilies::Segment& segment : families.split_range({range.begin, range.end})) {
      get_writer(segment.handle).add_discarded_range(segment.range);
    }
  }
  std::unique_ptr<RowIterator> all_rows = std::make_unique<BorrowedIterator>(rows);
  for (const DiscardedRange& range : moved_ranges) {
    shared_writer.add_discarded_range({range.begin, range.end});
    all_rows = make_overlay_iterator(
        std::move(all_rows), previous->scan({range.begin, range.end}, ScanDirection::forward),
        ScanDirection::forward, std::nullopt);
  }
  while (const StoredRow* row = all_rows->read_next()) {
    if (discarded_ranges.hides_row(*row)) {
      continue;
    }
    FlushWriter& writer = get_writer(families.find_handle(row->key));
    writer.add_row(*row);
    if (writer.has_failed()) {
      break;
    }
    if (&writer == &shared_writer && options_.min_family_size > 0 &&
        options_.key_prefix_rule.get_table_prefix_size != nullptr) {
      if (const std::size_t size = options_.key_prefix_rule.get_table_prefix_size(row->key);
          size > 0 &&
          (written_prefixes_.empty() || !row->key.starts_with(*written_prefixes_.rbegin()))) {
        written_prefixes_.emplace(row->key.substr(0, size));
      }
    }
  }
  if (const absl::Status read_status = all_rows->get_status(); !read_status.ok()) {
    const std::string message(read_status.message());
    return absl::IsDataLoss(read_status) ? rocksdb::Status::Corruption(message)
                                         : rocksdb::Status::IOError(message);
  }
  std::string prefixes;
  for (const ColumnFamilies::Table& table : families.tables) {
    prefixes += encode(table.prefix);
  }
  shared_writer.add_raw_value(families_key, prefixes);
  shared_writer.add_raw_value(state_key, encode(storage_format_version, state));

  std::vector<rocksdb::IngestExternalFileArg> arguments;
  for (auto& [handle, writer] : writers) {
    if (status = writer.finish(); !status.ok()) {
      return status;
    }
    arguments.push_back({.column_family = handle,
                         .external_files = writer.get_paths(),
                         .options = {.move_files = true, .write_global_seqno = false}});
  }
  if (status = rocksdb_->IngestExternalFiles(arguments); status.ok()) {
    publish_families(std::move(families));
  }
  return status;
}

// A large table has about four sorted runs beyond level 0.
std::size_t RocksDatabase::count_backlog_files() const {
  const std::shared_ptr<const ColumnFamilies> families = get_families();
  std::size_t file_count = count_level_zero_files(*rocksdb_, families->shared.get());
  for (const ColumnFamilies::Table& table : families->tables) {
    file_count = std::max(file_count, count_level_zero_files(*rocksdb_, table.handle.get()) + 4);
  }
  return file_count;
}

std::uint64_t RocksDatabase::sum_property(const std::string& name) const {
  std::uint64_t sum = 0;
  rocksdb_->GetAggregatedIntProperty(name, &sum);
  return sum;
}

// RocksDB refuses ingestion with the error of a compaction that has met a damaged block.
absl::Status RocksDatabase::ingest(RowIterator& rows, const DiscardedRanges& discarded_ranges,
                                   const StorageState& state) {
  adjust_background_rates();
  if (count_backlog_files() >= max_level_zero_file_count) {
    const rocksdb::Status status = rocksdb_->Resume();
    return status.ok() || status.IsBusy()
               ? absl::UnavailableError("level 0 is full")
               : damage_marker_.record_if_damaged(convert_status(status));
  }
  const rocksdb::Status status = write_and_ingest(rows, discarded_ranges, state);
  if (status.ok()) {
    state_ = state;
  } else if (status.IsNoSpace()) {
    rocksdb_->Resume().PermitUncheckedError();
  }
  return damage_marker_.record_if_damaged(convert_status(status));
}

absl::StatusOr<StorageState> RocksDatabase::read_state() const {
  std::string encoded;
  const rocksdb::Status status = rocksdb_->Get({}, state_key, &encoded);
  if (status.IsNotFound()) {
    return StorageState{};
  }
  if (!status.ok()) {
    return convert_status(status);
  }
  return decode_state(encoded, directory_);
}

std::shared_ptr<const Snapshot> RocksDatabase::take_snapshot(ExpiryState expiry) {
  return std::make_shared<DatabaseSnapshot>(shared_from_this(), state_, std::move(expiry));
}

absl::StatusOr<std::vector<std::string>> RocksDatabase::write_checkpoint(
    const std::filesystem::path& directory) {
  rocksdb::Checkpoint* checkpoint = nullptr;
  rocksdb::Status status = rocksdb::Checkpoint::Create(rocksdb_.get(), &checkpoint);
  const std::unique_ptr<rocksdb::Checkpoint> owner(checkpoint);
  // Before RocksDB 9.6, a checkpoint fails if a compaction replaces the manifest meanwhile.
  constexpr int max_attempt_count = 3;
  for (int attempt = 0; checkpoint != nullptr && attempt < max_attempt_count; ++attempt) {
    if (status = checkpoint->CreateCheckpoint(directory); status.ok()) {
      return list_files_by_expected_lifetime();
    }
  }
  return convert_status(status);
}

// Within a level, a recent file covers keys that are being written, and an old one may never
// change.
std::vector<std::string> RocksDatabase::list_files_by_expected_lifetime() const {
  std::vector<rocksdb::LiveFileMetaData> files;
  rocksdb_->GetLiveFilesMetaData(&files);
  std::ranges::sort(files, [](const auto& left, const auto& right) {
    return std::tie(left.level, right.file_number) < std::tie(right.level, left.file_number);
  });
  std::vector<std::string> names(files.size());
  std::ranges::transform(files, names.begin(), [](const auto& file) {
    return std::filesystem::path(file.name).filename();
  });
  return names;
}

void RocksDatabase::run_due_compactions() {
  adjust_background_rates();
  level_zero_compactor_.compact_if_due(*rocksdb_, is_disk_nearly_full());
  if (std::chrono::steady_clock::now() - last_reclamation_time_ >= options_.reclamation_interval) {
    for (const auto families = get_families();
         rocksdb::ColumnFamilyHandle * family : families->list_handles()) {
      compact_expired_files(*rocksdb_, family, expiry_horizon_->get_oldest_state(), is_stopping_);
    }
    last_reclamation_time_ = std::chrono::steady_clock::now();
  }
}

// Whether the largest compaction might leave the log less than a gibibyte.
bool RocksDatabase::is_disk_nearly_full() const {
  const std::uint64_t compaction_size =
      std::min(get_integer_property(*rocksdb_, rocksdb::DB::Properties::kLiveSstFilesSize),
               options_.max_bytes_for_level_base / 2 * 3);
  return get_free_disk_size(directory_) < compaction_size + (std::uint64_t{1} << 30U);
}

// Compaction and deletion run as slowly as their backlog allows, to keep the log's syncs fast.
// Deletion matters because a file system may discard all freed blocks at once.
void RocksDatabase::adjust_background_rates() {
  constexpr double usual_file_count = 8;
  constexpr double files_per_doubling = 3;
  constexpr double compaction_backlog_seconds = 60;
  constexpr double deletion_backlog_seconds = 90;
  constexpr double min_rate = min_background_bytes_per_second;
  constexpr double full_disk_rate = 20 * min_rate;
  const double base_rate = is_disk_nearly_full() ? full_disk_rate : min_rate;

  const auto file_count = static_cast<double>(count_backlog_files());
  const auto pending_size = static_cast<double>(
      get_integer_property(*rocksdb_, rocksdb::DB::Properties::kEstimatePendingCompactionBytes));
  options_.background_io->compaction_pacer.set_rate(std::max(
      {base_rate, min_rate * std::exp2((file_count - usual_file_count) / files_per_doubling),
       pending_size / compaction_backlog_seconds}));

  rocksdb::SstFileManager& files = *options_.sst_file_manager;
  const std::uint64_t trash_size = files.GetTotalTrashSize();
  // The rate stays constant until more files arrive, so that the backlog really ends in that time.
  if (trash_size > previous_trash_size_.exchange(trash_size)) {
    peak_trash_size_ = trash_size;
  }
  files.SetDeleteRateBytesPerSecond(static_cast<std::int64_t>(
      std::max(base_rate, static_cast<double>(peak_trash_size_) / deletion_backlog_seconds)));
}

StorageStatistics RocksDatabase::get_statistics() const {
  using Properties = rocksdb::DB::Properties;
  rocksdb::DB& database = *rocksdb_;
  constexpr double max_usual_file_count = 10;
  const double excess_file_count =
      static_cast<double>(count_backlog_files()) - max_usual_file_count;
  return {.disk_byte_count = sum_property(Properties::kTotalSstFilesSize),
          .memory_byte_count = get_integer_property(database, Properties::kBlockCacheUsage) +
                               sum_property(Properties::kEstimateTableReadersMem),
          .pending_compaction_byte_count =
              get_integer_property(database, Properties::kEstimatePendingCompactionBytes),
          .compaction_debt = std::max(
              0.0, excess_file_count / (max_level_zero_file_count - max_usual_file_count))};
}

std::size_t RocksDatabase::resize_caches(std::size_t cache_size) {
  using Properties = rocksdb::DB::Properties;
  cache_size -= std::min<std::uint64_t>(cache_size / 8 * 7,
                                        sum_property(Properties::kEstimateTableReadersMem));
  // The blocks of large tables are mostly read once, and the row cache uses memory better.
  const std::size_t min_row_cache_size = get_families()->tables.empty() ? 0 : cache_size / 4 * 3;
  return min_row_cache_size +
         resize_block_cache(options_, cache_size - min_row_cache_size,
                            get_integer_property(*rocksdb_, Properties::kTotalSstFilesSize));
}

void RocksDatabase::stop_background_work() {
  is_stopping_ = true;
  rocksdb::CancelAllBackgroundWork(rocksdb_.get(), /*wait=*/false);
}

}  // namespace quorate
