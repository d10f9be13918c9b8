#pragma once

#include <memory>

#include "replication/submission.h"
#include "storage/recent_table.h"
#include "storage/storage.h"

namespace quorate {

// The sequencer's storage with the commits that are ordered but not yet applied. Each commit is
// indexed once, and only while snapshots are being requested. Not thread-safe.
class TailOverlay {
 public:
  explicit TailOverlay(const Storage& storage) : storage_(storage) {}

  // Returns the state after the last ordered entry, which is lost if the epoch ends before it is
  // stable. Null if the service is inactive, and until the storage has applied a staged commit, a
  // change of the expiry history, or a tail that is too large.
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot(const OrderingService& service);

 private:
  void forget_commits();
  [[nodiscard]] bool insert_commits(const OrderedTail& tail);

  const Storage& storage_;
  Epoch epoch_;
  // Holds every commit through last_sequence_number_ that the storage may lack.
  std::shared_ptr<RecentTable> table_;
  std::size_t rebuild_size_ = 0;
  SequenceNumber last_sequence_number_;
  SequenceNumber last_catalog_change_;
  SequenceNumber last_expiry_change_;
};

}  // namespace quorate
