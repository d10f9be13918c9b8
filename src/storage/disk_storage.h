#pragma once

#include <memory>

#include "storage/storage.h"
#include "storage/storage_options.h"

namespace quorate {

// Opens the storage at its last flushed state. DataLoss: the files are damaged, and none has been
// changed.
absl::StatusOr<std::unique_ptr<Storage>> open_disk_storage(const DiskStorageOptions& options);

// The state at which it would open. Changes no file, and ignores a record of damaged blocks.
absl::StatusOr<StorageState> read_disk_storage_state(const DiskStorageOptions& options);

}  // namespace quorate
