#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <utility>

namespace quorate {

// Keeps removed files open and frees their blocks in small steps. A file system that discards freed
// blocks delays every sync on the disk by about 0.3 s per gigabyte that is freed at once
// (journal/evening-peak.md). Destruction frees the rest. Not thread-safe.
//
// `File` has get_link_count() and get_size(), which return a StatusOr, and resize().
template <typename File>
class RemovedFiles {
 public:
  static constexpr std::uint64_t step_size = std::uint64_t{2} << 20U;

  // Beyond max_file_count files, the oldest is freed at once.
  explicit RemovedFiles(std::size_t max_file_count) : max_file_count_(max_file_count) {}

  // Ignores a file that still has a name, such as a checkpoint's or an operator's hard link.
  void add_file(std::shared_ptr<File> file) {
    if (file->get_link_count().value_or(1) > 0) {
      return;
    }
    const std::uint64_t size = file->get_size().value_or(0);
    files_.push_back({std::move(file), size});
    total_size_ += size;
    if (files_.size() > max_file_count_) {
      close_oldest_file();
    }
  }
  // Frees at most step_size bytes, unless the file cannot be resized.
  void shrink_oldest_file() {
    if (files_.empty()) {
      return;
    }
    auto& [file, size] = files_.front();
    if (size > step_size && file->resize(size - step_size).ok()) {
      size -= step_size;
      total_size_ -= step_size;
    } else {
      close_oldest_file();
    }
  }

  [[nodiscard]] bool is_empty() const { return files_.empty(); }
  [[nodiscard]] std::uint64_t get_total_size() const { return total_size_; }

 private:
  struct Entry {
    std::shared_ptr<File> file;
    std::uint64_t size;
  };

  void close_oldest_file() {
    total_size_ -= files_.front().size;
    files_.pop_front();
  }

  std::size_t max_file_count_;
  std::deque<Entry> files_;
  std::uint64_t total_size_ = 0;
};

}  // namespace quorate
