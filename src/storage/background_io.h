#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>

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

  WritePacer flush_pacer;
  // The database and its checkpoints use direct I/O, where the file system supports it.
  std::atomic<bool> bypasses_page_cache = false;
  FileRemover remover;
};

// Reads past the page cache, and returns the byte count. That is zero after any error, such as a
// range that is not aligned to pages, and the caller reads the rest in the usual way.
std::size_t read_direct(const std::string& path, std::uint64_t offset, std::span<char> buffer);

}  // namespace quorate
