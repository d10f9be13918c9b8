#include "transaction/earlier_reads.h"

#include <algorithm>
#include <string>

#include "certification/key_interval_set.h"
#include "transaction/commit/snapshot_comparison.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

constexpr std::size_t max_snapshot_count = 4;

}  // namespace

ReadSet& EarlierReads::select_read_set(const std::shared_ptr<const Snapshot>& snapshot) {
  if (snapshots_.size() < max_snapshot_count) {
    snapshots_.push_back({snapshot, ReadSet(no_writes_)});
  }
  return snapshots_.back().reads;
}

void EarlierReads::validate_reads(const Snapshot& later) const {
  for (const auto& [snapshot, reads] : snapshots_) {
    if (snapshot->get_sequence_number() >= later.get_sequence_number()) {
      return;
    }
    std::string encoded;
    reads.append_recorded_reads(encoded);
    SnapshotComparison(*snapshot, later).validate_reads(encoded);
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
  for (auto& [snapshot, reads] : snapshots_) {
    if (reads.intersects(keys)) {
      SnapshotComparison(*snapshot, later).validate_reads(encoded);
      reads.remove_key(key);
    }
  }
}

void EarlierReads::copy_reads(ReadSet& target) const {
  for (const auto& [snapshot, reads] : snapshots_) {
    target.add_all(reads);
  }
}

}  // namespace quorate
