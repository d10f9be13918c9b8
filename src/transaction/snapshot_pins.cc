#include "transaction/snapshot_pins.h"

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

// Throws ConflictError if a read of `pin` differs in the workspace's snapshot.
void merge_reads(const SnapshotPin& pin, Workspace& workspace) {
  if (pin.reads) {
    SnapshotComparison(*pin.snapshot, *workspace.snapshot)
        .validate_transaction(pin.reads->reads, pin.reads->no_writes);
    (pin.is_certified ? workspace.reads : workspace.query_reads).add_all(pin.reads->reads);
  }
}

}  // namespace

SnapshotPins::~SnapshotPins() {
  if (current_pin_) {
    current_pin_->snapshot.reset();
  }
  for (const auto& pin : retired_pins_) {
    pin->snapshot.reset();
  }
}

const std::shared_ptr<SnapshotPin>& SnapshotPins::get_current_pin(
    const std::shared_ptr<const Snapshot>& snapshot) {
  if (!current_pin_) {
    current_pin_ = std::make_shared<SnapshotPin>(snapshot);
  }
  return current_pin_;
}

void SnapshotPins::retire_current_pin() {
  if (current_pin_.use_count() > 1) {
    retired_pins_.push_back(current_pin_);
  }
  current_pin_.reset();
  has_earlier_query_ = false;
}

void SnapshotPins::merge_released_pins(Workspace& workspace) {
  for (auto position = retired_pins_.begin(); position != retired_pins_.end();) {
    SnapshotPin& pin = **position;
    if (position->use_count() > 1 || pin.is_stale) {
      ++position;
      continue;
    }
    try {
      merge_reads(pin, workspace);
      position = retired_pins_.erase(position);
    } catch (const ConflictError&) {
      pin.is_stale = true;
    }
  }
}

void SnapshotPins::validate_pins(Workspace& workspace, bool certifies_reads, bool certifies_all) {
  const SnapshotPin* stale_pin = nullptr;
  for (const auto& pin : retired_pins_) {
    try {
      merge_reads(*pin, workspace);
    } catch (const ConflictError&) {
      if (stale_pin != nullptr || certifies_all || (certifies_reads && pin->is_certified)) {
        throw;
      }
      stale_pin = pin.get();
    }
  }
  // The transaction might as well have stayed on that snapshot.
  if (stale_pin != nullptr) {
    SnapshotComparison(*stale_pin->snapshot, *workspace.snapshot)
        .validate_transaction(workspace.collect_reads(), workspace.writes);
  }
}

}  // namespace quorate
