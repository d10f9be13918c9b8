#pragma once

#include <string_view>

namespace quorate {

// Starts the keys that record the outcomes of transactions with an identifier. Only one transaction
// writes each, so they need no lock. See docs/formats/transaction-outcomes.md.
inline constexpr std::string_view outcome_key_prefix = "\001o";

}  // namespace quorate
