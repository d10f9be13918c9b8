#pragma once

#include <atomic>

#include "storage/file_remover.h"
#include "storage/storage_options.h"
#include "storage/write_pacer.h"

namespace quorate {

// How background work uses the disk. Thread-safe.
struct BackgroundIo {
  // The remover's backlog must not cost a donor the pinned log, which yields at 1 GiB of free
  // space.
  explicit BackgroundIo(const DiskStorageOptions& options)
      : remover(options.directory, 4 * options.reserved_disk_size) {}

  // See Storage::set_background_rate_factor().
  std::atomic<double> rate_factor = 1;
  WritePacer flush_pacer{rate_factor};
  // The database uses direct I/O, where the file system supports it, and its checkpoints drop each
  // file from the page cache once it is sent.
  std::atomic<bool> bypasses_page_cache = false;
  FileRemover remover;
};

}  // namespace quorate
