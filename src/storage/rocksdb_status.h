#pragma once

#include <string>

#include <absl/status/status.h>
#include <rocksdb/status.h>

namespace quorate {

inline absl::Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) {
    return absl::OkStatus();
  }
  const std::string message = "RocksDB: " + status.ToString();
  if (status.IsNoSpace()) {
    return absl::ResourceExhaustedError(message);
  }
  return status.IsCorruption() || status.IsPathNotFound() ? absl::DataLossError(message)
                                                          : absl::InternalError(message);
}

}  // namespace quorate
