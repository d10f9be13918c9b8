#pragma once

// The keys that a look-up in the catalog depends on. See docs/formats/rows.md.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "sql/types/type.h"
#include "transaction/schema_keys.h"

namespace quorate::sql {

// Relations and indexes share one namespace, and so do enums and domains.
enum class NameKind : std::uint8_t { schema, relation, type, role, routine, database };

// A name that at most one object has, or that of any number of routines in all schemas.
struct CatalogName {
  NameKind kind = NameKind::schema;
  // Zero for roles, routines and databases; get_database_key() for schemas.
  Oid schema_oid = 0;
  std::string_view name;

  friend auto operator<=>(const CatalogName&, const CatalogName&) = default;
  template <typename Hash>
  // NOLINTNEXTLINE(readability-identifier-naming): Abseil's extension point.
  friend Hash AbslHashValue(Hash hash, const CatalogName& value) {
    return Hash::combine(std::move(hash), value.kind, value.schema_oid, value.name);
  }
};

// Every schema change writes the header.
inline constexpr Oid catalog_header_oid = 0;

[[nodiscard]] std::string make_descriptor_key(Oid oid);
// Written when an object takes `name`, so that a transaction can certify that none has it. Names
// share 65,536 keys, which bounds both the rows and the bytes that each write-set carries.
[[nodiscard]] std::string make_name_key(const CatalogName& name);

}  // namespace quorate::sql
