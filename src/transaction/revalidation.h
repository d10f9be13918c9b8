#pragma once

#include "storage/snapshot.h"
#include "transaction/read_set.h"
#include "transaction/write_buffer.h"

namespace quorate {

// Throws ConflictError unless every certified read and written key has the same row versions in
// both snapshots. If so, the transaction might as well have run on `later`. Yields to other fibers.
// Ignores expiry, and single keys that `ignored_entry` has put. Returns the number of keys and rows
// compared.
std::uint64_t revalidate(const ReadSet& reads, const WriteBuffer& writes, const Snapshot& original,
                         const Snapshot& later, SequenceNumber ignored_entry = {});
// The same for encoded reads.
void revalidate_reads(std::string_view reads, const Snapshot& original, const Snapshot& later);

}  // namespace quorate
