#include "transaction/earlier_reads.h"

#include <algorithm>
#include <string>

#include "certification/key_interval_set.h"
#include "transaction/commit/snapshot_comparison.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

constexpr std::size_t max_snapshot_count = 4;

void validate_unlocked_keys(SnapshotComparison& comparison, CertifiedRead read,
                            absl::FunctionRef<bool(std::string_view key)> is_locked) {
  std::string next_key;
  while (const std::optional<Verdict> verdict = comparison.find_conflict(read)) {
    if (!is_locked(verdict->conflicting_key)) {
      comparison.throw_if_conflict(verdict);
    }
    next_key = verdict->conflicting_key + '\0';
    if (read.kind != ReadKind::range || next_key == read.range_end) {
      return;
    }
    read.key = next_key;
  }
}

}  // namespace

ReadSet& EarlierReads::select_read_set(const std::shared_ptr<const Snapshot>& snapshot,
                                       bool is_before_recheck) {
  SnapshotReads* last = nullptr;
  std::size_t snapshot_count = 0;
  for (SnapshotReads& earlier : snapshots_) {
    if (earlier.is_before_recheck == is_before_recheck) {
      last = &earlier;
      ++snapshot_count;
    }
  }
  if (last == nullptr || (snapshot_count < max_snapshot_count && last->snapshot != snapshot)) {
    last = &snapshots_.emplace_back(snapshot, ReadSet(no_writes_), is_before_recheck);
  }
  return last->reads;
}

void EarlierReads::validate_reads(const Snapshot& later,
                                  absl::FunctionRef<bool(std::string_view key)> is_locked) const {
  for (const auto& [snapshot, reads, is_before_recheck] : snapshots_) {
    if (snapshot->get_sequence_number() >= later.get_sequence_number()) {
      return;
    }
    SnapshotComparison comparison(*snapshot, later);
    reads.visit_recorded_reads([&](const CertifiedRead& read) {
      validate_unlocked_keys(comparison, read, [&](std::string_view key) {
        return is_before_recheck && is_locked(key);
      });
    });
    // A row that has been inserted, read and deleted is absent from both snapshots.
    if (reads.get_latest_version() > snapshot->get_sequence_number()) {
      throw ConflictError({}, reads.get_latest_version(), snapshot->get_sequence_number());
    }
  }
}

bool EarlierReads::intersects(const KeyIntervalSet& keys) const {
  return std::ranges::any_of(
      snapshots_, [&](const SnapshotReads& earlier) { return earlier.reads.intersects(keys); });
}

void EarlierReads::validate_and_remove_key(std::string_view key, const Snapshot& later) {
  const KeyIntervalSet keys({KeyInterval::from_keys(key, key)});
  std::string encoded;
  append_read(encoded, {.key = key});
  for (auto& [snapshot, reads, is_before_recheck] : snapshots_) {
    if (reads.intersects(keys)) {
      SnapshotComparison(*snapshot, later).validate_reads(encoded);
      reads.remove_key(key);
    }
  }
}

void EarlierReads::copy_reads(ReadSet& target) const {
  for (const SnapshotReads& earlier : snapshots_) {
    target.add_all(earlier.reads);
  }
}

}  // namespace quorate
