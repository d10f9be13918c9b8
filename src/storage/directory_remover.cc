#include "storage/directory_remover.h"

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include <pthread.h>

#include "storage/checkpoint_files.h"
#include "storage/write_pacer.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t step_size = std::uint64_t{2} << 20U;
constexpr std::uint64_t max_immediate_size = 8 * step_size;
constexpr double min_bytes_per_second = 64 << 20U;
constexpr double max_seconds = 60;

struct FileList {
  std::vector<std::pair<fs::path, std::uint64_t>> paths_and_sizes;
  std::uint64_t total_size = 0;
};

// A file with another link belongs to a live database or checkpoint too, and must not shrink.
FileList list_unshared_files(const fs::path& directory) {
  FileList files;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    if (fs::is_regular_file(entry->symlink_status(error)) && entry->hard_link_count(error) == 1) {
      if (const std::uint64_t size = entry->file_size(error); !error) {
        files.paths_and_sizes.emplace_back(entry->path(), size);
        files.total_size += size;
      }
    }
  }
  return files;
}

void shrink_files(const FileList& files, const std::stop_token& stop_token) {
  WritePacer pacer;
  pacer.set_rate(
      std::max(min_bytes_per_second, static_cast<double>(files.total_size) / max_seconds));
  for (auto [path, size] : files.paths_and_sizes) {
    for (std::error_code error; size > 0 && !error && !stop_token.stop_requested();) {
      const std::uint64_t freed_size = std::min(size, step_size);
      pacer.wait_before_write(freed_size);
      size -= freed_size;
      fs::resize_file(path, size, error);
    }
  }
}

}  // namespace

void DirectoryRemover::remove_directory(fs::path directory) {
  if (list_unshared_files(directory).total_size <= max_immediate_size) {
    remove_tree(directory).IgnoreError();
    return;
  }
  const std::scoped_lock lock(mutex_);
  directories_.push_back(std::move(directory));
  changed_.notify_one();
}

void DirectoryRemover::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "storage-remove");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop_token, [this] { return !directories_.empty(); })) {
    const fs::path directory = std::move(directories_.front());
    directories_.pop_front();
    lock.unlock();
    shrink_files(list_unshared_files(directory), stop_token);
    remove_tree(directory).IgnoreError();
    lock.lock();
  }
}

}  // namespace quorate
