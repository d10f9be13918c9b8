#pragma once

#include "bench/tpcc/transactions.h"

namespace quorate::bench::tpcc {

Totals read_totals(BlockingConnection& connection);

// Describes each of the specification's twelve consistency conditions that the tables violate, and
// each total outside its inclusive bounds. Precondition: no transaction is running.
std::vector<std::string> find_violations(BlockingConnection& connection, const Totals& min_totals,
                                         const Totals& max_totals);

}  // namespace quorate::bench::tpcc
