#include "sql/executor/view_indexes.h"

#include <algorithm>
#include <string>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_store.h"

namespace quorate::sql {

std::vector<StorageId> list_indexes_after_view(Transaction& transaction, const Relation& table) {
  std::vector<StorageId> storage_ids;
  std::string value;
  if (table.indexes.empty() ||
      !transaction.get(make_descriptor_key(table.oid), value, {ReadIntent::uncertified})) {
    return storage_ids;
  }
  const auto descriptor = decode<StoredDescriptor>(value);
  for (const Index& index : table.indexes) {
    if (index.is_ready &&
        std::ranges::none_of(std::get<Relation>(descriptor).indexes, [&](const Index& earlier) {
          return earlier.storage_id == index.storage_id && earlier.is_ready;
        })) {
      storage_ids.push_back(index.storage_id);
    }
  }
  return storage_ids;
}

}  // namespace quorate::sql
