#pragma once

#include <cstddef>
#include <memory>

#include "sql/context/node_memory.h"
#include "sql/session/settings/settings.h"

namespace quorate::sql {

// Settings of up to this many bytes are neither charged nor refused.
inline constexpr std::size_t uncharged_settings_size = std::size_t{32} << 10U;

// Estimates the bytes that one copy of `settings` allocates.
[[nodiscard]] std::size_t estimate_settings_size(const Settings& settings);

// Returns a pointer to `settings` that keeps them charged to `memory` until its last copy is
// destroyed. It never refuses, because COMMIT AND CHAIN copies settings after the commit.
[[nodiscard]] std::shared_ptr<const Settings> charge_settings(
    NodeMemory& memory, std::shared_ptr<const Settings> settings);

// Throws 53200 if `memory` has no room for `settings` to grow by `byte_count`.
void check_settings_growth(const NodeMemory& memory, const Settings& settings,
                           std::size_t byte_count);

}  // namespace quorate::sql
