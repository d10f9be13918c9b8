#pragma once

#include <cstdlib>
#include <string_view>

namespace quorate::simulation {

// False if QUORATE_PLANTED_BUG names a bug that this program does not contain.
inline bool is_selected_bug_registered = std::getenv("QUORATE_PLANTED_BUG") == nullptr;

// Returns true if QUORATE_PLANTED_BUG selects this bug. Only mutated sources call it.
inline bool register_bug(std::string_view name) {
  const char* selected_name = std::getenv("QUORATE_PLANTED_BUG");
  const bool is_selected = selected_name != nullptr && name == selected_name;
  is_selected_bug_registered |= is_selected;
  return is_selected;
}

}  // namespace quorate::simulation
