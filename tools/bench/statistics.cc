#include "bench/statistics.h"

#include <algorithm>

namespace quorate::bench {

void TransactionStatistics::merge_from(const TransactionStatistics& other) {
  latencies.merge_from(other.latencies);
  abort_count += other.abort_count;
  refusal_count += other.refusal_count;
  unknown_count += other.unknown_count;
}

void RunStatistics::merge_from(const RunStatistics& other) {
  by_node.resize(other.by_node.size());
  for (std::size_t node_index = 0; node_index < by_node.size(); ++node_index) {
    for (std::size_t type_index = 0; type_index < transaction_type_names.size(); ++type_index) {
      by_node[node_index][type_index].merge_from(other.by_node[node_index][type_index]);
    }
  }
  deleted_event_count += other.deleted_event_count;
  lost_connection_count += other.lost_connection_count;
  for (const auto& [reason, count] : other.failure_reasons) {
    failure_reasons[reason] += count;
  }
}

void CommitTimeline::record_commit(Duration offset) {
  const auto index = std::chrono::floor<std::chrono::milliseconds>(offset).count();
  if (index >= 0 && index < std::ssize(counts_)) {
    counts_[index].fetch_add(1, std::memory_order_relaxed);
  }
}

void CommitTimeline::add_counts_to(std::vector<std::uint32_t>& totals) const {
  totals.resize(counts_.size());
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    totals[index] += counts_[index].load(std::memory_order_relaxed);
  }
}

Duration find_longest_gap(const std::vector<std::uint32_t>& commits_per_millisecond) {
  std::int64_t longest_length = 0;
  std::int64_t current_length = 0;
  for (const std::uint32_t commit_count : commits_per_millisecond) {
    current_length = commit_count == 0 ? current_length + 1 : 0;
    longest_length = std::max(longest_length, current_length);
  }
  return std::chrono::milliseconds(longest_length);
}

}  // namespace quorate::bench
