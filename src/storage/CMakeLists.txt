# The imported targets of RocksDB's own package file need every compression library's as well.
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)

quorate_add_module(quorate_common PkgConfig::rocksdb)
