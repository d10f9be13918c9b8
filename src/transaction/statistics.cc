#include "transaction/statistics.h"

#include <algorithm>

namespace quorate {

void TransactionCounters::count_commit(Duration wait) {
  const auto bound = std::ranges::lower_bound(
      commit_wait_bucket_milliseconds, std::chrono::ceil<std::chrono::milliseconds>(wait).count());
  ++commit_wait_counts[bound - commit_wait_bucket_milliseconds.begin()];
  commit_wait_microseconds += wait.count();
}

TransactionStatistics TransactionCounters::get_statistics() const {
  TransactionStatistics statistics{.conflict_count = conflict_count,
                                   .revalidation_count = revalidation_count,
                                   .revalidated_row_count = revalidated_row_count,
                                   .refresh_count = refresh_count,
                                   .predicted_read_count = predicted_read_count,
                                   .forwarded_count = forwarded_count,
                                   .replay_count = replay_count,
                                   .declined_replay_count = declined_replay_count,
                                   .parked_replay_count = parked_replay_count,
                                   .replayed_row_count = replayed_row_count,
                                   .implicit_lock_count = implicit_lock_count,
                                   .deadlock_count = deadlock_count,
                                   .early_grant_count = early_grant_count,
                                   .lock_transfer_count = lock_transfer_count,
                                   .pending_insert_count = pending_insert_count,
                                   .pipelined_lock_count = pipelined_lock_count,
                                   .commit_wait_sum = Duration(commit_wait_microseconds)};
  for (std::size_t index = 0; index < commit_wait_bucket_count; ++index) {
    statistics.commit_wait_counts[index] = commit_wait_counts[index];
    statistics.commit_count += statistics.commit_wait_counts[index];
  }
  return statistics;
}

}  // namespace quorate
