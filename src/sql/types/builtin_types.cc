// The table of type descriptors, and the look-ups of type.h in it.

#include <algorithm>
#include <array>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "sql/types/access_item.h"
#include "sql/types/bit_string.h"
#include "sql/types/json_path.h"
#include "sql/types/log_position.h"
#include "sql/types/network_address.h"
#include "sql/types/point.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/range.h"
#include "sql/types/row_locator.h"
#include "sql/types/sql_error.h"
#include "sql/types/text_search/types.h"
#include "sql/types/transaction_id.h"
#include "sql/types/type_modifiers.h"
#include "sql/types/value_formats.h"

namespace quorate::sql {
namespace {

namespace binary = binary_formats;
namespace text = text_formats;

// Descriptors, except those of array types.
struct DescriptorList {
  // `family` has the remaining fields. The result is valid until the next call.
  TypeDescriptor& add_type(TypeDescriptor family, Type type, std::string name, std::string sql_name,
                           std::int16_t length, Oid array_oid) {
    family.oid = type.oid;
    family.name = std::move(name);
    family.sql_name = std::move(sql_name);
    family.length = length;
    family.array_oid = array_oid;
    return descriptors.emplace_back(std::move(family));
  }

  std::vector<TypeDescriptor> descriptors;
};

TypeDescriptor make_family(TypeCategory category, ValueKind value_kind,
                           const TextFormat& text_format,
                           const BinaryFormat& binary_format = binary::same_as_text,
                           const TypeModifier* modifier = nullptr) {
  return {.category = category,
          .value_kind = value_kind,
          .text_format = &text_format,
          .binary_format = &binary_format,
          .modifier = modifier,
          .is_collatable = category == TypeCategory::string};
}

void add_number_types(DescriptorList& list) {
  constexpr TypeCategory category = TypeCategory::numeric;
  const auto int2 = make_family(category, ValueKind::integer, text::integer, binary::int2);
  const auto int4 = make_family(category, ValueKind::integer, text::integer, binary::int4);
  const auto int8 = make_family(category, ValueKind::integer, text::integer, binary::int8);
  const auto numeric = make_family(category, ValueKind::numeric, text::numeric, binary::numeric,
                                   &type_modifiers::numeric_precision);
  const auto float4 = make_family(category, ValueKind::floating, text::floating, binary::float4);
  auto float8 = make_family(category, ValueKind::floating, text::floating, binary::float8);
  float8.is_preferred = true;
  list.add_type(int2, types::int2, "int2", "smallint", 2, 1005).number_rank = 1;
  list.add_type(int4, types::int4, "int4", "integer", 4, 1007).number_rank = 2;
  list.add_type(int8, types::int8, "int8", "bigint", 8, 1016).number_rank = 3;
  list.add_type(numeric, types::numeric, "numeric", "numeric", -1, 1231).number_rank = 4;
  list.add_type(float4, types::float4, "float4", "real", 4, 1021).number_rank = 5;
  list.add_type(float8, types::float8, "float8", "double precision", 8, 1022).number_rank = 6;
}

void add_identifier_types(DescriptorList& list) {
  auto identifier = make_family(TypeCategory::user, ValueKind::integer, text::integer, binary::oid);
  list.add_type(identifier, types::xid, "xid", "xid", 4, 1011).is_comparable = false;
  identifier.category = TypeCategory::numeric;
  identifier.is_object_identifier = true;
  list.add_type(identifier, types::oid, "oid", "oid", 4, 1028).is_preferred = true;
  identifier.text_format = &text::object_reference;
  list.add_type(identifier, types::regproc, "regproc", "regproc", 4, 1008).depends_on_catalog =
      true;
  list.add_type(identifier, types::regprocedure, "regprocedure", "regprocedure", 4, 2207)
      .depends_on_catalog = true;
  list.add_type(identifier, types::regoper, "regoper", "regoper", 4, 2208);
  list.add_type(identifier, types::regoperator, "regoperator", "regoperator", 4, 2209);
  identifier.depends_on_catalog = true;
  list.add_type(identifier, types::regclass, "regclass", "regclass", 4, 2210);
  list.add_type(identifier, types::regtype, "regtype", "regtype", 4, 2211);
  list.add_type(identifier, types::regnamespace, "regnamespace", "regnamespace", 4, 4090);
  list.add_type(identifier, types::regrole, "regrole", "regrole", 4, 4097);
}

void add_string_types(DescriptorList& list) {
  auto string = make_family(TypeCategory::string, ValueKind::string, text::string);
  list.add_type(string, types::text, "text", "text", -1, 1009).is_preferred = true;
  list.add_type(string, types::name, "name", "name", 64, 1003).text_format = &text::name;
  list.add_type(string, types::pg_node_tree, "pg_node_tree", "pg_node_tree", -1, 0).category =
      TypeCategory::internal;
  string.modifier = &type_modifiers::character_length;
  list.add_type(string, types::varchar, "varchar", "character varying", -1, 1015);
  string.value_kind = ValueKind::padded_string;
  list.add_type(string, types::bpchar, "bpchar", "character", -1, 1014);
}

void add_time_types(DescriptorList& list) {
  auto datetime =
      make_family(TypeCategory::datetime, ValueKind::integer, text::datetime, binary::date);
  list.add_type(datetime, types::date, "date", "date", 4, 1182);
  datetime.modifier = &type_modifiers::time_precision;
  datetime.binary_format = &binary::time;
  list.add_type(datetime, types::time, "time", "time without time zone", 8, 1183);
  datetime.binary_format = &binary::timestamp;
  list.add_type(datetime, types::timestamp, "timestamp", "timestamp without time zone", 8, 1115);
  datetime.is_preferred = true;
  list.add_type(datetime, types::timestamptz, "timestamptz", "timestamp with time zone", 8, 1185);
  const auto interval = make_family(TypeCategory::timespan, ValueKind::interval, text::interval,
                                    binary::interval, &type_modifiers::interval_fields);
  list.add_type(interval, types::interval, "interval", "interval", 16, 1187).is_preferred = true;
}

void add_other_scalar_types(DescriptorList& list) {
  constexpr TypeCategory user = TypeCategory::user;
  const auto boolean =
      make_family(TypeCategory::boolean, ValueKind::integer, text::boolean, binary::boolean);
  list.add_type(boolean, types::boolean, "bool", "boolean", 1, 1000).is_preferred = true;
  const auto byte = make_family(TypeCategory::internal, ValueKind::integer, text::internal_char,
                                binary::internal_char);
  list.add_type(byte, types::internal_char, "char", "\"char\"", 1, 1002);
  const auto bytea = make_family(user, ValueKind::string, text::bytea, binary::bytea);
  list.add_type(bytea, types::bytea, "bytea", "bytea", -1, 1001);
  const auto uuid = make_family(user, ValueKind::string, text::uuid, binary::fixed_string);
  list.add_type(uuid, types::uuid, "uuid", "uuid", 16, 2951);
  const auto json = make_family(user, ValueKind::string, text::json);
  list.add_type(json, types::json, "json", "json", -1, 199).is_comparable = false;
  const auto jsonb = make_family(user, ValueKind::jsonb, text::jsonb, binary::jsonb);
  list.add_type(jsonb, types::jsonb, "jsonb", "jsonb", -1, 3807);
  auto string = make_family(user, ValueKind::string, text::string);
  list.add_type(string, types::aclitem, "aclitem", "aclitem", 12, 1034).text_format =
      &text::access_item;
  string.category = TypeCategory::unknown;
  list.add_type(string, types::unknown, "unknown", "unknown", -2, 0);
}

void add_pseudo_types(DescriptorList& list) {
  const auto record =
      make_family(TypeCategory::pseudo, ValueKind::record, text::record, binary::record);
  list.add_type(record, types::record, "record", "record", -1, 2287).depends_on_catalog = true;
  auto pseudo = make_family(TypeCategory::pseudo, ValueKind::string, text::void_type);
  list.add_type(pseudo, types::void_type, "void", "void", 4, 0).is_comparable = false;
  pseudo.text_format = &text::unsupported;
  list.add_type(pseudo, types::any, "any", "\"any\"", 4, 0);
  list.add_type(pseudo, types::anyarray, "anyarray", "anyarray", -1, 0);
  list.add_type(pseudo, types::anyelement, "anyelement", "anyelement", 4, 0);
  list.add_type(pseudo, types::anynonarray, "anynonarray", "anynonarray", 4, 0);
  list.add_type(pseudo, types::anyenum, "anyenum", "anyenum", 4, 0);
  list.add_type(pseudo, types::anycompatible, "anycompatible", "anycompatible", 4, 0);
  list.add_type(pseudo, types::anycompatiblearray, "anycompatiblearray", "anycompatiblearray", -1,
                0);
}

void add_address_types(DescriptorList& list) {
  const auto network = make_family(TypeCategory::network, ValueKind::string, text::network_address,
                                   binary::network_address);
  list.add_type(network, types::inet, "inet", "inet", -1, 1041).is_preferred = true;
  list.add_type(network, types::cidr, "cidr", "cidr", -1, 651);
  const auto hardware = make_family(TypeCategory::user, ValueKind::string, text::hardware_address,
                                    binary::hardware_address);
  list.add_type(hardware, types::macaddr, "macaddr", "macaddr", 6, 1040);
  list.add_type(hardware, types::macaddr8, "macaddr8", "macaddr8", 8, 775);
  const auto position =
      make_family(TypeCategory::user, ValueKind::string, text::log_position, binary::fixed_string);
  list.add_type(position, types::pg_lsn, "pg_lsn", "pg_lsn", 8, 3221);
}

void add_transaction_id_type(DescriptorList& list) {
  const auto identifier = make_family(TypeCategory::user, ValueKind::string, text::transaction_id,
                                      binary::fixed_string);
  list.add_type(identifier, types::xid8, "xid8", "xid8", 8, 271);
}

void add_row_locator_type(DescriptorList& list) {
  const auto locator =
      make_family(TypeCategory::user, ValueKind::string, text::row_locator, binary::row_locator);
  list.add_type(locator, types::tid, "tid", "tid", 6, 1010);
}

void add_bit_types(DescriptorList& list) {
  const auto bits = make_family(TypeCategory::bit_string, ValueKind::string, text::bit_string,
                                binary::bit_string, &type_modifiers::bit_length);
  list.add_type(bits, types::bit, "bit", "bit", -1, 1561);
  list.add_type(bits, types::varbit, "varbit", "bit varying", -1, 1563).is_preferred = true;
}

void add_range_types(DescriptorList& list) {
  for (const RangeFamily& family : range_families) {
    const bool has_numbers = is_integer_type(family.subtype) || family.subtype.is(types::numeric);
    const auto ranges =
        make_family(TypeCategory::range, ValueKind::array,
                    has_numbers ? text::number_ranges : text::time_ranges, binary::range);
    std::string name = fmt::format("{}range", family.name_prefix);
    list.add_type(ranges, family.range_type, name, name, -1, family.range_type.oid + 1);
    name = fmt::format("{}multirange", family.name_prefix);
    list.add_type(ranges, family.multirange_type, name, name, -1, family.multirange_array_oid)
        .binary_format = &binary::multirange;
  }
}

void add_other_version_4_types(DescriptorList& list) {
  const auto citext = make_family(TypeCategory::string, ValueKind::caseless_string, text::string);
  list.add_type(citext, types::citext, "citext", "citext", -1, types::citext.oid + 1);
  const auto path =
      make_family(TypeCategory::user, ValueKind::string, text::json_path, binary::jsonb);
  list.add_type(path, types::jsonpath, "jsonpath", "jsonpath", -1, 4073).is_comparable = false;
  const auto point =
      make_family(TypeCategory::geometric, ValueKind::string, text::point, binary::fixed_string);
  list.add_type(point, types::point, "point", "point", 16, 1017).is_comparable = false;
}

void add_text_search_types(DescriptorList& list) {
  const auto vector =
      make_family(TypeCategory::user, ValueKind::string, text::tsvector, binary::tsvector);
  list.add_type(vector, types::tsvector, "tsvector", "tsvector", -1, 3643);
  const auto query =
      make_family(TypeCategory::user, ValueKind::search_query, text::tsquery, binary::tsquery);
  list.add_type(query, types::tsquery, "tsquery", "tsquery", -1, 3645);
  auto identifier =
      make_family(TypeCategory::numeric, ValueKind::integer, text::search_object, binary::oid);
  identifier.is_object_identifier = true;
  list.add_type(identifier, types::regconfig, "regconfig", "regconfig", 4, 3735);
  list.add_type(identifier, types::regdictionary, "regdictionary", "regdictionary", 4, 3770);
}

void add_routine_types(DescriptorList& list) {
  auto string = make_family(TypeCategory::user, ValueKind::string, text::string);
  string.is_comparable = false;
  list.add_type(string, types::refcursor, "refcursor", "refcursor", -1, 2201);
  string.category = TypeCategory::pseudo;
  list.add_type(string, types::cstring, "cstring", "cstring", -2, 1263);
  string.text_format = &text::unsupported;
  constexpr std::tuple<Oid, const char*, std::int16_t> types_without_values[] = {
      {269, "table_am_handler", 4},
      {325, "index_am_handler", 4},
      {types::trigger.oid, "trigger", 4},
      {2280, "language_handler", 4},
      {types::internal.oid, "internal", 8},
      {3115, "fdw_handler", 4},
      {3310, "tsm_handler", 4},
      {types::anyrange.oid, "anyrange", -1},
      {types::event_trigger.oid, "event_trigger", 4},
      {types::anymultirange.oid, "anymultirange", -1},
      {4538, "anycompatiblemultirange", -1},
      {types::anycompatiblenonarray.oid, "anycompatiblenonarray", 4},
      {5080, "anycompatiblerange", -1}};
  for (const auto& [oid, name, length] : types_without_values) {
    list.add_type(string, {oid}, name, name, length, 0);
  }
}

TypeDescriptor make_array_family() {
  return make_family(TypeCategory::array, ValueKind::array, text::array, binary::array);
}

void add_vector_types(DescriptorList& list) {
  const TypeDescriptor vector = make_array_family();
  list.add_type(vector, types::int2vector, "int2vector", "int2vector", -1, 1006).element_oid =
      types::int2.oid;
  list.add_type(vector, types::oidvector, "oidvector", "oidvector", -1, 1013).element_oid =
      types::oid.oid;
}

class TypeTable {
 public:
  TypeTable() {
    descriptors_.push_back(make_family(TypeCategory::user, ValueKind::string, text::unsupported));
    descriptors_.back().sql_name = "???";

    auto enumeration =
        make_family(TypeCategory::enumeration, ValueKind::integer, text::enumeration);
    enumeration.depends_on_catalog = true;
    add_with_array(DescriptorList().add_type(enumeration, {enum_descriptor_oid}, "", "enum", 4,
                                             enum_array_descriptor_oid));
    auto composite =
        make_family(TypeCategory::composite, ValueKind::record, text::record, binary::record);
    composite.depends_on_catalog = true;
    add_with_array(DescriptorList().add_type(composite, {composite_descriptor_oid}, "", "composite",
                                             -1, composite_array_descriptor_oid));
    first_builtin_index_ = descriptors_.size();

    DescriptorList list;
    for (const auto add_types :
         {add_number_types, add_identifier_types, add_string_types, add_time_types,
          add_other_scalar_types, add_pseudo_types, add_vector_types}) {
      add_types(list);
    }
    const auto add_later_types = [&list](ClusterVersion version,
                                         std::initializer_list<void (*)(DescriptorList&)> groups) {
      const std::size_t earlier_count = list.descriptors.size();
      for (const auto add_types : groups) {
        add_types(list);
      }
      for (TypeDescriptor& descriptor : std::span(list.descriptors).subspan(earlier_count)) {
        descriptor.min_cluster_version = version;
      }
    };
    add_later_types(ClusterVersion::v4,
                    {add_address_types, add_bit_types, add_other_version_4_types, add_range_types,
                     add_routine_types});
    add_later_types(ClusterVersion::v6,
                    {add_row_locator_type, add_text_search_types, add_transaction_id_type});
    std::ranges::sort(list.descriptors, {}, &TypeDescriptor::oid);
    for (const TypeDescriptor& descriptor : list.descriptors) {
      add_with_array(descriptor);
    }
    for (const TypeDescriptor& descriptor : get_builtin_descriptors()) {
      oids_by_name_.emplace(descriptor.name, descriptor.oid);
    }
  }

