#pragma once

#include <memory>

#include <rocksdb/db.h>

#include "storage/disk_storage.h"
#include "storage/snapshot.h"

namespace quorate {

// The rows of `snapshot` in `range` as they are stored. Obeys NonblockingScope.
std::unique_ptr<RowIterator> make_database_iterator(rocksdb::DB& database,
                                                    const rocksdb::Snapshot& snapshot,
                                                    const KeyPrefixRule& prefix_rule,
                                                    KeyRange range, ScanDirection direction);

}  // namespace quorate
