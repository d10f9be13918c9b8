#pragma once

#include <memory>
#include <optional>

#include "storage/snapshot.h"

namespace quorate {

// Merges two iterators of one range and direction. A row of `upper` replaces the row of `lower`
// with the same key. Rows that are not present, or have expired at `timestamp`, are skipped.
// Without a timestamp, none is.
std::unique_ptr<RowIterator> make_overlay_iterator(std::unique_ptr<RowIterator> upper,
                                                   std::unique_ptr<RowIterator> lower,
                                                   ScanDirection direction,
                                                   std::optional<WallTime> timestamp);

}  // namespace quorate
