#pragma once

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <utility>
#include <vector>

namespace quorate {

// Removes the files of replaced databases and of checkpoints. Their names are gone when a method
// returns; a thread, started on demand, frees their blocks gradually. Errors are ignored,
// because the next start removes what is left. The destructor frees the rest at once. Thread-safe.
class FileRemover {
 public:
  // Blocks are freed without pacing while the disk of `directory` has less than min_free_size.
  FileRemover(std::filesystem::path directory, std::uint64_t min_free_size)
      : directory_(std::move(directory)), min_free_size_(min_free_size) {}

  // Precondition for both: no reader has opened a file under its last name.
  void remove_file(const std::filesystem::path& path);
  void remove_directory(const std::filesystem::path& directory);

 private:
  class OpenFile;

  void run_thread(const std::stop_token& stop_token);

  const std::filesystem::path directory_;
  const std::uint64_t min_free_size_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<std::shared_ptr<OpenFile>> new_files_;
  std::jthread thread_;
};

// In bytes per second.
[[nodiscard]] double choose_removal_rate(std::uint64_t backlog_size, std::uint64_t free_size);

// The greatest integer if the file system does not report it.
[[nodiscard]] std::uint64_t get_free_disk_size(const std::filesystem::path& directory);

}  // namespace quorate
