#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/time.h"

namespace quorate {

// Inclusive. One more bucket holds the longer waits.
inline constexpr std::array commit_wait_bucket_milliseconds = {
    1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 75, 100, 250, 500, 1000, 2500};
inline constexpr std::size_t commit_wait_bucket_count = commit_wait_bucket_milliseconds.size() + 1;

struct TransactionStatistics {
  std::uint64_t commit_count = 0;
  std::uint64_t conflict_count = 0;
  std::uint64_t revalidation_count = 0;
  std::uint64_t revalidated_row_count = 0;
  std::uint64_t refresh_count = 0;
  std::uint64_t predicted_read_count = 0;
  std::uint64_t forwarded_count = 0;
  // As the sequencer: executions of replays that ran to their end, and requests that it declined or
  // parked.
  std::uint64_t replay_count = 0;
  std::uint64_t declined_replay_count = 0;
  std::uint64_t parked_replay_count = 0;
  std::uint64_t replayed_row_count = 0;
  std::uint64_t implicit_lock_count = 0;
  std::uint64_t deadlock_count = 0;
  std::uint64_t early_grant_count = 0;
  std::uint64_t lock_transfer_count = 0;
  std::uint64_t pending_insert_count = 0;
  std::uint64_t pipelined_lock_count = 0;
  // From submission to outcome, for committed transactions. Not cumulative.
  std::array<std::uint64_t, commit_wait_bucket_count> commit_wait_counts{};
  Duration commit_wait_sum{0};
};

struct KeyConflictCount {
  std::string key;
  std::uint64_t conflict_count = 0;
};

// The source of TransactionStatistics. Thread-safe.
struct alignas(64) TransactionCounters {
  void count_commit(Duration wait);
  [[nodiscard]] TransactionStatistics get_statistics() const;

  std::atomic<Duration::rep> commit_wait_microseconds = 0;
  std::array<std::atomic<std::uint64_t>, commit_wait_bucket_count> commit_wait_counts{};
  std::atomic<std::uint64_t> conflict_count = 0;
  std::atomic<std::uint64_t> revalidation_count = 0;
  std::atomic<std::uint64_t> revalidated_row_count = 0;
  std::atomic<std::uint64_t> refresh_count = 0;
  std::atomic<std::uint64_t> predicted_read_count = 0;
  std::atomic<std::uint64_t> forwarded_count = 0;
  std::atomic<std::uint64_t> replay_count = 0;
  std::atomic<std::uint64_t> declined_replay_count = 0;
  std::atomic<std::uint64_t> parked_replay_count = 0;
  std::atomic<std::uint64_t> replayed_row_count = 0;
  std::atomic<std::uint64_t> implicit_lock_count = 0;
  std::atomic<std::uint64_t> deadlock_count = 0;
  std::atomic<std::uint64_t> early_grant_count = 0;
  std::atomic<std::uint64_t> lock_transfer_count = 0;
  std::atomic<std::uint64_t> pending_insert_count = 0;
  std::atomic<std::uint64_t> pipelined_lock_count = 0;
};

}  // namespace quorate
