#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/one_shot_event.h"
#include "sql/catalog/catalog.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// A node's recently used catalogs, by CatalogHeader::version. That version is random, so an entry
// from a transaction that later aborts is never returned to another. One caller loads a missing
// version, as a change of a cached one, while the others wait. Thread-safe.
class CatalogCache {
 public:
  // `system_catalog` has the objects that are not stored.
  explicit CatalogCache(std::shared_ptr<const Catalog> system_catalog);

  [[nodiscard]] std::shared_ptr<const Catalog> get_catalog(Transaction& transaction);
  // The header's version that gives the catalog of `transaction` the version `version`. It is its
  // own inverse. A merged catalog is identified by both the written header and the snapshot's.
  [[nodiscard]] static std::uint64_t convert_version(Transaction& transaction,
                                                     std::uint64_t version);
  void insert_catalog(std::shared_ptr<const Catalog> catalog);

 private:
  static constexpr std::size_t capacity = 16;

  std::shared_ptr<const Catalog> find_or_load_catalog(Transaction& transaction);
  std::shared_ptr<const Catalog> load_catalog(Transaction& transaction,
                                              const CatalogHeader& header);

  // Distinguishes the caches of one process in thread-local state.
  const std::uint64_t cache_id_;
  const std::shared_ptr<const Catalog> system_catalog_;
  std::mutex mutex_;
  // Most recently used first.
  std::deque<std::shared_ptr<const Catalog>> catalogs_;
  // Has an entry for each version that is being loaded.
  std::map<std::uint64_t, std::vector<OneShotEvent*>> waiters_by_version_;
};

}  // namespace quorate::sql
