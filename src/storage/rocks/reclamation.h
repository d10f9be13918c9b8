#pragma once

// Makes RocksDB's compactions reclaim expired and removed rows.

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include <rocksdb/db.h>
#include <rocksdb/options.h>

#include "storage/expiry_history.h"

namespace quorate {

// The expiry states of the open snapshots. Rows that have expired in the oldest are invisible to
// every present and future reader. Thread-safe.
class ExpiryHorizon {
 public:
  using Reader = std::list<ExpiryState>::const_iterator;

  // Precondition: `state` is not older than that of any reader.
  [[nodiscard]] Reader add_reader(ExpiryState state);
  void remove_reader(Reader reader);
  // Without readers, nothing has expired.
  [[nodiscard]] ExpiryState get_oldest_state() const;

 private:
  mutable std::mutex mutex_;
  std::list<ExpiryState> states_;
};

// Installs a compaction filter, and a collector that marks the files worth compacting.
void configure_reclamation(rocksdb::Options& options, std::shared_ptr<const ExpiryHorizon> horizon);

// Rewrites the files in which a third of the rows have expired, which no write may ever overlap.
// Checks `should_stop` between files. Errors are left for RocksDB's own compactions to report.
void compact_expired_files(rocksdb::DB& database, const ExpiryState& horizon,
                           const std::atomic<bool>& should_stop);

}  // namespace quorate
