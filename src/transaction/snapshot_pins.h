#pragma once

#include <memory>
#include <vector>

#include "transaction/workspace/workspace.h"

namespace quorate {

// The snapshot of the read-only queries that started between two advances.
struct SnapshotPin {
  // Null once the transaction is destroyed.
  std::shared_ptr<const Snapshot> snapshot;
  // What they have read since the transaction left `snapshot`. Null before the first such read.
  std::unique_ptr<DetachedReadSet> reads;
  // The isolation level, or a function that writes, requires the certification of `reads`.
  bool is_certified = false;
  // One of `reads` is known to differ in a later snapshot.
  bool is_stale = false;
};

// Keeps a suspended query on its snapshot while its transaction advances. The transaction commits
// only if one snapshot agrees with all of its reads. Not thread-safe.
class SnapshotPins {
 public:
  SnapshotPins() = default;
  SnapshotPins(const SnapshotPins&) = delete;
  SnapshotPins& operator=(const SnapshotPins&) = delete;
  ~SnapshotPins();

  // `snapshot` is the transaction's.
  [[nodiscard]] const std::shared_ptr<SnapshotPin>& get_current_pin(
      const std::shared_ptr<const Snapshot>& snapshot);
  // These enclose a step of the query that owns `pin`.
  void resume_query(const std::shared_ptr<SnapshotPin>& pin) {
    running_pin_ = pin.get();
    if (pin != current_pin_) [[unlikely]] {
      resumed_pin_ = pin;
    }
  }
  void suspend_query() {
    running_pin_ = nullptr;
    resumed_pin_.reset();
  }
  // Null unless the running query was resumed on an earlier snapshot.
  [[nodiscard]] const std::shared_ptr<SnapshotPin>& get_resumed_pin() const { return resumed_pin_; }
  void begin_command() { has_earlier_query_ = current_pin_.use_count() > 1; }
  // Whether an advance at this point leaves every suspended query on its snapshot, and, unless
  // `may_abort`, cannot make the transaction read two snapshots.
  [[nodiscard]] bool allows_advance(bool may_abort) const {
    const bool is_running = running_pin_ != nullptr;
    const bool has_suspended_query =
        has_earlier_query_ || current_pin_.use_count() > (is_running ? 2 : 1);
    return !has_suspended_query || (may_abort && !is_running);
  }
  // Call when the transaction leaves its snapshot.
  void retire_current_pin();

  // The following need the passed ranges of open cursors to be recorded.

  // Drops the pins of finished queries, and moves their reads to `workspace`, unless they are
  // stale.
  void merge_released_pins(Workspace& workspace);
  // Throws ConflictError unless all reads and written keys agree with one snapshot. That must be
  // the workspace's if `certifies_all`, or if `certifies_reads` and a pin's reads are certified.
  void validate_pins(Workspace& workspace, bool certifies_reads, bool certifies_all);
  [[nodiscard]] bool has_retired_pins() const { return !retired_pins_.empty(); }

 private:
  std::shared_ptr<SnapshotPin> current_pin_;
  std::shared_ptr<SnapshotPin> resumed_pin_;
  const SnapshotPin* running_pin_ = nullptr;
  // A query of an earlier command uses the transaction's snapshot.
  bool has_earlier_query_ = false;
  std::vector<std::shared_ptr<SnapshotPin>> retired_pins_;
};

}  // namespace quorate
