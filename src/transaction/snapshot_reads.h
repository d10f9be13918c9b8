#pragma once

// Reads that do not hold up the other fibers of a thread. The fiber is suspended while it waits for
// the disk, or while a thread pool skips a long run of removed rows.

#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "common/executor.h"
#include "storage/snapshot.h"
#include "transaction/transaction_client.h"

namespace quorate {

// All throw StorageReadError, or the interruption of `client` while they wait for other fibers'
// reads of wide rows. `rows` is unusable after either.
RowVersion read_row(const Snapshot& snapshot, std::string_view key, std::string* value,
                    TransactionClient* client = nullptr);
std::span<const StoredRow> read_next_rows(RowIterator& rows, std::size_t max_row_count,
                                          TransactionClient* client = nullptr);
inline const StoredRow* read_next_row(RowIterator& rows) {
  return get_first_row(read_next_rows(rows, 1));
}

// Both bring a row's blocks into the block cache, and ignore errors. The second skips no long run
// of removed rows.
void prefetch_row(const Snapshot& snapshot, std::string_view key);
void prefetch_first_row(RowIterator& rows);

// Runs `work`, which may block, on that pool, or directly outside a fiber. Rethrows its exception.
void run_on_reader_thread(absl::FunctionRef<void()> work);
// Does not wait. `task` must not throw.
void post_to_reader_thread(Task task);

}  // namespace quorate
