#pragma once

// The workload trailer-sort: scans as an ordinary application writes them, in blocks that also
// update the totals of a trailer and of a depot, with one round trip per statement.

#include <string>
#include <vector>

#include "bench/backend.h"
#include "bench/ledger.h"
#include "bench/transaction.h"

namespace quorate::bench {

// The statement that adds a parcel to `trailer`, which is a number or a parameter.
[[nodiscard]] std::string format_trailer_update(std::string_view trailer);

// Drops, creates and fills the table trailers.
void load_trailers(const Options& options, BlockingConnection& connection);

// Returns a description of each total that disagrees with the acknowledged scans.
[[nodiscard]] std::vector<std::string> check_trailers(const Options& options,
                                                      const CounterBounds& parcel_counts,
                                                      BlockingConnection& connection);

}  // namespace quorate::bench
