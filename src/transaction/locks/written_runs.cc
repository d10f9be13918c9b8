#include "transaction/locks/written_runs.h"

#include <memory>
#include <utility>

#include "transaction/snapshot_reads.h"

namespace quorate {

std::vector<KeyInterval> list_written_runs(const WriteBuffer& writes, const Snapshot& snapshot,
                                           bool includes_new_keys, std::size_t max_size) {
  std::vector<KeyInterval> runs;
  std::size_t size = 0;
  std::unique_ptr<RowIterator> rows;
  // The first stored row after the previous written key, or null at the end.
  const StoredRow* row = nullptr;
  // No stored row lies between the last run and `row`.
  bool follows_run = false;
  for (auto reader = writes.get_index().read_entries(); const auto entry = reader.read_next();) {
    if (rows == nullptr || (row != nullptr && row->key < entry->key)) {
      rows = snapshot.scan({.begin = entry->key}, ScanDirection::forward);
      row = read_next_row(*rows);
      follows_run = false;
    }
    const bool is_stored = row != nullptr && row->key == entry->key;
    if (!is_stored && !includes_new_keys) {
      continue;
    }
    if (std::exchange(follows_run, true)) {
      runs.back() = KeyInterval::from_keys(runs.back().begin, entry->key);
    } else {
      runs.push_back(KeyInterval::from_read({.key = entry->key}));
      size += entry->key.size();
    }
    if (size > 2 * max_size) {
      runs = KeyIntervalSet(std::move(runs), max_size).get_intervals();
      size = max_size;
    }
    if (is_stored) {
      row = read_next_row(*rows);
    }
  }
  return KeyIntervalSet(std::move(runs), max_size).get_intervals();
}

}  // namespace quorate
