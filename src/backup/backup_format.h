#pragma once

// What the writer and the reader of a backup share. See docs/formats/data-directory.md.

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <xxhash.h>

#include "common/file_system.h"
#include "server/admin_protocol.h"

namespace quorate::backup_format {

inline constexpr const char* manifest_name = "manifest";
inline constexpr const char* progress_name = "progress";
// Empty. A resumed backup has it until its archive holds the commits since the first attempt.
inline constexpr const char* catch_up_name = "catch-up-incomplete";
inline constexpr const char* checkpoint_name = "checkpoint";
inline constexpr std::size_t chunk_size = std::size_t{4} << 20U;

class StreamChecksum {
 public:
  StreamChecksum() { XXH3_64bits_reset(state_.get()); }
  void add_bytes(std::string_view bytes) {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  [[nodiscard]] std::uint64_t get_value() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
};

// The contents of the manifest, and of an incomplete backup's progress file.
struct Record {
  BackupDescription description;
  // Of the whole checkpoint, or of its first stored_size bytes.
  std::uint64_t checksum = 0;
  // Only the progress file has these two.
  std::string node_name;
  std::uint64_t stored_size = 0;

  void serialize(auto& archive) {
    archive(description, checksum);
    if (archive.has_trailing_fields(!node_name.empty())) {
      archive(node_name, stored_size);
    }
  }
};

// These throw OperationError.
void write_record(FileSystem& files, const std::string& name, const Record& record);
[[nodiscard]] Record read_record(FileSystem& files, const std::string& name);
// Passes the first `size` bytes of `file` to handle_chunk, while another thread reads ahead.
[[nodiscard]] StreamChecksum read_prefix(
    File& file, std::uint64_t size,
    absl::FunctionRef<void(std::uint64_t offset, std::string_view chunk)> handle_chunk);

}  // namespace quorate::backup_format
