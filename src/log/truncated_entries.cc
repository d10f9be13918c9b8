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

absl::StatusOr<std::string> save_truncated_entries(const Log& log, FileSystem& file_system,
                                                   SequenceNumber last_kept_sequence_number) {
  const LogPosition last_position = log.get_state().last_position;
  const std::string name = fmt::format("{}{:020}-{:020}", file_name_prefix, last_position.epoch,
                                       last_position.sequence_number);
  QUORATE_RETURN_IF_ERROR(remove_oldest_files(file_system));
  QUORATE_DECLARE_OR_RETURN(file, file_system.open_file(name, OpenMode::create_if_missing));
  // On a full disk, the log needs the space of an incomplete copy.
  absl::Cleanup remove_file = [&] { file_system.remove_file(name).IgnoreError(); };
  std::uint64_t offset = 0;
  for (SequenceNumber last_saved = last_kept_sequence_number;
       last_saved < last_position.sequence_number;) {
    QUORATE_DECLARE_OR_RETURN(bytes, log.read(last_saved + 1, read_byte_count));
    QUORATE_RETURN_IF_ERROR(check_disk_space(file_system, bytes.size()));
    QUORATE_RETURN_IF_ERROR(file->write_bytes(offset, bytes.get_view()));
    offset += bytes.size();
    last_saved = parse_batches(std::move(bytes)).back().get_last_position().sequence_number;
  }
  QUORATE_RETURN_IF_ERROR(file->resize(offset));
  QUORATE_RETURN_IF_ERROR(file->sync());
  QUORATE_RETURN_IF_ERROR(file_system.sync_directory());
  std::move(remove_file).Cancel();
  return file_system.get_path(name);
}

absl::Status evict_truncated_entries(FileSystem& file_system) {
  QUORATE_DECLARE_OR_RETURN(entries, list_saved_files(file_system));
  const auto entry = std::ranges::find_if(entries, [](const DirectoryEntry& candidate) {
    return candidate.size >= min_evicted_file_size;
  });
  return entry == entries.end() ? absl::OkStatus()
                                : remove_saved_file(file_system, *entry, "the disk is full");
}

}  // namespace quorate::log_format
