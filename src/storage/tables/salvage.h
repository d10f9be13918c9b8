#pragma once

#include <filesystem>
#include <vector>

#include <absl/status/statusor.h>

#include "storage/lost_ranges.h"
#include "storage/storage_options.h"

namespace quorate::tables {

// Creates a database in `destination` with every readable block of the one in `source`, which stays
// unchanged. Intact files are hard links. The result may overlap, and is in no order.
absl::StatusOr<std::vector<LostRange>> copy_readable_rows(const std::filesystem::path& source,
                                                          const std::filesystem::path& destination,
                                                          const KeyPrefixRule& prefix_rule);

}  // namespace quorate::tables
