#include "storage/tables/table_store.h"

#include <algorithm>
#include <future>
#include <utility>

#include "common/status_macros.h"
#include "storage/tables/merging_cursor.h"
#include "storage/tables/recovery.h"

namespace quorate::tables {
namespace {

// With its alignment, such a read stays below the size that a cursor keeps in memory.
constexpr std::uint64_t max_merge_read_size = RunCursor::max_retained_chunk_size - 2 * page_size;

bool may_hold_key(const Partition& partition, std::string_view key) {
  return std::any_of(partition.runs.rbegin(), partition.runs.rend(), [key](Run run) {
    return !is_key_less(key, run.front().begin) && is_key_less(key, run.back().end);
  });
}

bool frees_space(const Layout& layout, const DiscardedRanges& discarded_ranges) {
  return std::ranges::any_of(discarded_ranges.get_ranges(), [&](const DiscardedRange& range) {
    return !range.begin.starts_with(fragment_key_prefix) &&
           !layout.find_runs({range.begin, range.end}).empty();
  });
}

std::vector<Extent> move_extents(const MergeStep& step) {
  std::vector<Extent> extents = step.layout->list_slices(step.plan.region);
  for (Extent& extent : extents) {
    extent.run = step.plan.region.oldest_run;
  }
  return extents;
}

}  // namespace

absl::Status TableStore::create(FileSystem& file_system) {
  return catch_error([&] { ManifestFiles(file_system).store_manifest({}); });
}

absl::StatusOr<std::unique_ptr<TableStore>> TableStore::open(FileSystem& file_system,
                                                             TableStoreOptions options) {
  std::unique_ptr<TableStore> store(new TableStore(file_system, std::move(options)));
  QUORATE_RETURN_IF_ERROR(catch_error([&] { store->recover(); }));
  return store;
}

TableStore::TableStore(FileSystem& file_system, TableStoreOptions options)
    : context_(file_system), options_(std::move(options)) {}

TableStore::~TableStore() {
  if (flushed_ != nullptr) {
    delete_unused_files();
  }
}

void TableStore::recover() {
  const Manifest manifest = manifest_files_.load_manifest();
  if (options_.check_file_count != nullptr) {
    throw_if_error(options_.check_file_count(manifest.files.size()));
  }
  RecoveredLayout recovered = recover_layout(manifest, options_.retained_entries, files_);
  for (const Run run : recovered.layout->find_runs({})) {
    last_run_ = std::max(last_run_, run.front().run);
  }
  if (options_.access_mode == AccessMode::read_write) {
    // The older copy of the manifest may list the files that the newer one does not.
    manifest_files_.store_manifest(manifest, choose_format_version(manifest.state));
    for (const FileNumber number : recovered.unlisted_numbers) {
      files_.delete_file(number);
    }
    throw_if_error(context_.file_system.sync_directory());
  }
  flushed_ = std::make_shared<FlushedState>(manifest.state, std::move(recovered.layout));
}

std::shared_ptr<FlushedState> TableStore::get_flushed_state() const {
  const std::scoped_lock lock(state_mutex_);
  return flushed_;
}

ExpiryState TableStore::get_expiry() const {
  const std::scoped_lock lock(state_mutex_);
  return expiry_;
}

std::shared_ptr<const Snapshot> TableStore::take_snapshot(ExpiryState expiry,
                                                          const std::shared_ptr<void>& owner) {
  const std::scoped_lock commit_lock(commit_mutex_);
  const std::scoped_lock lock(state_mutex_);
  if (expiry.expiry_clock >= expiry_.expiry_clock) {
    // Earlier snapshots keep the present layout, whose rows later merges may drop as expired.
    if (expiry.expiry_clock != expiry_.expiry_clock || expiry.history != expiry_.history) {
      flushed_ = std::make_shared<FlushedState>(flushed_->get_state(), flushed_->get_layout());
    }
    expiry_ = expiry;
  }
  return make_table_snapshot({owner, this}, flushed_, std::move(expiry));
}

FormatVersion TableStore::choose_format_version(const StorageState& state) const {
  return options_.allows_format_v2 != nullptr && options_.allows_format_v2(state)
             ? FormatVersion::v2
             : FormatVersion::v1;
}

RunWriter TableStore::make_writer(WritePacer* pacer, RunNumber run, const StorageState& state,
                                  std::uint64_t file_size) {
  return {files_,
          {options_.key_prefix_rule, pacer, run, state.position.sequence_number, file_size,
           options_.get_max_file_row_count(), choose_format_version(state)}};
}

std::shared_ptr<const Layout> TableStore::store_layout(LayoutEdit edit, const StorageState& state) {
  throw_if_error(failure_);
  std::shared_ptr<const Layout> previous_layout = get_layout();
  ExtentChanges changes;
  auto layout = std::make_shared<const Layout>(*previous_layout, std::move(edit), changes);
  if (std::vector<std::string> boundaries =
          choose_boundaries(*layout, options_.get_min_partition_size());
      boundaries != layout->get_boundaries()) {
    layout = std::make_shared<const Layout>(layout->list_extents(), std::move(boundaries));
    manifest_files_.require_rewrite();
  }
  uncertain_layouts_.push_back(layout);
  if (!manifest_files_.try_append_edit(make_manifest_edit(changes, state),
                                       options_.max_file_size / 1024)) {
    manifest_files_.store_manifest(make_manifest(*layout, state), choose_format_version(state));
  }
  uncertain_layouts_.clear();
  const std::scoped_lock lock(state_mutex_);
  replaced_layouts_.push_back(std::move(previous_layout));
  return layout;
}

void TableStore::delete_unused_files() {
  std::unique_lock lock(state_mutex_);
  const auto unused = std::ranges::partition(
      replaced_layouts_, [](const auto& layout) { return layout.use_count() > 1; });
  std::vector<std::shared_ptr<const Layout>> unused_layouts(unused.begin(), unused.end());
  replaced_layouts_.erase(unused.begin(), unused.end());
  lock.unlock();
  unused_layouts.clear();
  files_.delete_unused_files();
}

std::vector<Extent> TableStore::write_flushed_part(RowIterator& rows, RunNumber run,
                                                   const DiscardedRanges& discarded_ranges,
                                                   const StorageState& state) {
  const std::shared_ptr<const Layout> layout = get_layout();
  RunWriter writer = make_writer(options_.flush_pacer, run, state, options_.max_file_size);
  const Partition* partition = layout->get_partitions().data();
  while (const StoredRow* row = rows.read_next()) {
    if (!is_key_less(row->key, partition->range.end)) {
      writer.end_file();
      partition = &layout->find_partition(row->key);
    }
    if (!discarded_ranges.hides_row(*row) &&
        (row->version.is_present() || may_hold_key(*partition, row->key))) {
      writer.add_row(*row);
    }
  }
  throw_if_error(rows.get_status());
  return writer.finish_run();
}

std::vector<Extent> TableStore::write_flushed_run(std::span<RowIterator* const> parts,
                                                  const DiscardedRanges& discarded_ranges,
                                                  const StorageState& state) {
  const auto write_part = [&, run = ++last_run_](RowIterator* rows) {
    return write_flushed_part(*rows, run, discarded_ranges, state);
  };
  std::vector<std::future<std::vector<Extent>>> later_parts;
  for (RowIterator* rows : parts.subspan(1)) {
    later_parts.push_back(std::async(std::launch::async, write_part, rows));
  }
  std::vector<Extent> extents = write_part(parts.front());
  for (auto& part : later_parts) {
    std::ranges::move(part.get(), std::back_inserter(extents));
  }
  return extents;
}

absl::Status TableStore::ingest(std::span<RowIterator* const> parts,
                                const DiscardedRanges& discarded_ranges,
                                const StorageState& state) {
  // A discard may free the space that merges are waiting for.
  if (compute_merge_debt(*get_layout()) >= 1 && !frees_space(*get_layout(), discarded_ranges)) {
    const std::scoped_lock lock(commit_mutex_);
    return failure_.ok() ? absl::UnavailableError("merges are behind") : failure_;
  }
  absl::Status status = catch_error([&] {
    LayoutEdit edit{.added_extents = write_flushed_run(parts, discarded_ranges, state)};
    for (const DiscardedRange& range : discarded_ranges.get_ranges()) {
      edit.removed_regions.push_back({range.begin, range.end});
    }
    const std::scoped_lock lock(commit_mutex_);
    auto flushed = std::make_shared<FlushedState>(state, store_layout(edit, state));
    for (const Region& region : edit.removed_regions) {
      scheduler_.record_discard(region);
    }
    for (const Extent& extent : edit.added_extents) {
      flushed_size_ += extent.file->get_descriptor().file_size;
    }
    const std::scoped_lock state_lock(state_mutex_);
    flushed_.swap(flushed);
  });
  delete_unused_files();
  return report_error(std::move(status));
}

std::uint64_t TableStore::measure_space_for_merges(const Layout& layout) {
  const std::uint64_t free_size = context_.file_system.get_disk_space().value().free_bytes;
  // Counting the layout's files is slow, and matters only on a nearly full disk.
  const bool may_retain_files = free_size / 8 > options_.reserved_disk_size ||
                                files_.get_totals().file_count > layout.list_files().size();
  return free_size - std::min(free_size, (may_retain_files ? 2 : 1) * options_.reserved_disk_size);
}

MergeStep* TableStore::begin_merge_step() {
  const std::scoped_lock lock(commit_mutex_);
  if (is_cancelled_ || !failure_.ok()) {
    return nullptr;
  }
  std::unique_lock state_lock(state_mutex_);
  std::vector<Region> garbage_regions = std::exchange(garbage_regions_, {});
  state_lock.unlock();
  MergeStep* step = nullptr;
  report_error(catch_error([&] {
    const std::shared_ptr<const Layout> layout = get_layout();
    for (Region& region : garbage_regions) {
      scheduler_.add_garbage_job(*layout, std::move(region));
    }
    step = scheduler_.begin_step(layout, measure_space_for_merges(*layout));
  })).IgnoreError();
  if (step != nullptr) {
    step->expiry = get_expiry();
  }
  pending_merge_size_ = scheduler_.get_pending_size();
  return step;
}

std::vector<Extent> TableStore::write_merged_run(const MergeStep& step) {
  std::unique_lock lock(wide_rows_mutex_, std::defer_lock);
  if (step.plan.has_wide_rows) {
    lock.lock();
  }
  const Region& region = step.plan.region;
  const bool keeps_removals = step.layout->has_older_rows(region);
  // Equal files, with a margin so that the last rows do not get one more.
  const std::uint64_t file_count = step.plan.input_size / options_.max_file_size + 1;
  RunWriter writer = make_writer(options_.merge_pacer, region.oldest_run, get_state(),
                                 step.plan.input_size / file_count + options_.max_file_size / 16);
  MergingCursor rows(step.layout->find_runs(region), region.get_range(), ScanDirection::forward,
                     {.is_bulk_read = true,
                      .max_read_size = std::min(options_.max_file_size / 32, max_merge_read_size)});
  while (const StoredRow* row = rows.read_next()) {
    if (step.expiry.is_live(*row)) {
      writer.add_row(*row);
    } else if (keeps_removals) {
      writer.add_row({.key = row->key});
    }
    if (is_cancelled_.load(std::memory_order_relaxed)) {
      throw TableError(absl::CancelledError("the database is closing"));
    }
  }
  return writer.finish_run();
}

absl::Status TableStore::complete_merge_step(MergeStep& step) {
  std::unique_lock lock(commit_mutex_, std::defer_lock);
  absl::Status status = catch_error([&] {
    std::vector<Extent> new_extents =
        step.plan.action == StepAction::move ? move_extents(step) : write_merged_run(step);
    lock.lock();
    for (const Region& region : step.discarded_regions) {
      remove_region(new_extents, region);
    }
    const std::shared_ptr<FlushedState> flushed = get_flushed_state();
    flushed->replace_layout(
        store_layout({{step.plan.region}, std::move(new_extents)}, flushed->get_state()));
  });
  if (!lock) {
    lock.lock();
  }
  if (absl::IsDataLoss(status)) {
    scheduler_.exclude_step(step);
  } else {
    scheduler_.end_step(step);
    if (!absl::IsResourceExhausted(status) && !absl::IsCancelled(status)) {
      failure_.Update(status);
    }
  }
  pending_merge_size_ = scheduler_.get_pending_size();
  lock.unlock();
  delete_unused_files();
  return report_error(std::move(status));
}

absl::Status TableStore::verify_files(FileSelector is_selected) {
  std::vector<std::weak_ptr<const TableFile>> files;
  for (const auto layout = get_layout(); const TableFile* file : layout->list_files()) {
    files.push_back(file->weak_from_this());
  }
  for (const std::weak_ptr<const TableFile>& reference : files) {
    // A merge has checked the files that it replaced.
    if (const std::shared_ptr<const TableFile> file = files_.retain_file(reference);
        file != nullptr &&
        is_selected(file->get_descriptor().number, file->get_descriptor().file_size)) {
      QUORATE_RETURN_IF_ERROR(report_error(catch_error([&] { file->restore_if_deleted(); })));
      QUORATE_RETURN_IF_ERROR(report_error(verify_table_file(
          context_.file_system, file->get_descriptor().number, /*uses_direct_io=*/true)));
    }
  }
  const std::scoped_lock lock(commit_mutex_);
  manifest_files_.require_rewrite();
  return absl::OkStatus();
}

absl::Status TableStore::report_error(absl::Status status) {
  if (absl::IsDataLoss(status) && options_.handle_damage) {
    options_.handle_damage(status);
  }
  return status;
}

void TableStore::report_garbage(const Layout& layout, Region region) {
  constexpr std::size_t max_region_count = 64;
  const std::scoped_lock lock(state_mutex_);
  if (garbage_regions_.size() < max_region_count && flushed_->get_layout().get() == &layout) {
    garbage_regions_.push_back(std::move(region));
  }
}

void TableStore::run_maintenance() {
  // An allocation visits every file, so with many files it is less frequent.
  constexpr std::uint64_t files_per_call = 8192;
  delete_unused_files();
  if (maintenance_count_++ % (files_.get_totals().file_count / files_per_call + 1) > 0) {
    return;
  }
  report_error(catch_error([&] { caches_.adapt_to_reads(); })).IgnoreError();
}

void TableStore::find_hidden_rows() {
  const std::scoped_lock lock(wide_rows_mutex_);
  const std::shared_ptr<const Layout> layout = get_layout();
  report_error(catch_error([&] {
    hidden_row_sampler_.sample_layout(*layout, options_.max_file_size / 64, [&](Region region) {
      report_garbage(*get_layout(), std::move(region));
    });
  })).IgnoreError();
}

void TableStore::estimate_expired_shares() {
  constexpr std::size_t max_file_count = 4096;
  const ExpiryState expiry = get_expiry();
  const auto has_expired = [&](const RowSample& sample) {
    return sample.version.is_present() && !expiry.is_live(sample.key_prefix, sample.version);
  };
  const std::vector<std::shared_ptr<TableFile>> files = files_.list_files();
  for (std::size_t count = std::min(files.size(), max_file_count); count > 0; --count) {
    next_sampled_file_index_ = (next_sampled_file_index_ + 1) % files.size();
    TableFile& file = *files[next_sampled_file_index_];
    report_error(catch_error([&] {
      const std::vector<RowSample> samples = file.load_samples();
      file.expired_share = static_cast<double>(std::ranges::count_if(samples, has_expired)) /
                           static_cast<double>(samples.size());
    })).IgnoreError();
  }
  const std::scoped_lock lock(commit_mutex_);
  for (const auto layout = get_layout(); const Partition& partition : layout->get_partitions()) {
    for (const std::shared_ptr<const StoredRun>& run : partition.stored_runs) {
      run->refresh_estimates();
    }
  }
}

TableStoreStatistics TableStore::get_statistics() const {
  const FileSet::Totals totals = files_.get_totals();
  return {.file_count = totals.file_count,
          .disk_byte_count = totals.file_size,
          .memory_byte_count = caches_.get_memory_size(),
          .pending_merge_byte_count = pending_merge_size_,
          .merge_debt = compute_merge_debt(*get_layout()),
          .flushed_byte_count = flushed_size_,
          .written_byte_count = context_.written_byte_count + manifest_files_.get_written_size(),
          .manifest_byte_count = manifest_files_.get_written_size(),
          .read_count = context_.read_count};
}

}  // namespace quorate::tables
