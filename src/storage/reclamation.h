#pragma once

// Makes RocksDB's compactions reclaim expired and removed rows.

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include <rocksdb/db.h>
#include <rocksdb/options.h>

#include "common/time.h"

namespace quorate {

// The least timestamp of an open snapshot. Rows that have expired by then are invisible to every
// present and future reader. Thread-safe.
class ExpiryHorizon {
 public:
  void add_reader(WallTime timestamp);
  void remove_reader(WallTime timestamp);
  // Without readers, nothing has expired.
  [[nodiscard]] WallTime get_timestamp() const;

 private:
  mutable std::mutex mutex_;
  std::multiset<WallTime> timestamps_;
};

// Installs a compaction filter, and a collector that marks the files worth compacting.
void configure_reclamation(rocksdb::Options& options, std::shared_ptr<const ExpiryHorizon> horizon);

// Rewrites the files in which a third of the rows have expired, which no write may ever overlap.
// Checks `should_stop` between files. Errors are left for RocksDB's own compactions to report.
void compact_expired_files(rocksdb::DB& database, WallTime horizon,
                           const std::atomic<bool>& should_stop);

}  // namespace quorate
