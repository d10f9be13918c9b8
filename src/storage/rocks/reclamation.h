#pragma once

// Makes RocksDB's compactions reclaim expired and removed rows.

#include <atomic>
#include <memory>

#include <rocksdb/db.h>
#include <rocksdb/options.h>

#include "storage/expiry_horizon.h"

namespace quorate {

// Installs a compaction filter, and a collector that marks the files worth compacting.
void configure_reclamation(rocksdb::Options& options, std::shared_ptr<const ExpiryHorizon> horizon);

// Rewrites the files in which a third of the rows have expired, which no write may ever overlap.
// Checks `should_stop` between files. Errors are left for RocksDB's own compactions to report.
void compact_expired_files(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                           const ExpiryState& horizon, const std::atomic<bool>& should_stop);

}  // namespace quorate
