#include "storage/tables/row_block.h"

#include <algorithm>
#include <cstring>

#include "storage/tables/block_common.h"

namespace quorate::tables {
namespace {

// Five varints.
constexpr std::size_t max_row_overhead = 50;

// The low bits of the varint that holds the size of a key's suffix are a RowKind.
constexpr unsigned row_kind_bit_count = 2;

}  // namespace

void RowBlockBuilder::begin_block(std::uint64_t file_offset) {
  file_offset_ = file_offset;
  size_ = 0;
  group_offsets_.clear();
  trailer_ = {};
}

std::uint64_t RowBlockBuilder::get_end_offset(std::size_t rows_size, std::size_t row_count) const {
  return file_offset_ + rows_size + count_groups(row_count) * sizeof(std::uint32_t) +
         sizeof(trailer_) + checksum_size;
}

char* RowBlockBuilder::reserve_bytes(std::size_t byte_count) {
  if (buffer_.size() < size_ + byte_count) {
    buffer_.resize(size_ + byte_count + page_size);
  }
  return buffer_.data() + size_;
}

bool RowBlockBuilder::try_add_row(const StoredRow& row, std::size_t shared_size, bool omits_value) {
  const bool starts_group = trailer_.row_count % rows_per_group == 0;
  const std::string_view suffix = row.key.substr(starts_group ? 0 : shared_size);
  const RowKind kind = classify_row(row.version);
  const std::string_view value = kind == removal || omits_value ? std::string_view() : row.value;
  char* output = reserve_bytes(max_row_overhead + suffix.size() + value.size());
  output = write_varint(output, row.key.size() - suffix.size());
  output = write_varint(output, suffix.size() << row_kind_bit_count | kind);
  output = std::copy(suffix.begin(), suffix.end(), output);
  if (kind != removal) {
    const std::uint64_t sequence_number = row.version.sequence_number.value;
    if (trailer_.base_sequence_number == 0) {
      trailer_.base_sequence_number = sequence_number;
    }
    output = write_varint(output, encode_zigzag(sequence_number - trailer_.base_sequence_number));
    if (kind == expiring) {
      const auto expiry = static_cast<std::uint64_t>(row.version.expiry.time_since_epoch().count());
      if (trailer_.base_expiry == 0) {
        trailer_.base_expiry = expiry | 1U;
      }
      output = write_varint(output, encode_zigzag(expiry - trailer_.base_expiry));
    }
    output = write_varint(output, row.value.size());
  }
  const std::size_t new_size = output - buffer_.data() + value.size();
  const std::uint64_t max_end_offset = compute_max_end_offset(
      {file_offset_, get_end_offset(size_, trailer_.row_count)}, shared_size);
  if (size_ > 0 && get_end_offset(new_size, trailer_.row_count + 1) > max_end_offset) {
    return false;
  }
  std::copy(value.begin(), value.end(), output);
  if (starts_group) {
    group_offsets_.push_back(static_cast<std::uint32_t>(size_));
  }
  size_ = new_size;
  // Only the padding depends on it.
  file_offset_ += omits_value ? row.value.size() : 0;
  ++trailer_.row_count;
  return true;
}

std::string_view RowBlockBuilder::finish_block() {
  const std::size_t padding_size = compute_padding_size(get_end_offset(size_, trailer_.row_count));
  const std::size_t offsets_size = group_offsets_.size() * sizeof(std::uint32_t);
  char* output = reserve_bytes(max_padding_size + offsets_size + sizeof(trailer_));
  output = std::fill_n(output, padding_size, '\0');
  std::memcpy(output, group_offsets_.data(), offsets_size);
  std::memcpy(output + offsets_size, &trailer_, sizeof(trailer_));
  return {buffer_.data(), output + offsets_size + sizeof(trailer_)};
}

std::size_t RowBlockDecoder::open_block(std::string_view contents) {
  trailer_ = {};
  if (contents.size() > sizeof(trailer_)) {
    contents.remove_suffix(sizeof(trailer_));
    std::memcpy(&trailer_, contents.data() + contents.size(), sizeof(trailer_));
  }
  const std::size_t offsets_size = count_groups(trailer_.row_count) * sizeof(std::uint32_t);
  if (offsets_size == 0 || offsets_size > contents.size()) {
    throw DecodeError("a block has an invalid row count");
  }
  rows_ = contents.substr(0, contents.size() - offsets_size);
  group_offsets_ = rows_.data() + rows_.size();
  return trailer_.row_count;
}

void RowBlockDecoder::seek_group(std::size_t group_index) {
  std::uint32_t offset = 0;
  std::memcpy(&offset, group_offsets_ + group_index * sizeof(offset), sizeof(offset));
  unread_rows_ = rows_.substr(std::min<std::size_t>(offset, rows_.size()));
  row_.key = {};
}

[[gnu::flatten]] void RowBlockDecoder::move_to_next() {
  Decoder decoder(unread_rows_);
  const std::uint64_t shared_size = decoder.read_varint();
  const std::uint64_t header = decoder.read_varint();
  const std::string_view suffix = decoder.read_raw(header >> row_kind_bit_count);
  if (shared_size > row_.key.size()) [[unlikely]] {
    throw DecodeError("a key shares more bytes than its predecessor has");
  }
  const std::size_t key_size = shared_size + suffix.size();
  if (key_size > key_buffer_.size()) [[unlikely]] {
    key_buffer_.resize(std::max(key_size, key_buffer_.capacity()));
  }
  std::memcpy(key_buffer_.data() + shared_size, suffix.data(), suffix.size());
  row_ = {.key = {key_buffer_.data(), key_size}};
  if (const std::uint64_t kind = header % (1U << row_kind_bit_count); kind != removal) {
    row_.version.sequence_number = {trailer_.base_sequence_number +
                                    decode_zigzag(decoder.read_varint())};
    if (kind == expiring) {
      row_.version.expiry =
          WallTime(Duration(trailer_.base_expiry + decode_zigzag(decoder.read_varint())));
    }
    row_.value = decoder.read_raw(decoder.read_varint());
  }
  unread_rows_ = decoder.get_remaining();
}

char* RowBlockDecoder::decode_row(StoredRow& row, char* output) const {
  row = {{output, row_.key.size()}, row_.value, row_.version};
  return std::copy(row_.key.begin(), row_.key.end(), output);
}

}  // namespace quorate::tables
