#pragma once

#include <memory>

#include "storage/background_io.h"
#include "storage/database.h"

namespace quorate {

// Its databases are TableStores on the local file system. Opening a RocksDB directory for writing
// converts it.
std::shared_ptr<DatabaseEngine> make_table_engine(const DiskStorageOptions& options,
                                                  std::shared_ptr<BackgroundIo> io);

// See DatabaseEngine::verify_file().
absl::Status verify_checkpoint_file(const std::filesystem::path& path);

}  // namespace quorate
