#include "storage/layer_stack.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/assert.h"
#include "storage/empty_ranges.h"
#include "storage/row_cache.h"

namespace quorate {
namespace {

using SteadyClock = std::chrono::steady_clock;

// apply() waits while this many sealed tables are unflushed.
constexpr std::size_t max_sealed_table_count = 2;
// A staged commit seals its table early. More of those may wait, within the memory of the above.
// Admission stops at the first count. The second leaves room for the commits that are under way.
constexpr std::size_t full_debt_table_count = 8;
constexpr std::size_t max_staged_table_count = 48;
// Later commits wait about 10 ms for the insertion of this many rows.
constexpr std::size_t max_copied_row_count = 25'000;
// A table has address space for one apply() of this size beyond its nominal size.
constexpr std::size_t usual_apply_size = std::size_t{8} << 20U;
// About a second of commits at the highest rate.
constexpr std::size_t max_populated_ahead_size = std::size_t{64} << 20U;
// Only a flush removes the files of a discarded range.
constexpr Duration max_discard_flush_delay = std::chrono::seconds(5);

bool has_only_fragments(const DiscardedRange& range) {
  return range.begin.starts_with(fragment_key_prefix) && range.end <= key_space_end;
}

bool has_discards(const UnflushedTable& table) {
  return !std::ranges::all_of(table.discarded_ranges.get_ranges(), has_only_fragments);
}

}  // namespace

LayerStack::LayerStack(const DiskStorageOptions& options, RetiredTables& retired,
                       WritePacer& flush_pacer)
    : table_size_(MemoryPlan(options).recent_table_size),
      max_flush_interval_(options.max_flush_interval),
      retired_(retired),
      flush_pacer_(flush_pacer) {}

void LayerStack::reset(std::shared_ptr<const Snapshot> base, std::shared_ptr<RowCache> cache,
                       const StorageState& state,
                       std::shared_ptr<const ExpiryHistory> expiry_history) {
  const std::scoped_lock lock(mutex_);
  cache_ = std::move(cache);
  empty_ranges_ = std::make_shared<EmptyRanges>(state.position.sequence_number);
  cached_discarded_ranges_ = {};
  flushed_position_ = state.position;
  flushed_snapshot_ = std::move(base);
  active_.state = state;
  active_.expiry_history = std::move(expiry_history);
  catalog_version_ = state.position.sequence_number;
  sealed_.clear();
  // Ends a wait for the flush of the active table.
  ++sealed_count_;
  begin_active_table(0);
  publish_snapshot();
  changed_.notify_all();
}

StorageState LayerStack::get_applied_state() const {
  const std::scoped_lock lock(mutex_);
  return active_.state;
}

LogPosition LayerStack::get_flushed_position() const {
  const std::scoped_lock lock(mutex_);
  return flushed_position_;
}

std::shared_ptr<RowCache> LayerStack::get_cache() const {
  const std::scoped_lock lock(mutex_);
  return cache_;
}

std::size_t LayerStack::get_reserved_size(std::size_t apply_size) const {
  return table_size_ + RecentTable::get_max_growth(std::max(apply_size, usual_apply_size));
}

void LayerStack::begin_active_table(std::size_t apply_size) {
  active_ = {.rows = apply_size == 0 ? retired_.take_spare() : nullptr,
             .state = active_.state,
             .expiry_history = active_.expiry_history};
  if (active_.rows == nullptr) {
    active_.rows = std::make_shared<RecentTable>(get_reserved_size(apply_size), table_size_);
  }
  const std::size_t fill_size = retired_.get_fill_size();
  flush_threshold_ = std::uniform_int_distribution(fill_size / 4 * 3, fill_size)(random_);
  has_active_changes_ = false;
  flush_deadline_ = SteadyClock::now() + max_flush_interval_;
  rebuild_layers();
}

void LayerStack::seal_if_due() {
  if (is_applying_ || !(is_flush_requested_ || active_.used_size >= flush_threshold_) ||
      !can_seal_table()) {
    return;
  }
  is_flush_requested_ = false;
  if (has_active_changes_) {
    seal_active_table();
  }
  changed_.notify_all();
}

// A flush starts slowly, to keep the log's syncs fast, and speeds up as the next table fills.
void LayerStack::adjust_flush_rate() {
  // A staged commit is larger than a table, and reading its rows is slow until it is flushed.
  const double min_bytes_per_second =
      !sealed_.empty() && sealed_.front().staged_rows != nullptr ? 128 << 20U : 32 << 20U;
  constexpr double doublings_per_table = 4;
  const double backlog =
      sealed_.size() > 1 || flush_waiter_count_ > 0
          ? 1
          : static_cast<double>(active_.used_size) / static_cast<double>(flush_threshold_);
  flush_pacer_.set_rate(is_stopping_ || backlog >= 1
                            ? WritePacer::unlimited_rate
                            : min_bytes_per_second * std::exp2(backlog * doublings_per_table));
}

void LayerStack::seal_active_table() {
  sealed_.push_back(active_);
  ++sealed_count_;
  begin_active_table(0);
}

std::size_t LayerStack::sum_used_sizes() const {
  std::size_t used_size = active_.used_size;
  for (const UnflushedTable& table : sealed_) {
    used_size += table.used_size;
  }
  return used_size;
}

bool LayerStack::can_seal_table() const {
  return sealed_.size() < max_sealed_table_count ||
         (sealed_.size() < max_staged_table_count &&
          sum_used_sizes() <= max_sealed_table_count * table_size_);
}

// Tables that were sealed early share the memory of the usual sealed ones and the active one.
bool LayerStack::is_backlog_full(bool needs_sealed_table) const {
  return (needs_sealed_table && sealed_.size() >= max_staged_table_count) ||
         (sealed_.size() > max_sealed_table_count &&
          sum_used_sizes() >= (max_sealed_table_count + 1) * table_size_);
}

void LayerStack::rebuild_layers() {
  auto layers = std::make_shared<Layers>(Layers{.base = flushed_snapshot_,
                                                .discarded_ranges = cached_discarded_ranges_,
                                                .cache = cache_,
                                                .expiry_history = active_.expiry_history,
                                                .empty_ranges = empty_ranges_});
  const auto add_table = [&](const UnflushedTable& table) {
    layers->tables.push_back({table.rows, table.staged_rows});
    layers->discarded_ranges.add_ranges(table.discarded_ranges.get_ranges());
  };
  std::ranges::for_each(sealed_, add_table);
  add_table(active_);
  layers_ = std::move(layers);
}

void LayerStack::publish_snapshot() {
  std::shared_ptr<const Snapshot> snapshot =
      std::make_shared<LayeredSnapshot>(layers_, active_.state.position.sequence_number,
                                        active_.state.get_expiry_clock(), catalog_version_);
  const std::scoped_lock lock(snapshot_mutex_);
  snapshot_.swap(snapshot);
}

// Through earlier staged commits, each would keep all their snapshots open while flushes are
// behind.
std::shared_ptr<const Snapshot> LayerStack::take_snapshot_without_staged_rows() const {
  const std::scoped_lock lock(mutex_);
  auto layers = std::make_shared<Layers>(*layers_);
  for (Layer& layer : layers->tables) {
    layer.staged_rows = nullptr;
  }
  return std::make_shared<LayeredSnapshot>(std::move(layers),
                                           active_.state.position.sequence_number,
                                           active_.state.get_expiry_clock(), std::nullopt);
}

// Readers find the rows in the fragments until the flush thread has copied them to the database.
// A small commit is copied to the table instead, to spare the database a small file.
absl::Status LayerStack::apply_staged_mutations(StagedMutations staged, const StorageState& state) {
  const SequenceNumber sequence_number = state.position.sequence_number;
  const std::string discards = staged.encode_all_discards();
  // The flush and the merges each hold a whole wide row, and smaller tables make up for that
  // memory.
  for (std::uint64_t offset = 0; const StagedMutations::Block& block : staged.blocks) {
    if (block.end_offset - std::exchange(offset, block.end_offset) > table_size_ / 2) {
      retired_.set_fill_size(table_size_ / 4);
    }
  }
  auto rows = std::make_shared<StagedRows>(std::move(staged), take_snapshot_without_staged_rows(),
                                           sequence_number);
  if (rows->estimate_size({}) > std::min(usual_apply_size, table_size_ / 8) ||
      rows->has_more_rows_than(max_copied_row_count)) {
    return apply_commits({{{sequence_number, discards, state.get_expiry_clock()}}}, std::move(rows),
                         state);
  }
  const absl::StatusOr<std::string> mutations = rows->read_all_mutations();
  return mutations.ok() ? apply({{{sequence_number, *mutations, state.get_expiry_clock()}}}, state)
                        : mutations.status();
}

absl::Status LayerStack::apply_commits(std::span<const CommittedMutations> commits,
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
          is_backlog_full(staged_rows != nullptr))) {
    if (!has_active_changes_ && !active_.rows->has_room_for(apply_size)) {
      begin_active_table(apply_size);
    } else if (can_seal_table()) {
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
  empty_ranges_->exclude_written_keys(commits);
  if (staged_rows != nullptr) {
    empty_ranges_->exclude_written_ranges(state.position.sequence_number, [&](KeyRange range) {
      return staged_rows->estimate_size(range) > 0;
    });
  }
  lock.lock();
  if (summary.last_expiry_change) {
    auto layers = std::make_shared<Layers>(*layers_);
    lock.unlock();
    layers->discarded_ranges.add_ranges(summary.discarded_ranges);
    history = ExpiryHistory::load(LayeredSnapshot(std::move(layers), state.position.sequence_number,
                                                  state.get_expiry_clock(), std::nullopt));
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
    if (has_discards(active_)) {
      flush_deadline_ = std::min(flush_deadline_, SteadyClock::now() + max_discard_flush_delay);
    }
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

void LayerStack::request_flush() {
  const std::scoped_lock lock(mutex_);
  is_flush_requested_ = true;
  changed_.notify_all();
}

absl::Status LayerStack::wait_for_flush() {
  std::unique_lock lock(mutex_);
  const std::uint64_t target_count = sealed_count_ + (has_active_changes_ ? 1 : 0);
  is_flush_requested_ = true;
  ++flush_waiter_count_;
  adjust_flush_rate();
  changed_.notify_all();
  changed_.wait(lock,
                [&] { return sealed_count_ - sealed_.size() >= target_count || !failure_.ok(); });
  --flush_waiter_count_;
  return failure_;
}

void LayerStack::wait_for_sealed_table(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [this] {
    is_flush_requested_ |= has_active_changes_ && SteadyClock::now() >= flush_deadline_;
    seal_if_due();
    is_flush_limit_awaited_ = !sealed_.empty();
    return is_stopping_ || (!sealed_.empty() && (!exceeds_flush_limit(sealed_.front()) ||
                                                 (!waits_for_flush_limit_ && failure_.ok())));
  });
  is_flush_limit_awaited_ = false;
  if (!waits_for_flush_limit_ && !sealed_.empty() && exceeds_flush_limit(sealed_.front())) {
    failure_ = absl::FailedPreconditionError(
        fmt::format("cannot flush position={}: the log is synced only through sequence_number={}",
                    sealed_.front().state.position, flush_limit_.load()));
    changed_.notify_all();
  }
}

bool LayerStack::exceeds_flush_limit(const UnflushedTable& table) const {
  return table.state.position.sequence_number > flush_limit_.load();
}

void LayerStack::set_flush_limit(SequenceNumber sequence_number) {
  if (flush_limit_.exchange(sequence_number) != sequence_number && is_flush_limit_awaited_) {
    const std::scoped_lock lock(mutex_);
    changed_.notify_all();
  }
}

void LayerStack::stop_waiting_for_flush_limit() {
  const std::scoped_lock lock(mutex_);
  waits_for_flush_limit_ = false;
  changed_.notify_all();
}

std::vector<UnflushedTable> LayerStack::get_tables_to_flush(bool includes_discards) {
  const std::scoped_lock lock(mutex_);
  if (sealed_.empty()) {
    return {};
  }
  auto end = sealed_.begin() + 1;
  if (includes_discards) {
    if (!is_applying_ && has_discards(active_) && sealed_.size() < max_staged_table_count) {
      seal_active_table();
    }
    end = std::max(sealed_.begin() + 1,
                   std::find_if(sealed_.rbegin(), sealed_.rend(), has_discards).base());
  }
  adjust_flush_rate();
  return {sealed_.begin(), std::find_if(sealed_.begin(), end, [this](const UnflushedTable& table) {
            return exceeds_flush_limit(table);
          })};
}

double LayerStack::measure_flush_backlog() const {
  const std::scoped_lock lock(mutex_);
  return static_cast<double>(sum_used_sizes() - (sealed_.empty() ? 0 : sealed_.front().used_size)) /
         static_cast<double>(flush_threshold_);
}

void LayerStack::finish_flush(std::shared_ptr<const Snapshot> base, std::size_t table_count) {
  const std::scoped_lock lock(mutex_);
  flushed_snapshot_ = std::move(base);
  for (; table_count > 0; --table_count, sealed_.pop_front()) {
    flushed_position_ = sealed_.front().state.position;
    // The row cache holds no fragments.
    std::vector<DiscardedRange> ranges = sealed_.front().discarded_ranges.get_ranges();
    std::erase_if(ranges, has_only_fragments);
    cached_discarded_ranges_.add_ranges(ranges);
  }
  rebuild_layers();
  publish_snapshot();
  changed_.notify_all();
}

void LayerStack::report_flush_failure(absl::Status status) {
  const std::scoped_lock lock(mutex_);
  failure_ = std::move(status);
  changed_.notify_all();
}

void LayerStack::prepare_spare_table_if_due() {
  std::unique_lock lock(mutex_);
  if (sealed_.empty() && active_.used_size > retired_.get_fill_size() / 2) {
    lock.unlock();
    retired_.prepare_spare(get_reserved_size(0));
  }
}

void LayerStack::stop_flushing() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  adjust_flush_rate();
  changed_.notify_all();
}

void LayerStack::populate_active_table() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<RecentTable> rows = active_.rows;
  const std::size_t used_size = active_.used_size;
  lock.unlock();
  rows->populate(
      std::min({2 * used_size, used_size + max_populated_ahead_size, retired_.get_fill_size()}));
}

