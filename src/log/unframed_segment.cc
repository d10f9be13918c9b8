#include "log/unframed_segment.h"

#include <algorithm>

#include "common/framed_record.h"

namespace quorate::log_format {
namespace {

constexpr std::uint64_t header_offset = sector_size;
// Of a header with a checksum mask.
constexpr std::uint32_t max_header_version = 2;

struct StoredHeader {
  std::uint64_t id = 0;
  // Zero for none.
  std::uint64_t previous_id = 0;
  std::uint64_t previous_size = 0;
  LogSummary summary;
  std::uint64_t checksum_mask = 0;

  void serialize(auto& archive) {
    archive(id, previous_id, previous_size, summary);
    if (archive.has_trailing_fields(checksum_mask != 0)) {
      archive(checksum_mask);
    }
  }
};

}  // namespace

absl::StatusOr<SegmentHeader> read_unframed_header(File& file, std::string_view path) {
  const auto body = read_record_body(file, header_offset, path, max_header_version);
  // The file may also be a framed segment whose first sector is damaged.
  if (absl::IsDataLoss(body.status())) {
    return absl::DataLossError(fmt::format("\"{}\" has no valid header", path));
  }
  QUORATE_RETURN_IF_ERROR(body.status());
  QUORATE_DECLARE_OR_RETURN(stored, decode_record_body<StoredHeader>(*body, header_offset, path));
  SegmentHeader header{.id = stored.id,
                       .summary = std::move(stored.summary),
                       .is_framed = false,
                       .checksum_mask = stored.checksum_mask,
                       .data_offset = header_offset + record_prefix_size + body->size()};
  if (stored.previous_id != 0) {
    header.previous_extents = {
        {.segment_id = stored.previous_id, .end_offset = stored.previous_size}};
  }
  return header;
}

absl::StatusOr<SegmentTail> find_unframed_tail(File& file, std::string_view path) {
  QUORATE_DECLARE_OR_RETURN(file_size, file.get_size());
  const auto synced_offset = read_record<std::uint64_t>(file, 0, path);
  if (!absl::IsDataLoss(synced_offset.status())) {
    QUORATE_RETURN_IF_ERROR(synced_offset.status());
  }
  return SegmentTail{synced_offset.value_or(0), file_size, synced_offset.status()};
}

absl::StatusOr<std::string> read_unframed_batches(File& file, std::uint64_t checksum_mask,
                                                  std::uint64_t offset, std::size_t max_size) {
  QUORATE_DECLARE_OR_RETURN(bytes, file.read(offset, max_size));
  for (std::size_t index = 0; checksum_mask != 0 && index + Batch::header_size <= bytes.size();
       index += std::max(Batch::read_declared_size(std::string_view(bytes).substr(index)),
                         Batch::header_size)) {
    std::uint64_t checksum = 0;
    std::memcpy(&checksum, &bytes[index], sizeof(checksum));
    checksum ^= checksum_mask;
    std::memcpy(&bytes[index], &checksum, sizeof(checksum));
  }
  return std::move(bytes);
}

}  // namespace quorate::log_format
