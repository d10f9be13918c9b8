#include "sql/catalog/catalog_keys.h"

#include <xxhash.h>

#include "common/codec.h"
#include "common/mutation.h"

namespace quorate::sql {
namespace {}  // namespace

std::string make_descriptor_key(Oid oid) {
  std::string key(1, catalog_key_prefix);
  Encoder(key).write_varint(oid);
  return key;
}

std::string make_name_key(const CatalogName& name) {
  const std::uint64_t seed = static_cast<std::uint64_t>(name.kind) << 32U | name.schema_oid;
  std::string key(name_key_prefix);
  Encoder(key).write_fixed(
      static_cast<std::uint16_t>(XXH3_64bits_withSeed(name.name.data(), name.name.size(), seed)));
  return key;
}

}  // namespace quorate::sql
