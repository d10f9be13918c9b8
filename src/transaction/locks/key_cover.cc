#include "transaction/locks/key_cover.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Every node's applier indexes the intervals of a request in one step.
constexpr std::size_t max_cover_size = std::size_t{64} << 10U;

}  // namespace

std::vector<KeyInterval> cover_rows(std::vector<KeyInterval> intervals) {
  std::erase_if(intervals, [](const KeyInterval& interval) { return !is_row_key(interval.begin); });
  return KeyIntervalSet(std::move(intervals), max_cover_size).get_intervals();
}

std::vector<KeyInterval> cover_written_rows(const WriteBuffer& writes) {
  KeyIntervalSet cover;
  const WriteIndex& index = writes.get_index();
  const auto cover_writes = [&] {
    for (WriteIndex::Reader reader = index.read_entries(); const auto entry = reader.read_next();) {
      cover.append_key(entry->key, max_cover_size);
    }
  };
  // Many writes may have been spilled to files.
  if (index.estimate_key_count() >= min_large_key_count) {
    run_on_reader_thread(cover_writes);
  } else {
    cover_writes();
  }
  return cover_rows(cover.get_intervals());
}

void extend_key_cover(KeyCover& cover, const Workspace& workspace) {
  std::vector<KeyInterval>& exclusive = cover.exclusive_intervals;
  std::vector<KeyInterval>& shared = cover.shared_intervals;
  std::ranges::move(cover_written_rows(workspace.writes), std::back_inserter(exclusive));
  workspace.reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (read.kind != ReadKind::existence) {
      shared.push_back(KeyInterval::from_read(read));
    }
  });
  // Two holders that both write into one shared range would block each other.
  const KeyIntervalSet written_keys(exclusive);
  for (KeyInterval& keys : cover_rows(std::exchange(shared, {}))) {
    const bool is_written = written_keys.intersects({ReadKind::range, keys.begin, keys.end});
    (is_written ? exclusive : shared).push_back(std::move(keys));
  }
  exclusive = cover_rows(std::move(exclusive));
}

}  // namespace quorate
