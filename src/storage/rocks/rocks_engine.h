#pragma once

#include <memory>

#include "storage/background_io.h"
#include "storage/database.h"

namespace quorate {

std::shared_ptr<DatabaseEngine> make_rocks_engine(const DiskStorageOptions& options,
                                                  std::shared_ptr<BackgroundIo> io);

}  // namespace quorate
