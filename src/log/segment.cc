#include "log/segment.h"

#include <algorithm>

#include <absl/strings/numbers.h>

#include "common/framed_record.h"

namespace quorate::log_format {
namespace {

// The marker has a sector to itself, so rewriting it is atomic and cannot tear the header.
constexpr std::uint64_t sector_size = 512;
constexpr std::uint64_t header_offset = sector_size;
// Of a header with a checksum mask. An earlier release must not take the segment for damaged.
constexpr std::uint32_t masked_format_version = 2;
constexpr std::size_t scan_chunk_size = std::size_t{1} << 20U;

}  // namespace

bool LogSummary::is_continued_by(const Batch& batch) const {
  const BatchHeader& header = batch.get_header();
  return header.first_sequence_number == last_position.sequence_number + 1 &&
         header.epoch >= last_position.epoch;
}

void LogSummary::add_batch(const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  if (epoch_starts.empty() || epoch_starts.back().epoch != header.epoch) {
    epoch_starts.push_back({header.epoch, header.first_sequence_number});
  }
  last_position = batch.get_last_position();
}

void LogSummary::trim_epoch_starts(LogPosition base_position) {
  const SequenceNumber first_retained = base_position.sequence_number + 1;
  if (last_position.sequence_number < first_retained) {
    epoch_starts.clear();
    return;
  }
  auto containing =
      std::ranges::upper_bound(epoch_starts, first_retained, {}, &LogPosition::sequence_number);
  if (containing != epoch_starts.begin()) {
    --containing;
    containing->sequence_number = first_retained;
    epoch_starts.erase(epoch_starts.begin(), containing);
  }
}

void SparseIndex::add_entry(Entry entry) {
  if (entry.offset >= entries_.back().offset + stride) {
    entries_.push_back(entry);
  }
}

SparseIndex::Entry SparseIndex::find_preceding_entry(SequenceNumber sequence_number) const {
  return *std::prev(
      std::ranges::upper_bound(entries_, sequence_number, {}, &Entry::sequence_number));
}

void toggle_checksum_mask(std::string& bytes, std::uint64_t mask) {
  for (std::size_t offset = 0; mask != 0 && offset + Batch::header_size <= bytes.size();
       offset += std::max(Batch::read_declared_size(std::string_view(bytes).substr(offset)),
                          Batch::header_size)) {
    std::uint64_t checksum = 0;
    std::memcpy(&checksum, &bytes[offset], sizeof(checksum));
    checksum ^= mask;
    std::memcpy(&bytes[offset], &checksum, sizeof(checksum));
  }
}

absl::Status BatchScanner::buffer_at_least(std::size_t byte_count) {
  const std::uint64_t remaining_size = end_offset_ - std::min(offset_, end_offset_);
  if (buffer_.size() < byte_count && byte_count <= remaining_size) {
    QUORATE_DECLARE_OR_RETURN(
        bytes, file_.read(offset_, std::min(remaining_size, std::max(byte_count, chunk_size_))));
    toggle_checksum_mask(bytes, checksum_mask_);
    buffer_ = SharedBytes(std::move(bytes));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<Batch>> BatchScanner::read_next_batch() {
  QUORATE_RETURN_IF_ERROR(buffer_at_least(Batch::header_size));
  if (buffer_.size() < Batch::header_size) {
    return std::nullopt;
  }
  const std::size_t size = Batch::read_declared_size(buffer_.get_view());
  if (size > Batch::max_size) {
    return std::nullopt;
  }
  QUORATE_RETURN_IF_ERROR(buffer_at_least(size));
  return take_buffered_batch();
}

std::optional<Batch> BatchScanner::take_buffered_batch() {
  std::optional<Batch> batch = Batch::parse_prefix(buffer_);
  if (batch) {
    const std::size_t size = batch->get_bytes().size();
    buffer_ = buffer_.share_subview(buffer_.get_view().substr(size));
    offset_ += size;
  }
  return batch;
}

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

absl::Status write_segment_header(File& file, SegmentHeader& header) {
  QUORATE_RETURN_IF_ERROR(write_sync_marker(file, 0));
  const std::string record =
      frame_record(encode(header), header.checksum_mask != 0 ? masked_format_version : 1);
  header.data_offset = header_offset + record.size();
  return file.write_bytes(header_offset, record);
}

absl::StatusOr<SegmentHeader> read_segment_header(File& file, std::string_view path) {
  QUORATE_DECLARE_OR_RETURN(body,
                            read_record_body(file, header_offset, path, masked_format_version));
  QUORATE_DECLARE_OR_RETURN(header, decode_record_body<SegmentHeader>(body, header_offset, path));
  header.data_offset = header_offset + record_prefix_size + body.size();
  return header;
}

absl::StatusOr<SegmentHeader> read_segment_header(FileSystem& file_system, std::uint64_t id) {
  const std::string name = format_segment_name(id);
  const std::string path = file_system.get_path(name);
  const auto file = file_system.open_file(name, OpenMode::existing);
  if (absl::IsNotFound(file.status())) {
    return absl::DataLossError(fmt::format("\"{}\" is missing", path));
  }
  QUORATE_RETURN_IF_ERROR(file.status());
  auto header = read_segment_header(**file, path);
  if (header.ok() && header->id != id) {
    return absl::DataLossError(fmt::format("\"{}\" holds segment {}", path, header->id));
  }
  return header;
}

absl::Status write_sync_marker(File& file, std::uint64_t synced_offset) {
  return file.write_bytes(0, frame_record(encode(synced_offset)));
}

absl::StatusOr<RecoveredSegment> scan_segment(FileSystem& file_system, std::uint64_t id,
                                              SequenceNumber last_sequence_number) {
  const std::string name = format_segment_name(id);
  const std::string path = file_system.get_path(name);
  QUORATE_DECLARE_OR_RETURN(header, read_segment_header(file_system, id));
  QUORATE_DECLARE_OR_RETURN(file, file_system.open_file(name, OpenMode::existing));
  QUORATE_DECLARE_OR_RETURN(file_size, file->get_size());
  const SegmentDescriptor descriptor = header.describe_empty_segment();
  RecoveredSegment segment{file, descriptor, SparseIndex(descriptor), std::move(header.summary),
                           header.checksum_mask};

  BatchScanner scanner(*file, header.checksum_mask, descriptor.data_offset, file_size,
                       scan_chunk_size);
  while (segment.summary.last_position.sequence_number < last_sequence_number) {
    QUORATE_DECLARE_OR_RETURN(batch, scanner.read_next_batch());
    if (!batch || !segment.summary.is_continued_by(*batch)) {
      break;
    }
    segment.index.add_entry(
        {batch->get_header().first_sequence_number, segment.descriptor.end_offset});
    segment.summary.add_batch(*batch);
    segment.descriptor.end_offset = scanner.get_offset();
  }

  const auto synced_offset = read_record<std::uint64_t>(*file, 0, path);
  if (absl::IsDataLoss(synced_offset.status())) {
    segment.damage = synced_offset.status();
  } else if (!synced_offset.ok()) {
    return synced_offset.status();
  } else if (segment.descriptor.end_offset < *synced_offset &&
             segment.summary.last_position.sequence_number < last_sequence_number) {
    segment.damage = absl::DataLossError(
        fmt::format("\"{}\" has no valid batch at offset {}, but was synced through offset {}",
                    path, segment.descriptor.end_offset, *synced_offset));
  }
  return segment;
}

absl::Status remove_segment_tail(const RecoveredSegment& segment) {
  File& file = *segment.file;
  const std::uint64_t end_offset = segment.descriptor.end_offset;
  // After a failed sync, Linux keeps the unwritten pages in the cache and marks them clean.
  // Rewriting everything past the marker makes the next sync cover them.
  std::uint64_t offset =
      std::max(segment.descriptor.data_offset, read_record<std::uint64_t>(file, 0, "").value_or(0));
  for (; offset < end_offset; offset += scan_chunk_size) {
    QUORATE_DECLARE_OR_RETURN(
        bytes, file.read(offset, std::min<std::uint64_t>(scan_chunk_size, end_offset - offset)));
    QUORATE_RETURN_IF_ERROR(file.write_bytes(offset, bytes));
  }
  QUORATE_RETURN_IF_ERROR(file.sync());
  // The marker must not point past the end of the file at any time.
  QUORATE_RETURN_IF_ERROR(write_sync_marker(file, end_offset));
  QUORATE_RETURN_IF_ERROR(file.sync());
  // Left in place, an old batch could follow a new one of the same size and be recovered.
  QUORATE_RETURN_IF_ERROR(file.resize(end_offset));
  return file.sync();
}

}  // namespace quorate::log_format
