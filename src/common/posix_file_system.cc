#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <system_error>

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "common/file_system.h"
#include "common/read_error.h"
#include "common/status_macros.h"

namespace quorate {
namespace {

absl::Status make_system_error(int error_number, std::string_view operation,
                               std::string_view path) {
  return absl::ErrnoToStatus(error_number, fmt::format("{} \"{}\"", operation, path));
}

absl::Status check_result(int result, std::string_view operation, std::string_view path) {
  return result == 0 ? absl::OkStatus() : make_system_error(errno, operation, path);
}

absl::StatusOr<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) {
    return make_system_error(errno, "open", path);
  }
  return FileDescriptor(descriptor);
}

// The kernel completes writes and syncs of a file that the next start would not find.
absl::Status make_detachment_error(std::string_view path) {
  return absl::FailedPreconditionError(
      fmt::format("\"{}\" was deleted, moved or replaced while it was in use", path));
}

absl::Status check_descriptor_path(const FileDescriptor& descriptor, const std::string& path) {
  struct stat opened{};
  struct stat named{};
  QUORATE_RETURN_IF_ERROR(check_result(::fstat(descriptor.get(), &opened), "stat", path));
  if (::stat(path.c_str(), &named) != 0) {
    return errno == ENOENT || errno == ENOTDIR ? make_detachment_error(path)
                                               : make_system_error(errno, "stat", path);
  }
  return named.st_dev == opened.st_dev && named.st_ino == opened.st_ino
             ? absl::OkStatus()
             : make_detachment_error(path);
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  absl::StatusOr<std::string> read(std::uint64_t offset, std::size_t max_size) override {
    std::string bytes(max_size, '\0');
    QUORATE_DECLARE_OR_RETURN(size, read_into(offset, bytes));
    bytes.resize(size);
    return bytes;
  }

  absl::StatusOr<std::size_t> read_into(std::uint64_t offset, std::span<char> buffer) override {
    std::size_t size = 0;
    while (size < buffer.size()) {
      const ssize_t count = ::pread(descriptor_.get(), buffer.data() + size, buffer.size() - size,
                                    static_cast<off_t>(offset + size));
      if (count == 0) {
        break;
      }
      if (count > 0) {
        size += count;
      } else if (is_media_error(errno)) {
        return absl::DataLossError(make_system_error(errno, "read", path_).message());
      } else if (errno != EINTR) {
        return make_system_error(errno, "read", path_);
      }
    }
    return size;
  }

  absl::Status write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    absl::InlinedVector<iovec, 16> vectors;
    for (const std::string_view part : parts) {
      vectors.push_back({const_cast<char*>(part.data()), part.size()});
    }
    for (std::span<iovec> remaining = vectors; !remaining.empty();) {
      const ssize_t count =
          ::pwritev(descriptor_.get(), remaining.data(),
                    static_cast<int>(std::min<std::size_t>(remaining.size(), IOV_MAX)),
                    static_cast<off_t>(offset));
      if (count < 0) {
        if (errno == EINTR) {
          continue;
        }
        return make_system_error(errno, "write", path_);
      }
      offset += count;
      auto written_size = static_cast<std::size_t>(count);
      while (!remaining.empty() && written_size >= remaining.front().iov_len) {
        written_size -= remaining.front().iov_len;
        remaining = remaining.subspan(1);
      }
      if (written_size > 0) {
        remaining.front().iov_base = static_cast<char*>(remaining.front().iov_base) + written_size;
        remaining.front().iov_len -= written_size;
      }
    }
    return absl::OkStatus();
  }

  absl::Status resize(std::uint64_t size) override {
    synced_size_ = 0;
    return check_result(::ftruncate(descriptor_.get(), static_cast<off_t>(size)), "resize", path_);
  }

  absl::Status sync() override {
    QUORATE_RETURN_IF_ERROR(check_result(::fdatasync(descriptor_.get()), "sync", path_));
    QUORATE_DECLARE_OR_RETURN(attributes, get_attributes());
    if (const std::uint64_t previous_size = synced_size_.exchange(attributes.stx_size);
        attributes.stx_size < previous_size) {
      return absl::FailedPreconditionError(
          fmt::format("\"{}\" was truncated from {} to {} bytes while it was in use", path_,
                      previous_size, attributes.stx_size));
    }
    return attributes.stx_nlink > 0 ? absl::OkStatus() : make_detachment_error(path_);
  }

  absl::Status check_path() override { return check_descriptor_path(descriptor_, path_); }

  absl::StatusOr<std::uint64_t> get_size() override {
    QUORATE_DECLARE_OR_RETURN(attributes, get_attributes());
    return attributes.stx_size;
  }

  absl::StatusOr<std::uint64_t> get_link_count() override {
    QUORATE_DECLARE_OR_RETURN(attributes, get_attributes());
    return attributes.stx_nlink;
  }

  // Inode numbers are reused at once, so the birth time is included where the file system has one.
  // The device number is not: it can change across reboots.
  absl::StatusOr<std::uint64_t> get_identity() override {
    QUORATE_DECLARE_OR_RETURN(attributes, get_attributes());
    std::uint64_t identity = attributes.stx_ino;
    if ((attributes.stx_mask & STATX_BTIME) != 0) {
      const std::uint64_t birth_nanoseconds =
          static_cast<std::uint64_t>(attributes.stx_btime.tv_sec) * 1'000'000'000 +
          attributes.stx_btime.tv_nsec;
      identity ^= std::rotl(birth_nanoseconds, 32);
    }
    return identity;
  }

  void drop_cache(std::uint64_t offset, std::uint64_t size) override {
    ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                    POSIX_FADV_DONTNEED);
  }

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get(); }

 private:
  absl::StatusOr<struct statx> get_attributes() const {
    struct statx attributes{};
    QUORATE_RETURN_IF_ERROR(
        check_result(::statx(descriptor_.get(), "", AT_EMPTY_PATH,
                             STATX_SIZE | STATX_NLINK | STATX_INO | STATX_BTIME, &attributes),
                     "stat", path_));
    return attributes;
  }

  FileDescriptor descriptor_;
  std::string path_;
  // The size at the last sync, or zero after resize().
  std::atomic<std::uint64_t> synced_size_ = 0;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(FileDescriptor descriptor, std::string directory, AccessMode access_mode)
      : descriptor_(std::move(descriptor)),
        directory_(std::move(directory)),
        access_mode_(access_mode) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view name, OpenMode mode) override {
    std::string path = get_path(name);
    const int write_flags = mode == OpenMode::existing ? O_RDWR : O_RDWR | O_CREAT;
    QUORATE_DECLARE_OR_RETURN(
        descriptor,
        open_descriptor(path, access_mode_ == AccessMode::read_only ? O_RDONLY : write_flags));
    return std::make_shared<PosixFile>(std::move(descriptor), std::move(path));
  }

  absl::Status rename_file(std::string_view old_name, std::string_view new_name) override {
    const std::string old_path = get_path(old_name);
    const std::string new_path = get_path(new_name);
    return check_result(::rename(old_path.c_str(), new_path.c_str()), "rename", old_path);
  }

  absl::Status remove_file(std::string_view name) override {
    const std::string path = get_path(name);
    return check_result(::unlink(path.c_str()), "remove", path);
  }

  absl::Status sync_directory() override {
    QUORATE_RETURN_IF_ERROR(check_result(::fsync(descriptor_.get()), "sync", directory_));
    return check_path();
  }

  absl::Status check_path() override { return check_descriptor_path(descriptor_, directory_); }

  absl::StatusOr<std::vector<DirectoryEntry>> list_files() override {
    std::vector<DirectoryEntry> entries;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
        if (entry.is_regular_file()) {
          entries.push_back({entry.path().filename(), entry.file_size()});
        }
      }
    } catch (const std::filesystem::filesystem_error& error) {
      return make_system_error(error.code().value(), "list", directory_);
    }
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
    return entries;
  }

  absl::StatusOr<DiskSpace> get_disk_space() override {
    struct statvfs usage{};
    QUORATE_RETURN_IF_ERROR(
        check_result(::fstatvfs(descriptor_.get(), &usage), "statvfs", directory_));
    return DiskSpace{usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize,
                     usage.f_fsid};
  }

  [[nodiscard]] std::string get_path(std::string_view name) const override {
    return fmt::format("{}/{}", directory_, name);
  }

 private:
  FileDescriptor descriptor_;
  std::string directory_;
  AccessMode access_mode_;
};

