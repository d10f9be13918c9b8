#pragma once

#include <span>

namespace quorate {

// Faults in the writable pages of `bytes` and changes no byte, so other threads may be using them.
void populate_pages(std::span<char> bytes);

}  // namespace quorate
