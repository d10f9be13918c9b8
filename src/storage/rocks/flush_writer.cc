#include "storage/rocks/flush_writer.h"

#include <filesystem>
#include <utility>

#include "storage/rocks/stored_value.h"
#include "storage/rocks/table_file_system.h"

namespace quorate {

FlushWriter::FlushWriter(const rocksdb::Options& options, std::string path_prefix,
                         std::size_t max_key_count)
    : writer_(rocksdb::EnvOptions(options), options, nullptr, /*invalidate_page_cache=*/false),
      path_prefix_(std::move(path_prefix)),
      max_key_count_(max_key_count) {}

FlushWriter::~FlushWriter() {
  for (std::error_code ignored; const std::string& path : paths_) {
    std::filesystem::remove(path, ignored);
  }
}

bool FlushWriter::reserve_key() {
  if (key_count_ == max_key_count_) {
    status_ = finish();
  }
  if (status_.ok() && key_count_++ == 0) {
    const std::string& path =
        paths_.emplace_back(fmt::format("{}{}-{}", path_prefix_, paths_.size(), flush_file_suffix));
    // A crash during ingestion can leave this name as a second link to a live file, which writing
    // to it would destroy.
    std::error_code error;
    std::filesystem::remove(path, error);
    status_ = error ? rocksdb::Status::IOError(path, error.message()) : writer_.Open(path);
  }
  return status_.ok();
}

void FlushWriter::add_discarded_range(KeyRange range) {
  if (reserve_key()) {
    status_ = writer_.DeleteRange(range.begin, range.end);
  }
}

void FlushWriter::add_row(const StoredRow& row) {
  if (row.version.is_present()) {
    encode_stored_value(stored_value_, row);
    add_raw_value(row.key, stored_value_);
  } else if (reserve_key()) {
    status_ = writer_.Delete(row.key);
  }
}

void FlushWriter::add_raw_value(std::string_view key, std::string_view value) {
  if (reserve_key()) {
    status_ = writer_.Put(key, value);
  }
}

rocksdb::Status FlushWriter::finish() {
  return status_.ok() && std::exchange(key_count_, 0) > 0 ? writer_.Finish() : status_;
}

}  // namespace quorate
