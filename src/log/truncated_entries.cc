#include "log/truncated_entries.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

constexpr std::string_view file_name_prefix = "truncated-";
constexpr std::size_t max_file_count = 16;
constexpr std::size_t read_byte_count = std::size_t{4} << 20U;
// Removing a smaller file would not relieve a full disk.
constexpr std::uint64_t min_evicted_file_size = std::uint64_t{1} << 20U;

// Oldest first.
absl::StatusOr<std::vector<DirectoryEntry>> list_saved_files(FileSystem& file_system) {
  QUORATE_DECLARE_OR_RETURN(entries, file_system.list_files());
  std::erase_if(entries, [](const DirectoryEntry& entry) {
    return !entry.name.starts_with(file_name_prefix);
  });
  return entries;
}

absl::Status remove_saved_file(FileSystem& file_system, const DirectoryEntry& entry,
                               std::string_view reason) {
  spdlog::warn("deleting a copy of truncated entries, because {}: path={} bytes={}", reason,
               file_system.get_path(entry.name), entry.size);
  return file_system.remove_file(entry.name);
}

absl::Status remove_oldest_files(FileSystem& file_system) {
  QUORATE_DECLARE_OR_RETURN(entries, list_saved_files(file_system));
  for (std::size_t index = 0; index + max_file_count <= entries.size(); ++index) {
    QUORATE_RETURN_IF_ERROR(remove_saved_file(file_system, entries[index], "newer ones exist"));
  }
  return absl::OkStatus();
}

absl::Status check_disk_space(FileSystem& file_system, std::uint64_t byte_count) {
  QUORATE_DECLARE_OR_RETURN(space, file_system.get_disk_space());
  const std::uint64_t reserved_size = DiskReserve(space.total_bytes).log_write_limit;
  return byte_count < min_evicted_file_size || space.free_bytes >= reserved_size + byte_count
             ? absl::OkStatus()
             : absl::ResourceExhaustedError(
                   fmt::format("no disk space for the copy: free_bytes={} reserved_bytes={}",
                               space.free_bytes, reserved_size));
}

}  // namespace

absl::StatusOr<std::string> TruncatedEntries::save_copy(const Log& log,
                                                        SequenceNumber last_kept_sequence_number) {
  const std::lock_guard files_lock(files_mutex_);
  const LogPosition last_position = log.get_state().last_position;
  const std::string name = fmt::format("{}{:020}-{:020}", file_name_prefix, last_position.epoch,
                                       last_position.sequence_number);
  QUORATE_RETURN_IF_ERROR(remove_oldest_files(file_system_));
  QUORATE_DECLARE_OR_RETURN(file, file_system_.open_file(name, OpenMode::create_if_missing));
  // On a full disk, the log needs the space of an incomplete copy.
  absl::Cleanup remove_file = [&] { file_system_.remove_file(name).IgnoreError(); };
  std::uint64_t offset = 0;
  for (SequenceNumber last_saved = last_kept_sequence_number;
       last_saved < last_position.sequence_number;) {
    QUORATE_DECLARE_OR_RETURN(bytes, log.read(last_saved + 1, read_byte_count));
    QUORATE_RETURN_IF_ERROR(check_disk_space(file_system_, bytes.size()));
    QUORATE_RETURN_IF_ERROR(file->write_bytes(offset, bytes.get_view()));
    offset += bytes.size();
    last_saved = parse_batches(std::move(bytes)).back().get_last_position().sequence_number;
  }
  QUORATE_RETURN_IF_ERROR(file->resize(offset));
  std::move(remove_file).Cancel();
  const std::lock_guard lock(unsynced_files_mutex_);
  unsynced_files_.push_back(file);
  return file_system_.get_path(name);
}

void TruncatedEntries::sync_copies() {
  const std::lock_guard sync_lock(sync_mutex_);
  std::unique_lock lock(unsynced_files_mutex_);
  const std::vector<std::shared_ptr<File>> files = std::exchange(unsynced_files_, {});
  lock.unlock();
  for (const std::shared_ptr<File>& file : files) {
    absl::Status status = file->sync();
    status.Update(file_system_.sync_directory());
    if (!status.ok()) {
      spdlog::warn("a copy of truncated entries is not durable: error={:?}", status.ToString());
    }
  }
}

absl::Status TruncatedEntries::evict_copy() {
  const std::unique_lock files_lock(files_mutex_, std::try_to_lock);
  if (!files_lock) {
    return absl::OkStatus();
  }
  QUORATE_DECLARE_OR_RETURN(entries, list_saved_files(file_system_));
  const auto entry = std::ranges::find_if(entries, [](const DirectoryEntry& candidate) {
    return candidate.size >= min_evicted_file_size;
  });
  return entry == entries.end() ? absl::OkStatus()
                                : remove_saved_file(file_system_, *entry, "the disk is full");
}

}  // namespace quorate::log_format
