#pragma once

#include <mutex>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "storage/snapshot.h"
#include "transaction/conflict_predictor.h"
#include "transaction/statistics.h"

namespace quorate {

// Remembers, in constant memory, on which keys this node's transactions lose. It only chooses
// where a transaction runs, so it may forget or confuse keys. Times are the log's. Thread-safe.
class HotKeyTable {
 public:
  // A key is hot from a conflict until this node has not written it for this long.
  static constexpr Duration hot_key_lifetime = std::chrono::seconds(3);

  void record_conflict(std::string_view key, WallTime time);
  [[nodiscard]] bool is_hot(std::string_view key, WallTime time) {
    return hot_keys_.contains_key(key, time);
  }
  // Returns whether `key` is hot, and if so extends its lifetime.
  bool renew_if_hot(std::string_view key, WallTime time) { return hot_keys_.renew_key(key, time); }
  // A transaction other than a replay has found `version` of `key` in `snapshot`.
  void record_read(std::string_view key, RowVersion version, const Snapshot& snapshot) {
    if (version.is_present() &&
        predictor_.is_recent_write(snapshot.get_sequence_number() - version.sequence_number)) {
      predictor_.record_recent_write(key, snapshot.get_expiry_clock());
    }
  }
  [[nodiscard]] ConflictPredictor& get_predictor() { return predictor_; }
  [[nodiscard]] std::vector<KeyConflictCount> get_most_conflicting_keys() const;

 private:
  void count_conflict(std::string_view key);

  ExpiringKeySet hot_keys_{hot_key_lifetime};
  ConflictPredictor predictor_;
  mutable std::mutex mutex_;
  std::vector<KeyConflictCount> conflict_counts_;
};

}  // namespace quorate
