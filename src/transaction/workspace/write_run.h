#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "storage/key_hash.h"
#include "transaction/workspace/buffered_write.h"
#include "transaction/workspace/row_segment.h"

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
  // The entries from `index` on whose keys are less than end_key and that fit into max_size bytes,
  // or the first few of them. Nullopt if there is none, or unless all entries share one write.
  [[nodiscard]] virtual std::optional<RowSegment> get_slice(std::size_t /*index*/,
                                                            std::string_view /*end_key*/,
                                                            std::size_t /*max_size*/) const {
    return std::nullopt;
  }
};

}  // namespace quorate
