#pragma once

#include <deque>
#include <memory>

#include "log/file_system.h"

namespace quorate::log_format {

// Keeps removed segment files open and frees their blocks in small steps. A file system that
// discards freed blocks delays every sync on the disk by 10 to 30 ms when a whole segment goes at
// once (journal/evening-peak.md). Not thread-safe.
class EvictedFiles {
 public:
  // Ignores a file that still has a name, such as an operator's hard link. Beyond a small backlog,
  // the oldest file is freed whole.
  void add_file(std::shared_ptr<File> file);
  void shrink_oldest_file();

 private:
  std::deque<std::shared_ptr<File>> files_;
};

}  // namespace quorate::log_format
