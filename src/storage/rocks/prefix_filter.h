#pragma once

// Each flushed file carries a Bloom filter of its keys' prefixes, so that a scan within one prefix
// skips most of level 0. RocksDB's own prefix filters would also cost every compaction, and an
// iterator for each file. See journal/storage-cpu.md.

#include <rocksdb/options.h>

#include "common/mutation.h"
#include "storage/storage_options.h"

namespace quorate {

// Makes the files written with `options` carry a filter, which stays in memory while they are open.
void enable_prefix_filter(rocksdb::Options& options, const KeyPrefixRule& rule);

// If `range` lies within one prefix, makes iterators skip the files whose filter lacks it.
// `rule` must outlive `options`.
void use_prefix_filter(rocksdb::ReadOptions& options, const KeyPrefixRule& rule, KeyRange range);

}  // namespace quorate
