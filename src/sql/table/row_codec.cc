#include "sql/table/row_codec.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

// First bytes 0x00 and 0x01 belong to the catalog and to sequence counters.
constexpr unsigned short_prefix_offset = 1;
constexpr std::uint64_t max_short_storage_id = 200;
constexpr unsigned long_prefix_offset = 0xF0;

constexpr std::size_t max_spare_buffer_capacity = std::size_t{1} << 20U;
thread_local std::string spare_buffer;

// Whether the column is restored from the clustered key, and therefore absent from the value.
bool is_stored_in_key(const Relation& table, std::size_t column) {
  return std::ranges::any_of(table.get_clustered_index().keys, [&](const IndexKey& key) {
    return key.column == column && is_key_decodable(key.type);
  });
}

}  // namespace

void append_storage_prefix(std::string& key, StorageId storage_id) {
  if (storage_id.value <= max_short_storage_id) {
    key.push_back(static_cast<char>(storage_id.value + short_prefix_offset));
    return;
  }
  const auto byte_count = static_cast<unsigned>(std::bit_width(storage_id.value) + 7) / 8;
  key.push_back(static_cast<char>(long_prefix_offset + byte_count));
  for (unsigned index = byte_count; index-- > 0;) {
    key.push_back(static_cast<char>(storage_id.value >> (8 * index)));
  }
}

std::string make_storage_prefix(StorageId storage_id) {
  std::string prefix;
  append_storage_prefix(prefix, storage_id);
  return prefix;
}

StorageId read_storage_prefix(std::string_view& key) {
  const unsigned first_byte = key.empty() ? 0 : static_cast<unsigned char>(key.front());
  if (first_byte > short_prefix_offset &&
      first_byte <= max_short_storage_id + short_prefix_offset) {
    key.remove_prefix(1);
    return {first_byte - short_prefix_offset};
  }
  const unsigned byte_count = first_byte - long_prefix_offset;
  StorageId storage_id;
  if (byte_count >= 1 && byte_count <= sizeof(storage_id.value) && byte_count < key.size()) {
    for (const char byte : key.substr(1, byte_count)) {
      storage_id.value = (storage_id.value << 8U) | static_cast<unsigned char>(byte);
    }
    key.remove_prefix(1 + byte_count);
  }
  return storage_id;
}

std::string_view strip_storage_prefix(std::string_view key) {
  read_storage_prefix(key);
  return key;
}

std::size_t get_first_column_prefix_size(std::string_view key) {
  std::string_view remainder = key;
  return read_storage_prefix(remainder).value != 0 && try_skip_key(remainder)
             ? key.size() - remainder.size()
             : 0;
}

void encode_row_key(std::string& key, const Relation& table, std::span<const Value> row) {
  const Index& index = table.get_clustered_index();
  key.clear();
  append_storage_prefix(key, index.storage_id);
  for (const IndexKey& index_key : index.keys) {
    append_key(key, row[*index_key.column]);
  }
}

std::vector<ColumnIndex> list_all_columns(const Relation& table) {
  std::vector<ColumnIndex> columns(table.columns.size());
  std::iota(columns.begin(), columns.end(), ColumnIndex{0});
  return columns;
}

RowEncoder::RowEncoder(const Relation& table) {
  for (const ColumnIndex column : list_all_columns(table)) {
    if (!is_stored_in_key(table, column)) {
      value_columns_.push_back(table.columns[column].is_dropped ? std::nullopt
                                                                : std::optional(column));
    }
  }
}

void RowEncoder::encode_value(std::string& value, std::span<const Value> row) const {
  value.clear();
  const Value null;
  for (const std::optional<ColumnIndex> column : value_columns_) {
    append_stored_value(value, column ? row[*column] : null);
  }
}

RowDecoder::RowDecoder(const Relation& table, std::span<const ColumnIndex> needed_columns)
    : table_(&table) {
  std::vector<bool> is_needed(table.columns.size());
  for (const ColumnIndex column : needed_columns) {
    is_needed[column] = true;
  }
  for (const IndexKey& key : table.get_clustered_index().keys) {
    key_destinations_.push_back(
        is_needed[*key.column] && is_key_decodable(key.type) ? key.column : std::nullopt);
  }
  while (!key_destinations_.empty() && !key_destinations_.back()) {
    key_destinations_.pop_back();
  }
  std::uint16_t skipped_count = 0;
  for (const ColumnIndex index : list_all_columns(table)) {
    const Column& column = table.columns[index];
    if (is_stored_in_key(table, index)) {
      continue;
    }
    if (!is_needed[index] || column.is_dropped) {
      ++skipped_count;
      if (is_needed[index]) {
        dropped_columns_.push_back(index);
      }
      continue;
    }
    StoredField& field = value_fields_.emplace_back(
        StoredField{.column = index, .skipped_count = std::exchange(skipped_count, 0)});
    if (column.missing_value) {
      std::string_view stored_value = *column.missing_value;
      field.missing_value = read_stored_value(stored_value);
    }
  }
}

void RowDecoder::decode_key(std::string_view clustered_key, std::span<Value> row) const {
  for (const std::optional<ColumnIndex> destination : key_destinations_) {
    if (destination) {
      assign_key(row[*destination], clustered_key);
    } else {
      skip_key(clustered_key);
    }
  }
  for (const ColumnIndex column : dropped_columns_) {
    row[column] = Value();
  }
}

[[gnu::flatten]] void RowDecoder::decode_row(std::string_view row_key, std::string_view value,
                                             std::span<Value> row) const {
  if (needs_key()) {
    decode_key(strip_storage_prefix(row_key), row);
  }
  decode_value(value, row);
}

FieldSet RowDecoder::get_needed_fields() const {
  FieldSet fields;
  std::size_t position = 0;
  for (const StoredField& field : value_fields_) {
    position += field.skipped_count;
    fields.add_field(position++);
  }
  return fields;
}

std::vector<ColumnIndex> RowDecoder::list_value_columns() const {
  std::vector<ColumnIndex> columns;
  columns.reserve(value_fields_.size());
  for (const StoredField& field : value_fields_) {
    columns.push_back(field.column);
  }
  return columns;
}

ValueBuffer::ValueBuffer() : bytes(std::move(spare_buffer)) {}

ValueBuffer::~ValueBuffer() {
  if (bytes.capacity() <= max_spare_buffer_capacity) {
    spare_buffer = std::move(bytes);
  }
}

}  // namespace quorate::sql
