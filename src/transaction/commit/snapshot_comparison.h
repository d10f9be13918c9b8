#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "certification/commit_history.h"
#include "storage/snapshot.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// The commits between two snapshots, as their row versions show them. Ignores expiry. Yields to
// other fibers.
class SnapshotComparison final : public CommitHistory {
 public:
  SnapshotComparison(const Snapshot& original, const Snapshot& later)
      : original_(original), later_(later) {}
  // Both ignore the separate commits of `workspace`, which must not change meanwhile, and the
  // schema changes that it can merge.
  SnapshotComparison(const Workspace& workspace, const Snapshot& later)
      : SnapshotComparison(workspace, *workspace.snapshot, later) {}
  SnapshotComparison(const Workspace& workspace, const Snapshot& original, const Snapshot& later)
      : original_(original),
        later_(later),
        merging_workspace_(workspace.catalog_merger != nullptr ? &workspace : nullptr),
        ignored_entries_(workspace.own_entries),
        ignored_removals_(workspace.own_removed_keys) {}

  std::optional<Verdict> find_conflict(const CertifiedRead& read) override;

  // Throws ConflictError unless the transaction might as well have run on `later`.
  void validate_transaction(const ReadSet& reads, const WriteBuffer& writes);
  // The same for encoded reads.
  void validate_reads(std::string_view reads) { throw_if_conflict(find_first_conflict(reads)); }
  void validate_key(std::string_view key) { throw_if_conflict(find_conflict({.key = key})); }
  void throw_if_conflict(const std::optional<Verdict>& verdict) const;
  // The keys and rows compared so far.
  [[nodiscard]] std::uint64_t get_compared_count() const { return compared_count_; }

 private:
  [[nodiscard]] std::optional<Verdict> find_range_conflict(KeyRange range);
  void validate_keys(std::span<const std::string_view> keys);
  void validate_key_group(std::span<const std::string_view> keys);

  const Snapshot& original_;
  const Snapshot& later_;
  const Workspace* merging_workspace_ = nullptr;
  std::span<const SequenceNumber> ignored_entries_;
  std::span<const std::string> ignored_removals_;
  std::uint64_t compared_count_ = 0;
};

}  // namespace quorate
