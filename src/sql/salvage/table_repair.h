#pragma once

#include <filesystem>
#include <span>
#include <string>

#include <absl/status/statusor.h>

#include "storage/lost_ranges.h"
#include "storage/storage.h"

namespace quorate::sql {

// Makes a storage that has lost `ranges` consistent. It removes the rows that may be outdated, so
// each remaining row is current; makes the indexes match them; and marks the foreign keys to tables
// that have lost rows as NOT VALID. Writes the removed rows and the known lost keys to
// report_directory, and returns a summary. DataLoss: the catalog is affected. See
// journal/salvage.md.
absl::StatusOr<std::string> repair_tables(Storage& storage, std::span<const LostRange> ranges,
                                          const std::filesystem::path& report_directory);

}  // namespace quorate::sql
