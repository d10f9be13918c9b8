#pragma once

#include <array>
#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "bench/histogram.h"
#include "bench/transaction.h"

namespace quorate::bench {

struct TransactionStatistics {
  // From the scheduled start to the final acknowledgement; infinite for a failure.
  LatencyHistogram latencies;
  // Attempts that lost a conflict, were refused, or ended with an unknown outcome.
  std::uint64_t abort_count = 0;
  std::uint64_t refusal_count = 0;
  std::uint64_t unknown_count = 0;

  void merge_from(const TransactionStatistics& other);
  void serialize(auto& archive) { archive(latencies, abort_count, refusal_count, unknown_count); }
};

// Covers the transactions scheduled in the measured period.
struct RunStatistics {
  struct ByType : std::array<TransactionStatistics, transaction_type_names.size()> {
    void serialize(auto& archive) {
      for (TransactionStatistics& statistics : *this) {
        archive(statistics);
      }
    }
  };

  // Indexed by the node at which the transaction arrived, whichever node served it.
  std::vector<ByType> by_node;
  std::uint64_t deleted_event_count = 0;
  std::uint64_t lost_connection_count = 0;
  std::map<std::string, std::uint64_t> failure_reasons;

  void merge_from(const RunStatistics& other);
  void serialize(auto& archive) {
    archive(by_node, deleted_event_count, lost_connection_count, failure_reasons);
  }
};

// Covers the writing transactions that ended since the last progress report.
struct IntervalStatistics {
  TransactionStatistics writes;
  std::uint64_t queued_count = 0;
  std::uint64_t connection_count = 0;
};

// Counts acknowledged commits in each millisecond of the measured period. Thread-safe.
class CommitTimeline {
 public:
  explicit CommitTimeline(Duration duration)
      : counts_(std::chrono::ceil<std::chrono::milliseconds>(duration).count()) {}

  // Ignores offsets outside the measured period.
  void record_commit(Duration offset);
  // Adds the counts to `totals`, growing it as needed.
  void add_counts_to(std::vector<std::uint32_t>& totals) const;

 private:
  std::vector<std::atomic<std::uint32_t>> counts_;
};

// Returns the longest run of milliseconds without a commit.
Duration find_longest_gap(const std::vector<std::uint32_t>& commits_per_millisecond);

}  // namespace quorate::bench
