#pragma once

// Lets READ COMMITTED blocks stay open across the commits of an online change. See
// journal/bugs/online-changes-beside-long-blocks.md.

#include <optional>
#include <string_view>

#include "transaction/workspace/compatible_change.h"

namespace quorate::sql {

// A ChangeClassifier for descriptors.
[[nodiscard]] std::optional<CompatibleChange> classify_catalog_change(std::string_view key,
                                                                      const Snapshot& original,
                                                                      const Snapshot& later);

}  // namespace quorate::sql
