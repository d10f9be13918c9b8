#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "common/disk_reserve.h"

namespace quorate {

// An open regular file. It can be read and written after it is renamed or removed. Thread-safe.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than max_size bytes only at the end of the file. DataLoss: a bad sector.
  virtual absl::StatusOr<std::string> read(std::uint64_t offset, std::size_t max_size) = 0;
  // The same into `buffer`. Returns the byte count.
  virtual absl::StatusOr<std::size_t> read_into(std::uint64_t offset, std::span<char> buffer) {
    const absl::StatusOr<std::string> bytes = read(offset, buffer.size());
    if (!bytes.ok()) {
      return bytes.status();
    }
    return bytes->copy(buffer.data(), buffer.size());
  }
  // Writes the concatenation of `parts`. Until sync(), a power loss may keep any subset of the
  // affected 512-byte sectors. Returns ResourceExhausted if the disk is full.
  virtual absl::Status write(std::uint64_t offset, std::span<const std::string_view> parts) = 0;
  virtual absl::Status resize(std::uint64_t size) = 0;
  // Makes the contents and size durable, but not the file's name. FailedPrecondition if the file
  // has been deleted.
  virtual absl::Status sync() = 0;
  // FailedPrecondition unless the path that it was opened with still leads to this file.
  virtual absl::Status check_path() { return absl::OkStatus(); }
  virtual absl::StatusOr<std::uint64_t> get_size() = 0;
  // The number of names that the file has, in any directory.
  virtual absl::StatusOr<std::uint64_t> get_link_count() = 0;
  // A value that survives restarts and renames, and differs in a copy of the file.
  virtual absl::StatusOr<std::uint64_t> get_identity() = 0;
  // Advises the kernel to drop the range from the page cache.
  virtual void drop_cache(std::uint64_t offset, std::uint64_t size) = 0;
  // For direct and asynchronous I/O. Negative unless the file is the kernel's.
  [[nodiscard]] virtual int get_descriptor() const { return -1; }

  absl::Status write_bytes(std::uint64_t offset, std::string_view bytes) {
    return write(offset, {&bytes, 1});
  }
};

enum class AccessMode : std::uint8_t { read_write, read_only };
enum class OpenMode : std::uint8_t { existing, create_if_missing };

struct DirectoryEntry {
  std::string name;
  std::uint64_t size = 0;
};

// One directory of regular files. Until sync_directory(), a power loss may undo any subset of the
// creations, renames and removals. Error messages name the file. Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view name, OpenMode mode) = 0;
  virtual absl::Status rename_file(std::string_view old_name, std::string_view new_name) = 0;
  virtual absl::Status remove_file(std::string_view name) = 0;
  // Also fails as check_path() does.
  virtual absl::Status sync_directory() = 0;
  // FailedPrecondition unless the directory's path still leads to the directory that was opened.
  virtual absl::Status check_path() { return absl::OkStatus(); }
  // Sorted by name.
  virtual absl::StatusOr<std::vector<DirectoryEntry>> list_files() = 0;
  virtual absl::StatusOr<DiskSpace> get_disk_space() = 0;
  // The path of `name`, for messages.
  [[nodiscard]] virtual std::string get_path(std::string_view name) const = 0;
};

// Durably creates `directory` with mode 0700 if it is missing, and locks it until the result is
// destroyed. Returns FailedPrecondition if another process holds the lock.
// With read_only, nothing is created, files are opened for reading, and other readers may share the
// lock.
absl::StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(
    const std::string& directory, AccessMode access_mode = AccessMode::read_write);

// As with read_only, but without the lock, so that another process may be writing.
absl::StatusOr<std::unique_ptr<FileSystem>> open_unlocked_file_system(const std::string& directory);

}  // namespace quorate
