#include "storage/file_remover.h"

#include <algorithm>
#include <cerrno>
#include <limits>

#include <absl/status/statusor.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/descriptor_reserve.h"
#include "common/file_descriptor.h"
#include "common/removed_files.h"
#include "storage/write_pacer.h"

namespace quorate {

namespace fs = std::filesystem;

double choose_removal_rate(std::uint64_t backlog_size, std::uint64_t free_size) {
  constexpr double min_bytes_per_second = 64 << 20U;
  // On a file system that discards, this delays syncs for under a tenth of the time.
  constexpr double max_bytes_per_second = 256 << 20U;
  constexpr double backlog_seconds = 60;
  const auto size = static_cast<double>(backlog_size);
  // Merges that outrun the limit must not fill the disk.
  const double urgency = std::max(size / (static_cast<double>(free_size) + 1), 1.0);
  return std::clamp(size / backlog_seconds, min_bytes_per_second, max_bytes_per_second * urgency);
}

class FileRemover::OpenFile {
 public:
  explicit OpenFile(const fs::path& path)
      : descriptor_(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)) {}

  [[nodiscard]] absl::StatusOr<std::uint64_t> get_link_count() const {
    return read_attribute(&stat::st_nlink);
  }
  [[nodiscard]] absl::StatusOr<std::uint64_t> get_size() const {
    return read_attribute(&stat::st_size);
  }
  // A reader of a table file holds a shared lock on it.
  [[nodiscard]] bool has_reader() const {
    return flock(descriptor_.get(), LOCK_EX | LOCK_NB) != 0 ||
           flock(descriptor_.get(), LOCK_UN) != 0;
  }
  [[nodiscard]] absl::Status resize(std::uint64_t size) const {
    return ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0
               ? absl::OkStatus()
               : absl::ErrnoToStatus(errno, "ftruncate");
  }

 private:
  [[nodiscard]] absl::StatusOr<std::uint64_t> read_attribute(auto member) const {
    struct stat attributes{};
    if (fstat(descriptor_.get(), &attributes) != 0) {
      return absl::ErrnoToStatus(errno, "fstat");
    }
    return attributes.*member;
  }

  FileDescriptor descriptor_;
  const TableFileCounter counter_;
};

void FileRemover::remove_file(const fs::path& path) {
  auto file = std::make_shared<OpenFile>(path);
  if (unlink(path.c_str()) != 0 || file->get_size().value_or(0) == 0 || file->has_reader()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  new_files_.push_back(std::move(file));
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
  }
  changed_.notify_one();
}

void FileRemover::remove_directory(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    remove_file(entry->path());
  }
  fs::remove_all(directory, error);
}

void FileRemover::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "storage-remove");
  RemovedFiles<OpenFile> files(std::numeric_limits<std::size_t>::max());
  WritePacer pacer;
  // When the last file was added.
  std::uint64_t backlog_size = 0;
  const auto has_work = [&] { return !new_files_.empty() || !files.is_empty(); };
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop_token, has_work) && !stop_token.stop_requested()) {
    std::vector<std::shared_ptr<OpenFile>> new_files = std::exchange(new_files_, {});
    lock.unlock();
    for (std::shared_ptr<OpenFile>& file : new_files) {
      files.add_file(std::move(file));
      backlog_size = files.get_total_size();
    }
    const std::uint64_t free_size = get_free_disk_size(directory_);
    pacer.set_rate(free_size < min_free_size_ ? WritePacer::unlimited_rate
                                              : choose_removal_rate(backlog_size, free_size));
    const std::uint64_t previous_size = files.get_total_size();
    files.shrink_oldest_file();
    pacer.wait_before_write(previous_size - files.get_total_size());
    lock.lock();
  }
}

std::uint64_t get_free_disk_size(const fs::path& directory) {
  std::error_code ignored;
  return fs::space(directory, ignored).available;
}

}  // namespace quorate
