#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <stop_token>
#include <thread>

namespace quorate {

// Removes replaced databases and finished checkpoints over up to a minute each. A file system that
// discards freed blocks stalls the log's syncs for about 0.3 s per gigabyte that goes at once.
// The destructor removes the rest at once. Errors are ignored, because the next start removes what
// is left. Thread-safe.
class DirectoryRemover {
 public:
  // A small directory is gone when this returns. Precondition: none of its files is open.
  void remove_directory(std::filesystem::path directory);

 private:
  void run_thread(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::filesystem::path> directories_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_thread(stop_token); }};
};

}  // namespace quorate
