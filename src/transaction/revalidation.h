#pragma once

#include "storage/snapshot.h"
#include "transaction/read_set.h"
#include "transaction/write_buffer.h"

namespace quorate {

// Throws ConflictError unless every certified read and written key has the same row versions in
// both snapshots. If so, the transaction might as well have run on `later`. Yields to other fibers.
void revalidate(const ReadSet& reads, const WriteBuffer& writes, const Snapshot& original,
                const Snapshot& later);

// Both throw StorageReadError.
RowVersion read_row(const Snapshot& snapshot, std::string_view key, std::string* value);
const StoredRow* read_next_row(RowIterator& rows);

}  // namespace quorate
