// Commits are applied to a RecentTable. A full table is sealed, written as one sorted file and
// ingested into RocksDB together with its log position. See journal/apply-path.md.

#include "storage/disk_storage.h"

#include <cmath>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "storage/database_directory.h"
#include "storage/rocks/database_options.h"
#include "storage/layered_snapshot.h"
#include "storage/overlay_iterator.h"
#include "storage/retired_tables.h"
#include "storage/row_cache.h"
#include "storage/row_cache_loader.h"
#include "storage/thread_priority.h"

namespace quorate {
namespace {

using SteadyClock = std::chrono::steady_clock;

// apply() waits while this many sealed tables are unflushed.
constexpr std::size_t max_sealed_table_count = 2;
// A staged commit seals its table early. More of those may wait, within the memory of the above.
constexpr std::size_t max_staged_table_count = 8;
// A table has address space for one apply() of this size beyond its nominal size.
constexpr std::size_t usual_apply_size = std::size_t{8} << 20U;
// A flush has seconds to spare, unlike the clients and the applier that may share its processor.
constexpr int flush_niceness = 5;
constexpr std::chrono::milliseconds poll_interval{200};
// Several poll intervals of commits at the highest rate.
constexpr std::size_t max_populated_ahead_size = std::size_t{64} << 20U;
constexpr std::chrono::milliseconds full_disk_retry_interval{2000};

struct UnflushedTable {
  std::shared_ptr<RecentTable> rows;
  // A staged commit, which is the table's last.
  std::shared_ptr<const StagedRows> staged_rows;
  DiscardedRanges discarded_ranges;
  // After the table's last commit.
  StorageState state;
  std::shared_ptr<const ExpiryHistory> expiry_history;
  std::size_t used_size = 0;
};

class DiskStorage final : public Storage {
 public:
  explicit DiskStorage(const DiskStorageOptions& options)
      : options_(options), directory_(options.directory, database_options_) {}
  ~DiskStorage() override;

  absl::Status open();

  absl::Status apply(std::span<const CommittedMutations> commits,
                     const StorageState& state) override {
    return apply_commits(commits, nullptr, state);
  }
  absl::Status apply_staged_mutations(StagedMutations staged, const StorageState& state) override;
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const override {
    const std::scoped_lock lock(snapshot_mutex_);
    return snapshot_;
  }
  [[nodiscard]] StorageState get_applied_state() const override {
    const std::scoped_lock lock(mutex_);
    return active_.state;
  }
  [[nodiscard]] LogPosition get_flushed_position() const override {
    const std::scoped_lock lock(mutex_);
    return flushed_state_.position;
  }
  void request_flush() override {
    const std::scoped_lock lock(mutex_);
    is_flush_requested_ = true;
    changed_.notify_all();
  }
  absl::Status flush() override;
  [[nodiscard]] StorageStatistics get_statistics() const override;

  absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint() override;
  absl::StatusOr<std::uint64_t> begin_staging(const CheckpointManifest& manifest) override {
    return directory_.get_staging().begin(manifest);
  }
  absl::Status stage_chunk(std::uint64_t offset, std::string_view chunk) override;
  absl::Status install_staged_checkpoint() override {
    return switch_database(directory_.replace_with_staged());
  }
  absl::Status discard_all() override { return switch_database(directory_.replace_with_empty()); }

 private:
  absl::Status switch_database(absl::StatusOr<std::shared_ptr<Database>> database);
  absl::Status apply_commits(std::span<const CommittedMutations> commits,
                             std::shared_ptr<const StagedRows> staged_rows,
                             const StorageState& state);
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot_without_staged_rows() const;
  void run_flush_thread();
  absl::Status flush_oldest_table();
  bool continue_loading_cache();
  void run_compaction_thread();
  void run_memory_thread();
  void sweep_cache();
  [[nodiscard]] std::shared_ptr<Database> get_database() const {
    const std::scoped_lock lock(mutex_);
    return database_;
  }

  [[nodiscard]] std::size_t get_reserved_size(std::size_t apply_size) const {
    return table_size_ + RecentTable::get_max_growth(std::max(apply_size, usual_apply_size));
  }

  // These require mutex_.
  void begin_active_table(std::size_t apply_size);
  [[nodiscard]] bool can_seal_staged_table() const;
  void seal_if_due();
  void adjust_flush_rate();
  void seal_active_table();
  void rebuild_layers();
  void publish_snapshot();

