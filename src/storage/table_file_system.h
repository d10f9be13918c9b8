#pragma once

#include <memory>

#include <rocksdb/env.h>

#include "storage/write_pacer.h"

namespace quorate {

// The table file being flushed. RocksDB ignores files without one of its own suffixes.
inline constexpr const char* flush_file_name = "flush.partial";

// RocksDB's default environment, except that its table files obey CachedReadAttempt, and are
// written at the rates of `pacers`.
std::unique_ptr<rocksdb::Env> make_database_environment(std::shared_ptr<WritePacers> pacers);

// While an enabled one exists on a thread, reads of table files fail unless the page cache has the
// bytes. RocksDB hides some read errors, so check has_missed() before trusting any result.
class CachedReadAttempt {
 public:
  explicit CachedReadAttempt(bool is_enabled);
  ~CachedReadAttempt();
  CachedReadAttempt(const CachedReadAttempt&) = delete;
  CachedReadAttempt& operator=(const CachedReadAttempt&) = delete;

  [[nodiscard]] bool has_missed() const { return has_missed_; }

 private:
  bool has_missed_ = false;
};

}  // namespace quorate
