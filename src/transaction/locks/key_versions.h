#pragma once

#include <algorithm>
#include <cstddef>

#include "storage/snapshot.h"

namespace quorate {

// Summarizes the versions of a set of keys in one snapshot, which then need not be kept. In a later
// snapshot, the summary is equal exactly if every key has the same version: a put raises the
// latest commit, and without one, a removal lowers the count.
struct KeyVersions {
  std::size_t present_count = 0;
  SequenceNumber latest_commit;

  void add_version(RowVersion version) {
    present_count += version.is_present() ? 1 : 0;
    latest_commit = std::max(latest_commit, version.sequence_number);
  }
  friend bool operator==(const KeyVersions&, const KeyVersions&) = default;
};

}  // namespace quorate
