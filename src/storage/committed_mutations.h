#pragma once

#include <string_view>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// One committed transaction. `mutations` has the encoding of common/mutation.h.
struct CommittedMutations {
  SequenceNumber sequence_number;
  std::string_view mutations;
  // At this commit. Only the expiry history depends on it.
  WallTime expiry_clock;
};

}  // namespace quorate
