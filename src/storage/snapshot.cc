#include "storage/snapshot.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace quorate {

std::size_t count_rows_before(std::span<const StoredRow> rows, std::string_view key,
                              ScanDirection direction) {
  const auto is_before = [&](const StoredRow& row) {
    return direction == ScanDirection::forward ? is_key_less(row.key, key)
                                               : is_key_less(key, row.key);
  };
  // Either all rows precede the key, or the sources alternate and a linear search ends early.
  return rows.empty() || is_before(rows.back())
             ? rows.size()
             : static_cast<std::size_t>(std::ranges::find_if_not(rows, is_before) - rows.begin());
}

void DataChecksum::add_row(const StoredRow& row) {
  const auto deadline = static_cast<std::uint64_t>(row.version.expiry.time_since_epoch().count());
  std::uint64_t seed =
      XXH3_64bits_withSeed(&deadline, sizeof(deadline), row.version.sequence_number.value);
  seed = XXH3_64bits_withSeed(row.key.data(), row.key.size(), seed);
  hash += XXH3_64bits_withSeed(row.value.data(), row.value.size(), seed);
  ++row_count;
}

absl::StatusOr<DataChecksum> compute_checksum(const Snapshot& snapshot, KeyRange range) {
  DataChecksum checksum;
  const std::unique_ptr<RowIterator> rows = snapshot.scan(range, ScanDirection::forward);
  while (const StoredRow* row = rows->read_next()) {
    checksum.add_row(*row);
  }
  if (absl::Status status = rows->get_status(); !status.ok()) {
    return status;
  }
  return checksum;
}

}  // namespace quorate
