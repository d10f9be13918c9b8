#include "log/segment.h"

#include <algorithm>

#include <absl/strings/numbers.h>

#include "common/framed_record.h"
#include "log/unframed_segment.h"

namespace quorate::log_format {
namespace {

constexpr char note_tag = 'N';
// The rest of the sector is unused.
constexpr char padding_tag = '\0';
// The second sector is where an unframed segment has its header. No user's bytes may be there.
constexpr std::size_t min_header_size = 2 * sector_payload_size;

using SizeField = std::uint32_t;

std::string prepend_size(std::string_view body) {
  std::string bytes;
  Encoder(bytes).write_fixed(static_cast<SizeField>(body.size()));
  return bytes.append(body);
}

// Returns nullopt unless the first sector is a valid one of this segment.
absl::StatusOr<std::optional<SegmentHeader>> read_framed_header(File& file, std::uint64_t id,
                                                                std::string_view path) {
  QUORATE_DECLARE_OR_RETURN(prefix, read_payload(file, id, 0, sector_payload_size));
  if (prefix.empty()) {
    return std::nullopt;
  }
  constexpr std::size_t body_offset = sizeof(format_version) + sizeof(SizeField);
  Decoder decoder(prefix);
  if (const auto version = decoder.read_fixed<std::uint32_t>(); version != format_version) {
    return absl::FailedPreconditionError(
        fmt::format("\"{}\" has format version {}; this release supports version {}", path, version,
                    format_version));
  }
  const std::size_t body_size = decoder.read_fixed<SizeField>();
  const std::size_t size = std::max(body_offset + body_size, min_header_size);
  QUORATE_DECLARE_OR_RETURN(file_size, file.get_size());
  QUORATE_DECLARE_OR_RETURN(bytes, read_payload(file, id, 0, std::min(size, file_size)));
  if (bytes.size() < size) {
    return absl::DataLossError(fmt::format("\"{}\" has a truncated or corrupt header", path));
  }
  QUORATE_DECLARE_OR_RETURN(
      header, decode_record_body<SegmentHeader>(bytes.substr(body_offset, body_size), 0, path));
  header.data_offset = compute_frame_size(size);
  return std::move(header);
}

// Returns false if the record does not continue the log.
bool apply_record(RecordScanner::Record& record, std::uint64_t offset, std::uint64_t end_offset,
                  ScannedSegment& scanned) {
  ExtentList& extents = scanned.extents;
  if (auto* note = std::get_if<FrameNote>(&record)) {
    if (const std::optional<SequenceNumber> last_kept = note->truncation_sequence_number) {
      if (*last_kept < extents.get_base_position().sequence_number ||
          *last_kept > extents.get_last_sequence_number()) {
        return false;
      }
      extents.set_end_offset(round_up(offset, sector_size));
      extents.start_extent(*last_kept, scanned.segment.header.id, end_offset);
    }
    if (note->metadata) {
      scanned.metadata = *std::move(note->metadata);
    }
    scanned.stable_position = note->stable_position;
    return true;
  }
  const Batch* batch = std::get_if<Batch>(&record);
  if (batch == nullptr || !extents.get_summary().is_continued_by(*batch)) {
    return false;
  }
  extents.add_batch(*batch, offset);
  return true;
}

}  // namespace

std::string format_segment_name(std::uint64_t segment_id) {
  return fmt::format("{:012}.segment", segment_id);
}

std::optional<std::uint64_t> parse_segment_name(std::string_view name) {
  std::uint64_t id = 0;
  if (absl::SimpleAtoi(std::string(name.substr(0, name.find('.'))), &id) &&
      name == format_segment_name(id)) {
    return id;
  }
  return std::nullopt;
}

std::string encode_segment_header(const SegmentHeader& header) {
  std::string bytes;
  Encoder(bytes).write_fixed(format_version);
  bytes += prepend_size(encode(header));
  bytes.resize(std::max(bytes.size(), min_header_size));
  return bytes;
}

std::string encode_frame_note(const FrameNote& note) {
  return note_tag + prepend_size(encode(note));
}

absl::StatusOr<Segment> open_segment(FileSystem& file_system, std::uint64_t id) {
  const std::string name = format_segment_name(id);
  const std::string path = file_system.get_path(name);
  const auto file = file_system.open_file(name, OpenMode::existing);
  if (absl::IsNotFound(file.status())) {
    return absl::DataLossError(fmt::format("\"{}\" is missing", path));
  }
  QUORATE_RETURN_IF_ERROR(file.status());
  QUORATE_DECLARE_OR_RETURN(framed_header, read_framed_header(**file, id, path));
  QUORATE_DECLARE_OR_RETURN(
      header, framed_header ? *std::move(framed_header) : read_unframed_header(**file, path));
  if (header.id != id) {
    return absl::DataLossError(fmt::format("\"{}\" holds segment {}", path, header.id));
  }
  return Segment{*file, std::move(header)};
}

absl::StatusOr<Segment> open_damaged_segment(FileSystem& file_system, std::uint64_t id) {
  absl::StatusOr<Segment> segment = open_segment(file_system, id);
  if (!absl::IsDataLoss(segment.status())) {
    return segment;
  }
  QUORATE_DECLARE_OR_RETURN(file,
                            file_system.open_file(format_segment_name(id), OpenMode::existing));
  return Segment{std::move(file), {.id = id}};
}

RecordScanner::RecordScanner(const Segment& segment, std::uint64_t offset, std::uint64_t end_offset)
    : segment_(segment),
      offset_(segment.header.is_framed ? to_payload_offset(offset) : offset),
      end_offset_(segment.header.is_framed ? to_payload_offset(end_offset) : end_offset) {}

std::uint64_t RecordScanner::get_offset() const {
  return segment_.header.is_framed ? to_file_offset(offset_) : offset_;
}

absl::StatusOr<bool> RecordScanner::buffer_at_least(std::size_t byte_count) {
  const std::uint64_t remaining_size = end_offset_ - std::min(offset_, end_offset_);
  if (buffer_.size() < byte_count && byte_count <= remaining_size) {
    const auto& [file, header] = segment_;
    const std::size_t size = std::min(remaining_size, std::max(byte_count, SparseIndex::stride));
    QUORATE_DECLARE_OR_RETURN(
        bytes, header.is_framed
                   ? read_payload(*file, header.id, offset_, size)
                   : read_unframed_batches(*file, header.checksum_mask, offset_, size));
    buffer_ = SharedBytes(std::move(bytes));
  }
  return buffer_.size() >= byte_count;
}

void RecordScanner::consume_bytes(std::size_t byte_count) {
  buffer_ = buffer_.share_subview(buffer_.get_view().substr(byte_count));
  offset_ += byte_count;
}

absl::StatusOr<RecordScanner::Record> RecordScanner::read_batch(std::size_t prefix_size) {
  QUORATE_DECLARE_OR_RETURN(has_header, buffer_at_least(prefix_size + Batch::header_size));
  if (!has_header) {
    return Record();
  }
  const std::size_t size = Batch::read_declared_size(buffer_.get_view().substr(prefix_size));
  if (size > max_batch_size_) {
    return Record();
  }
  QUORATE_DECLARE_OR_RETURN(is_complete, buffer_at_least(prefix_size + size));
  std::optional<Batch> batch =
      is_complete
          ? Batch::parse_prefix(buffer_.share_subview(buffer_.get_view().substr(prefix_size)))
          : std::nullopt;
  if (!batch) {
    return Record();
  }
  consume_bytes(prefix_size + size);
  return Record(*std::move(batch));
}

absl::StatusOr<RecordScanner::Record> RecordScanner::read_note(std::size_t prefix_size) {
  const std::size_t body_offset = prefix_size + sizeof(SizeField);
  QUORATE_DECLARE_OR_RETURN(has_size, buffer_at_least(body_offset));
  if (!has_size) {
    return Record();
  }
  const std::size_t size = Decoder(buffer_.get_view().substr(prefix_size)).read_fixed<SizeField>();
  QUORATE_DECLARE_OR_RETURN(is_complete, buffer_at_least(body_offset + size));
  if (!is_complete) {
    return Record();
  }
  auto note = decode_record_body<FrameNote>(buffer_.get_view().substr(body_offset, size), 0, {});
  if (!note.ok()) {
    return Record();
  }
  consume_bytes(body_offset + size);
  return Record(*std::move(note));
}

absl::StatusOr<RecordScanner::Record> RecordScanner::read_next_record() {
  if (!segment_.header.is_framed) {
    return read_batch(0);
  }
  const std::size_t padding_size = sector_payload_size - offset_ % sector_payload_size;
  for (const std::size_t tag_index : {std::size_t{0}, padding_size}) {
    QUORATE_DECLARE_OR_RETURN(has_tag, buffer_at_least(tag_index + 1));
    if (!has_tag) {
      break;
    }
    const char tag = buffer_.get_view()[tag_index];
    if (tag == batch_tag.front()) {
      return read_batch(tag_index + 1);
    }
    if (tag != padding_tag) {
      return tag == note_tag ? read_note(tag_index + 1) : Record();
    }
  }
  return Record();
}

absl::StatusOr<std::optional<Batch>> RecordScanner::read_next_batch() {
  while (true) {
    QUORATE_DECLARE_OR_RETURN(record, read_next_record());
    if (auto* batch = std::get_if<Batch>(&record)) {
      return std::move(*batch);
    }
    if (std::holds_alternative<std::monostate>(record)) {
      return std::nullopt;
    }
  }
}

absl::StatusOr<ScannedSegment> scan_segment(FileSystem& file_system, std::uint64_t id) {
  const std::string path = file_system.get_path(format_segment_name(id));
  QUORATE_DECLARE_OR_RETURN(segment, open_segment(file_system, id));
  const SegmentHeader& header = segment.header;
  QUORATE_DECLARE_OR_RETURN(tail, header.is_framed ? find_segment_tail(*segment.file, id, path)
                                                   : find_unframed_tail(*segment.file, path));
  ScannedSegment scanned{segment, ExtentList(header.describe_empty_extent(), header.summary)};
  RecordScanner scanner(segment, header.data_offset, tail.end_offset);
  std::uint64_t offset = header.data_offset;
  for (;; offset = scanner.get_offset()) {
    QUORATE_DECLARE_OR_RETURN(record, scanner.read_next_record());
    if (!apply_record(record, offset, scanner.get_offset(), scanned)) {
      break;
    }
  }
  const std::uint64_t expected_offset = header.is_framed ? tail.end_offset : tail.synced_offset;
  tail.end_offset = header.is_framed ? round_up(offset, sector_size) : offset;
  if (tail.end_offset < expected_offset) {
    tail.damage.Update(absl::DataLossError(
        fmt::format("\"{}\" has no valid batch at offset {}, but was synced through offset {}",
                    path, offset, expected_offset)));
  }
  scanned.extents.set_end_offset(tail.end_offset);
  scanned.tail = std::move(tail);
  return scanned;
}

}  // namespace quorate::log_format
