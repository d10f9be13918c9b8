#include "log/evicted_files.h"

#include <utility>

namespace quorate::log_format {
namespace {

constexpr std::size_t max_file_count = 2;
constexpr std::uint64_t step_size = std::uint64_t{2} << 20U;

}  // namespace

void EvictedFiles::add_file(std::shared_ptr<File> file) {
  if (file->get_link_count().value_or(1) > 0) {
    return;
  }
  files_.push_back(std::move(file));
  if (files_.size() > max_file_count) {
    files_.pop_front();
  }
}

void EvictedFiles::shrink_oldest_file() {
  if (files_.empty()) {
    return;
  }
  File& file = *files_.front();
  // Closing the file frees whatever a failure leaves.
  const std::uint64_t size = file.get_size().value_or(0);
  if (size <= step_size || !file.resize(size - step_size).ok()) {
    files_.pop_front();
  }
}

}  // namespace quorate::log_format
