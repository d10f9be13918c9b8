#pragma once

// Converts between replays and the forwarded transactions of release 0.1.0, so that hot rows keep
// their rate while a cluster has both releases. Remove it with ClusterVersion::v1. See
// docs/formats/forwarding.md.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "sql/planner/plan.h"
#include "sql/types/session_variables.h"

namespace quorate::sql {

// `commands` are all of a transaction, with one plan each. Nullopt if the old format cannot express
// them.
[[nodiscard]] std::optional<std::string> convert_to_legacy_request(
    std::string_view commands, std::span<const Plan* const> plans);
// Nullopt if a statement failed, and nothing was written.
[[nodiscard]] std::optional<std::string> convert_from_legacy_result(std::string_view bytes,
                                                                    SequenceValues& sequences);

// Called for each statement in turn. False declines the replay.
using PlanCheck = absl::FunctionRef<bool(const Plan& plan, bool has_origins_catalog)>;

// Returns the result in the old format, or nullopt to decline.
[[nodiscard]] std::optional<std::string> execute_legacy_request(
    std::string_view bytes,
    absl::FunctionRef<std::optional<std::string>(std::string_view, PlanCheck)> run_statements);

}  // namespace quorate::sql
