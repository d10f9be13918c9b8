#include "storage/flusher.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "common/thread_priority.h"
#include "storage/overlay_iterator.h"
#include "storage/periodic_thread.h"
#include "storage/range_splitter.h"
#include "storage/threaded_iterator.h"

namespace quorate {
namespace {

// A flush has seconds to spare, unlike the clients and the applier that may share its processor.
constexpr int flush_niceness = 5;
constexpr Duration poll_interval = std::chrono::milliseconds(200);
constexpr Duration full_disk_retry_interval = std::chrono::seconds(2);
// Each part of a flush ends a file, which should not be much smaller than those of merges.
constexpr std::size_t parts_per_table_size = 16;
constexpr std::size_t max_part_count = 4;
// A flush that starts with a greater backlog follows one that took longer than a table takes to
// fill. Other flushes use one thread, which writes fewer files and disturbs clients less.
constexpr double min_parallel_flush_backlog = 0.125;

// `tables` are ordered from the oldest.
std::unique_ptr<RowIterator> scan_tables(std::span<const UnflushedTable> tables, KeyRange range) {
  std::unique_ptr<RowIterator> rows;
  const auto add_newer_rows = [&](std::unique_ptr<RowIterator> newer_rows) {
    rows = rows == nullptr ? std::move(newer_rows)
                           : make_overlay_iterator(std::move(newer_rows), std::move(rows),
                                                   ScanDirection::forward, std::nullopt);
  };
  for (const UnflushedTable& table : tables) {
    add_newer_rows(table.rows->scan(range, ScanDirection::forward,
                                    {.through = table.state.position.sequence_number}));
    if (table.staged_rows != nullptr) {
      add_newer_rows(table.staged_rows->scan(range, ScanDirection::forward));
    }
  }
  return rows;
}

// Returns the keys that divide `table` into parts of at least part_size bytes, for one thread each.
// See journal/loading.md and journal/catch-up-under-load.md.
std::vector<std::string> list_split_keys(const UnflushedTable& table, std::size_t part_size,
                                         double backlog) {
  const auto count_parts = [&](std::uint64_t size) {
    return std::min<std::size_t>(size / part_size + 1, max_part_count);
  };
  if (table.staged_rows != nullptr) {
    const std::vector<std::string_view> keys =
        table.staged_rows->list_split_keys(count_parts(table.staged_rows->estimate_size({})));
    return {keys.begin(), keys.end()};
  }
  std::vector<std::string> keys;
  if (backlog > min_parallel_flush_backlog) {
    RangeSplitter splitter({}, std::bind_front(&RecentTable::estimate_size, table.rows.get()));
    for (RangeSplitter::Part& part : splitter.take_parts(count_parts(table.used_size))) {
      keys.push_back(std::move(part.end));
    }
    keys.pop_back();
  }
  return keys;
}

}  // namespace

Flusher::~Flusher() {
  if (thread_.joinable()) {
    thread_.request_stop();
    layers_.stop_flushing();
    thread_.join();
    database_->stop_background_work();
  }
}

absl::Status Flusher::switch_database(std::shared_ptr<Database> database) {
  const StorageState state = database->get_state();
  const auto history = ExpiryHistory::load(*database->take_snapshot({}));
  if (!history.ok()) {
    return history.status();
  }
  const ExpiryState expiry{*history, state.get_expiry_clock()};
  // Shortens the wait for a flush to the previous database.
  pacer_.set_rate(WritePacer::unlimited_rate);
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  if (handle_stored_state_) {
    handle_stored_state_(state);
  }
  // Releasing these takes long, so it must not happen under another mutex.
  const std::pair previous(database_, cache_);
  if (database_ != nullptr) {
    database_->stop_background_work();
    database_->mark_obsolete();
  }
  cache_ = std::make_shared<RowCache>(database->resize_caches(cache_size_));
  cache_->begin_flush(state.position.sequence_number, expiry);
  flushed_snapshot_ = database->take_snapshot(expiry);
  cache_loader_.start(*cache_, flushed_snapshot_->estimate_size({}));
  {
    const std::scoped_lock lock(database_mutex_);
    database_ = std::move(database);
  }
  layers_.reset(flushed_snapshot_, cache_, state, *history);
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
  }
  return absl::OkStatus();
}

