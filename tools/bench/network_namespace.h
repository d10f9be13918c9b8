#pragma once

#include <string>

namespace quorate::bench {

// Moves the calling thread into a network namespace, in which its new sockets then stay.
// Does nothing if `path` is empty. Throws std::system_error.
void enter_network_namespace(const std::string& path);

}  // namespace quorate::bench
