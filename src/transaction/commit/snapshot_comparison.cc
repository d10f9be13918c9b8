#include "transaction/commit/snapshot_comparison.h"

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "runtime/fiber.h"
#include "transaction/errors.h"
#include "transaction/schema_keys.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// The written keys of a large transaction are compared in groups, each with one scan if the rows
// between them are few. The keys of a bulk load then cost almost no read.
constexpr std::size_t key_group_size = 256;
constexpr std::size_t max_group_row_count = 4 * key_group_size;

// Returns the versions of the ascending `keys`, or nullopt if their range has too many rows.
std::optional<std::vector<RowVersion>> scan_versions(const Snapshot& snapshot,
                                                     std::span<const std::string_view> keys) {
  std::vector<RowVersion> versions(keys.size());
  const auto rows =
      snapshot.scan({keys.front(), std::string(keys.back()) + '\0'}, ScanDirection::forward);
  auto key = keys.begin();
  for (std::size_t row_count = 0; const StoredRow* row = read_next_row(*rows); ++row_count) {
    if (row_count == max_group_row_count) {
      return std::nullopt;
    }
    key = std::lower_bound(key, keys.end(), row->key);
    if (*key == row->key) {
      versions[key - keys.begin()] = row->version;
    }
  }
  return versions;
}

Verdict make_conflict(std::string_view key, RowVersion later_version) {
  return {VerdictKind::conflict, std::string(key), later_version.sequence_number};
}

}  // namespace

std::optional<Verdict> SnapshotComparison::find_conflict(const CertifiedRead& read) {
  ++compared_count_;
  yield_if_time_slice_expired();
  if (read.kind == ReadKind::range) {
    return find_range_conflict({read.key, read.range_end});
  }
  const RowVersion version = read_row(later_, read.key, nullptr);
  if (merging_workspace_ != nullptr && is_catalog_summary_key(read.key)) [[unlikely]] {
    const bool is_compatible = read.key != catalog_header_key ||
                               version == read_row(original_, read.key, nullptr) ||
                               merging_workspace_->catalog_merger->can_merge_changes(
                                   *merging_workspace_, original_, later_);
    return is_compatible ? std::nullopt : std::optional(make_conflict(read.key, version));
  }
  // A present row is unchanged if it is old enough, which saves the second read.
  const bool is_changed =
      version.is_present() ? std::ranges::count(ignored_entries_, version.sequence_number) == 0 &&
                                 version.sequence_number > original_.get_sequence_number()
                           : std::ranges::count(ignored_removals_, read.key) == 0 &&
                                 read_row(original_, read.key, nullptr).is_present();
  const Mutation change{version.is_present() ? MutationKind::put : MutationKind::remove, read.key};
  if (is_changed && read.conflicts_with(change)) {
    return make_conflict(read.key, version);
  }
  return std::nullopt;
}

std::optional<Verdict> SnapshotComparison::find_range_conflict(KeyRange range) {
  const auto original_rows = original_.scan(range, ScanDirection::forward);
  const auto later_rows = later_.scan(range, ScanDirection::forward);
  for (;; ++compared_count_) {
    yield_if_time_slice_expired();
    const StoredRow* original_row = read_next_row(*original_rows);
    const StoredRow* later_row = read_next_row(*later_rows);
    if (original_row != nullptr && (later_row == nullptr || original_row->key < later_row->key)) {
      return make_conflict(original_row->key, {});
    }
    if (later_row == nullptr) {
      return std::nullopt;
    }
    if (original_row == nullptr || later_row->key != original_row->key ||
        later_row->version != original_row->version) {
      return make_conflict(later_row->key, later_row->version);
    }
  }
}

void SnapshotComparison::validate_transaction(const ReadSet& reads, const WriteBuffer& writes) {
  reads.visit_recorded_reads(
      [this](const CertifiedRead& read) { throw_if_conflict(find_conflict(read)); });
  std::vector<std::string_view> keys;
  for (auto reader = writes.get_index().read_entries(); const auto entry = reader.read_next();) {
    keys.push_back(entry->key);
    if (keys.size() == key_group_size) {
      validate_key_group(keys);
      keys.clear();
    }
  }
  validate_keys(keys);
}

void SnapshotComparison::throw_if_conflict(const std::optional<Verdict>& verdict) const {
  if (verdict) {
    throw ConflictError(verdict->conflicting_key, verdict->winning_sequence_number,
                        original_.get_sequence_number());
  }
}

void SnapshotComparison::validate_keys(std::span<const std::string_view> keys) {
  for (const std::string_view key : keys) {
    validate_key(key);
  }
}

// The later snapshot comes first: a scan of the original also steps over the newer rows.
void SnapshotComparison::validate_key_group(std::span<const std::string_view> keys) {
  compared_count_ += keys.size();
  yield_fiber();
  const auto later_versions = scan_versions(later_, keys);
  if (!later_versions || later_versions != scan_versions(original_, keys)) {
    validate_keys(keys);
  }
}

}  // namespace quorate
