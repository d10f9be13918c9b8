#include "storage/tables/block.h"

#include <algorithm>
#include <cstring>

#include "storage/tables/table_format.h"

namespace quorate::tables {
namespace {

constexpr std::size_t rows_per_group = 16;
constexpr std::size_t min_block_size = page_size / 2;
constexpr std::size_t max_padding_size = page_size / 8;
// Five varints.
constexpr std::size_t max_row_overhead = 50;

// The low bits of the varint that holds the size of a key's suffix.
enum RowKind : std::uint8_t { removal, permanent, expiring };
constexpr unsigned row_kind_bit_count = 2;

std::size_t count_groups(std::size_t row_count) {
  return (row_count + rows_per_group - 1) / rows_per_group;
}

char* write_varint(char* output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7U) {
    *output++ = static_cast<char>(value | 0x80U);
  }
  *output++ = static_cast<char>(value);
  return output;
}

// Zigzag encoding, modulo 2^64.
std::uint64_t encode_difference(std::uint64_t value, std::uint64_t base) {
  return (value - base) << 1U ^ (0 - ((value - base) >> 63U));
}

std::uint64_t decode_difference(std::uint64_t encoded, std::uint64_t base) {
  return base + (encoded >> 1U ^ (0 - (encoded & 1U)));
}

}  // namespace

void BlockBuilder::begin_block(std::uint64_t file_offset) {
  file_offset_ = file_offset;
  size_ = 0;
  group_offsets_.clear();
  trailer_ = {};
}

std::uint64_t BlockBuilder::get_end_offset(std::size_t rows_size, std::size_t row_count) const {
  return file_offset_ + rows_size + count_groups(row_count) * sizeof(std::uint32_t) +
         sizeof(BlockTrailer) + checksum_size;
}

char* BlockBuilder::reserve_bytes(std::size_t byte_count) {
  if (buffer_.size() < size_ + byte_count) {
    buffer_.resize(size_ + byte_count + page_size);
  }
  return buffer_.data() + size_;
}

bool BlockBuilder::try_add_row(const StoredRow& row, std::size_t shared_size, bool omits_value) {
  const bool starts_group = trailer_.row_count % rows_per_group == 0;
  const std::string_view suffix = row.key.substr(starts_group ? 0 : shared_size);
  const RowKind kind = !row.version.is_present()         ? removal
                       : row.version.expiry == no_expiry ? permanent
                                                         : expiring;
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
    output =
        write_varint(output, encode_difference(sequence_number, trailer_.base_sequence_number));
    if (kind == expiring) {
      const auto expiry = static_cast<std::uint64_t>(row.version.expiry.time_since_epoch().count());
      if (trailer_.base_expiry == 0) {
        trailer_.base_expiry = expiry | 1U;
      }
      output = write_varint(output, encode_difference(expiry, trailer_.base_expiry));
    }
    output = write_varint(output, row.value.size());
  }
  const std::size_t new_size = output - buffer_.data() + value.size();
  // The index holds the shared bytes of each block's first key.
  const std::size_t min_size = std::max(min_block_size, 32 * shared_size);
  const std::uint64_t max_end_offset = round_up_to_page(
      std::max(get_end_offset(size_, trailer_.row_count), file_offset_ + min_size));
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

std::string_view BlockBuilder::finish_block() {
  const std::uint64_t end_offset = get_end_offset(size_, trailer_.row_count);
  const std::size_t gap_size = round_up_to_page(end_offset) - end_offset;
  const std::size_t offsets_size = group_offsets_.size() * sizeof(std::uint32_t);
  char* output = reserve_bytes(max_padding_size + offsets_size + sizeof(trailer_));
  output = std::fill_n(output, gap_size <= max_padding_size ? gap_size : 0, '\0');
  std::memcpy(output, group_offsets_.data(), offsets_size);
  std::memcpy(output + offsets_size, &trailer_, sizeof(trailer_));
  return {buffer_.data(), output + offsets_size + sizeof(trailer_)};
}

void BlockReader::open_block(std::string_view contents) {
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
}

std::string_view BlockReader::get_group(std::size_t index) const {
  std::uint32_t offset = 0;
  std::memcpy(&offset, group_offsets_ + index * sizeof(offset), sizeof(offset));
  return rows_.substr(std::min<std::size_t>(offset, rows_.size()));
}

[[gnu::flatten]] bool BlockReader::move_to_next() {
  if (next_index_ == trailer_.row_count) {
    return false;
  }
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
    row_.version.sequence_number = {
        decode_difference(decoder.read_varint(), trailer_.base_sequence_number)};
    if (kind == expiring) {
      row_.version.expiry =
          WallTime(Duration(decode_difference(decoder.read_varint(), trailer_.base_expiry)));
    }
    row_.value = decoder.read_raw(decoder.read_varint());
  }
  unread_rows_ = decoder.get_remaining();
  ++next_index_;
  return true;
}

void BlockReader::seek_row(std::size_t index) {
  unread_rows_ = get_group(index / rows_per_group);
  row_.key = {};
  earlier_rows_.clear();
  for (next_index_ = index / rows_per_group * rows_per_group; next_index_ <= index;) {
    move_to_next();
  }
}

bool BlockReader::move_to_previous() {
  if (next_index_ < 2) {
    return false;
  }
  const std::size_t index = next_index_ - 2;
  if (earlier_rows_.empty()) {
    earlier_rows_.reserve(rows_per_group);
    earlier_keys_.clear();
    seek_row(index / rows_per_group * rows_per_group);
    do {
      earlier_rows_.push_back(row_);
      earlier_keys_ += row_.key;
    } while (next_index_ <= index && move_to_next());
    const char* key = earlier_keys_.data();
    for (StoredRow& row : earlier_rows_) {
      row.key = {key, row.key.size()};
      key += row.key.size();
    }
  }
  row_ = earlier_rows_.back();
  earlier_rows_.pop_back();
  next_index_ = index + 1;
  return true;
}

[[gnu::flatten]] bool BlockReader::seek_first_at_or_after(std::string_view key) {
  // Finds the last group that starts at or before `key`, or else the first.
  std::size_t group_index = 0;
  for (std::size_t count = count_groups(trailer_.row_count); count > 1; count -= count / 2) {
    Decoder decoder(get_group(group_index + count / 2));
    decoder.read_varint();
    const std::string_view first_key =
        decoder.read_raw(decoder.read_varint() >> row_kind_bit_count);
    group_index += is_key_less(key, first_key) ? 0 : count / 2;
  }
  seek_row(group_index * rows_per_group);
  while (is_key_less(row_.key, key)) {
    if (!move_to_next()) {
      return false;
    }
  }
  return true;
}

bool BlockReader::seek_last_before(std::string_view key) {
  // A failed search ends at the last row.
  return !seek_first_at_or_after(key) || move_to_previous();
}

}  // namespace quorate::tables
