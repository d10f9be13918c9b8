#pragma once

#include <span>
#include <string>

#include <absl/functional/function_ref.h>

#include "storage/snapshot.h"
#include "transaction/transaction_client.h"

namespace quorate {

// One key, or the first row of a range.
struct PredictedRead {
  std::string key;
  // Empty for one key.
  std::string range_end;
  ScanDirection direction = ScanDirection::forward;
};

// Calls `wait` while other fibers bring the blocks of `reads` into the block cache, and returns
// when those have ended too. It ignores their errors, and omits reads if the thread has too many in
// progress or `client` is interrupted. Precondition: called in a fiber.
void prefetch_reads(const Snapshot& snapshot, std::span<const PredictedRead> reads,
                    const TransactionClient& client, absl::FunctionRef<void()> wait);

}  // namespace quorate
