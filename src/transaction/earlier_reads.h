#pragma once

#include <list>
#include <memory>

#include "absl/functional/function_ref.h"
#include "storage/snapshot.h"
#include "transaction/workspace/read_set.h"

namespace quorate {

// The rows that a READ COMMITTED transaction has read in snapshots that it has since left. They are
// validated only if it changes the schema. Not thread-safe.
class EarlierReads {
 public:
  // Returns the set for the reads of `snapshot`, which does not precede that of an earlier call. To
  // bound the memory, it may be an earlier snapshot's. A row that this one lacks is then a
  // conflict. `is_before_recheck`: a final run goes on, and reads each row that it locks again.
  [[nodiscard]] ReadSet& select_read_set(const std::shared_ptr<const Snapshot>& snapshot,
                                         bool is_before_recheck);
  // Throws ConflictError if a row differs in `later`. Ignores snapshots that do not precede it.
  void validate_reads(const Snapshot& later,
                      absl::FunctionRef<bool(std::string_view key)> is_locked) const;
  void copy_reads(ReadSet& target) const;
  [[nodiscard]] bool intersects(const KeyIntervalSet& keys) const;
  // Forgets the reads of `key`. Throws ConflictError instead if it differs in `later`.
  void validate_and_remove_key(std::string_view key, const Snapshot& later);

 private:
  struct SnapshotReads {
    std::shared_ptr<const Snapshot> snapshot;
    ReadSet reads;
    bool is_before_recheck = false;
  };

  // A later write of a key is validated from a later snapshot, so it covers no read here.
  WriteBuffer no_writes_;
  std::list<SnapshotReads> snapshots_;
};

}  // namespace quorate
