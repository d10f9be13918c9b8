# Table files instead of RocksDB

The comparison is in progress.
