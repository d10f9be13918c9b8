find_package(RocksDB REQUIRED)

# The static library reads faster than the shared one; see journal/apply-path.md.
quorate_add_module(quorate_common RocksDB::rocksdb)
