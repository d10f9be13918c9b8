#include "sql/table/row_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// First bytes 0x00 and 0x01 belong to the catalog and to sequence counters.
constexpr unsigned short_prefix_offset = 1;
constexpr std::uint64_t max_short_storage_id = 200;
constexpr unsigned long_prefix_offset = 0xF0;

constexpr std::size_t max_spare_buffer_capacity = std::size_t{1} << 20U;
// For a row, and for one of its external values.
thread_local std::array<std::string, 2> spare_buffers;
thread_local std::size_t spare_buffer_count = 0;

// Whether the column is restored from the clustered key, and therefore absent from the value.
bool is_stored_in_key(const Relation& table, std::size_t column) {
  return std::ranges::any_of(table.get_clustered_index().keys, [&](const IndexKey& key) {
    return key.column == column && is_key_decodable(key.type);
  });
}

std::size_t get_separated_size(const Relation& table, ColumnIndex column) {
  const ColumnStorage& storage = table.columns[column].storage;
  if (storage.mode == ColumnStorage::Mode::plain || storage.mode == ColumnStorage::Mode::main ||
      std::ranges::count(table.get_clustered_index().keys, column, &IndexKey::column) != 0) {
    return SIZE_MAX;
  }
  // NULL takes one byte. So do an empty string and a small integer, which no reference could beat.
  return storage.separates_all_values ? 2 : min_external_value_size;
}

// True for every value that is external because of its size, and for some smaller ones.
bool is_large_value(const Value& value) {
  constexpr std::size_t min_size = min_external_value_size - 16;
  const ValueKind kind = value.get_kind();
  if (kind != ValueKind::array && kind != ValueKind::record && kind != ValueKind::numeric) {
    return value.get_string().size() >= min_size;
  }
  ValueBuffer buffer;
  buffer.bytes.clear();
  append_stored_value(buffer.bytes, value);
  return buffer.bytes.size() >= min_size;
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
      min_separated_size_ = std::min(
          min_separated_size_, separated_sizes_.emplace_back(get_separated_size(table, column)));
      has_irregular_values_ |= table.columns[column].storage.has_irregular_values;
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

void RowEncoder::separate_values(
    std::string_view row_key, std::string& value, const Transaction& transaction,
    absl::FunctionRef<void(std::string_view key, std::string_view encoding)> put_value) const {
  if (!may_separate_values(value) || row_key.size() + value_key_overhead > max_key_size ||
      transaction.get_cluster_version() < ClusterVersion::v6) {
    return;
  }
  std::string result;
  std::string_view remainder = value;
  for (std::uint16_t field = 0; !remainder.empty(); ++field) {
    const std::string_view encoding = take_stored_value(remainder);
    if (encoding.size() < separated_sizes_[field] || starts_with_reference(encoding)) {
      result.append(encoding);
    } else {
      put_value(make_value_key(row_key, field), encoding);
      append_stored_value(result, Value::from_reference(encoding.size()));
    }
  }
  value.assign(result);
}

bool RowEncoder::may_have_references(std::span<const Value> row) const {
  return has_irregular_values_ || std::ranges::any_of(row, [](const Value& value) {
           return value.is_inline() ? value.is_reference() : is_large_value(value);
         });
}

RowDecoder::RowDecoder(const Relation& table, std::span<const ColumnIndex> needed_columns,
                       std::span<const ColumnIndex> unread_columns)
    : table_(&table), unread_columns_(unread_columns.begin(), unread_columns.end()) {
  std::ranges::sort(unread_columns_);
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

[[gnu::flatten]] std::size_t RowDecoder::decode_row(std::string_view row_key,
                                                    std::string_view value, std::span<Value> row,
                                                    const ValueSource& source) const {
  if (needs_key()) {
    decode_key(strip_storage_prefix(row_key), row);
  }
  return decode_value(row_key, value, row, source);
}

std::size_t RowDecoder::decode_row(const Cursor& cursor, std::span<Value> row) const {
  return decode_row(cursor.get_key(), cursor.get_value(), row, ValueSource(cursor));
}

bool RowDecoder::read_row(Transaction& transaction, std::string_view row_key, ReadMode mode,
                          std::span<Value> row) const {
  ValueBuffer buffer;
  const bool exists = transaction.get(row_key, buffer.bytes, mode);
  if (exists) {
    decode_row(row_key, buffer.bytes, row, {transaction, mode.visibility});
  }
  return exists;
}

[[gnu::noinline]] std::size_t RowDecoder::read_external_values(std::string_view row_key,
                                                               std::span<Value> row,
                                                               const ValueSource& source) const {
  std::size_t total_size = 0;
  std::uint16_t position = 0;
  for (const StoredField& field : value_fields_) {
    position += field.skipped_count;
    if (Value& value = row[field.column];
        value.is_reference() && !std::ranges::binary_search(unread_columns_, field.column)) {
      total_size += value.get_referenced_size();
      value = source.read_value(row_key, {position, value.get_referenced_size()});
    }
    ++position;
  }
  return total_size;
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

ValueBuffer::ValueBuffer()
    : bytes(spare_buffer_count > 0 ? std::move(spare_buffers[--spare_buffer_count])
                                   : std::string()) {}

ValueBuffer::~ValueBuffer() {
  if (bytes.capacity() <= max_spare_buffer_capacity && spare_buffer_count < spare_buffers.size()) {
    spare_buffers[spare_buffer_count++] = std::move(bytes);
  }
}

}  // namespace quorate::sql
