#pragma once

#include "bench/backend.h"

namespace quorate::bench::tpcc {

// Drops, creates and fills the nine tables, and waits until every node has them.
void load_tables(const Options& options, const Backend& backend);

}  // namespace quorate::bench::tpcc
