#pragma once

#include <cstdint>
#include <memory>

#include <rocksdb/env.h>
#include <rocksdb/listener.h>

#include "storage/background_io.h"

namespace quorate {

// Of a table file being flushed. RocksDB ignores files without one of its own suffixes.
inline constexpr const char* flush_file_suffix = "flush.partial";

// Of a large table's column family. Each sorted run has a level, and the largest has the last.
inline constexpr int universal_level_count = 12;

// RocksDB's default environment, except that its table files obey CachedReadAttempt and `io`.
std::unique_ptr<rocksdb::Env> make_database_environment(std::shared_ptr<BackgroundIo> io);

// Tells that environment which compaction each thread runs. Add it to Options::listeners.
std::shared_ptr<rocksdb::EventListener> make_compaction_listener();

// While an enabled one exists on a thread, reads of table files fail unless the page cache has the
// bytes. RocksDB hides some read errors, so check has_missed() before trusting any result.
class CachedReadAttempt {
 public:
  // A miss starts to read its bytes, and `read_ahead_size` more: before them if that is negative.
  // A disabled attempt reads ahead too, and then waits for the bytes.
  explicit CachedReadAttempt(bool is_enabled, std::int64_t read_ahead_size = 0);
  ~CachedReadAttempt();
  CachedReadAttempt(const CachedReadAttempt&) = delete;
  CachedReadAttempt& operator=(const CachedReadAttempt&) = delete;

  [[nodiscard]] bool has_missed() const { return has_missed_; }
  // For table files.
  void record_miss(int descriptor, std::uint64_t offset, std::size_t size);

 private:
  bool is_enabled_;
  std::int64_t read_ahead_size_;
  bool has_missed_ = false;
};

}  // namespace quorate
