#pragma once

#include <string>

#include <absl/status/status.h>
#include <rocksdb/db.h>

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

// Zero if RocksDB does not know the property `name`.
inline std::uint64_t get_integer_property(rocksdb::DB& database, const std::string& name) {
  std::uint64_t value = 0;
  database.GetIntProperty(name, &value);
  return value;
}

}  // namespace quorate
