#pragma once

#include <cstdint>
#include <functional>

#include "common/identifiers.h"

namespace quorate::sql {

// What replication slots need to know of a node's log.
struct LogStatus {
  // Changes whenever sequence numbers may be reused.
  std::uint64_t history_id = 0;
  // The log has the entries after this one.
  SequenceNumber base_sequence_number;
  // Beyond this size, the oldest entries are evicted.
  std::uint64_t retention_size = 0;
  // The bytes that keeping the entries after that one takes. Empty in a status from a peer.
  std::function<std::uint64_t(SequenceNumber)> get_required_size;
};

}  // namespace quorate::sql
