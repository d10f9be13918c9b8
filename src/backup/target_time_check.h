#pragma once

#include <string_view>

#include "backup/restorable_backup.h"

namespace quorate {

// Throws OperationError, which names sequence numbers, if the archive shows that the log's
// timestamps may have been wrong at `target_time`. Reads the archive through `last_entry`.
// Precondition: the archive reaches `target_time`.
void require_unambiguous_time(const RestorableBackup& backup, SequenceNumber last_entry,
                              WallTime target_time, std::string_view target_text);

}  // namespace quorate
