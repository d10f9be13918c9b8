#include "log/sector.h"

#include <cstring>

#include <fmt/format.h>
#include <xxhash.h>

#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

constexpr std::size_t scan_chunk_size = std::size_t{1} << 20U;

struct StoredTrailer {
  std::uint32_t segment_id;
  // Twice the index of the frame's first sector, plus one in its last sector.
  std::uint32_t frame;
  std::uint32_t checksum;
};
static_assert(sector_payload_size + sizeof(StoredTrailer) == sector_size);

constexpr std::size_t checksum_offset = sector_size - sizeof(StoredTrailer::checksum);

// The seed exposes a sector that was written to another offset.
std::uint32_t compute_checksum(const char* sector, std::uint64_t offset) {
  return static_cast<std::uint32_t>(XXH64(sector, checksum_offset, offset));
}

bool is_of_segment(const std::optional<SectorTrailer>& trailer, std::uint64_t segment_id) {
  return trailer && trailer->segment_id == static_cast<std::uint32_t>(segment_id);
}

// Ends before the first unreadable sector, and fails only if that is at `offset`.
absl::StatusOr<std::string> read_sectors(File& file, std::uint64_t offset, std::size_t size) {
  absl::StatusOr<std::string> bytes = file.read(offset, size);
  if (!absl::IsDataLoss(bytes.status())) {
    return bytes;
  }
  std::string readable_bytes;
  for (std::size_t start = 0; start < size && readable_bytes.size() == start;
       start += sector_size) {
    const absl::StatusOr<std::string> sector = file.read(offset + start, sector_size);
    if (sector.ok()) {
      readable_bytes += *sector;
    } else if (start == 0 || !absl::IsDataLoss(sector.status())) {
      return sector.status();
    }
  }
  return readable_bytes;
}

}  // namespace

void write_sector_trailer(std::span<char, sector_size> sector, std::uint64_t offset,
                          const SectorTrailer& trailer) {
  const StoredTrailer stored{trailer.segment_id,
                             static_cast<std::uint32_t>(trailer.frame_offset / sector_size * 2 +
                                                        (trailer.ends_frame ? 1 : 0))};
  std::memcpy(&sector[sector_payload_size], &stored, sizeof(stored));
  const std::uint32_t checksum = compute_checksum(sector.data(), offset);
  std::memcpy(&sector[checksum_offset], &checksum, sizeof(checksum));
}

std::optional<SectorTrailer> read_sector_trailer(std::string_view bytes, std::uint64_t offset) {
  if (bytes.size() < sector_size) {
    return std::nullopt;
  }
  StoredTrailer stored{};
  std::memcpy(&stored, &bytes[sector_payload_size], sizeof(stored));
  if (stored.checksum != compute_checksum(bytes.data(), offset)) {
    return std::nullopt;
  }
  return SectorTrailer{stored.segment_id, stored.frame / 2 * sector_size, stored.frame % 2 != 0};
}

absl::StatusOr<std::string> read_payload(File& file, std::uint64_t segment_id,
                                         std::uint64_t payload_offset, std::size_t max_size) {
  std::size_t skipped_size = payload_offset % sector_payload_size;
  const std::uint64_t start_offset = to_file_offset(payload_offset - skipped_size);
  QUORATE_DECLARE_OR_RETURN(
      bytes, read_sectors(file, start_offset, compute_frame_size(skipped_size + max_size)));
  std::size_t size = 0;
  for (std::size_t offset = 0; is_of_segment(
           read_sector_trailer(std::string_view(bytes).substr(offset), start_offset + offset),
           segment_id);
       offset += sector_size) {
    std::memmove(&bytes[size], &bytes[offset + skipped_size], sector_payload_size - skipped_size);
    size += sector_payload_size - std::exchange(skipped_size, 0);
  }
  bytes.resize(std::min(size, max_size));
  return std::move(bytes);
}

absl::StatusOr<std::optional<std::uint64_t>> find_frame_start(File& file, std::uint64_t segment_id,
                                                              std::uint64_t offset) {
  QUORATE_DECLARE_OR_RETURN(file_size, file.get_size());
  for (offset = round_up(offset, sector_size); offset < file_size;) {
    const absl::StatusOr<std::string> chunk = read_sectors(file, offset, scan_chunk_size);
    if (absl::IsDataLoss(chunk.status())) {
      offset += sector_size;
      continue;
    }
    QUORATE_RETURN_IF_ERROR(chunk.status());
    if (chunk->size() < sector_size) {
      break;
    }
    for (std::string_view bytes = *chunk; bytes.size() >= sector_size;
         bytes.remove_prefix(sector_size), offset += sector_size) {
      if (const auto trailer = read_sector_trailer(bytes, offset);
          trailer && is_of_segment(trailer, segment_id) && trailer->frame_offset == offset) {
        return offset;
      }
    }
  }
  return std::nullopt;
}

absl::StatusOr<SegmentTail> find_segment_tail(File& file, std::uint64_t segment_id,
                                              std::string_view path) {
  SegmentTail tail;
  std::optional<std::uint64_t> first_old_offset;
  const auto report_damage = [&](std::uint64_t offset, std::string_view problem) {
    return SegmentTail{
        tail.synced_offset, offset,
        absl::DataLossError(fmt::format("\"{}\" has {} at offset {}", path, problem, offset))};
  };
  std::string chunk;
  std::uint64_t chunk_offset = 0;
  for (std::uint64_t offset = 0;; offset += sector_size) {
    if (offset == chunk_offset + chunk.size()) {
      absl::StatusOr<std::string> bytes = read_sectors(file, offset, scan_chunk_size);
      if (absl::IsDataLoss(bytes.status())) {
        return SegmentTail{tail.synced_offset, first_old_offset.value_or(offset), bytes.status()};
      }
      QUORATE_RETURN_IF_ERROR(bytes.status());
      chunk = *std::move(bytes);
      chunk_offset = offset;
    }
    const std::string_view bytes = std::string_view(chunk).substr(offset - chunk_offset);
    const std::optional<SectorTrailer> trailer = read_sector_trailer(bytes, offset);
    const bool is_end_of_file = bytes.size() < sector_size;
    if (!trailer && !first_old_offset) {
      return report_damage(offset, is_end_of_file ? "a premature end" : "an invalid sector");
    }
    if (is_end_of_file) {
      return tail;
    }
    if (!is_of_segment(trailer, segment_id)) {
      first_old_offset = first_old_offset.value_or(offset);
    } else if (trailer->frame_offset != tail.end_offset) {
      // A frame is written only after the previous one is durable.
      return report_damage(first_old_offset.value_or(offset), "lost a synced write");
    } else if (trailer->ends_frame && !first_old_offset) {
      tail.synced_offset = std::exchange(tail.end_offset, offset + sector_size);
    }
  }
}

}  // namespace quorate::log_format
