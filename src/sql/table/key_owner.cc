#include "sql/table/key_owner.h"

#include "sql/table/row_codec.h"

namespace quorate::sql {

KeyOwner find_key_owner(const Catalog& catalog, std::string_view& key) {
  const bool is_value_key = get_owning_row_key(key).has_value();
  const StorageId storage_id = key.empty() ? StorageId() : read_storage_prefix(key);
  key.remove_prefix(is_value_key ? value_key_overhead : 0);
  for (const auto& [oid, relation] : catalog.get_relations()) {
    for (const Index& index : relation->indexes) {
      if (storage_id && index.storage_id == storage_id) {
        return {relation.get(), &index};
      }
    }
  }
  return {};
}

}  // namespace quorate::sql
