#include "storage/tables/block.h"

#include <algorithm>

#include "storage/staged_mutations.h"

namespace quorate::tables {
namespace {

// A column block is slower to read, so it must save a 16th.
constexpr std::size_t min_saved_fraction = 16;
constexpr std::size_t blocks_per_failed_compression = 16;
constexpr std::size_t max_batch_size = 128;

}  // namespace

// The first block of a table is not compressed, so small tables share their blocks.
bool BlockBuilder::prepare_compression(const StoredRow& row, std::size_t shared_size) {
  if (!allows_compression_ || row.key.starts_with(fragment_key_prefix) ||
      row.key.size() + row.value.size() > max_compressed_row_size || backoff_.should_skip_block()) {
    return false;
  }
  const std::size_t prefix_size = prefix_rule_.get_table_prefix_size != nullptr
                                      ? prefix_rule_.get_table_prefix_size(row.key)
                                      : 0;
  if (shared_size < prefix_size) {
    return false;
  }
  if (const std::string_view prefix = row.key.substr(0, prefix_size);
      !columns_ || columns_->get_table_prefix() != prefix) {
    columns_.emplace(prefix);
  }
  return true;
}

void BlockBuilder::begin_block(std::uint64_t file_offset, const StoredRow& row,
                               std::size_t shared_size, bool omits_value) {
  is_compressed_ = !omits_value && prepare_compression(row, shared_size);
  if (is_compressed_) {
    columns_->begin_block(file_offset);
    columns_->try_add_row(row, shared_size);
  } else {
    rows_.begin_block(file_offset);
    rows_.try_add_row(row, shared_size, omits_value);
  }
}

std::string_view BlockBuilder::finish_block() {
  if (!is_compressed_) {
    return rows_.finish_block();
  }
  const std::string_view contents = columns_->finish_block();
  if (const std::size_t size = get_size();
      size >= page_size / 2 && contents.size() > size - size / min_saved_fraction) {
    backoff_.skip_blocks(blocks_per_failed_compression);
  }
  return contents;
}

void BlockReader::select_fields(FieldSet fields) {
  if (auto* decoder = std::get_if<ColumnBlockDecoder>(&decoder_)) {
    decoder->select_fields(fields);
  }
}

void BlockReader::open_block(std::string_view contents) {
  if (is_column_block(contents) != std::holds_alternative<ColumnBlockDecoder>(decoder_)) {
    is_column_block(contents) ? void(decoder_.emplace<ColumnBlockDecoder>())
                              : void(decoder_.emplace<RowBlockDecoder>());
  }
  decoder_end_index_ = 0;
  row_count_ = std::visit([&](auto& decoder) { return decoder.open_block(contents); }, decoder_);
}

void BlockReader::seek_row(auto& decoder, std::size_t index) {
  const std::size_t group_start = index / rows_per_group * rows_per_group;
  if (decoder_end_index_ <= group_start || decoder_end_index_ > index + 1) {
    decoder.seek_group(index / rows_per_group);
    decoder_end_index_ = group_start;
  }
  for (; decoder_end_index_ <= index; ++decoder_end_index_) {
    decoder.move_to_next();
  }
}

std::size_t BlockReader::search_rows(auto& decoder, std::string_view key) {
  // Finds the last group that starts at or before `key`, or else the first.
  std::size_t group_index = 0;
  for (std::size_t count = count_groups(row_count_); count > 1; count -= count / 2) {
    seek_row(decoder, (group_index + count / 2) * rows_per_group);
    group_index += is_key_less(key, decoder.get_key()) ? 0 : count / 2;
  }
  std::size_t index = group_index * rows_per_group;
  do {
    seek_row(decoder, index);
  } while (is_key_less(decoder.get_key(), key) && ++index < row_count_);
  return index;
}

void BlockReader::decode_rows(std::size_t begin_index, std::size_t end_index) {
  begin_index_ = begin_index;
  end_index_ = end_index;
  batch_.resize(std::max(batch_.size(), end_index - begin_index));
  const std::span rows(batch_.data(), end_index - begin_index);
  decoded_rows_ = rows;
  // Returns the buffer size to repeat with, or zero on success.
  const auto try_decode = [&](auto& decoder) -> std::size_t {
    seek_row(decoder, begin_index);
    char* output = buffer_.get();
    const char* output_end = output + buffer_size_;
    for (std::size_t index = 0;; decoder.move_to_next(), ++decoder_end_index_) {
      if (const std::size_t size = decoder.get_max_output_size();
          size > static_cast<std::size_t>(output_end - output)) [[unlikely]] {
        return std::max(2 * buffer_size_ + size, page_size / 4);
      }
      output = decoder.decode_row(rows[index], output);
      if (++index == rows.size()) {
        return 0;
      }
    }
  };
  while (const std::size_t size = std::visit(try_decode, decoder_)) {
    buffer_ = std::make_unique_for_overwrite<char[]>(size);
    buffer_size_ = size;
  }
}

std::optional<RowVersion> BlockReader::find_row(std::string_view key, std::string* value) {
  return std::visit(
      [&](auto& decoder) -> std::optional<RowVersion> {
        const std::size_t index = search_rows(decoder, key);
        if (index == row_count_ || decoder.get_key() != key) {
          return std::nullopt;
        }
        if (value != nullptr) {
          decode_rows(index, index + 1);
          value->assign(get_row().value);
        }
        return decoder.get_version();
      },
      decoder_);
}

bool BlockReader::seek_first_at_or_after(std::string_view key) {
  const std::size_t index =
      std::visit([&](auto& decoder) { return search_rows(decoder, key); }, decoder_);
  if (index < row_count_) {
    decode_rows(index, index + 1);
  }
  return index < row_count_;
}

bool BlockReader::seek_last_before(std::string_view key) {
  const std::size_t index =
      std::visit([&](auto& decoder) { return search_rows(decoder, key); }, decoder_);
  if (index > 0) {
    decode_rows(index - 1, index);
  }
  return index > 0;
}

void BlockReader::seek_first() {
  end_index_ = 0;
  decode_next_batch();
}

void BlockReader::seek_last() {
  begin_index_ = row_count_;
  decode_previous_batch();
}

std::size_t BlockReader::grow_batch_size() {
  batch_size_ = std::min(2 * batch_size_, max_batch_size);
  return batch_size_;
}

bool BlockReader::decode_next_batch() {
  if (end_index_ == row_count_) {
    return false;
  }
  decode_rows(end_index_, std::min(end_index_ + grow_batch_size(), row_count_));
  return true;
}

bool BlockReader::decode_previous_batch() {
  if (begin_index_ == 0) {
    return false;
  }
  decode_rows(begin_index_ - std::min(begin_index_, grow_batch_size()), begin_index_);
  std::reverse(batch_.data(), batch_.data() + decoded_rows_.size());
  return true;
}

}  // namespace quorate::tables