// Creates `path` and its missing ancestors, syncing the parent of each one that it creates.
// Only `path` gets `mode`: another user may need to pass through the ancestors.
absl::Status create_directories_durably(const std::filesystem::path& path, mode_t mode) {
  if (::access(path.c_str(), F_OK) == 0) {
    return absl::OkStatus();
  }
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) {
    QUORATE_RETURN_IF_ERROR(create_directories_durably(parent, path.has_filename() ? 0755 : mode));
  }
  if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST) {
    return make_system_error(errno, "create directory", path.native());
  }
  QUORATE_DECLARE_OR_RETURN(descriptor, open_descriptor(parent, O_RDONLY | O_DIRECTORY));
  return check_result(::fsync(descriptor.get()), "sync", parent.native());
}

}  // namespace

absl::StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& directory,
                                                                   AccessMode access_mode) {
  const bool is_read_only = access_mode == AccessMode::read_only;
  if (!is_read_only) {
    QUORATE_RETURN_IF_ERROR(create_directories_durably(directory, 0700));
  }
  QUORATE_DECLARE_OR_RETURN(descriptor, open_descriptor(directory, O_RDONLY | O_DIRECTORY));
  if (::flock(descriptor.get(), (is_read_only ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) {
      return absl::FailedPreconditionError(
          fmt::format("directory \"{}\" is locked by another process", directory));
    }
    return make_system_error(errno, "lock", directory);
  }
  return std::make_unique<PosixFileSystem>(std::move(descriptor), directory, access_mode);
}

absl::StatusOr<std::unique_ptr<FileSystem>> open_unlocked_file_system(
    const std::string& directory) {
  QUORATE_DECLARE_OR_RETURN(descriptor, open_descriptor(directory, O_RDONLY | O_DIRECTORY));
  return std::make_unique<PosixFileSystem>(std::move(descriptor), directory, AccessMode::read_only);
}

}  // namespace quorate
