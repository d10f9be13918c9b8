find_package(RocksDB REQUIRED)

if(QUORATE_SANITIZERS STREQUAL "thread")
  # The suppression in common/assert.cc identifies RocksDB's frames by their library.
  quorate_add_module(quorate_common RocksDB::rocksdb-shared)
else()
  # The static library reads faster than the shared one; see journal/apply-path.md.
  quorate_add_module(quorate_common RocksDB::rocksdb)
endif()
