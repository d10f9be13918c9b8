#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "storage/expiry_history.h"
#include "storage/storage.h"
#include "storage/tables/layout.h"

namespace quorate::tables {

// The latest layout of one flushed state. Merges replace it, so that a snapshot of an idle database
// does not retain their input files. Thread-safe.
class FlushedState {
 public:
  FlushedState(StorageState state, std::shared_ptr<const Layout> layout)
      : state_(std::move(state)), layout_(std::move(layout)) {}

  [[nodiscard]] const StorageState& get_state() const { return state_; }
  [[nodiscard]] std::shared_ptr<const Layout> get_layout() const {
    const std::scoped_lock lock(mutex_);
    return layout_;
  }
  void replace_layout(std::shared_ptr<const Layout> layout) {
    const std::scoped_lock lock(mutex_);
    layout_.swap(layout);
  }

 private:
  const StorageState state_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Layout> layout_;
};

// What snapshots need from their store. Thread-safe.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;
  [[nodiscard]] virtual TableContext& get_context() = 0;
  [[nodiscard]] virtual const KeyPrefixRule& get_prefix_rule() const = 0;
  // Returns `status`.
  virtual absl::Status report_error(absl::Status status) = 0;
  // A scan of `layout` has found many removed or expired rows in `region`, and nothing else.
  virtual void report_garbage(const Layout& layout, Region region) = 0;
};

// Its scans return removals and expired rows too, and use `expiry` only to report garbage.
[[nodiscard]] std::shared_ptr<const Snapshot> make_table_snapshot(
    std::shared_ptr<SnapshotSource> source, std::shared_ptr<const FlushedState> flushed,
    ExpiryState expiry);

}  // namespace quorate::tables
