#pragma once

#include "common/file_system.h"
#include "log/extent_list.h"

namespace quorate::log_format {

// Finds the entries that continue the stable entry `position`, which is their base, without the
// manifest. Damage to earlier entries and to segment headers does not hide them. Changes nothing.
absl::StatusOr<ExtentList> find_continuation(FileSystem& file_system, LogPosition position);

}  // namespace quorate::log_format
