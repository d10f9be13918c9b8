#pragma once

// A segment consists of sectors that can each be verified alone. A power loss leaves every sector
// either old or new, so an invalid one is damage (docs/formats/log.md).

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/file_system.h"

namespace quorate::log_format {

inline constexpr std::uint64_t sector_size = 512;
inline constexpr std::uint64_t sector_payload_size = 500;

// A frame is the consecutive sectors of one write. A blank sector has the default values.
struct SectorTrailer {
  // The low bits.
  std::uint32_t segment_id = 0;
  std::uint64_t frame_offset = 0;
  bool ends_frame = false;
};

constexpr std::uint64_t round_up(std::uint64_t size, std::uint64_t unit) {
  return (size + unit - 1) / unit * unit;
}

// These two convert between offsets in the file and in the concatenation of its sectors' payloads.
constexpr std::uint64_t to_payload_offset(std::uint64_t file_offset) {
  return file_offset / sector_size * sector_payload_size + file_offset % sector_size;
}
constexpr std::uint64_t to_file_offset(std::uint64_t payload_offset) {
  return payload_offset / sector_payload_size * sector_size + payload_offset % sector_payload_size;
}

constexpr std::uint64_t compute_frame_size(std::uint64_t payload_size) {
  return to_file_offset(round_up(payload_size, sector_payload_size));
}

// Completes the sector for the file offset `offset`, whose payload is already in place.
void write_sector_trailer(std::span<char, sector_size> sector, std::uint64_t offset,
                          const SectorTrailer& trailer);
// Returns nullopt if the sector at the start of `bytes` is truncated or fails its checksum.
std::optional<SectorTrailer> read_sector_trailer(std::string_view bytes, std::uint64_t offset);

// Returns at most max_size bytes from payload_offset on. They end before the first sector that is
// invalid or not of this segment.
absl::StatusOr<std::string> read_payload(File& file, std::uint64_t segment_id,
                                         std::uint64_t payload_offset, std::size_t max_size);

// The first sector from `offset` on that is valid and begins a frame of this segment.
absl::StatusOr<std::optional<std::uint64_t>> find_frame_start(File& file, std::uint64_t segment_id,
                                                              std::uint64_t offset);

// Where a segment's contents end, as file offsets.
struct SegmentTail {
  // The bytes before it are known to be durable.
  std::uint64_t synced_offset = 0;
  // After the last complete frame, or at the damage.
  std::uint64_t end_offset = 0;
  // Not OK if synced bytes may be lost.
  absl::Status damage;
};

// Reads the whole file. `path` is for messages.
absl::StatusOr<SegmentTail> find_segment_tail(File& file, std::uint64_t segment_id,
                                              std::string_view path);

}  // namespace quorate::log_format
