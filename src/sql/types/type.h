#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/cluster_version.h"
#include "sql/types/collation_id.h"

namespace quorate::sql {

class TypeCatalog;
struct BinaryFormat;
struct TextFormat;
struct TypeModifier;
enum class ValueKind : std::uint8_t;

using Oid = std::uint32_t;

// A user-defined type takes two OIDs from here on. The second is that of its array type.
inline constexpr Oid first_user_oid = 16384;
// The OID of the catalog object that defines a user-defined type, or the elements of one.
[[nodiscard]] constexpr Oid get_defining_oid(Oid type_oid) {
  return type_oid & ~Oid{1};
}
// The descriptors that all enums, and their arrays, share. No type has these OIDs.
inline constexpr Oid enum_descriptor_oid = first_user_oid - 2;
inline constexpr Oid enum_array_descriptor_oid = first_user_oid - 1;
// Likewise for composite types, which include the row types of tables and views.
inline constexpr Oid composite_descriptor_oid = first_user_oid - 4;
inline constexpr Oid composite_array_descriptor_oid = first_user_oid - 3;

// The typmod of varchar(n) and char(n) is n plus this offset, and numeric's includes it too.
inline constexpr std::int32_t typmod_offset = 4;

// A PostgreSQL type OID and type modifier, exactly as they appear on the wire. A user-defined type
// must come from the catalog: Type{oid} alone is undefined for it.
struct Type {
  Oid oid = 0;
  std::int32_t typmod = -1;
  // For a user-defined type, the TypeDescriptor by which its values behave, so that no use of a
  // value needs the catalog to classify it. Zero for other types.
  std::uint16_t descriptor_oid = 0;
  // That of a column, a domain or an expression. Comparisons ignore it.
  CollationId collation;
  // The OID of a domain, or of an array of it. The other fields are then those of its base type, or
  // of an array of that, so only a conversion to this type needs to know.
  Oid domain_oid = 0;

  // Compares the OID only.
  [[nodiscard]] constexpr bool is(Type other) const { return oid == other.oid; }
  [[nodiscard]] constexpr bool is_user_defined() const { return oid >= first_user_oid; }
  // As the system tables show them.
  [[nodiscard]] constexpr Oid get_declared_oid() const {
    return domain_oid != 0 ? domain_oid : oid;
  }
  [[nodiscard]] constexpr std::int32_t get_declared_typmod() const {
    return domain_oid != 0 ? -1 : typmod;
  }
  // These three remove the domain and the collation.
  [[nodiscard]] constexpr Type get_base_type() const { return replace_typmod(typmod); }
  [[nodiscard]] constexpr Type replace_typmod(std::int32_t new_typmod) const {
    return {oid, new_typmod, descriptor_oid};
  }
  [[nodiscard]] constexpr Type drop_typmod() const { return replace_typmod(-1); }
  // Compares the modifier and the domain too.
  friend constexpr bool operator==(Type left, Type right) {
    return left.oid == right.oid && left.typmod == right.typmod &&
           left.domain_oid == right.domain_oid;
  }

