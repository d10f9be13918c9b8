#pragma once

// A row is stored with the deadline that it had when it was written. Later changes of its ttl are
// rows too, under expiry_history_prefix, so they are logged, flushed and transferred with the data.
// Reads and compactions derive the same current deadline from both. See journal/row-expiry.md.

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/snapshot.h"

namespace quorate {

// Storage appends the commit's expiry time to the value of every key that starts with this byte.
inline constexpr char expiry_history_prefix = '\xFD';
// While this key exists, the expiry time stays at that of the commit that wrote it.
inline constexpr std::string_view expiry_pause_key = "\xFDp";
// The limit on the key prefix that a TtlChange applies to.
inline constexpr std::size_t max_ttl_prefix_size = 12;

// start_time + ttl, rounded up by 2.002% of `ttl` or 10.01 seconds at most. The expiry of a row
// aborts the transactions that read it, so rows expire in groups. See journal/starvation.md.
// Every release must compute the same result, because each node applies it for a TtlChange.
[[nodiscard]] WallTime compute_deadline(WallTime start_time, Duration ttl);
// The same for a deadline that a commit stores, but rounded up by 9.95 seconds at most.
[[nodiscard]] WallTime compute_stored_deadline(WallTime start_time, Duration ttl);

// Maps the deadline of a row that has not expired to its new one.
struct TtlChange {
  // If set, every row gets this deadline. Otherwise a row keeps its start time, if it has one.
  std::optional<WallTime> common_deadline;
  Duration old_ttl{};
  Duration new_ttl{};
  // Not stored. The commit must precede the new deadline of each row that its transaction wrote.
  bool requires_live_writes = false;
  // Whether it rounds as compute_stored_deadline() does. Needs cluster version 6.
  bool limits_rounding = false;

  [[nodiscard]] WallTime convert_deadline(WallTime deadline) const;
  void serialize(auto& archive) { archive(common_deadline, old_ttl, new_ttl); }
};

// The start of the keys of all changes to the rows under `row_prefix`.
[[nodiscard]] std::string make_ttl_change_prefix(std::string_view row_prefix);
// The key for an encoded TtlChange. Changes take effect in the order of (snapshot, index).
[[nodiscard]] std::string make_ttl_change_key(std::string_view row_prefix, SequenceNumber snapshot,
                                              std::uint32_t index);

// A continuation follows another change of the same rows in one commit. It applies to every row
// that the other one does, so the ttl between the two expires none.
[[nodiscard]] std::string encode_ttl_change(const TtlChange& change, bool is_continuation);

// Completes the mutations under expiry_history_prefix, in the order in which storage applies them.
class ExpiryTimeRecorder {
 public:
  explicit ExpiryTimeRecorder(WallTime pause_time) : pause_time_(pause_time) {}
  // `expiry_clock` is the commit's. The new value is valid until the next call.
  void append_expiry_time(Mutation& mutation, WallTime expiry_clock);

 private:
  WallTime pause_time_;
  std::string value_;
};

// The rows under expiry_history_prefix at one log position. Immutable.
class ExpiryHistory {
 public:
  static absl::StatusOr<std::shared_ptr<const ExpiryHistory>> load(const Snapshot& snapshot);

  // no_expiry unless expiry is paused.
  [[nodiscard]] WallTime get_pause_time() const { return pause_time_; }
  // `stored` with its current deadline. Only max_ttl_prefix_size bytes of `key` matter.
  [[nodiscard]] RowVersion resolve_version(std::string_view key, RowVersion stored) const {
    return stored.sequence_number >= last_change_ || !stored.is_present()
               ? stored
               : apply_changes(key, stored);
  }

 private:
  struct CommittedChange {
    TtlChange change;
    SequenceNumber sequence_number;
    // Rows that had expired by then stay expired.
    WallTime expiry_time;
  };

  [[nodiscard]] RowVersion apply_changes(std::string_view key, RowVersion version) const;

  // By row prefix, none of which starts with another. Oldest first.
  std::map<std::string, std::vector<CommittedChange>, std::less<>> changes_;
  SequenceNumber last_change_;
  WallTime pause_time_ = no_expiry;
};

// Decides which stored rows have expired at one log position. Those have expired at every later
// position too.
struct ExpiryState {
  std::shared_ptr<const ExpiryHistory> history = std::make_shared<ExpiryHistory>();
  WallTime expiry_clock = WallTime::min();

  [[nodiscard]] WallTime get_expiry_time() const {
    return std::min(expiry_clock, history->get_pause_time());
  }
  [[nodiscard]] bool is_live(std::string_view key, RowVersion stored) const {
    return history->resolve_version(key, stored).is_live_at(get_expiry_time());
  }
  [[nodiscard]] bool is_live(const StoredRow& row) const { return is_live(row.key, row.version); }
};

}  // namespace quorate
