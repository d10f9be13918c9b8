#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/snapshot.h"

namespace quorate {

class TransactionClient;

// Reads the committed keys that belong to the rows of one scan. Those with equal prefixes are
// requested in the scan's order, so while the scan requests most of them, stepping through them
// replaces the point reads. Not thread-safe.
class DependentReader {
 public:
  // `snapshot` must outlive the reader. After its prefix, no requested key passes `last_suffix` in
  // `direction`, unless that is empty. Passing it costs only time.
  DependentReader(const Snapshot& snapshot, ScanDirection direction, std::string_view last_suffix,
                  bool is_bulk_read)
      : snapshot_(snapshot),
        direction_(direction),
        last_suffix_(last_suffix),
        is_bulk_read_(is_bulk_read) {}

  // Nullopt if `key` is absent. The result may refer to `buffer`, and is valid until the next call.
  [[nodiscard]] std::optional<std::string_view> read_value(std::string_view key,
                                                           std::size_t prefix_size,
                                                           std::string& buffer,
                                                           TransactionClient* client);

 private:
  static constexpr std::uint64_t min_point_read_limit = 4;

  struct Stream {
    std::string prefix;
    // It is opened after point_read_limit reads without it.
    std::unique_ptr<RowIterator> rows;
    std::span<const StoredRow> batch;
    std::uint64_t point_read_count = 0;
    std::uint64_t point_read_limit = min_point_read_limit;
  };

  // Null unless `key` is among the next few rows.
  [[nodiscard]] const StoredRow* find_in_stream(Stream& stream, std::string_view key,
                                                TransactionClient* client) const;

  const Snapshot& snapshot_;
  ScanDirection direction_;
  std::string last_suffix_;
  bool is_bulk_read_;
  std::vector<Stream> streams_;
};

}  // namespace quorate
