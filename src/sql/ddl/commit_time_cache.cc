#include "sql/ddl/commit_time_cache.h"

namespace quorate::sql {

std::optional<WallTime> CommitTimeCache::read_time(SequenceNumber commit) {
  constexpr std::size_t max_entry_count = 100'000;
  if (times_.size() >= max_entry_count) {
    times_.clear();
  }
  const auto [entry, is_new] = times_.try_emplace(commit.value);
  if (is_new) {
    entry->second = manager_.read_entry_timestamp(commit);
  }
  return entry->second;
}

// Bisects, so that different commits read the same entries.
std::optional<WallTime> CommitTimeCache::estimate_time(SequenceNumber commit,
                                                       SequenceNumber later_commit,
                                                       Duration resolution) {
  for (SequenceNumber begin{}, end = later_commit;;) {
    const std::optional<WallTime> end_time = read_time(end);
    if (!end_time || end == commit) {
      return end_time;
    }
    const std::optional<WallTime> begin_time = read_time(begin);
    if (end - begin == 1 ||
        (begin_time && *begin_time <= *end_time && *end_time - resolution <= *begin_time)) {
      return begin_time;
    }
    const SequenceNumber middle = begin + (end - begin) / 2;
    (commit < middle ? end : begin) = middle;
  }
}

}  // namespace quorate::sql
