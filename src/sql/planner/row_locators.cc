#include "sql/planner/row_locators.h"

#include <xxhash.h>

#include "common/codec.h"
#include "sql/table/partitions.h"
#include "sql/types/binary_fields.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_locator.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

// The arguments are the table's OID, the number of key columns, those columns, and then the name
// and the value of each visible column.
constexpr std::size_t first_key_position = 2;

// The result has the OID, the key in its order, a hash of the row, the key's types and values, and
// the size of those.
Value compute_locator(const FunctionCall& call) {
  const std::size_t key_end = first_key_position + call.get_integer(1);
  std::string locator;
  write_integer<Oid>(locator, call.get_integer(0));
  std::string stored_keys;
  for (std::size_t position = first_key_position; position < key_end; ++position) {
    append_key(locator, call[position]);
    Encoder{stored_keys}(call.function.argument_types[position].oid);
    append_stored_value(stored_keys, call[position]);
  }
  // The sum is the same for a partition and its parent, whose columns may be in another order.
  XXH128_hash_t sum{};
  for (std::size_t position = key_end; position < call.get_argument_count(); position += 2) {
    if (!call[position + 1].is_null()) {
      std::string bytes;
      append_key(bytes, call[position]);
      append_key(bytes, call[position + 1]);
      const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
      sum = {sum.low64 + hash.low64, sum.high64 + hash.high64};
    }
  }
  write_integer<std::uint64_t>(locator, sum.high64);
  write_integer<std::uint64_t>(locator, sum.low64);
  write_integer<std::uint32_t>(locator.append(stored_keys), stored_keys.size());
  return Value::from_string(locator);
}

Value read_located_key(const Value& locator, std::size_t key_index, Type type) {
  if (locator.is_null()) {
    return {};
  }
  std::string_view bytes = locator.get_string();
  std::string_view suffix = bytes.substr(bytes.size() - sizeof(std::uint32_t));
  bytes.remove_suffix(suffix.size());
  bytes = bytes.substr(bytes.size() - read_integer<std::uint32_t>(suffix));
  for (std::size_t index = 0; !bytes.empty(); ++index) {
    Decoder decoder(bytes);
    const std::uint64_t type_oid = decoder.read_varint();
    bytes = decoder.get_remaining();
    Value value = read_stored_value(bytes);
    if (index == key_index) {
      return type_oid == type.oid ? std::move(value) : Value();
    }
  }
  return {};
}

// The arguments are a tid or an array of them, and the index of the key column.
Value compute_located_key(const FunctionCall& call) {
  const auto key_index = static_cast<std::size_t>(call.get_integer(1));
  const Type type = call.function.result_type;
  if (call.function.argument_types[0].is(types::tid)) {
    return read_located_key(call[0], key_index, type);
  }
  std::vector<Value> keys;
  for (const Value& locator : call[0].get_elements()) {
    keys.push_back(read_located_key(locator, key_index, get_element_type(type)));
  }
  return Value::from_array(std::move(keys));
}

// The key columns of a keyed locator are never NULL.
const FunctionDefinition& get_locator_definition(bool is_keyed) {
  static const FunctionDefinition keyed_definition{
      .name = "row_locator", .options = {.is_strict = false}, .scalar_function = compute_locator};
  static const FunctionDefinition unkeyed_definition = keyed_definition;
  return is_keyed ? keyed_definition : unkeyed_definition;
}

ExpressionPtr make_internal_call(const FunctionDefinition& definition, Type type,
                                 ExpressionList arguments) {
  std::vector<Type> argument_types;
  std::ranges::transform(arguments, std::back_inserter(argument_types), &Expression::type);
  return make_expression({.kind = ExpressionKind::function,
                          .type = type,
                          .arguments = std::move(arguments),
                          .function = {.definition = &definition,
                                       .argument_types = std::move(argument_types),
                                       .result_type = type}});
}

ExpressionPtr make_count(std::size_t count) {
  return make_constant(Value::from_integer(static_cast<std::int64_t>(count)), types::int4);
}

}  // namespace

ExpressionPtr make_row_locator(const LoweredRange& range, ExpressionPtr table_oid,
                               const Catalog& catalog) {
  const Relation& table = *range.relation;
  if (range.table == nullptr || table.indexes.empty()) {
    throw_unsupported(fmt::format("system column \"ctid\" of \"{}\"", table.name));
  }
  // A row has the same value through each of its ancestors, so the root's key is used.
  const Relation& root = *list_ancestors(catalog, table).back();
  const std::vector<IndexKey>& root_keys = root.get_clustered_index().keys;
  const ColumnIndex own_column = *table.get_clustered_index().keys[0].column;
  ExpressionList arguments{std::move(table_oid), make_count(root_keys.size())};
  bool is_keyed = true;
  if (!root.columns[*root_keys[0].column].is_row_id) {
    for (const IndexKey& key : root_keys) {
      arguments.push_back(range.get_column(*table.find_column(root.columns[*key.column].name)));
    }
  } else if (!table.partitioning && table.columns[own_column].is_row_id) {
    arguments.push_back(range.get_column(own_column));
  } else {
    // A partition with a primary key of its own has no row identifier, so its hash identifies it.
    is_keyed = false;
    const auto offset = static_cast<Slot>(table.columns.size() + PartitionFields::row_id);
    arguments.push_back(table.partitioning
                            ? make_slot_reference(range.table->first_slot + offset, types::int8)
                            : make_constant({}, types::int8));
  }
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (const Column& column = table.columns[index]; column.is_visible()) {
      arguments.push_back(make_constant(Value::from_string(column.name), types::text));
      arguments.push_back(range.get_column(index));
    }
  }
  return make_internal_call(get_locator_definition(is_keyed), types::tid, std::move(arguments));
}

std::vector<LocatedKey> list_located_keys(const Expression& locator, const ExpressionPtr& operand) {
  static const FunctionDefinition definition{.name = "located_key",
                                             .scalar_function = compute_located_key};
  std::vector<LocatedKey> keys;
  if (locator.kind != ExpressionKind::function ||
      locator.function.definition != &get_locator_definition(/*is_keyed=*/true) ||
      operand->is_volatile() || operand->slots.intersects(locator.slots)) {
    return keys;
  }
  const bool is_array = is_array_type(operand->type);
  const auto key_count = static_cast<std::size_t>(locator.arguments[1]->value.get_integer());
  for (std::size_t index = 0; index < key_count; ++index) {
    const ExpressionPtr& column = locator.arguments[first_key_position + index];
    const Type type = column->type;
    // The stored form of such a value is not that of its column.
    if (is_array_type(type) || is_row_type(type) || type.domain_oid != 0) {
      break;
    }
    keys.push_back({column, make_internal_call(definition, is_array ? get_array_type(type) : type,
                                               {operand, make_count(index)})});
  }
  return keys;
}

}  // namespace quorate::sql
