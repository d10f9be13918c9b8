#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "certification/key_interval_set.h"
#include "common/time.h"
#include "transaction/transaction_client.h"

namespace quorate {

// The consecutive lost commits of what seems to be one transaction and its retries.
struct LossHistory {
  // Of the last attempt. Only compared.
  const TransactionClient* client = nullptr;
  int loss_count = 0;
  // The certified keys and ranges on which it lost, the most recent last.
  std::vector<KeyInterval> intervals;
  // Zero without a reservation.
  std::uint64_t reservation_id = 0;
  // From the snapshot to the call of commit(), the least of all attempts.
  Duration execution_duration = Duration::max();
  // When the client was told of the last loss.
  MonotonicTime report_time;
};

// Holds each history from a loss until the retry commits. A client with a connection pool retries
// on any connection, so a retry is recognized by its keys and timing. A mistake only changes who
// gets a reservation. Thread-safe.
class LossTable {
 public:
  static constexpr std::size_t max_history_count = 256;
  static constexpr Duration history_lifetime = std::chrono::seconds(10);

  struct Attempt {
    const TransactionClient* client = nullptr;
    MonotonicTime start_time;
    MonotonicTime commit_time;
    absl::FunctionRef<bool(const KeyInterval&)> certifies_interval;
  };

  // Drops the oldest history if the table is full.
  void add_history(LossHistory history);
  // Removes and returns the history that `attempt` continues. One atomic load if there are none.
  [[nodiscard]] std::optional<LossHistory> take_history(const Attempt& attempt);

 private:
  std::mutex mutex_;
  std::deque<LossHistory> histories_;
  std::atomic<bool> is_empty_ = true;
};

}  // namespace quorate
