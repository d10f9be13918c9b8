#pragma once

#include <string>
#include <vector>

#include <rocksdb/sst_file_writer.h>

#include "storage/snapshot.h"

namespace quorate {

// Writes the sorted files of one ingestion. RocksDB builds a file's filters in memory, so a large
// commit takes several files. After an error, every call is ignored and finish() returns it.
class FlushWriter {
 public:
  // The files' paths start with `path_prefix`.
  FlushWriter(const rocksdb::Options& options, std::string path_prefix, std::size_t max_key_count);
  // Removes the files that were not ingested.
  ~FlushWriter();
  FlushWriter(const FlushWriter&) = delete;
  FlushWriter& operator=(const FlushWriter&) = delete;

  // Removes the rows of earlier ingestions. Precondition: no key has been added.
  void add_discarded_range(KeyRange range);
  // Keys ascend. An absent row is a removal.
  void add_row(const StoredRow& row);
  void add_raw_value(std::string_view key, std::string_view value);
  [[nodiscard]] bool has_failed() const { return !status_.ok(); }
  rocksdb::Status finish();
  // In the order in which they must be ingested.
  [[nodiscard]] const std::vector<std::string>& get_paths() const { return paths_; }

 private:
  // Returns whether a file is open for one more key.
  bool reserve_key();

  rocksdb::SstFileWriter writer_;
  const std::string path_prefix_;
  const std::size_t max_key_count_;
  std::vector<std::string> paths_;
  // Of the open file.
  std::size_t key_count_ = 0;
  std::string stored_value_;
  rocksdb::Status status_;
};

}  // namespace quorate
