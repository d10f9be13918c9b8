#pragma once

#include <string>

#include "log/log.h"

namespace quorate::log_format {

// Implements Log::save_entries_after().
absl::StatusOr<std::string> save_truncated_entries(const Log& log, FileSystem& file_system,
                                                   SequenceNumber last_kept_sequence_number);
// Implements Log::evict_saved_entries().
absl::Status evict_truncated_entries(FileSystem& file_system);

}  // namespace quorate::log_format
