#pragma once

// What the donor's and the joiner's side of a checkpoint's directory share.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/codec.h"
#include "storage/storage.h"

namespace quorate {

// Maps offsets of a checkpoint's stream to its files.
class StreamIndex {
 public:
  explicit StreamIndex(const CheckpointManifest& manifest = {});

  [[nodiscard]] std::uint64_t get_total_size() const { return start_offsets_.back(); }
  // `file_index` may be the file count.
  [[nodiscard]] std::uint64_t get_start_offset(std::size_t file_index) const {
    return start_offsets_[file_index];
  }
  // Of the file that holds the byte at `offset`. The file count from the stream's end on.
  [[nodiscard]] std::size_t find_file_index(std::uint64_t offset) const;

 private:
  std::vector<std::uint64_t> start_offsets_{0};
};

// The file whose presence makes a checkpoint incremental. The stored manifests of checkpoints and
// backups have no field for that.
[[nodiscard]] std::string format_increment_name(SequenceNumber base_sequence_number);

absl::Status make_file_error(int error_number, std::string_view action,
                             const std::filesystem::path& path);
absl::StatusOr<std::string> read_file(const std::filesystem::path& path, std::uint64_t offset,
                                      std::size_t max_size);
// Empty if the file cannot be read.
[[nodiscard]] std::string read_whole_file(const std::filesystem::path& path);
// Nullopt if the file is missing or malformed.
template <typename T>
[[nodiscard]] std::optional<T> decode_file(const std::filesystem::path& path) {
  try {
    return decode<T>(read_whole_file(path));
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}
// Creates a missing file. Starts the write-back at once, so that dirty pages do not pile up in
// front of the log's syncs.
absl::Status write_file(const std::filesystem::path& path, std::uint64_t offset,
                        std::string_view bytes);
// Syncs a file or a directory.
absl::Status sync_path(const std::filesystem::path& path);
absl::Status drop_from_page_cache(const std::filesystem::path& path);
// Succeeds if `path` does not exist.
absl::Status remove_tree(const std::filesystem::path& path);

}  // namespace quorate