  [[nodiscard]] const TypeDescriptor& get_descriptor(Type type) const {
    const Oid oid = type.is_user_defined() ? type.descriptor_oid : type.oid;
    const std::size_t index = oid < first_user_oid ? indexes_by_oid_[oid] : 0;
    return descriptors_[type.is_user_defined() || index >= first_builtin_index_ ? index : 0];
  }
  [[nodiscard]] std::span<const TypeDescriptor> get_builtin_descriptors() const {
    return std::span(descriptors_).subspan(first_builtin_index_);
  }
  [[nodiscard]] std::optional<Type> find_type(std::string_view name) const {
    const auto entry = oids_by_name_.find(std::string(name));
    return entry != oids_by_name_.end() ? std::optional(Type{entry->second}) : std::nullopt;
  }

 private:
  void add_descriptor(TypeDescriptor descriptor) {
    indexes_by_oid_[descriptor.oid] = static_cast<std::uint16_t>(descriptors_.size());
    descriptors_.push_back(std::move(descriptor));
  }

  void add_with_array(const TypeDescriptor& element) {
    add_descriptor(element);
    if (element.array_oid == 0) {
      return;
    }
    TypeDescriptor array = make_array_family();
    array.oid = element.array_oid;
    array.name = "_" + element.name;
    array.sql_name = element.sql_name + "[]";
    array.element_oid = element.oid;
    array.is_comparable = element.is_comparable;
    array.is_collatable = element.is_collatable;
    array.depends_on_catalog = element.depends_on_catalog;
    array.min_cluster_version = element.min_cluster_version;
    add_descriptor(std::move(array));
  }

