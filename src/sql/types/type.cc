#include "sql/types/type.h"

#include <algorithm>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "sql/types/evaluation_context.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

constexpr std::int32_t max_character_length = 10'485'760;
constexpr std::int32_t max_time_precision = 6;

constexpr std::string_view unimplemented_type_names[] = {
    "bit",     "box",          "cid",           "cidr",        "circle",       "daterange",
    "inet",    "int4range",    "int8range",     "jsonpath",    "line",         "lseg",
    "macaddr", "macaddr8",     "money",         "numrange",    "path",         "pg_lsn",
    "point",   "polygon",      "refcursor",     "regconfig",   "tid",          "timetz",
    "tsquery", "tsrange",      "tstzrange",     "tsvector",    "varbit",       "xid8",
    "xml",     "regcollation", "regdictionary", "pg_snapshot", "txid_snapshot"};

struct TypeTable {
  std::vector<TypeInfo> rows;
  // Row index plus one, or 0.
  std::vector<std::uint8_t> row_numbers_by_oid = std::vector<std::uint8_t>(first_user_oid);
  absl::flat_hash_map<std::string, Oid> oids_by_name;

  void add_row(TypeInfo info) {
    oids_by_name.emplace(info.name, info.oid);
    row_numbers_by_oid[info.oid] = static_cast<std::uint8_t>(rows.size() + 1);
    rows.push_back(std::move(info));
  }

  void add_type(Type type, const std::string& name, const std::string& sql_name,
                std::int16_t length, TypeCategory category, Oid array_oid,
                bool is_preferred = false, Oid element_oid = 0) {
    add_row({type.oid, name, sql_name, length, category, is_preferred, element_oid, array_oid});
    if (array_oid != 0) {
      add_row(
          {array_oid, "_" + name, sql_name + "[]", -1, TypeCategory::array, false, type.oid, 0});
    }
  }
};

TypeTable make_type_table() {
  using enum TypeCategory;
  TypeTable table;
  table.add_type(types::boolean, "bool", "boolean", 1, boolean, 1000, true);
  table.add_type(types::bytea, "bytea", "bytea", -1, user, 1001);
  table.add_type(types::internal_char, "char", "\"char\"", 1, internal, 1002);
  table.add_type(types::name, "name", "name", 64, string, 1003);
  table.add_type(types::int8, "int8", "bigint", 8, numeric, 1016);
  table.add_type(types::int2, "int2", "smallint", 2, numeric, 1005);
  table.add_type(types::int2vector, "int2vector", "int2vector", -1, array, 1006, false, 21);
  table.add_type(types::int4, "int4", "integer", 4, numeric, 1007);
  table.add_type(types::regproc, "regproc", "regproc", 4, numeric, 1008);
  table.add_type(types::text, "text", "text", -1, string, 1009, true);
  table.add_type(types::oid, "oid", "oid", 4, numeric, 1028, true);
  table.add_type(types::xid, "xid", "xid", 4, user, 1011);
  table.add_type(types::oidvector, "oidvector", "oidvector", -1, array, 1013, false, 26);
  table.add_type(types::json, "json", "json", -1, user, 199);
  table.add_type(types::pg_node_tree, "pg_node_tree", "pg_node_tree", -1, internal, 0);
  table.add_type(types::float4, "float4", "real", 4, numeric, 1021);
  table.add_type(types::float8, "float8", "double precision", 8, numeric, 1022, true);
  table.add_type(types::unknown, "unknown", "unknown", -2, unknown, 0);
  table.add_type(types::aclitem, "aclitem", "aclitem", 12, user, 1034);
  table.add_type(types::bpchar, "bpchar", "character", -1, string, 1014);
  table.add_type(types::varchar, "varchar", "character varying", -1, string, 1015);
  table.add_type(types::date, "date", "date", 4, datetime, 1182);
  table.add_type(types::time, "time", "time without time zone", 8, datetime, 1183);
  table.add_type(types::timestamp, "timestamp", "timestamp without time zone", 8, datetime, 1115);
  table.add_type(types::timestamptz, "timestamptz", "timestamp with time zone", 8, datetime, 1185,
                 true);
  table.add_type(types::interval, "interval", "interval", 16, timespan, 1187, true);
  table.add_type(types::numeric, "numeric", "numeric", -1, numeric, 1231);
  table.add_type(types::regprocedure, "regprocedure", "regprocedure", 4, numeric, 2207);
  table.add_type(types::regoper, "regoper", "regoper", 4, numeric, 2208);
  table.add_type(types::regoperator, "regoperator", "regoperator", 4, numeric, 2209);
  table.add_type(types::regclass, "regclass", "regclass", 4, numeric, 2210);
  table.add_type(types::regtype, "regtype", "regtype", 4, numeric, 2211);
  table.add_type(types::record, "record", "record", -1, pseudo, 2287);
  table.add_type(types::void_type, "void", "void", 4, pseudo, 0);
  table.add_type(types::uuid, "uuid", "uuid", 16, user, 2951);
  table.add_type(types::jsonb, "jsonb", "jsonb", -1, user, 3807);
  table.add_type(types::regnamespace, "regnamespace", "regnamespace", 4, numeric, 4090);
  table.add_type(types::regrole, "regrole", "regrole", 4, numeric, 4097);
  table.add_type(types::any, "any", "\"any\"", 4, pseudo, 0);
  table.add_type(types::anyarray, "anyarray", "anyarray", -1, pseudo, 0);
  table.add_type(types::anyelement, "anyelement", "anyelement", 4, pseudo, 0);
  table.add_type(types::anynonarray, "anynonarray", "anynonarray", 4, pseudo, 0);
  table.add_type(types::anyenum, "anyenum", "anyenum", 4, pseudo, 0);
  table.add_type(types::anycompatible, "anycompatible", "anycompatible", 4, pseudo, 0);
  table.add_type(types::anycompatiblearray, "anycompatiblearray", "anycompatiblearray", -1, pseudo,
                 0);
  return table;
}

