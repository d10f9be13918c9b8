#pragma once

#include <memory>

#include <rocksdb/sst_partitioner.h>

#include "storage/storage_options.h"

namespace quorate {

// Ends a compaction's output file where one table or index ends. A file that held the few changes
// of a large index beside the rows of a busy table would rewrite that whole index each time those
// rows move down a level. See journal/large-data.md. Null if `rule` knows no tables.
std::shared_ptr<rocksdb::SstPartitionerFactory> make_table_partitioner(const KeyPrefixRule& rule);

}  // namespace quorate
