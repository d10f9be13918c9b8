#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "certification/write_set.h"
#include "transaction/transaction_manager.h"
#include "transaction/write_buffer.h"

namespace quorate {

// A write-set in which the sequencer recomputes the incremented rows.
struct MergeRequest {
  WriteSet write_set;
  // In the order in which they were made.
  std::map<std::string, std::vector<std::string>, std::less<>> increments_by_key;

  void serialize(auto& archive) { archive(write_set, increments_by_key); }
};

[[nodiscard]] MergeRequest make_merge_request(WriteSet write_set, const WriteBuffer& writes);

// Returns the write-set with its increments applied to the rows of `snapshot`, or nullopt if a row
// is gone or an increment does not apply.
[[nodiscard]] std::optional<WriteSet> merge_increments(const MergeRequest& request,
                                                       const Snapshot& snapshot,
                                                       ForwardedRequestExecutor& executor);

}  // namespace quorate