  const DiskStorageOptions options_;
  const DatabaseOptions database_options_ = make_database_options(options_);
  const MemoryPlan memory_plan_{options_};
  const std::size_t table_size_ = memory_plan_.recent_table_size;
  // Varies from table to table, so that the replicas do not all flush and compact at once.
  std::size_t flush_threshold_ = 0;
  std::minstd_rand random_{std::random_device()()};
  DatabaseDirectory directory_;
  RetiredTables retired_{options_.directory, table_size_,
                         database_options_.background_io->flush_pacer};

  // Held while the database's contents change or must not. Acquired before mutex_.
  std::mutex ingestion_mutex_;
  RowCacheLoader cache_loader_;
  std::atomic<std::uint64_t> database_size_ = 0;
  // Never held during I/O or insertion.
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<Database> database_;
  std::shared_ptr<RowCache> cache_;
  // Flushed ranges whose rows may still be in cache_.
  DiscardedRanges cached_discarded_ranges_;
  StorageState flushed_state_;
  std::shared_ptr<const Snapshot> flushed_snapshot_;
  std::deque<UnflushedTable> sealed_;
  UnflushedTable active_;
  std::shared_ptr<const Layers> layers_;
  SequenceNumber catalog_version_;
  // Tables sealed so far, including those that a switch of the database dropped.
  std::uint64_t sealed_count_ = 0;
  SteadyClock::time_point flush_deadline_;
  int flush_waiter_count_ = 0;
  bool has_active_changes_ = false;
  bool is_applying_ = false;
  bool is_flush_requested_ = false;
  bool is_stopping_ = false;
  absl::Status failure_;
  Duration stall_duration_{0};

  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const Snapshot> snapshot_;

