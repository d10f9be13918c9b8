#include "storage/checkpoint_files.h"

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <sstream>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include "common/status_macros.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view increment_prefix = "INCREMENT-";

// Opens `path` for `use`, which returns false after a failed system call.
absl::Status use_file(const fs::path& path, int flags, std::string_view action, const auto& use) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) {
    return make_file_error(errno, "open", path);
  }
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  return use(descriptor) ? absl::OkStatus() : make_file_error(errno, action, path);
}

}  // namespace

StreamIndex::StreamIndex(const CheckpointManifest& manifest) {
  for (const CheckpointFile& file : manifest.files) {
    start_offsets_.push_back(start_offsets_.back() + file.size);
  }
}

std::size_t StreamIndex::find_file_index(std::uint64_t offset) const {
  return std::ranges::upper_bound(start_offsets_, offset) - start_offsets_.begin() - 1;
}

std::string format_increment_name(SequenceNumber base_sequence_number) {
  return fmt::format("{}{}", increment_prefix, base_sequence_number.value);
}

SequenceNumber CheckpointManifest::get_base_sequence_number() const {
  for (const CheckpointFile& file : files) {
    if (SequenceNumber base;
        file.name.starts_with(increment_prefix) &&
        absl::SimpleAtoi(file.name.substr(increment_prefix.size()), &base.value)) {
      return base;
    }
  }
  return {};
}

absl::Status make_file_error(int error_number, std::string_view action, const fs::path& path) {
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", action, path.string()));
}

absl::Status write_file(const fs::path& path, std::uint64_t offset, std::string_view bytes) {
  return use_file(path, O_WRONLY | O_CREAT, "write", [&](int descriptor) {
    const auto begin = static_cast<off_t>(offset);
    for (std::size_t done_size = 0; done_size < bytes.size();) {
      const ssize_t written_size = pwrite(descriptor, &bytes[done_size], bytes.size() - done_size,
                                          begin + static_cast<off_t>(done_size));
      if (written_size < 0) {
        return false;
      }
      done_size += written_size;
    }
    return sync_file_range(descriptor, begin, std::ssize(bytes), SYNC_FILE_RANGE_WRITE) == 0;
  });
}

absl::StatusOr<std::string> read_file(const fs::path& path, std::uint64_t offset,
                                      std::size_t max_size) {
  std::string bytes(max_size, '\0');
  QUORATE_RETURN_IF_ERROR(use_file(path, O_RDONLY, "read", [&](int descriptor) {
    const ssize_t read_size =
        pread(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    bytes.resize(std::max<ssize_t>(read_size, 0));
    return read_size >= 0;
  }));
  return bytes;
}

std::string read_whole_file(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return std::move(contents).str();
}

absl::Status drop_from_page_cache(const fs::path& path) {
  return use_file(path, O_RDONLY, "read", [](int descriptor) {
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    return true;
  });
}

absl::Status sync_path(const fs::path& path) {
  return use_file(path, O_RDONLY, "sync", [](int descriptor) { return fsync(descriptor) == 0; });
}

absl::Status remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? make_file_error(error.value(), "remove", path) : absl::OkStatus();
}

}  // namespace quorate
