# Only reads the data directories and backups of version 0.1.0.
find_package(RocksDB REQUIRED)

quorate_add_module(quorate_common RocksDB::rocksdb)
