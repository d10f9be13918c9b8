#pragma once

#include <cstdint>

#include "common/identifiers.h"

namespace quorate::sql {

// What replication slots need to know of a node's log.
struct LogStatus {
  // Changes whenever sequence numbers may be reused.
  std::uint64_t history_id = 0;
  // The log has the entries after this one.
  SequenceNumber base_sequence_number;
  std::uint64_t size = 0;
  // Beyond this size, the oldest entries are evicted.
  std::uint64_t retention_size = 0;
};

}  // namespace quorate::sql