const TypeTable& get_type_table() {
  static const TypeTable table = make_type_table();
  return table;
}

[[noreturn]] void throw_invalid_modifier() {
  throw_sql_error(SqlState::invalid_parameter_value, "invalid type modifier");
}

std::int32_t make_length_typmod(std::string_view type_name, std::int32_t length) {
  if (length < 1) {
    throw_sql_error(SqlState::invalid_parameter_value, "length for type {} must be at least 1",
                    type_name);
  }
  if (length > max_character_length) {
    throw_sql_error(SqlState::invalid_parameter_value, "length for type {} cannot exceed {}",
                    type_name, max_character_length);
  }
  return length + typmod_offset;
}

std::int32_t make_precision_typmod(std::int32_t precision) {
  if (precision < 0) {
    throw_sql_error(SqlState::invalid_parameter_value, "precision {} must not be negative",
                    precision);
  }
  return std::min(precision, max_time_precision);
}

std::int32_t make_numeric_typmod(std::int32_t precision, std::int32_t scale) {
  if (precision < 1 || precision > 1000) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "NUMERIC precision {} must be between 1 and 1000", precision);
  }
  if (scale < -1000 || scale > 1000) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "NUMERIC scale {} must be between -1000 and 1000", scale);
  }
  return ((precision << 16) | (scale & 0x7FF)) + typmod_offset;
}

std::string format_enum_type(Oid oid, const TypeCatalog* catalog) {
  if (catalog != nullptr) {
    if (std::optional<std::string> name = catalog->find_object_name(types::regtype, oid)) {
      return *name;
    }
  }
  return fmt::format("enum {}", oid);
}

}  // namespace

std::span<const TypeInfo> get_builtin_types() {
  return get_type_table().rows;
}

const TypeInfo* find_builtin_type(Oid oid) {
  const TypeTable& table = get_type_table();
  const std::size_t row_number = oid < first_user_oid ? table.row_numbers_by_oid[oid] : 0;
  return row_number == 0 ? nullptr : &table.rows[row_number - 1];
}

std::optional<Type> find_builtin_type(std::string_view name) {
  const auto& oids_by_name = get_type_table().oids_by_name;
  if (const auto entry = oids_by_name.find(std::string(name)); entry != oids_by_name.end()) {
    return Type{entry->second};
  }
  if (std::ranges::find(unimplemented_type_names, name) != std::end(unimplemented_type_names)) {
    throw_unsupported(fmt::format("type {}", name));
  }
  return std::nullopt;
}

TypeCategory get_type_category(Type type) {
  if (type.oid >= first_user_oid) {
    return is_enum_type(type) ? TypeCategory::enumeration : TypeCategory::array;
  }
  const TypeInfo* info = find_builtin_type(type.oid);
  return info == nullptr ? TypeCategory::user : info->category;
}

bool is_preferred_type(Type type) {
  const TypeInfo* info = find_builtin_type(type.oid);
  return info != nullptr && info->is_preferred;
}