  // That of undefined types, those that user-defined types share, and those of built-in types.
  std::vector<TypeDescriptor> descriptors_;
  std::size_t first_builtin_index_ = 0;
  std::array<std::uint16_t, first_user_oid> indexes_by_oid_{};
  absl::flat_hash_map<std::string, Oid> oids_by_name_;
};

const TypeTable& get_type_table() {
  static const TypeTable table;
  return table;
}

}  // namespace

const TypeDescriptor& get_descriptor(Type type) {
  return get_type_table().get_descriptor(type);
}

std::span<const TypeDescriptor> get_builtin_types() {
  return get_type_table().get_builtin_descriptors();
}

const TypeDescriptor* find_builtin_type(Oid oid) {
  const TypeDescriptor& descriptor = get_descriptor({oid});
  return descriptor.oid != 0 ? &descriptor : nullptr;
}

std::optional<Type> find_builtin_type(std::string_view name) {
  const std::optional<Type> type = get_type_table().find_type(name);
  const std::string_view element_name = name.substr(name.starts_with('_') ? 1 : 0);
  if (!type && !get_type_table().find_type(element_name) &&
      std::ranges::count(postgresql::list_types(), element_name, &postgresql::TypeEntry::name) !=
          0) {
    throw_unsupported(fmt::format("type {}", name));
  }
  return type;
}

}  // namespace quorate::sql
