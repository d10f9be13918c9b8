#pragma once

#include <string_view>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

struct KeyOwner {
  const Relation* table = nullptr;
  const Index* index = nullptr;
};

// Consumes the index's prefix from `key`. Both pointers are null if `catalog` has no such index.
[[nodiscard]] KeyOwner find_key_owner(const Catalog& catalog, std::string_view& key);

}  // namespace quorate::sql
