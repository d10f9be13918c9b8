#include "sql/catalog/catalog_cache.h"

#include <algorithm>
#include <set>

#include <absl/cleanup/cleanup.h>

#include "common/assert.h"
#include "common/random.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/session_merger.h"
#include "transaction/catalog_merge.h"

namespace quorate::sql {
namespace {

struct LastCatalog {
  std::uint64_t cache_id = 0;
  SequenceNumber storage_version;
  std::shared_ptr<const Catalog> catalog;
};

thread_local LastCatalog last_catalog;

bool has_merged_catalog(Transaction& transaction) {
  return CatalogMerge(transaction).has_passed_changes() && !transaction.get_catalog_version();
}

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

std::uint64_t CatalogCache::convert_version(Transaction& transaction, std::uint64_t version) {
  const CatalogMerge merge(transaction);
  if (!merge.has_passed_changes()) {
    return version;
  }
  Transaction committed = merge.fork_snapshot_reader();
  return version ^ read_catalog_header(committed).value().version;
}

void CatalogCache::insert_catalog(std::shared_ptr<const Catalog> catalog) {
  // Later versions are derived from it, for every database and for background work.
  QUORATE_ASSERT(catalog->get_database_oid() == 0, "a cached catalog selects database oid={}",
                 catalog->get_database_oid());
  const std::lock_guard lock(mutex_);
  catalogs_.push_front(std::move(catalog));
  if (catalogs_.size() > capacity) {
    catalogs_.pop_back();
  }
}

std::shared_ptr<const Catalog> CatalogCache::find_or_load_catalog(Transaction& transaction) {
  std::optional<CatalogHeader> header = read_catalog_header(transaction);
  if (!header) {
    return system_catalog_;
  }
  if (has_merged_catalog(transaction)) {
    header->version = convert_version(transaction, header->version);
  }
  while (true) {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find(catalogs_, header->version, &Catalog::get_version);
    if (found != catalogs_.end()) {
      std::rotate(catalogs_.begin(), found, found + 1);
      return catalogs_.front();
    }
    const auto [waiters, is_first] = waiters_by_version_.try_emplace(header->version);
    if (is_first) {
      break;
    }
    OneShotEvent has_load_ended;
    waiters->second.push_back(&has_load_ended);
    lock.unlock();
    has_load_ended.wait();
  }
  const absl::Cleanup wake_waiters = [&] {
    const std::lock_guard lock(mutex_);
    const auto waiters = waiters_by_version_.extract(header->version);
    std::ranges::for_each(waiters.mapped(), &OneShotEvent::signal);
  };
  std::shared_ptr<const Catalog> catalog = load_catalog(transaction, *header);
  insert_catalog(catalog);
  return catalog;
}

std::shared_ptr<const Catalog> CatalogCache::load_catalog(Transaction& transaction,
                                                          const CatalogHeader& header) {
  std::unique_lock lock(mutex_);
  const auto cached = catalogs_;
  lock.unlock();
  const auto derive_catalog = [&](const Catalog& base, const std::set<Oid>& oids) {
    std::shared_ptr<Catalog> catalog = base.make_shared_copy();
    catalog->set_header(header);
    load_descriptors(transaction, *catalog, oids);
    return catalog;
  };
  if (has_merged_catalog(transaction)) {
    const CatalogMerge merge(transaction);
    Transaction committed = merge.fork_snapshot_reader();
    const std::shared_ptr<const Catalog> base = get_catalog(committed);
    const std::shared_ptr<Catalog> catalog =
        derive_catalog(*base, list_written_oids(merge.get_workspace()));
    CatalogHeader merged_header = header;
    merged_header.raise_allocators(base->get_header());
    catalog->set_header(merged_header);
    return catalog;
  }
  std::set<Oid> changed_oids;
  for (const CatalogChange& change : read_catalog_changes(transaction, header.version)) {
    changed_oids.insert(change.oids.begin(), change.oids.end());
    const auto base = std::ranges::find(cached, change.old_version, &Catalog::get_version);
    if (base != cached.end()) {
      return derive_catalog(**base, changed_oids);
    }
  }
  const Catalog& base = cached.empty() ? *system_catalog_ : *cached.front();
  return derive_catalog(base, list_differing_oids(transaction, base));
}

}  // namespace quorate::sql
