#include "sql/catalog/catalog_cache.h"

#include <algorithm>

#include "common/random.h"
#include "sql/catalog/catalog_store.h"

namespace quorate::sql {
namespace {

struct LastCatalog {
  std::uint64_t cache_id = 0;
  SequenceNumber storage_version;
  std::shared_ptr<const Catalog> catalog;
};

thread_local LastCatalog last_catalog;

}  // namespace

CatalogCache::CatalogCache(std::shared_ptr<const Catalog> system_catalog)
    : cache_id_(generate_random_id()), system_catalog_(std::move(system_catalog)) {}

std::shared_ptr<const Catalog> CatalogCache::get_catalog(Transaction& transaction) {
  const std::optional<SequenceNumber> storage_version = transaction.get_catalog_version();
  if (!storage_version) {
    return find_or_load_catalog(transaction);
  }
  if (last_catalog.cache_id != cache_id_ || last_catalog.storage_version != *storage_version) {
    // A reference count of its own keeps this thread's copies off a cache line that others write.
    const auto owner =
        std::make_shared<std::shared_ptr<const Catalog>>(find_or_load_catalog(transaction));
    last_catalog = {cache_id_, *storage_version, {owner, owner->get()}};
  }
  return last_catalog.catalog;
}

void CatalogCache::insert_catalog(std::shared_ptr<const Catalog> catalog) {
  const std::lock_guard lock(mutex_);
  catalogs_.push_front(std::move(catalog));
  if (catalogs_.size() > capacity) {
    catalogs_.pop_back();
  }
}

std::shared_ptr<const Catalog> CatalogCache::find_or_load_catalog(Transaction& transaction) {
  const std::optional<CatalogHeader> header = read_catalog_header(transaction);
  if (!header) {
    return system_catalog_;
  }
  {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(catalogs_, header->version, &Catalog::get_version);
    if (found != catalogs_.end()) {
      std::rotate(catalogs_.begin(), found, found + 1);
      return catalogs_.front();
    }
  }
  auto catalog = std::make_shared<Catalog>(*system_catalog_);
  catalog->set_header(*header);
  load_descriptors(transaction, *catalog);
  insert_catalog(catalog);
  return catalog;
}

}  // namespace quorate::sql
