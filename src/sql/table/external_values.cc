#include "sql/table/external_values.h"

#include "sql/table/row_codec.h"
#include "sql/types/sql_error.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

bool is_value_key(std::string_view key) {
  return read_storage_prefix(key) && key.size() > value_key_overhead &&
         key.front() == value_key_marker;
}

std::size_t get_storage_prefix_size(std::string_view key) {
  return key.size() - strip_storage_prefix(key).size();
}

}  // namespace

std::vector<ValueReference> list_value_references(std::string_view row_value) {
  std::vector<ValueReference> references;
  for (std::uint16_t field = 0; !row_value.empty(); ++field) {
    if (starts_with_reference(row_value)) {
      references.push_back({field, read_stored_value(row_value).get_referenced_size()});
    } else {
      skip_stored_value(row_value);
    }
  }
  return references;
}

std::string make_value_prefix(std::string_view row_key) {
  return std::string(row_key.substr(0, get_storage_prefix_size(row_key))) + value_key_marker;
}

std::string make_value_key(std::string_view row_key, std::uint16_t field) {
  std::string key = make_value_prefix(row_key);
  key.push_back(static_cast<char>(field >> 8U));
  key.push_back(static_cast<char>(field));
  key.append(strip_storage_prefix(row_key));
  return key;
}

std::optional<std::string> get_owning_row_key(std::string_view key) {
  if (!is_value_key(key)) {
    return std::nullopt;
  }
  return std::string(key).erase(get_storage_prefix_size(key), value_key_overhead);
}

std::size_t get_table_prefix_size(std::string_view key) {
  return get_storage_prefix_size(key) + (is_value_key(key) ? value_key_overhead : 0);
}

std::vector<std::uint16_t> list_external_fields(const Transaction& transaction, KeyRange keys,
                                                FieldSet fields) {
  std::vector<std::uint16_t> external_fields;
  const std::string prefix = make_value_prefix(keys.begin);
  const std::string end = get_prefix_end(prefix);
  if (get_storage_prefix_size(keys.begin) == 0 || keys.end > prefix ||
      transaction.estimate_range_size({prefix, end}) == 0) {
    return external_fields;
  }
  // An estimate cannot show that a field has no key: that of an empty range may be a whole block.
  Transaction reader = transaction.fork_reader(nullptr);
  for (std::string begin = prefix;;) {
    Cursor cursor = reader.scan({begin, end}, ScanDirection::forward, {ReadIntent::uncertified});
    if (!cursor.next()) {
      break;
    }
    const std::string_view key = cursor.get_key();
    const auto field =
        static_cast<std::uint16_t>(static_cast<std::uint8_t>(key[prefix.size()]) << 8U |
                                   static_cast<std::uint8_t>(key[prefix.size() + 1]));
    if (fields.contains(field)) {
      external_fields.push_back(field);
    }
    begin = get_prefix_end(key.substr(0, get_table_prefix_size(key)));
  }
  return external_fields;
}

std::uint64_t estimate_stored_size(const Transaction& transaction, KeyRange keys, FieldSet fields) {
  return estimate_stored_size(transaction, keys, list_external_fields(transaction, keys, fields));
}

std::uint64_t estimate_stored_size(const Transaction& transaction, KeyRange keys,
                                   std::span<const std::uint16_t> fields) {
  std::uint64_t size = transaction.estimate_range_size(keys);
  for (const std::uint16_t field : fields) {
    size += transaction.estimate_range_size(
        {make_value_key(keys.begin, field), make_value_key(keys.end, field)});
  }
  return size;
}

std::string_view ValueSource::read_encoding(std::string_view row_key, ValueReference reference,
                                            std::string& buffer) const {
  const std::string key = make_value_key(row_key, reference.field);
  if (const Reader* reader = std::get_if<Reader>(&source_)) {
    return (*reader)(key, buffer);
  }
  const PointRead* read = std::get_if<PointRead>(&source_);
  const std::optional<std::string_view> encoding =
      read != nullptr ? read->transaction->read_dependent_value(key, read->visibility, buffer)
                      : std::get<const Cursor*>(source_)->read_dependent_value(
                            key, get_table_prefix_size(key), buffer);
  if (!encoding || encoding->size() != reference.size) {
    throw_sql_error(SqlState::data_corrupted,
                    "a row refers to an external value of {} bytes in field {}, which {}",
                    reference.size, reference.field,
                    encoding ? fmt::format("has {} bytes", encoding->size()) : "is missing");
  }
  return *encoding;
}

Value ValueSource::read_value(std::string_view row_key, ValueReference reference) const {
  ValueBuffer buffer;
  std::string_view encoding = read_encoding(row_key, reference, buffer.bytes);
  return read_stored_value(encoding);
}

std::string_view ValueSource::expand_row(std::string_view row_key, std::string_view row_value,
                                         std::string& buffer) const {
  if (list_value_references(row_value).empty()) {
    return row_value;
  }
  buffer.clear();
  ValueBuffer value_buffer;
  for (std::uint16_t field = 0; !row_value.empty(); ++field) {
    std::string_view encoding = take_stored_value(row_value);
    if (starts_with_reference(encoding)) {
      encoding = read_encoding(row_key, {field, read_stored_value(encoding).get_referenced_size()},
                               value_buffer.bytes);
    }
    buffer.append(encoding);
  }
  return buffer;
}

}  // namespace quorate::sql
