#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/expiry_history.h"
#include "transaction/transaction.h"

namespace quorate {

class ReadSet;

// How one transaction certifies the deadlines of rows, and changes them. Not thread-safe.
class RowDeadlines {
 public:
  explicit RowDeadlines(Transaction::State& transaction) : transaction_(transaction) {}

  // Changes the deadline of every row under `prefix` that has not expired at the commit, without
  // rewriting it. This transaction's later reads report the new deadlines, which remove no row
  // before the commit. The caller ensures, through a certified schema key, that every concurrent
  // user of those rows conflicts.
  void change_ttl(std::string_view prefix, const TtlChange& change);
  // Applies this transaction's changes of the rows under `source_prefix` to those under `prefix`.
  void repeat_ttl_changes(std::string_view source_prefix, std::string_view prefix);
  // From now on, the rows that this transaction writes expire only after its commit. Call it before
  // writing deadlines that a later change_ttl() may yet replace.
  void defer_expiry();
  // The earliest time from which the lifetime of a row that is written now may count.
  [[nodiscard]] WallTime estimate_lifetime_start() const;
  // The commit conflicts unless it precedes `deadline`, or no written row has that deadline.
  void certify_deadline(WallTime deadline);
  // Other transactions have committed rows under `prefix` for this one, whose commit reveals them.
  // They count as its own writes for the certification of `earliest_deadline`, now if
  // `requires_live_rows`, and after each change_ttl().
  void adopt_rows(std::string_view prefix, WallTime earliest_deadline, bool requires_live_rows);

  // The rest is for this module.

  // Returns `version`, which a read of `key` has found, after this transaction's own changes of
  // ttl. Adds the row's deadline to `read_set`, unless that is null.
  [[nodiscard]] RowVersion observe_deadline(std::string_view key, RowVersion version,
                                            ReadSet* read_set) const;
  // Whether defer_expiry() precedes `position`.
  [[nodiscard]] bool is_expiry_deferred_at(WritePosition position) const {
    return deferral_position_ && position.write_count >= deferral_position_->write_count;
  }
  void roll_back_to(WritePosition position);

 private:
  struct UncommittedTtlChange {
    std::string prefix;
    TtlChange change;
    // After the change.
    WritePosition position;
  };

  // `deadline` is that of a committed row.
  [[nodiscard]] WallTime apply_ttl_changes(std::string_view key, WallTime deadline) const;

  Transaction::State& transaction_;
  std::vector<UncommittedTtlChange> ttl_changes_;
  // The arguments of adopt_rows().
  std::vector<std::pair<std::string, WallTime>> adopted_deadlines_;
  std::optional<WritePosition> deferral_position_;
  // No row whose lifetime this transaction has started counts from an earlier time.
  WallTime earliest_start_time_ = no_expiry;
};

}  // namespace quorate
