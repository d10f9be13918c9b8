#pragma once

#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "certification/conflict_index.h"
#include "common/executor.h"
#include "group/group_member.h"
#include "locking/lock_service.h"
#include "replication/absence_tracker.h"
#include "replication/entry.h"
#include "replication/expiry_clock.h"
#include "replication/messages.h"
#include "replication/options.h"
#include "replication/ordering/replica_leases.h"

namespace quorate {

struct AcceptedSubmission {
  SubmissionId id;
  Submission submission;
};

// The locks at the opening entry of an epoch.
struct OpeningLocks {
  StoredLocks stored;
  // See LockService::inherit_locks().
  std::vector<QueuedLock> logged;
};

// Returns the spans of the blocks of an encoded StagedMutations. Throws DecodeError.
[[nodiscard]] KeyIntervalSet decode_staged_spans(std::string_view staged_mutations);

// Certifies and numbers one epoch's entries. The protocol thread and the thread that runs forwarded
// requests both order through it, so a replay's verdict is immediate and the next replay builds on
// it.
class EntryOrderer final : public OrderingService {
 public:
  // Only view entries lie between opening_sequence_number, which the storage has applied, and the
  // end of the group's log. `request_flush` is thread-safe.
  EntryOrderer(const ReplicaOptions& options, const GroupMember& group,
               SequenceNumber opening_sequence_number, const StorageState& applied_state,
               OpeningLocks locks, const AbsenceTracker& absences, Task request_flush);

  // The protocol thread's calls.
  // Orders `submissions`, none of them a forwarded request, and hands everything ordered to the
  // group, followed by any view change. Returns the number of bytes. Precondition: can_order().
  std::size_t flush(std::span<const AcceptedSubmission> submissions, GroupMember& group,
                    const ReplicaLeases& leases, MonotonicTime current_time);
  // Moves the timestamp of the open batches and of later entries to the present. Returns false if
  // an open batch needs its timestamp, and so must be flushed first.
  [[nodiscard]] bool try_advance_timestamp(const GroupMember& group);
  // See TimestampFreeze. Call before the first flush().
  void freeze_timestamp(std::string release_key) { release_key_ = std::move(release_key); }
  [[nodiscard]] bool has_unflushed_entries() const;
  void discard_applied_commits(SequenceNumber applied_sequence_number);
  // As LockService::take_grant_notices().
  [[nodiscard]] std::map<BootId, GrantNotice> take_grant_notices() {
    return std::exchange(grant_notices_, {});
  }
  void deactivate();

  [[nodiscard]] Epoch get_epoch() const override { return epoch_; }
  [[nodiscard]] std::optional<OrderedTail> read_ordered_after(
      SequenceNumber sequence_number) const override;
  [[nodiscard]] bool is_active() const override;
  std::optional<Verdict> try_order(SubmissionId id, const WriteSet& write_set,
                                   std::string_view result,
                                   std::string_view retained_read_set) override;
  [[nodiscard]] std::optional<std::vector<std::uint32_t>> find_stale_reads(
      std::string_view read_set) const override;
  void reject_request(SubmissionId id, const Verdict& verdict) override;
  void decline(SubmissionId id) override;
  [[nodiscard]] LockId request_turn(LockRequest request, Task begin_turn) override;
  [[nodiscard]] std::string find_turn_blocker(LockId id) const override;
  void end_turn(LockId id) override;

 private:
  struct OpenBatch {
    std::uint32_t entry_count = 0;
    std::string payload;
    bool is_staged_commit = false;
  };

  // What the clocks show, and the times that a batch would get from that.
  struct BatchTimes {
    ClusterTime cluster_time;
    WallTime timestamp;
    WallTime expiry_clock;

    // Whether the log must record cluster_time.latest too.
    [[nodiscard]] bool is_uncertain() const;
  };

  void append_refusal(const Entry& entry);
  // These require mutex_.
  [[nodiscard]] BatchTimes compute_batch_times(const GroupMember& group);
  [[nodiscard]] bool can_set_timestamp(const BatchTimes& times) const;
  void set_timestamp(const BatchTimes& times);
  // See read_clock_step(). Precondition: no batch is open.
  void record_clock_step(const ClusterTime& time, WallTime wall_time, MonotonicTime current_time);
  // Whether the next entry must follow a barrier. See read_latest_time().
  [[nodiscard]] bool is_latest_time_due() const {
    return open_batches_.empty() && !encoded_latest_time_.empty();
  }
  void begin_lock_entry();
  void order_submission(const AcceptedSubmission& accepted);
  void append_commit(SubmissionId id, const SharedBytes& mutations, std::string_view result);
  void append_staged_commit(SubmissionId id, std::string_view staged_mutations,
                            KeyIntervalSet spans);
  void update_lock_members(const View& view, const ReplicaLeases& leases);
  void update_locks(const GroupMember& group, MonotonicTime current_time);
  void order_lock_command(SubmissionId id, std::string_view payload);
  void order_expiry_skip(SubmissionId id, std::string_view payload);
  // Without an `id`, appends nothing unless there are effects.
  void append_lock_effects(SubmissionId id = {});
  // For a change of the table outside flush().
  void publish_lock_effects();
  void append(const Entry& entry);
  void append_to_batch(const Entry& entry);
  void request_flush_once();

  const Epoch epoch_;
  const std::size_t target_batch_size_;
  // Belongs to the protocol thread.
  std::map<BootId, GrantNotice> grant_notices_;
  mutable std::mutex mutex_;
  Task request_flush_;
  bool is_active_ = true;
  bool is_flush_requested_ = false;
  ConflictIndex conflict_index_;
  LockService locks_;
  // The view that locks_ knows. Zero before the first flush.
  std::uint64_t lock_view_id_ = 0;
  std::uint64_t lease_version_ = 0;
  SequenceNumber last_sequence_number_;
  // Of the open batches. Their verdicts are valid for any expiry clock below open_batch_expiry_.
  WallTime timestamp_;
  ExpiryClock expiry_clock_;
  WallTime open_batch_expiry_ = no_expiry;
  // Empty unless timestamp_ is frozen.
  std::string release_key_;
  // While the clocks disagree, the latest that the time can be; else empty.
  std::string encoded_latest_time_;
  // This node's wall time minus its monotonic time: at the last flush, and when the cluster's time
  // last agreed with that wall time.
  Duration last_clock_offset_{0};
  std::optional<Duration> agreed_clock_offset_;
  std::vector<OpenBatch> open_batches_;
  // Every commit with mutations after discarded_sequence_number_.
  std::deque<OrderedCommit> commits_;
  SequenceNumber discarded_sequence_number_;
};

}  // namespace quorate
