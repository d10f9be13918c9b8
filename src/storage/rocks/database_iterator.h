#pragma once

#include <memory>

#include <rocksdb/db.h>

#include "storage/damage_marker.h"
#include "storage/rocks/column_families.h"
#include "storage/snapshot.h"
#include "storage/storage_options.h"

namespace quorate {

// The rows of `snapshot` in `range` as they are stored. Obeys NonblockingScope.
std::unique_ptr<RowIterator> make_database_iterator(rocksdb::DB& database,
                                                    const rocksdb::Snapshot& snapshot,
                                                    const ColumnFamilies& families,
                                                    DamageMarker& damage_marker,
                                                    const KeyPrefixRule& prefix_rule,
                                                    KeyRange range, ScanDirection direction);

}  // namespace quorate
