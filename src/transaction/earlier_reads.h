#pragma once

#include <list>
#include <memory>

#include "storage/snapshot.h"
#include "transaction/workspace/read_set.h"

namespace quorate {

// The rows that a READ COMMITTED transaction has read in snapshots that it has since left. They are
// validated only if it changes the schema or loses a row lock. Not thread-safe.
class EarlierReads {
 public:
  explicit EarlierReads(const WriteBuffer& writes) : writes_(writes) {}

  // Returns the set for the reads of `snapshot`, which is later than that of every earlier call. To
  // bound the memory, it may be an earlier snapshot's, which can add conflicts but never hides one.
  [[nodiscard]] ReadSet& select_read_set(const std::shared_ptr<const Snapshot>& snapshot);
  // Throws ConflictError if a row differs in `later`.
  void validate_reads(const Snapshot& later) const;
  void copy_reads(ReadSet& target) const;

 private:
  struct SnapshotReads {
    std::shared_ptr<const Snapshot> snapshot;
    ReadSet reads;
  };

  const WriteBuffer& writes_;
  std::list<SnapshotReads> snapshots_;
};

}  // namespace quorate