bool LayerStack::continue_cache_sweep() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<EmptyRanges> empty_ranges = empty_ranges_;
  const std::shared_ptr<RowCache> cache = cache_;
  CacheSweep sweep = sweep_ && sweep_->cache.lock() == cache
                         ? *std::move(sweep_)
                         : CacheSweep{cache, cached_discarded_ranges_};
  sweep_.reset();
  lock.unlock();
  if (sweep.bucket_index == 0) {
    empty_ranges->forget_unused_ranges();
  }
  if (sweep.ranges.is_empty()) {
    return true;
  }
  const bool is_complete = cache->remove_discarded_rows(sweep.ranges, sweep.bucket_index);
  // Declared last, so that a replaced cache is released without it.
  const std::scoped_lock update_lock(mutex_);
  if (!is_complete) {
    sweep_ = std::move(sweep);
  } else if (cache == cache_) {
    const SequenceNumber last_swept =
        std::ranges::max(sweep.ranges.get_ranges(), {}, &DiscardedRange::sequence_number)
            .sequence_number;
    // Ranges are flushed in the order of their commits, so only later ones were added meanwhile.
    std::vector<DiscardedRange> remaining = cached_discarded_ranges_.get_ranges();
    std::erase_if(remaining,
                  [&](const DiscardedRange& range) { return range.sequence_number <= last_swept; });
    cached_discarded_ranges_ = {};
    cached_discarded_ranges_.add_ranges(remaining);
    // The next apply() publishes them.
    rebuild_layers();
  }
  return is_complete;
}

void LayerStack::add_statistics(StorageStatistics& statistics) const {
  const std::scoped_lock lock(mutex_);
  statistics.unflushed_byte_count = sum_used_sizes();
  statistics.memory_byte_count +=
      statistics.unflushed_byte_count + retired_.get_memory_usage() + cache_->get_memory_usage();
  statistics.stall_duration = stall_duration_;
  // One table may be unflushed without debt. A staged commit needs a sealed table of its own.
  const double excess_table_count =
      static_cast<double>(statistics.unflushed_byte_count) / static_cast<double>(table_size_) - 1;
  const double excess_sealed_count = static_cast<double>(sealed_.size()) - 1;
  statistics.flush_debt =
      std::clamp(std::max(excess_table_count / (sealed_.size() < max_sealed_table_count ? 2 : 1),
                          excess_sealed_count / (full_debt_table_count - 1)),
                 0.0, 1.0);
  for (const UnflushedTable& table : sealed_) {
    statistics.unflushed_byte_count += table.staged_rows ? table.staged_rows->estimate_size({}) : 0;
  }
}

}  // namespace quorate
