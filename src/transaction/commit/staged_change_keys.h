#pragma once

// The change records of a staged commit precede its entry in the log. So it leaves a row whose key
// has the first of their entries, and whose version is the commit's. A replication slot thus knows
// which of the log before its confirmed position it still needs.

#include <chrono>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "common/identifiers.h"

namespace quorate {

inline constexpr std::string_view staged_change_key_prefix = "\001ft";
// A slot that lags by more keeps only the log after its confirmed position.
inline constexpr std::chrono::years staged_change_row_lifetime{1};

[[nodiscard]] inline std::string make_staged_change_key(SequenceNumber first_entry) {
  return fmt::format("{}{:016x}", staged_change_key_prefix, first_entry - SequenceNumber());
}

[[nodiscard]] inline SequenceNumber read_staged_change_entry(std::string_view key) {
  return SequenceNumber(
      std::stoull(std::string(key.substr(staged_change_key_prefix.size())), nullptr, 16));
}

}  // namespace quorate
