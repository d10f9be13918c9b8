#pragma once

// Reads that do not hold up the other fibers of a thread: one that would block is repeated on a
// thread pool while its fiber is suspended. Both functions throw StorageReadError.

#include <string>
#include <string_view>

#include "storage/snapshot.h"

namespace quorate {

RowVersion read_row(const Snapshot& snapshot, std::string_view key, std::string* value);
const StoredRow* read_next_row(RowIterator& rows);

}  // namespace quorate
