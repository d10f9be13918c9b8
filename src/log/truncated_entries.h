#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "log/log.h"

namespace quorate::log_format {

// The files with copies of entries that were removed from the log. Thread-safe.
class TruncatedEntries {
 public:
  explicit TruncatedEntries(FileSystem& file_system) : file_system_(file_system) {}

  // Implements Log::save_entries_after().
  absl::StatusOr<std::string> save_copy(const Log& log, SequenceNumber last_kept_sequence_number);
  // Makes the saved copies durable. A failure is logged.
  void sync_copies();
  // Implements Log::evict_saved_entries().
  absl::Status evict_copy();

 private:
  FileSystem& file_system_;
  // Held while a copy is written or deleted.
  std::mutex files_mutex_;
  // Held by sync_copies(), which save_copy() does not wait for.
  std::mutex sync_mutex_;
  std::mutex unsynced_files_mutex_;
  std::vector<std::shared_ptr<File>> unsynced_files_;
};

}  // namespace quorate::log_format