  // Earlier releases had only enums, with even OIDs, and stored no descriptor. Any other descriptor
  // is stored in the upper half of the OID, which those releases refuse.
  void serialize(auto& archive) {
    const auto get_default_descriptor = [this]() -> std::uint16_t {
      return is_user_defined() ? enum_descriptor_oid + oid % 2 : 0;
    };
    constexpr std::uint64_t domain_flag = std::uint64_t{1} << 48U;
    constexpr std::uint64_t collation_flag = domain_flag << 1U;
    const std::uint64_t stored_descriptor =
        descriptor_oid == get_default_descriptor() ? 0 : descriptor_oid;
    const std::uint64_t own_bits = (collation ? collation_flag : 0) |
                                   (domain_oid != 0 ? domain_flag : 0) |
                                   (stored_descriptor << 32U) | oid;
    std::uint64_t bits = own_bits;
    archive(bits, typmod);
    // Encoding must not write to a type, which threads may share.
    if (bits != own_bits) {
      oid = static_cast<Oid>(bits);
      descriptor_oid = static_cast<std::uint16_t>(bits >> 32U);
      descriptor_oid = descriptor_oid != 0 ? descriptor_oid : get_default_descriptor();
      domain_oid = 0;
      collation = {};
    }
    if ((bits & domain_flag) != 0) {
      archive(domain_oid);
    }
    if ((bits & collation_flag) != 0) {
      archive(collation);
    }
  }
};

// In a switch: `case types::int4.oid:`.
namespace types {
inline constexpr Type boolean{16};
inline constexpr Type bytea{17};
inline constexpr Type internal_char{18};  // "char"
inline constexpr Type name{19};
inline constexpr Type int8{20};
inline constexpr Type int2{21};
inline constexpr Type int2vector{22};
inline constexpr Type int4{23};
inline constexpr Type regproc{24};
inline constexpr Type text{25};
inline constexpr Type oid{26};
inline constexpr Type xid{28};
inline constexpr Type oidvector{30};
inline constexpr Type json{114};
inline constexpr Type pg_node_tree{194};
inline constexpr Type float4{700};
inline constexpr Type float8{701};
inline constexpr Type unknown{705};  // An untyped literal, NULL or parameter; its value is text.
inline constexpr Type aclitem{1033};
inline constexpr Type bpchar{1042};  // char(n)
inline constexpr Type varchar{1043};
inline constexpr Type date{1082};
inline constexpr Type time{1083};
inline constexpr Type timestamp{1114};
inline constexpr Type timestamptz{1184};
inline constexpr Type interval{1186};
inline constexpr Type numeric{1700};
inline constexpr Type regprocedure{2202};
inline constexpr Type regoper{2203};
inline constexpr Type regoperator{2204};
inline constexpr Type regclass{2205};
inline constexpr Type regtype{2206};
inline constexpr Type record{2249};
inline constexpr Type void_type{2278};
inline constexpr Type uuid{2950};
inline constexpr Type jsonb{3802};
inline constexpr Type regnamespace{4089};
inline constexpr Type regrole{4096};

// From cluster version 4 on.
inline constexpr Type point{600};
inline constexpr Type cidr{650};
inline constexpr Type macaddr8{774};
inline constexpr Type macaddr{829};
inline constexpr Type inet{869};
inline constexpr Type bit{1560};
inline constexpr Type varbit{1562};
inline constexpr Type refcursor{1790};
inline constexpr Type pg_lsn{3220};
inline constexpr Type jsonpath{4072};
// An extension's type. Drivers refuse one with an OID below 10000 that they do not know.
inline constexpr Type citext{15000};

inline constexpr Type boolean_array{1000};
inline constexpr Type internal_char_array{1002};
inline constexpr Type name_array{1003};
inline constexpr Type int2_array{1005};
inline constexpr Type int4_array{1007};
inline constexpr Type text_array{1009};
inline constexpr Type int8_array{1016};
inline constexpr Type float4_array{1021};
inline constexpr Type float8_array{1022};
inline constexpr Type oid_array{1028};
inline constexpr Type aclitem_array{1034};

// Only in function signatures.
inline constexpr Type any{2276};
inline constexpr Type anyarray{2277};
inline constexpr Type anyelement{2283};
inline constexpr Type anynonarray{2776};
inline constexpr Type anyenum{3500};
inline constexpr Type anycompatible{5077};
inline constexpr Type anycompatiblearray{5078};
inline constexpr Type anycompatiblenonarray{5079};
inline constexpr Type anyrange{3831};
inline constexpr Type anymultirange{4537};
inline constexpr Type cstring{2275};
inline constexpr Type trigger{2279};
inline constexpr Type internal{2281};
inline constexpr Type event_trigger{3838};
}  // namespace types

// pg_type.typcategory.
enum class TypeCategory : char {
  array = 'A',
  boolean = 'B',
  composite = 'C',
  datetime = 'D',
  enumeration = 'E',
  geometric = 'G',
  network = 'I',
  numeric = 'N',
  pseudo = 'P',
  range = 'R',
  string = 'S',
  timespan = 'T',
  user = 'U',
  bit_string = 'V',
  unknown = 'X',
  internal = 'Z',
};

// Everything that distinguishes the values of a type, except for its casts and functions. To add a
// built-in type, add one to builtin_types.cc. See journal/type-descriptor.md for user-defined ones.
struct TypeDescriptor {
  Oid oid = 0;
  std::string name;          // pg_type.typname: "int4", "_int4".
  std::string sql_name;      // "integer", "integer[]".
  std::int16_t length = -1;  // pg_type.typlen.
  Oid array_oid = 0;         // 0 if there is no array type.
  Oid element_oid = 0;       // 0 unless an array, int2vector or oidvector.
  TypeCategory category = TypeCategory::user;
  ValueKind value_kind{};
  const TextFormat* text_format = nullptr;
  const BinaryFormat* binary_format = nullptr;
  // Null if the type takes none, and for an array, which takes that of its elements.
  const TypeModifier* modifier = nullptr;
  // A number converts implicitly to a type of higher rank. 0 for other types.
  int number_rank = 0;
  bool is_preferred = false;
  // Whether it can be sorted, grouped and indexed.
  bool is_comparable = true;
  bool is_collatable = false;
  // oid and the reg* types.
  bool is_object_identifier = false;
  // Whether a schema change can change what a value means, or how it is written.
  bool depends_on_catalog = false;
  // Earlier releases lack it, so no stored object may use it below this version.
  ClusterVersion min_cluster_version = ClusterVersion::v1;
};

// For an undefined type, a descriptor with the OID 0 that accepts no value.
[[nodiscard]] const TypeDescriptor& get_descriptor(Type type);
// Includes array types and pseudo-types.
[[nodiscard]] std::span<const TypeDescriptor> get_builtin_types();
// Returns null for a user-defined type, or an OID that is not implemented.
[[nodiscard]] const TypeDescriptor* find_builtin_type(Oid oid);
// `name` is a pg_type.typname, as the parser produces. Throws 0A000 for a PostgreSQL type that is
// not implemented, such as inet.
[[nodiscard]] std::optional<Type> find_builtin_type(std::string_view name);

// Completes a type of which only the OID and the modifier are known. It stays undefined if
// `catalog`, which may be null, lacks it.
[[nodiscard]] Type resolve_type(Type type, const TypeCatalog* catalog);

[[nodiscard]] bool is_enum_type(Type type);
[[nodiscard]] constexpr bool is_composite_type(Type type) {
  return type.descriptor_oid == composite_descriptor_oid;
}
[[nodiscard]] constexpr bool is_composite_or_its_array(Type type) {
  return is_composite_type(type) || type.descriptor_oid == composite_array_descriptor_oid;
}
[[nodiscard]] constexpr bool is_row_type(Type type) {
  return type.is(types::record) || is_composite_type(type);
}
// False for an array of a domain.
[[nodiscard]] constexpr bool is_domain_type(Type type) {
  return type.domain_oid != 0 && type.domain_oid == get_defining_oid(type.domain_oid);
}
// anyelement and its relatives, but not "any".
[[nodiscard]] bool is_polymorphic_type(Type type);
[[nodiscard]] bool is_float_type(Type type);
[[nodiscard]] constexpr bool is_integer_type(Type type) {
  return type.is(types::int4) || type.is(types::int8) || type.is(types::int2);
}
[[nodiscard]] constexpr bool is_vector_type(Type type) {
  return type.is(types::int2vector) || type.is(types::oidvector);
}
// oid and the reg* types.
[[nodiscard]] bool is_oid_type(Type type);
[[nodiscard]] TypeCategory get_type_category(Type type);
[[nodiscard]] bool is_preferred_type(Type type);
// The size in RowDescription.
[[nodiscard]] std::int16_t get_type_length(Type type);
// True for int2vector and oidvector too.
[[nodiscard]] bool is_array_type(Type type);
// Precondition: is_array_type(array_type). Keeps the modifier.
[[nodiscard]] Type get_element_type(Type array_type);
// The element type of an array, and otherwise `type`.
[[nodiscard]] Type get_scalar_type(Type type);
// Keeps the modifier. Throws 42704 if there is no array type.
[[nodiscard]] Type get_array_type(Type element_type);
// The type of ARRAY[...] with such elements. An array gains a dimension and keeps its type.
[[nodiscard]] Type get_stacked_type(Type element_type);
// Whether the type can be sorted, grouped and indexed. False for json, xid and void.
[[nodiscard]] bool is_comparable_type(Type type);
[[nodiscard]] bool is_collatable_type(Type type);
// See TypeDescriptor. True for every user-defined type.
[[nodiscard]] bool depends_on_catalog(Type type);

// Validates the parser's modifier list, such as {10, 2} for numeric(10, 2), and returns `type` with
// the resulting typmod. An empty list gives -1.
[[nodiscard]] Type apply_type_modifiers(Type type, std::span<const std::int32_t> modifiers);

// The name with its modifier, as format_type() prints it: "character varying(20)". Error messages
// use type.drop_typmod(). Without `catalog`, an enum is printed by OID.
[[nodiscard]] std::string format_type(Type type, const TypeCatalog* catalog = nullptr);

}  // namespace quorate::sql
