#pragma once

#include <string_view>

#include "server/configuration.h"

namespace quorate {

// Runs a node until SIGTERM or SIGINT, logging to standard error. SIGHUP reloads the configuration.
// Call it before the process has other threads. Throws OperationError.
void run_node_process(const Configuration& configuration, std::string_view node_name);

// Sends log lines of at least `level` to standard error.
void configure_logging(const std::string& level);

}  // namespace quorate