  std::thread flush_thread_;
  std::thread compaction_thread_;
  std::thread memory_thread_;
};

absl::Status DiskStorage::open() {
  if (absl::Status status = switch_database(directory_.open_current()); !status.ok()) {
    return status;
  }
  flush_thread_ = std::thread([this] { run_flush_thread(); });
  compaction_thread_ = std::thread([this] { run_compaction_thread(); });
  memory_thread_ = std::thread([this] { run_memory_thread(); });
  return absl::OkStatus();
}

DiskStorage::~DiskStorage() {
  if (!flush_thread_.joinable()) {
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    adjust_flush_rate();
    changed_.notify_all();
  }
  flush_thread_.join();
  database_->stop_background_work();
  compaction_thread_.join();
  memory_thread_.join();
}

absl::Status DiskStorage::switch_database(absl::StatusOr<std::shared_ptr<Database>> database) {
  const absl::StatusOr<StorageState> state =
      database.ok() ? (*database)->read_state() : database.status();
  if (!state.ok()) {
    return state.status();
  }
  const auto history = ExpiryHistory::load(*(*database)->take_snapshot(*state, {}));
  if (!history.ok()) {
    return history.status();
  }
  const ExpiryState expiry{*history, state->timestamp};
  database_options_.background_io->flush_pacer.set_rate(WritePacer::unlimited_rate);
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  // Declared before the lock, because closing a database takes long.
  const std::shared_ptr<Database> previous = get_database();
  if (previous != nullptr) {
    previous->stop_background_work();
    previous->mark_obsolete();
  }
  const std::shared_ptr<RowCache> previous_cache = cache_;
  const std::uint64_t database_size = (*database)->get_statistics().disk_byte_count;
  auto cache = std::make_shared<RowCache>(
      resize_block_cache(database_options_, memory_plan_.cache_size, database_size));
  cache->begin_flush(state->position.sequence_number, expiry);
  cache_loader_.start(*cache, database_size);
  const std::scoped_lock lock(mutex_);
  cache_ = std::move(cache);
  cached_discarded_ranges_ = {};
  database_size_ = database_size;
  database_ = *std::move(database);
  flushed_state_ = active_.state = *state;
  active_.expiry_history = *history;
  flushed_snapshot_ = database_->take_snapshot(*state, expiry);
  catalog_version_ = state->position.sequence_number;
  sealed_.clear();
  begin_active_table(0);
  publish_snapshot();
  changed_.notify_all();
  return absl::OkStatus();
}

void DiskStorage::begin_active_table(std::size_t apply_size) {
  active_ = {.rows = apply_size == 0 ? retired_.take_spare() : nullptr,
             .state = active_.state,
             .expiry_history = active_.expiry_history};
  if (active_.rows == nullptr) {
    active_.rows = std::make_shared<RecentTable>(get_reserved_size(apply_size), table_size_);
  }
  flush_threshold_ = std::uniform_int_distribution(table_size_ / 4 * 3, table_size_)(random_);
  has_active_changes_ = false;
  flush_deadline_ = SteadyClock::now() + options_.max_flush_interval;
  rebuild_layers();
}

void DiskStorage::seal_if_due() {
  if (is_applying_ || sealed_.size() >= max_sealed_table_count ||
      !(is_flush_requested_ || active_.used_size >= flush_threshold_)) {
    return;
  }
  is_flush_requested_ = false;
  if (has_active_changes_) {
    seal_active_table();
  }
  changed_.notify_all();
}

// A flush starts slowly, to keep the log's syncs fast, and speeds up as the next table fills.
void DiskStorage::adjust_flush_rate() {
  // A staged commit is larger than a table, and reading its rows is slow until it is flushed.
  const double min_bytes_per_second =
      !sealed_.empty() && sealed_.front().staged_rows != nullptr ? 128 << 20U : 32 << 20U;
  constexpr double doublings_per_table = 4;
  const double backlog =
      sealed_.size() > 1 || flush_waiter_count_ > 0
          ? 1
          : static_cast<double>(active_.used_size) / static_cast<double>(flush_threshold_);
  database_options_.background_io->flush_pacer.set_rate(
      is_stopping_ || backlog >= 1
          ? WritePacer::unlimited_rate
          : min_bytes_per_second * std::exp2(backlog * doublings_per_table));
}

void DiskStorage::seal_active_table() {
  sealed_.push_back(active_);
  ++sealed_count_;
  begin_active_table(0);
}

bool DiskStorage::can_seal_staged_table() const {
  std::size_t used_size = active_.used_size;
  for (const UnflushedTable& table : sealed_) {
    used_size += table.used_size;
  }
  return sealed_.size() < max_sealed_table_count ||
         (sealed_.size() < max_staged_table_count &&
          used_size <= max_sealed_table_count * table_size_);
}

void DiskStorage::rebuild_layers() {
  auto layers = std::make_shared<Layers>(Layers{.base = flushed_snapshot_,
                                                .discarded_ranges = cached_discarded_ranges_,
                                                .cache = cache_,
                                                .expiry_history = active_.expiry_history});
  const auto add_table = [&](const UnflushedTable& table) {
    layers->tables.push_back({table.rows, table.staged_rows});
    layers->discarded_ranges.add_ranges(table.discarded_ranges.get_ranges());
  };
  std::ranges::for_each(sealed_, add_table);
  add_table(active_);
  layers_ = std::move(layers);
}

void DiskStorage::publish_snapshot() {
  std::shared_ptr<const Snapshot> snapshot = std::make_shared<LayeredSnapshot>(
      layers_, active_.state.position.sequence_number, active_.state.timestamp, catalog_version_);
  const std::scoped_lock lock(snapshot_mutex_);
  snapshot_.swap(snapshot);
}

// Through earlier staged commits, each would keep all their snapshots open while flushes are
// behind.
std::shared_ptr<const Snapshot> DiskStorage::take_snapshot_without_staged_rows() const {
  const std::scoped_lock lock(mutex_);
  auto layers = std::make_shared<Layers>(*layers_);
  for (Layer& layer : layers->tables) {
    layer.staged_rows = nullptr;
  }
  return std::make_shared<LayeredSnapshot>(std::move(layers),
                                           active_.state.position.sequence_number,
                                           active_.state.timestamp, std::nullopt);
}

// Readers find the rows in the fragments until the flush thread has copied them to the database.
// A few megabytes are copied to the table instead, to spare the database a small file.
absl::Status DiskStorage::apply_staged_mutations(StagedMutations staged,
                                                 const StorageState& state) {
  const SequenceNumber sequence_number = state.position.sequence_number;
  const std::string discards = staged.encode_all_discards();
  auto rows = std::make_shared<StagedRows>(std::move(staged), take_snapshot_without_staged_rows(),
                                           sequence_number);
  if (rows->estimate_size({}) > std::min(usual_apply_size, table_size_ / 8)) {
    return apply_commits({{{sequence_number, discards, state.timestamp}}}, std::move(rows), state);
  }
  const absl::StatusOr<std::string> mutations = rows->read_all_mutations();
  return mutations.ok() ? apply({{{sequence_number, *mutations, state.timestamp}}}, state)
                        : mutations.status();
}

absl::Status DiskStorage::apply_commits(std::span<const CommittedMutations> commits,
                                        std::shared_ptr<const StagedRows> staged_rows,
                                        const StorageState& state) {
  std::size_t apply_size = 0;
  for (const CommittedMutations& commit : commits) {
    apply_size += commit.mutations.size();
  }

  std::unique_lock lock(mutex_);
  QUORATE_ASSERT(state.position >= active_.state.position &&
                     (commits.empty() ||
                      commits.front().sequence_number > active_.state.position.sequence_number),
                 "commits through position={} do not follow applied position={}", state.position,
                 active_.state.position);
  while (failure_.ok() &&
         (active_.used_size >= flush_threshold_ || !active_.rows->has_room_for(apply_size) ||
          (staged_rows != nullptr && !can_seal_staged_table()))) {
    if (!has_active_changes_ && !active_.rows->has_room_for(apply_size)) {
      begin_active_table(apply_size);
    } else if (sealed_.size() < max_sealed_table_count) {
      is_flush_requested_ = true;
      seal_if_due();
    } else {
      adjust_flush_rate();
      const auto start_time = SteadyClock::now();
      changed_.wait(lock);
      stall_duration_ += std::chrono::duration_cast<Duration>(SteadyClock::now() - start_time);
    }
  }
  if (!failure_.ok()) {
    return failure_;
  }
  is_applying_ = true;
  RecentTable& rows = *active_.rows;
  absl::StatusOr<std::shared_ptr<const ExpiryHistory>> history = active_.expiry_history;
  lock.unlock();
  const InsertSummary summary = rows.insert(commits, (*history)->get_pause_time());
  lock.lock();
  if (summary.last_expiry_change) {
    auto layers = std::make_shared<Layers>(*layers_);
    lock.unlock();
    layers->discarded_ranges.add_ranges(summary.discarded_ranges);
    history = ExpiryHistory::load(LayeredSnapshot(std::move(layers), state.position.sequence_number,
                                                  state.timestamp, std::nullopt));
    lock.lock();
  }
  is_applying_ = false;
  if (!history.ok()) {
    return history.status();
  }

  active_.expiry_history = *std::move(history);
  has_active_changes_ = true;
  active_.state = state;
  active_.used_size = rows.get_used_size();
  catalog_version_ = std::max(catalog_version_, summary.last_catalog_change);
  if (!summary.discarded_ranges.empty() || summary.last_expiry_change) {
    active_.discarded_ranges.add_ranges(summary.discarded_ranges);
    rebuild_layers();
  }
  if (staged_rows != nullptr) {
    if (staged_rows->has_catalog_rows()) {
      catalog_version_ = state.position.sequence_number;
    }
    active_.staged_rows = std::move(staged_rows);
    seal_active_table();
    changed_.notify_all();
  }
  seal_if_due();
  adjust_flush_rate();
  publish_snapshot();
  return absl::OkStatus();
}

absl::Status DiskStorage::flush() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Database> database = database_;
  const std::uint64_t target_count = sealed_count_ + (has_active_changes_ ? 1 : 0);
  is_flush_requested_ = true;
  ++flush_waiter_count_;
  adjust_flush_rate();
  changed_.notify_all();
  changed_.wait(lock, [&] {
    return sealed_count_ - sealed_.size() >= target_count || database_ != database ||
           !failure_.ok();
  });
  --flush_waiter_count_;
  return failure_;
}

void DiskStorage::run_flush_thread() {
  pthread_setname_np(pthread_self(), "storage-flush");
  lower_thread_priority(flush_niceness);
  std::unique_lock lock(mutex_);
  for (bool is_loading_cache = true; !is_stopping_ && failure_.ok();) {
    is_flush_requested_ |= has_active_changes_ && SteadyClock::now() >= flush_deadline_;
    seal_if_due();
    if (sealed_.empty() && !is_loading_cache) {
      changed_.wait_for(lock, poll_interval);
    }
    const bool needs_spare_soon = sealed_.empty() && active_.used_size > table_size_ / 2;
    lock.unlock();
    const absl::Status status = flush_oldest_table();
    retired_.release_memory();
    if (needs_spare_soon) {
      retired_.prepare_spare(get_reserved_size(0));
    }
    is_loading_cache = status.ok() && continue_loading_cache();
    lock.lock();
    if (absl::IsUnavailable(status) || absl::IsResourceExhausted(status)) {
      changed_.wait_for(lock,
                        absl::IsUnavailable(status) ? poll_interval : full_disk_retry_interval,
                        [this] { return is_stopping_; });
    } else if (!status.ok()) {
      failure_ = status;
      changed_.notify_all();
    }
  }
}

// Unavailable: compactions are behind. ResourceExhausted: the disk is full.
absl::Status DiskStorage::flush_oldest_table() {
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  std::unique_lock lock(mutex_);
  if (sealed_.empty()) {
    return absl::OkStatus();
  }
  const UnflushedTable table = sealed_.front();
  const std::shared_ptr<Database> database = database_;
  adjust_flush_rate();
  lock.unlock();

  const ExpiryState expiry{table.expiry_history, table.state.timestamp};
  cache_->begin_flush(table.state.position.sequence_number, expiry);
  std::unique_ptr<RowIterator> rows = table.rows->scan(
      {}, ScanDirection::forward, {.through = table.state.position.sequence_number});
  if (table.staged_rows != nullptr) {
    rows = make_overlay_iterator(table.staged_rows->scan({}, ScanDirection::forward),
                                 std::move(rows), ScanDirection::forward, std::nullopt);
  }
  rows = write_through_cache(std::move(rows), *cache_, table.discarded_ranges,
                             /*has_stable_views=*/table.staged_rows == nullptr);
  if (absl::Status status = database->ingest(*rows, table.discarded_ranges, table.state);
      !status.ok()) {
    spdlog::log(absl::IsUnavailable(status) ? spdlog::level::debug : spdlog::level::warn,
                "storage flush failed position={} error={}", table.state.position,
                status.ToString());
    return status;
  }
  std::shared_ptr<const Snapshot> snapshot = database->take_snapshot(table.state, expiry);
  retired_.add(table.rows);
  database_size_ = database->get_statistics().disk_byte_count;

  lock.lock();
  flushed_state_ = table.state;
  retired_.add(std::exchange(flushed_snapshot_, std::move(snapshot)));
  cached_discarded_ranges_.add_ranges(table.discarded_ranges.get_ranges());
  sealed_.pop_front();
  rebuild_layers();
  publish_snapshot();
  changed_.notify_all();
  return absl::OkStatus();
}

// Precondition: the cache holds nothing of a flush that has failed.
bool DiskStorage::continue_loading_cache() {
  // Both members change only under this mutex as well.
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  return cache_loader_.load_next_rows(*flushed_snapshot_, *cache_);
}

void DiskStorage::run_compaction_thread() {
  pthread_setname_np(pthread_self(), "storage-compact");
  auto reclamation_time = SteadyClock::now() + options_.reclamation_interval;
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, std::min<Duration>(options_.reclamation_interval, poll_interval),
                            [this] { return is_stopping_; })) {
    lock.unlock();
    get_database()->compact_level_zero_if_due();
    if (SteadyClock::now() >= reclamation_time) {
      get_database()->compact_expired_files();
      reclamation_time = SteadyClock::now() + options_.reclamation_interval;
    }
    lock.lock();
  }
}

