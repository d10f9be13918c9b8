#pragma once

#include "bench/backend.h"

namespace quorate::bench {

// Drops and creates the tables, and loads the parcels and depots in parallel through all nodes.
void load_tables(const Options& options, const Backend& backend);

}  // namespace quorate::bench
