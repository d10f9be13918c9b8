#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/file_system.h"
#include "seeded_random.h"

namespace quorate::simulation {

// An in-memory directory that keeps durable state apart from the page cache. Not thread-safe.
class SimulatedFileSystem final : public FileSystem {
 public:
  using Contents = std::map<std::string, std::string, std::less<>>;

  explicit SimulatedFileSystem(std::uint64_t seed) : random_(seed) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view name, OpenMode mode) override;
  absl::Status rename_file(std::string_view old_name, std::string_view new_name) override;
  absl::Status remove_file(std::string_view name) override;
  absl::Status sync_directory() override;
  absl::StatusOr<std::vector<DirectoryEntry>> list_files() override;
  absl::StatusOr<DiskSpace> get_disk_space() override;
  [[nodiscard]] std::string get_path(std::string_view name) const override;

  // Keeps a random subset of the unsynced sectors, size changes and directory operations.
  void lose_power();
  // Lets operation_count more modifications succeed, then fails all until clear_failure().
  void fail_after(std::uint64_t operation_count) { remaining_operation_count_ = operation_count; }
  void clear_failure() {
    remaining_operation_count_.reset();
    has_failed_ = false;
  }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // A write that would exceed the capacity is partial, and returns ResourceExhausted.
  void set_capacity(std::uint64_t capacity) { capacity_ = capacity; }
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] std::uint64_t get_read_bytes() const { return read_bytes_; }
  // Of files and of the directory.
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }
  // A planted bug: sync() reports success and makes nothing durable until the next sync().
  void defer_syncs() { defers_syncs_ = true; }

  [[nodiscard]] Contents copy_contents() const;
  // What survives a power loss that keeps nothing unsynced.
  [[nodiscard]] Contents copy_durable_contents() const;
  // Replaces every file by a new, durable one with another identity.
  void restore_contents(const Contents& contents);
  // Like restore_contents(), but existing files keep their identities, as with a disk snapshot.
  void roll_back_contents(const Contents& contents);
  // Durably replaces one file's contents, keeping its identity.
  void overwrite_file(const std::string& name, std::string contents);

 private:
  class SimulatedFile;
  using Directory = std::map<std::string, std::shared_ptr<SimulatedFile>, std::less<>>;
  // Unlinks old_name and links `file` as new_name; either name may be empty.
  struct DirectoryOperation {
    std::string old_name;
    std::string new_name;
    std::shared_ptr<SimulatedFile> file;
  };

  absl::Status begin_modification();
  void record_operation(DirectoryOperation operation);
  static void apply_operation(const DirectoryOperation& operation, Directory& directory);

  Random random_;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryOperation> unsynced_operations_;
  std::optional<std::uint64_t> remaining_operation_count_;
  bool has_failed_ = false;
  bool defers_syncs_ = false;
  std::uint64_t capacity_ = std::uint64_t{1} << 40U;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t sync_count_ = 0;
};

}  // namespace quorate::simulation