std::shared_ptr<Database> Flusher::get_database() const {
  const std::scoped_lock lock(database_mutex_);
  return database_;
}

void Flusher::run_between_flushes(absl::FunctionRef<void(Database&)> action) {
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  action(*database_);
}

void Flusher::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "storage-flush");
  lower_thread_priority(flush_niceness);
  for (bool is_loading_cache = true; !stop_token.stop_requested();) {
    layers_.wait_for_sealed_table(is_loading_cache ? Duration::zero() : poll_interval);
    const absl::Status status = flush_oldest_table();
    retired_.release_memory();
    layers_.prepare_spare_table_if_due();
    is_loading_cache = status.ok() && continue_loading_cache();
    if (absl::IsUnavailable(status)) {
      sleep_unless_stopped(stop_token, poll_interval);
    } else if (absl::IsResourceExhausted(status) && waits_for_disk_space_) {
      sleep_unless_stopped(stop_token, full_disk_retry_interval);
    } else if (!status.ok()) {
      layers_.report_flush_failure(status);
      return;
    }
  }
}

// Unavailable: compactions are behind. ResourceExhausted: the disk is full.
absl::Status Flusher::flush_oldest_table() {
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  // A later DROP or TRUNCATE may remove the rows for which the disk has no space.
  const std::vector<UnflushedTable> tables = layers_.get_tables_to_flush(was_disk_full_);
  if (tables.empty()) {
    return absl::OkStatus();
  }
  const StorageState& state = tables.back().state;
  if (handle_stored_state_) {
    handle_stored_state_(state);
  }
  const ExpiryState expiry{tables.back().expiry_history, state.get_expiry_clock()};
  cache_->begin_flush(state.position.sequence_number, expiry);
  DiscardedRanges discarded_ranges;
  for (const UnflushedTable& table : tables) {
    discarded_ranges.add_ranges(table.discarded_ranges.get_ranges());
  }
  const StagedRows* staged_rows = tables.front().staged_rows.get();
  std::vector<std::string> end_keys;
  if (tables.size() == 1) {
    end_keys = list_split_keys(tables.front(), layers_.get_table_size() / parts_per_table_size,
                               layers_.measure_flush_backlog());
  }
  end_keys.emplace_back(key_space_end);
  std::vector<std::unique_ptr<RowIterator>> owned_parts;
  std::vector<RowIterator*> parts;
  for (std::string_view begin_key; const std::string_view end_key : end_keys) {
    std::unique_ptr<RowIterator> rows = write_through_cache(
        scan_tables(tables, {std::exchange(begin_key, end_key), end_key}), *cache_,
        discarded_ranges, /*has_stable_views=*/tables.size() == 1 && staged_rows == nullptr);
    // Half of the work is reading the staged rows and caching them.
    if (staged_rows != nullptr) {
      rows = make_threaded_iterator(std::move(rows), "storage-rows");
    }
    parts.push_back(owned_parts.emplace_back(std::move(rows)).get());
  }
  absl::Status status = database_->ingest(parts, discarded_ranges, state);
  owned_parts.clear();
  was_disk_full_ = !status.ok() && (was_disk_full_ || absl::IsResourceExhausted(status));
  if (!status.ok()) {
    spdlog::log(absl::IsUnavailable(status) ? spdlog::level::debug : spdlog::level::warn,
                "storage flush failed position={} error={}", state.position, status.ToString());
    return status;
  }
  for (const UnflushedTable& table : tables) {
    retired_.add(table.rows);
  }
  retired_.add(std::exchange(flushed_snapshot_, database_->take_snapshot(expiry)));
  layers_.finish_flush(flushed_snapshot_, tables.size());
  return absl::OkStatus();
}

// Precondition: the cache holds nothing of a flush that has failed.
bool Flusher::continue_loading_cache() {
  const std::scoped_lock ingestion_lock(ingestion_mutex_);
  return cache_loader_.load_next_rows(*flushed_snapshot_, *cache_);
}

}  // namespace quorate
