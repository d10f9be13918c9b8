#pragma once

#include <memory>

#include "storage/snapshot.h"

namespace quorate {

// Merges two iterators of one range and direction. A row of `upper` replaces the row of `lower`
// with the same key. Rows that are not present, or have expired at `timestamp`, are skipped.
std::unique_ptr<RowIterator> make_overlay_iterator(std::unique_ptr<RowIterator> upper,
                                                   std::unique_ptr<RowIterator> lower,
                                                   ScanDirection direction, WallTime timestamp);

}  // namespace quorate