void DiskStorage::sweep_cache() {
  std::unique_lock lock(mutex_);
  const DiscardedRanges ranges = cached_discarded_ranges_;
  const std::shared_ptr<RowCache> cache = cache_;
  lock.unlock();
  if (ranges.is_empty()) {
    return;
  }
  cache->remove_discarded_rows(ranges);
  const SequenceNumber last_swept =
      std::ranges::max(ranges.get_ranges(), {}, &DiscardedRange::sequence_number).sequence_number;
  // Declared last, so that a replaced cache is released without it.
  const std::scoped_lock update_lock(mutex_);
  if (cache == cache_) {
    // Ranges are flushed in the order of their commits, so only later ones were added meanwhile.
    std::vector<DiscardedRange> remaining = cached_discarded_ranges_.get_ranges();
    std::erase_if(remaining,
                  [&](const DiscardedRange& range) { return range.sequence_number <= last_swept; });
    cached_discarded_ranges_ = {};
    cached_discarded_ranges_.add_ranges(remaining);
    // The next apply() publishes them.
    rebuild_layers();
  }
}

void DiskStorage::run_memory_thread() {
  pthread_setname_np(pthread_self(), "storage-memory");
  // A sweep costs the same for any number of ranges, so a minute's worth is collected.
  const Duration sweep_interval = 6 * options_.reclamation_interval;
  auto sweep_time = SteadyClock::now() + sweep_interval;
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, poll_interval, [this] { return is_stopping_; })) {
    std::shared_ptr<RowCache> cache = cache_;
    std::shared_ptr<RecentTable> active_rows = active_.rows;
    const std::size_t used_size = active_.used_size;
    lock.unlock();
    // Spares the applier the page faults of a table that is not a recycled one.
    std::exchange(active_rows, nullptr)
        ->populate(std::min({2 * used_size, used_size + max_populated_ahead_size, table_size_}));
    auto size = static_cast<std::int64_t>(memory_plan_.cache_size);
    if (options_.measure_free_memory) {
      const auto usage = static_cast<std::int64_t>(cache->get_memory_usage() +
                                                   get_block_cache_usage(database_options_));
      size = std::clamp(usage + options_.measure_free_memory(), size / 4, size);
    }
    // The buckets were sized when the database was opened, perhaps empty.
    const std::size_t bucket_size = cache->get_bucket_memory_size();
    cache->set_capacity(bucket_size +
                        resize_block_cache(database_options_, size - bucket_size, database_size_));
    cache.reset();  // May be the last reference, which takes long to release.
    // A compaction of the last levels would then evict everything for pages that are seldom read.
    database_options_.background_io->bypasses_page_cache =
        database_size_ / 4 > options_.page_cache_size;
    if (get_free_disk_size(options_.directory) < options_.reserved_disk_size) {
      directory_.release_outdated_checkpoints(*get_database());
    }
    if (SteadyClock::now() >= sweep_time) {
      sweep_cache();
      sweep_time = SteadyClock::now() + sweep_interval;
    }
    lock.lock();
  }
}