std::int16_t get_type_length(Type type) {
  if (const TypeInfo* info = find_builtin_type(type.oid)) {
    return info->length;
  }
  return is_enum_type(type) ? 4 : -1;
}

bool is_array_type(Type type) {
  return get_type_category(type) == TypeCategory::array;
}

Type get_element_type(Type array_type) {
  const TypeInfo* info = find_builtin_type(array_type.oid);
  return {info == nullptr ? array_type.oid - 1 : info->element_oid, array_type.typmod};
}

Type get_array_type(Type element_type) {
  if (is_enum_type(element_type)) {
    return Type{element_type.oid + 1};
  }
  const TypeInfo* info = find_builtin_type(element_type.oid);
  if (info != nullptr && info->array_oid != 0) {
    return {info->array_oid, element_type.typmod};
  }
  if (is_array_type(element_type)) {
    throw_unsupported("a multidimensional array");
  }
  throw_sql_error(SqlState::undefined_object, "could not find array type for data type {}",
                  format_type(element_type));
}

bool is_comparable_type(Type type) {
  if (is_array_type(type)) {
    return is_comparable_type(get_element_type(type));
  }
  return !type.is(types::json) && !type.is(types::xid) && !type.is(types::void_type);
}

bool is_collatable_type(Type type) {
  if (is_array_type(type)) {
    return is_collatable_type(get_element_type(type));
  }
  return get_type_category(type) == TypeCategory::string || type.is(types::pg_node_tree);
}

bool is_oid_type(Type type) {
  switch (type.oid) {
    case types::oid.oid:
    case types::regproc.oid:
    case types::regprocedure.oid:
    case types::regoper.oid:
    case types::regoperator.oid:
    case types::regclass.oid:
    case types::regtype.oid:
    case types::regnamespace.oid:
    case types::regrole.oid:
      return true;
    default:
      return false;
  }
}

Type apply_type_modifiers(Type type, std::span<const std::int32_t> modifiers) {
  if (modifiers.empty()) {
    return type.drop_typmod();
  }
  const Type base_type = is_array_type(type) ? get_element_type(type) : type;
  const bool accepts_two_modifiers = base_type.is(types::numeric) || base_type.is(types::interval);
  const bool has_second_modifier = modifiers.size() > 1;
  std::int32_t typmod = -1;
  switch (base_type.oid) {
    case types::varchar.oid:
      typmod = make_length_typmod("varchar", modifiers[0]);
      break;
    case types::bpchar.oid:
      typmod = make_length_typmod("char", modifiers[0]);
      break;
    case types::time.oid:
    case types::timestamp.oid:
    case types::timestamptz.oid:
      typmod = make_precision_typmod(modifiers[0]);
      break;
    case types::numeric.oid:
      typmod = make_numeric_typmod(modifiers[0], has_second_modifier ? modifiers[1] : 0);
      break;
    case types::interval.oid:
      typmod = make_interval_typmod(modifiers[0],
                                    has_second_modifier ? make_precision_typmod(modifiers[1]) : -1);
      break;
    default:
      throw_sql_error(SqlState::syntax_error, "type modifier is not allowed for type \"{}\"",
                      format_type(type));
  }
  if (modifiers.size() > (accepts_two_modifiers ? 2U : 1U)) {
    throw_invalid_modifier();
  }
  return {type.oid, typmod};
}

std::string format_type(Type type, const TypeCatalog* catalog) {
  if (is_enum_type(type)) {
    return format_enum_type(type.oid, catalog);
  }
  if (is_array_type(type) && !is_vector_type(type)) {
    return format_type(get_element_type(type), catalog) + "[]";
  }
  const TypeInfo* info = find_builtin_type(type.oid);
  if (info == nullptr) {
    return "???";
  }
  if (type.typmod < 0) {
    return info->sql_name;
  }
  switch (type.oid) {
    case types::varchar.oid:
    case types::bpchar.oid:
      return fmt::format("{}({})", info->sql_name, type.typmod - typmod_offset);
    case types::numeric.oid:
      return fmt::format("numeric({},{})", get_typmod_precision(type.typmod),
                         get_typmod_scale(type.typmod));
    case types::time.oid:
    case types::timestamp.oid:
    case types::timestamptz.oid:
      return std::string(info->sql_name)
          .insert(info->sql_name.find(' '), fmt::format("({})", type.typmod));
    case types::interval.oid:
      return "interval" + format_interval_typmod(type.typmod);
    default:
      return info->sql_name;
  }
}

}  // namespace quorate::sql
