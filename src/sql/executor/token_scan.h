#pragma once

// Finds the candidate rows of a GIN index.

#include <memory>

#include "sql/executor/plan_instance.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// Clustered keys, without their storage prefix, in ascending order.
class RowKeyStream {
 public:
  virtual ~RowKeyStream() = default;
  // The first key that is not below `target`, which never decreases. Empty at the end. It is valid
  // until the next call.
  virtual std::string_view seek_key(std::string_view target) = 0;
};

// Evaluates the operands of the scan's token_conditions. Returns null if every row is a candidate.
[[nodiscard]] std::unique_ptr<RowKeyStream> open_token_stream(const ScanNode& scan,
                                                              PlanInstance& instance,
                                                              ReadMode mode);

}  // namespace quorate::sql
