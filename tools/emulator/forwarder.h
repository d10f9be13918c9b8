#pragma once

#include <absl/functional/function_ref.h>

#include "emulator/link_table.h"
#include "emulator/site_network.h"

namespace quorate::emulator {

// Moves packets between the sites under the conditions in `links`, on thread_count threads, until
// `should_stop` returns true. It is asked about ten times per second.
void forward_packets(const SiteNetwork& network, Links& links, std::size_t thread_count,
                     absl::FunctionRef<bool()> should_stop);

}  // namespace quorate::emulator
