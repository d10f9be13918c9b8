#include "storage/tables/column_block.h"

#include <algorithm>

#include "storage/tables/row_fields.h"

namespace quorate::tables {
namespace {

using Trailer = ColumnBlockTrailer;

constexpr std::size_t max_row_count = 1024;
// Size estimates are exact to within a block. It also keeps the groups' offsets within 16 bits.
constexpr std::size_t max_uncompressed_size = std::size_t{32} << 10U;
// A point read may have to decompress all of a block's text.
constexpr std::size_t max_text_size = std::size_t{8} << 10U;
constexpr std::size_t max_key_integer_count = 8;
// The last one holds the rest of the value.
constexpr std::size_t max_field_count = 128;
// The sizes of the prefix and of the tails.
constexpr std::size_t max_header_size = 6;

void append_offsets(std::string& output, const std::vector<std::uint16_t>& offsets) {
  output.append(reinterpret_cast<const char*>(offsets.data()), offsets.size() * sizeof(offsets[0]));
}

std::size_t read_offset(std::string_view offsets, std::size_t group_index) {
  return offsets.empty() ? 0
                         : Decoder(offsets.substr(group_index * sizeof(std::uint16_t)))
                               .read_fixed<std::uint16_t>();
}

}  // namespace

bool is_column_block(std::string_view contents) {
  return contents.size() > sizeof(Trailer) &&
         contents.ends_with(std::string_view("\0\0\0\0", sizeof(Trailer::marker)));
}

ColumnBlockBuilder::ColumnBlockBuilder(std::string_view table_prefix)
    : table_prefix_(table_prefix), numbers_(trailer_.get_column_count()) {}

void ColumnBlockBuilder::begin_block(std::uint64_t file_offset) {
  file_offset_ = end_offset_ = file_offset;
  trailer_.row_count = 0;
  uncompressed_size_ = 0;
  text_.begin_text();
  tails_.clear();
  tail_offsets_.clear();
  text_offsets_.clear();
}

// Leaves the tail in `key`. Returns false if the key needs a column that the block lacks.
bool ColumnBlockBuilder::try_split_key(std::string_view& key) {
  key.remove_prefix(table_prefix_.size());
  std::size_t count = 0;
  for (std::uint64_t number = 0; count < max_key_integer_count && try_read_key_integer(key, number);
       ++count) {
    if (count == trailer_.key_integer_count) [[unlikely]] {
      if (trailer_.row_count > 0) {
        return false;
      }
      ++trailer_.key_integer_count;
      numbers_.resize(trailer_.get_column_count());
    }
    numbers_[Trailer::first_key_column + count] = number;
  }
  numbers_[Trailer::key_integer_count_column] = count;
  return true;
}

bool ColumnBlockBuilder::try_split_value(std::string_view value) {
  const std::size_t first_column = trailer_.get_first_field_column();
  for (std::size_t index = 0; index < trailer_.field_count || !value.empty(); ++index) {
    if (index == trailer_.field_count) [[unlikely]] {
      if (trailer_.row_count > 0) {
        return false;
      }
      ++trailer_.field_count;
      numbers_.resize(trailer_.get_column_count());
    }
    std::uint64_t& number = numbers_[first_column + 2 * index + 1];
    std::uint64_t kind = field_kind::remainder;
    if (index + 1 < max_field_count) [[likely]] {
      kind = read_field(value, number);
    } else {
      number = value.size();
      value.remove_prefix(number);
    }
    numbers_[first_column + 2 * index] = kind;
    if (kind >= field_kind::string) {
      text_.propose_bytes({value.data() - number, number});
    }
  }
  return true;
}

// What the row would take in a row block, which stores differences from an earlier row's version.
std::size_t ColumnBlockBuilder::estimate_row_size(const StoredRow& row,
                                                  std::size_t shared_size) const {
  const std::uint64_t* version = &numbers_[trailer_.get_sequence_number_column()];
  const RowKind kind = classify_row(row.version);
  std::size_t size =
      2 + row.key.size() - (trailer_.row_count % rows_per_group > 0 ? shared_size : 0);
  if (kind != removal) {
    size += 1 + row.value.size() +
            compute_varint_size(encode_zigzag(row.version.sequence_number.value - version[0]));
  }
  if (kind == expiring) {
    size += compute_varint_size(
        encode_zigzag(row.version.expiry.time_since_epoch().count() - version[1]));
  }
  return size;
}

[[gnu::flatten]] bool ColumnBlockBuilder::try_add_row(const StoredRow& row,
                                                      std::size_t shared_size) {
  const std::size_t row_index = trailer_.row_count;
  const RowKind kind = classify_row(row.version);
  const std::string_view value = kind == removal ? std::string_view() : row.value;
  const std::size_t row_size = estimate_row_size(row, shared_size);
  if (row_index > 0 && (row_index == max_row_count || shared_size < table_prefix_.size() ||
                        uncompressed_size_ + row_size > max_uncompressed_size ||
                        tails_.size() + row.key.size() > max_uncompressed_size ||
                        text_.get_size() + value.size() > max_text_size)) {
    return false;
  }
  std::string_view tail = row.key;
  if (!try_split_key(tail) || (kind != removal && !try_split_value(value))) {
    return false;
  }
  const std::size_t shared_tail_size =
      tail.empty() || row_index % rows_per_group == 0 ? 0 : count_shared_bytes(last_tail_, tail);
  numbers_[Trailer::shared_tail_size_column] = shared_tail_size;
  numbers_[Trailer::own_tail_size_column] = tail.size() - shared_tail_size;
  numbers_[Trailer::row_kind_column] = kind;
  if (kind != removal) {
    numbers_[trailer_.get_sequence_number_column()] = row.version.sequence_number.value;
  }
  if (kind == expiring) {
    numbers_.back() = row.version.expiry.time_since_epoch().count();
  }

  if (row_index == 0) {
    matrix_.begin_matrix(numbers_.size());
  }
  const std::size_t tails_size = tails_.size() + tail.size() - shared_tail_size;
  const std::size_t text_size = text_.estimate_encoded_size();
  const std::size_t offsets_size = count_groups(row_index + 1) * sizeof(std::uint16_t);
  const std::uint64_t end_offset =
      file_offset_ + max_header_size + table_prefix_.size() + matrix_.propose_row(numbers_.data()) +
      tails_size + (tails_size > 0 ? offsets_size : 0) + text_size +
      (text_size > 1 ? offsets_size : 0) + sizeof(Trailer) + checksum_size;
  if (row_index > 0 &&
      end_offset > compute_max_end_offset({file_offset_, end_offset_}, shared_size)) {
    return false;
  }

  if (row_index % rows_per_group == 0) {
    tail_offsets_.push_back(static_cast<std::uint16_t>(tails_.size()));
    text_offsets_.push_back(static_cast<std::uint16_t>(text_.get_size()));
  }
  if (!tail.empty() || !last_tail_.empty()) {
    tails_ += tail.substr(shared_tail_size);
    last_tail_ = tail;
  }
  matrix_.commit_row();
  text_.commit_bytes();
  end_offset_ = end_offset;
  uncompressed_size_ += row_size;
  ++trailer_.row_count;
  return true;
}

std::string_view ColumnBlockBuilder::finish_block() {
  contents_.clear();
  Encoder{contents_}(table_prefix_, tails_);
  matrix_.append_matrix(contents_);
  text_.append_text(contents_);
  if (!tails_.empty()) {
    append_offsets(contents_, tail_offsets_);
  }
  if (text_.get_size() > 0) {
    append_offsets(contents_, text_offsets_);
  }
  contents_.append(
      compute_padding_size(file_offset_ + contents_.size() + sizeof(trailer_) + checksum_size),
      '\0');
  return contents_.append(reinterpret_cast<const char*>(&trailer_), sizeof(trailer_));
}

std::size_t ColumnBlockDecoder::open_block(std::string_view contents) {
  // The trailer provides the 8 readable bytes after the matrix and the text.
  static_assert(sizeof(trailer_) == sizeof(std::uint64_t));
  contents.remove_suffix(sizeof(trailer_));
  std::memcpy(&trailer_, contents.data() + contents.size(), sizeof(trailer_));
  if (trailer_.row_count == 0) {
    throw DecodeError("a block has an invalid row count");
  }
  Decoder decoder(contents);
  decoder(table_prefix_, tails_);
  numbers_.resize(trailer_.get_column_count());
  matrix_.open_matrix(decoder, trailer_.row_count, numbers_);
  text_.open_text(decoder, max_compressed_row_size);
  const std::size_t offsets_size = count_groups(trailer_.row_count) * sizeof(std::uint16_t);
  tail_offsets_ = decoder.read_raw(tails_.empty() ? 0 : offsets_size);
  text_offsets_ = decoder.read_raw(text_.get_size() == 0 ? 0 : offsets_size);
  has_bytes_ = !tails_.empty() || text_.get_size() > 0;
  selected_fields_ = all_fields;
  max_fixed_size_ = table_prefix_.size() + sizeof(std::uint64_t) +
                    (trailer_.key_integer_count + trailer_.field_count) * max_field_overhead;
  return trailer_.row_count;
}

void ColumnBlockDecoder::select_fields(FieldSet fields) {
  selected_fields_ = fields;
  absl::InlinedVector<bool, 64> is_selected(numbers_.size(), true);
  const auto get_kind_column = [&](std::size_t field) {
    return trailer_.get_first_field_column() + 2 * field;
  };
  const auto get_max_kind = [&](std::size_t field) {
    return matrix_.get_upper_bound(get_kind_column(field), numbers_[get_kind_column(field)]);
  };
  // A remainder holds the later fields too.
  bool needs_text = false;
  for (std::size_t field = 0; field < trailer_.field_count && fields.bits != 0; ++field) {
    needs_text |= get_max_kind(field) >=
                  (fields.contains(field) ? field_kind::string : field_kind::remainder);
  }
  has_bytes_ = !tails_.empty() || needs_text;
  // The offset of a text depends on the sizes of all others.
  for (std::size_t field = 0; field < trailer_.field_count; ++field) {
    is_selected[get_kind_column(field)] = is_selected[get_kind_column(field) + 1] =
        fields.contains(field) || (needs_text && get_max_kind(field) >= field_kind::string);
  }
  matrix_.select_columns(is_selected);
  for (std::size_t field = 0; field < trailer_.field_count; ++field) {
    if (!is_selected[get_kind_column(field)]) {
      numbers_[get_kind_column(field)] = field_kind::null;
    }
  }
}

void ColumnBlockDecoder::seek_group(std::size_t group_index) {
  next_index_ = group_index * rows_per_group;
  unread_tails_ = tails_.substr(std::min(read_offset(tail_offsets_, group_index), tails_.size()));
  tail_.clear();
  text_offset_ = std::min(read_offset(text_offsets_, group_index), text_.get_size());
  text_size_ = 0;
}

std::span<const std::uint64_t> ColumnBlockDecoder::get_fields() const {
  return {
      numbers_.data() + trailer_.get_first_field_column(),
      numbers_[Trailer::row_kind_column] == removal ? 0 : 2 * std::size_t{trailer_.field_count}};
}

void ColumnBlockDecoder::locate_bytes() {
  const std::uint64_t* numbers = numbers_.data();
  if (!tails_.empty()) {
    const std::uint64_t own_size = numbers[Trailer::own_tail_size_column];
    if (numbers[Trailer::shared_tail_size_column] > tail_.size() ||
        own_size > unread_tails_.size()) {
      throw DecodeError("a key's tail exceeds the bytes of its block");
    }
    tail_.erase(numbers[Trailer::shared_tail_size_column]).append(unread_tails_.data(), own_size);
    unread_tails_.remove_prefix(own_size);
  }
  text_offset_ += text_size_;
  std::size_t end_offset = text_offset_;
  for (auto fields = get_fields(); !fields.empty(); fields = fields.subspan(2)) {
    end_offset += fields[0] >= field_kind::string ? fields[1] : 0;
  }
  // decode_row() compares each field with this size.
  text_size_ = std::min(end_offset - text_offset_, text_.get_size() - text_offset_);
}

char* ColumnBlockDecoder::write_key(char* output) const {
  const std::uint64_t* numbers = numbers_.data();
  const std::span integers(numbers + Trailer::first_key_column,
                           std::min<std::size_t>(numbers[Trailer::key_integer_count_column],
                                                 trailer_.key_integer_count));
  if (table_prefix_.size() <= sizeof(std::uint64_t)) [[likely]] {
    store_word(output, load_word(table_prefix_.data()));
  } else {
    std::ranges::copy(table_prefix_, output);
  }
  output += table_prefix_.size();
  for (const std::uint64_t number : integers) {
    output = write_key_integer(output, number);
  }
  return tail_.empty() ? output : std::ranges::copy(tail_, output).out;
}

std::string_view ColumnBlockDecoder::get_key() {
  if (const std::size_t max_size = table_prefix_.size() + sizeof(std::uint64_t) + tail_.size() +
                                   trailer_.key_integer_count * max_field_overhead;
      key_buffer_.size() < max_size) {
    key_buffer_.resize(max_size);
  }
  return {key_buffer_.data(), write_key(key_buffer_.data())};
}

RowVersion ColumnBlockDecoder::get_version() const {
  const std::uint64_t* numbers = numbers_.data();
  const std::uint64_t kind = numbers[Trailer::row_kind_column];
  numbers += trailer_.get_sequence_number_column();
  return {{kind == removal ? 0 : numbers[0]},
          kind == expiring ? WallTime(Duration(numbers[1])) : no_expiry};
}

template <bool has_selection>
[[gnu::flatten]] char* ColumnBlockDecoder::write_value(char* output) {
  std::span<const std::uint64_t> fields = get_fields();
  // An arithmetic shift keeps the last bit.
  auto selected_bits = static_cast<std::int64_t>(selected_fields_.bits);
  for (std::size_t copied_size = 0; !fields.empty(); fields = fields.subspan(2)) {
    const std::uint64_t kind = fields[0];
    const std::uint64_t number = fields[1];
    if constexpr (has_selection) {
      if (selected_bits == 0 || kind == field_kind::absent) {
        break;
      }
      const bool is_selected = (selected_bits & 1) != 0 || kind == field_kind::remainder;
      selected_bits = kind == field_kind::remainder ? 0 : selected_bits >> 1;
      if (!is_selected) {
        output = write_field(output, field_kind::null, 0);
        copied_size += kind >= field_kind::string ? std::min(number, text_size_ - copied_size) : 0;
        continue;
      }
    }
    output = write_field(output, kind, number);
    if (kind >= field_kind::string) {
      if (number > text_size_ - copied_size) [[unlikely]] {
        throw DecodeError("a field exceeds the text of its block");
      }
      text_.copy_bytes(text_offset_ + copied_size, number, output);
      copied_size += number;
      output += number;
    }
  }
  return output;
}

[[gnu::flatten]] char* ColumnBlockDecoder::decode_row(StoredRow& row, char* output) {
  row.version = get_version();
  char* value = write_key(output);
  row.key = {output, value};
  output = selected_fields_.bits == all_fields.bits ? write_value<false>(value)
                                                    : write_value<true>(value);
  row.value = {value, output};
  return output;
}

}  // namespace quorate::tables
