#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "storage/key_hash.h"
#include "transaction/workspace/buffered_write.h"

namespace quorate {

// Entries of a WriteIndex outside its tree, in ascending key order. Immutable and thread-safe.
class WriteRun {
 public:
  virtual ~WriteRun() = default;

  [[nodiscard]] virtual std::size_t get_entry_count() const = 0;
  [[nodiscard]] virtual WriteIndexEntry get_entry(std::size_t index) const = 0;
  // The index of the first entry whose key is not less than `key`.
  [[nodiscard]] virtual std::size_t find_lower_bound(std::string_view key) const = 0;
  [[nodiscard]] virtual std::optional<WriteIndexEntry> find_entry(std::string_view key,
                                                                  KeyHash hash) const = 0;
  // Throws StorageReadError if one of its temporary files is damaged.
  virtual void verify_files() const = 0;
};

}  // namespace quorate
