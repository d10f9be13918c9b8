#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "certification/key_interval_set.h"
#include "storage/snapshot.h"

namespace quorate {

// A change of a table's definition that leaves the earlier writes of an open transaction valid.
struct CompatibleChange {
  // Nonempty if later writes must maintain a new index or obey a new constraint. The earlier writes
  // may commit only while these keys are unchanged, so the transaction must certify them.
  std::vector<std::string> admission_keys;
  // The storage that the change has discarded. The commit omits its writes there.
  std::vector<KeyInterval> discarded_ranges;
};

// `key` is a certified key whose version differs between the snapshots. Returns nullopt if that is
// a conflict.
using ChangeClassifier = std::optional<CompatibleChange> (*)(std::string_view key,
                                                             const Snapshot& original,
                                                             const Snapshot& later);

// The certified reads of a READ COMMITTED transaction that a CompatibleChange does not invalidate.
struct RenewableReads {
  ChangeClassifier classify_change = nullptr;
  std::vector<std::string> keys;
};

}  // namespace quorate
