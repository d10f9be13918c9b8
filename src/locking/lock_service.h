#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "certification/conflict_index.h"
#include "common/executor.h"
#include "locking/early_grants.h"
#include "locking/lock_messages.h"
#include "locking/lock_table.h"
#include "locking/wait_budgets.h"

namespace quorate {

// A complete report is one log entry.
inline constexpr std::size_t max_lock_table_size = std::size_t{8} << 20U;

// The rows in stored_lock_range.
using StoredLocks = std::map<std::string, LockRequest>;
// The node name of each member of the view.
using MemberNames = std::map<BootId, std::string>;

// Order both as entries, the mutations first.
struct LockEffects {
  // Changes the stored locks. Often empty.
  std::string mutations;
  // A marker's payload.
  std::string report;
  // Otherwise only a command needs `report`, as its entry.
  bool has_changes = false;
};

// The locks of one epoch's sequencer: it executes commands, holds write-sets against the table, and
// ends the locks that expire or whose node has left. Performs no I/O and reads no clock. Not
// thread-safe.
class LockService {
 public:
  // `stored_locks` includes the changes of all earlier epochs. The first report is complete.
  explicit LockService(const StoredLocks& stored_locks);

  // Precondition: current_time never decreases.
  void advance_clock(MonotonicTime current_time);
  void set_members(MemberNames members) {
    members_ = std::move(members);
    next_membership_check_time_ = {};
  }
  // Takes LockClient::list_logged_locks() at the epoch's opening entry. Call it before the first
  // command or commit.
  void inherit_locks(std::vector<QueuedLock> locks);
  // `boot` takes part in this epoch. Otherwise its inherited requests, except granted advisory
  // ones, end as soon as it is no member, so that a failed sequencer's clients block nobody.
  void record_promise(BootId boot) { unconfirmed_boots_.erase(boot); }
  // Call once the cluster version is 6, with the epoch of this service. See LockRequest::epoch.
  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  // For a boot that left before this epoch. Call it before advance_clock().
  void set_absence_start_time(BootId boot, MonotonicTime time) {
    absence_start_times_[boot] = time;
  }
  // For a member that began to lag before this epoch.
  void set_lag_start_time(BootId member, MonotonicTime time) { lag_start_times_[member] = time; }
  // A member that lags can neither use its locks nor release them.
  void set_lagging(BootId member, bool is_lagging);
  // Call before each command or commit, with the sequence number and the expiry clock of its entry.
  // Otherwise take_grant_notices() is invalid.
  void begin_entry(SequenceNumber sequence_number, WallTime expiry_clock) {
    early_grants_.begin_entry(sequence_number, expiry_clock);
  }
  // Throws DecodeError, without an effect.
  void execute_command(std::string_view payload, BootId boot, const ConflictIndex& conflict_index);

  // As ConflictIndex::certify(), for a read-set that may have a claim, and also holds the written
  // and referenced keys against the table. A staged write-set has spans and no mutations. After a
  // `commit` verdict, order the commit and then the effects.
  [[nodiscard]] Verdict decide_commit(const ConflictIndex& conflict_index,
                                      std::string_view read_set, std::string_view mutations,
                                      const KeyIntervalSet& spans, WallTime expiry_clock);

  // A turn for commits that the sequencer itself runs, which is in no report. `request` has
  // LockKind::write, modes, single keys and, optionally, an owner. It follows the current holders,
  // and precedes every waiting request. take_effects() invokes `begin_turn` after the grant. The
  // turn expires unless end_turn() follows soon. One with several keys queues at the back if there
  // is another such turn, and begins without a lock if the table is half full.
  [[nodiscard]] LockId request_turn(LockRequest request, Task begin_turn);
  // A key of the turn that another owner holds, or an empty one.
  [[nodiscard]] std::string find_turn_blocker(LockId id) const;
  void end_turn(LockId id) { table_.remove_lock(id, LockState::released); }

  [[nodiscard]] bool has_effects() const { return is_listing_due_ || table_.has_events(); }
  [[nodiscard]] LockEffects take_effects();
  // By the origin's boot.
  [[nodiscard]] std::map<BootId, GrantNotice> take_grant_notices() {
    return std::exchange(grant_notices_, {});
  }

 private:
  // The table's part of decide_commit().
  [[nodiscard]] Verdict check_commit(const LockClaim& claim, std::string_view read_set,
                                     std::string_view mutations, const KeyIntervalSet& spans) const;

  void acquire_lock(LockAcquisition acquisition, BootId boot, const ConflictIndex& conflict_index);
  void select_free_candidates(LockAcquisition& acquisition,
                              const ConflictIndex& conflict_index) const;
  void release_locks(std::uint64_t client, std::span<const std::uint64_t> numbers);
  void remove_locks_of_unavailable_nodes();
  // Removes the events of request_turn(), and begins the turns that are granted.
  void handle_turn_events(std::vector<LockEvent>& events);
  // Returns the mutations that make the stored locks match the table.
  [[nodiscard]] std::string update_stored_locks(std::span<const LockEvent> events);
  [[nodiscard]] std::string allocate_stored_key();

  LockTable table_;
  // Zero before cluster version 6.
  Epoch epoch_;
  EarlyGrantPolicy early_grants_;
  std::map<BootId, GrantNotice> grant_notices_;
  // The LockTransfer::token of each request that a commit of this epoch has granted by a transfer.
  std::map<LockId, std::uint64_t> transfer_tokens_;
  bool is_listing_due_ = true;
  MonotonicTime current_time_;
  // May name requests that have ended.
  std::set<std::pair<MonotonicTime, LockId>> deadlines_;
  WaitBudgets wait_budgets_;

  // The callbacks of the turns that wait.
  std::map<LockId, Task> turn_callbacks_;
  // Those with several keys. May name turns that have ended.
  std::vector<LockId> wide_turn_ids_;
  std::uint64_t last_turn_number_ = min_sequencer_turn_number;

  MemberNames members_;
  MonotonicTime next_membership_check_time_;
  // For each boot that has locks and is no member.
  std::map<BootId, MonotonicTime> absence_start_times_;
  std::map<BootId, MonotonicTime> lag_start_times_;
  // Those of the inherited requests, until record_promise().
  std::set<BootId> unconfirmed_boots_;

  std::map<LockId, std::string> stored_keys_;
  // Keys are reused, so that the next sequencer's scan passes few removed rows.
  std::set<std::string> free_stored_keys_;
  std::set<std::string> inherited_stored_keys_;
  std::uint64_t next_stored_index_ = 0;
};

}  // namespace quorate
