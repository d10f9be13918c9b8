# Only reads the data directories and backups of version 0.1.0.
find_package(RocksDB REQUIRED)
pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET libzstd)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

quorate_add_module(quorate_common RocksDB::rocksdb PkgConfig::isal PkgConfig::libzstd)