StorageStatistics DiskStorage::get_statistics() const {
  StorageStatistics statistics = get_database()->get_statistics();
  const std::scoped_lock lock(mutex_);
  statistics.unflushed_byte_count = active_.used_size;
  for (const UnflushedTable& table : sealed_) {
    statistics.unflushed_byte_count += table.used_size;
  }
  statistics.memory_byte_count +=
      statistics.unflushed_byte_count + retired_.get_memory_usage() + cache_->get_memory_usage();
  statistics.stall_duration = stall_duration_;
  return statistics;
}

absl::StatusOr<std::shared_ptr<Checkpoint>> DiskStorage::create_checkpoint() {
  if (absl::Status status = flush(); !status.ok()) {
    return status;
  }
  // database_ and flushed_state_ change only under this mutex as well.
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  return directory_.create_checkpoint(*database_, flushed_state_);
}

absl::Status DiskStorage::stage_chunk(std::uint64_t offset, std::string_view chunk) {
  StagingDirectory& staging = directory_.get_staging();
  const std::uint64_t free_size = get_free_disk_size(options_.directory);
  if (free_size >= options_.reserved_disk_size) {
    absl::Status status = staging.append_chunk(offset, chunk);
    // Another writer has just filled the disk. The next attempt finds out what would help.
    return absl::IsResourceExhausted(status) ? absl::UnavailableError(status.message()) : status;
  }
  const std::uint64_t data_size = database_size_;
  const std::uint64_t missing_size = staging.get_missing_size();
  return {free_size + data_size >= options_.reserved_disk_size + missing_size
              ? absl::StatusCode::kResourceExhausted
              : absl::StatusCode::kFailedPrecondition,
          fmt::format("no disk space for the checkpoint: missing_bytes={} free_bytes={} "
                      "reserved_bytes={} current_data_bytes={}",
                      missing_size, free_size, options_.reserved_disk_size, data_size)};
}

}  // namespace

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
