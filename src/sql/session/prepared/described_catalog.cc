#include "sql/session/prepared/described_catalog.h"

#include <algorithm>

#include "sql/catalog/definition_keys.h"
#include "sql/types/value_formats.h"

namespace quorate::sql {

bool have_same_binary_format(Type left, Type right) {
  const auto is_sent_as_text = [](Type type) {
    return get_descriptor(type).binary_format == &binary_formats::same_as_text;
  };
  return left.oid == right.oid || (is_sent_as_text(left) && is_sent_as_text(right));
}

bool DescribedCatalog::try_advance(Transaction& transaction,
                                   const std::shared_ptr<const Catalog>& catalog) {
  const auto is_unchanged = [&transaction](const auto& entry) {
    return transaction.read_commit_sequence_number(entry.first) == entry.second;
  };
  if (catalogs_.empty() ||
      (catalog != catalogs_[0] && std::ranges::all_of(versions_, is_unchanged))) {
    catalogs_ = {catalog};
  }
  return catalog == catalogs_[0];
}

void DescribedCatalog::add_objects(Transaction& transaction,
                                   const std::shared_ptr<const Catalog>& catalog,
                                   std::span<const std::string> keys) {
  if (!try_advance(transaction, catalog) && catalog != catalogs_.back()) {
    catalogs_.push_back(catalog);
  }
  for (const std::string& key : keys) {
    if (!versions_.contains(key)) {
      versions_.emplace(key, transaction.read_commit_sequence_number(key));
    }
  }
}

bool DescribedCatalog::contains_objects(std::span<const std::string> keys) const {
  return std::ranges::all_of(keys,
                             [this](const std::string& key) { return versions_.contains(key); });
}

const Relation* DescribedCatalog::find_table(const Catalog& catalog, const Relation& table) const {
  for (const std::shared_ptr<const Catalog>& candidate : catalogs_) {
    const std::string& schema_name = catalog.get_schema(table.schema_oid).name;
    const Relation* described =
        candidate->find_relation({schema_name, table.name}, {&schema_name, 1});
    if (described != nullptr &&
        versions_.contains(make_definition_key(*candidate, described->oid))) {
      return described;
    }
  }
  return nullptr;
}

}  // namespace quorate::sql
