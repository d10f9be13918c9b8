#pragma once

#include <vector>

#include "bench/backend.h"
#include "bench/generator.h"
#include "bench/ledger.h"

namespace quorate::bench {

struct NodeCheck {
  std::uint64_t row_count = 0;
  // Of every column of every row, in any order. Rows that expire by themselves are left out.
  std::uint64_t checksum = 0;
  // Events of this run that retention should have removed.
  std::uint64_t overdue_event_count = 0;
};

// Initializes the ledger from tables that an earlier run left.
void read_initial_counters(const Options& options, const Backend& backend, Ledger& ledger);

// Reads every table on every node, and records in the ledger each disagreement with it or between
// nodes. Returns one element per endpoint.
std::vector<NodeCheck> check_nodes(const Options& options, const Backend& backend,
                                   const Schedule& schedule, Ledger& ledger);

}  // namespace quorate::bench
