#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "group/group_member.h"
#include "replication/absence_tracker.h"
#include "replication/lag_meter.h"
#include "replication/options.h"
#include "replication/ordering/entry_orderer.h"
#include "replication/protocol_thread.h"
#include "replication/replica.h"
#include "storage/storage.h"

namespace quorate {

// Admits submissions for one epoch: exactly once, in each origin's order, paced, and no faster than
// a quorum makes them stable and applies them. Only a forwarded request may pass an earlier
// write-set. Exists while this node is the sequencer.
class Sequencer {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
    Storage& storage;
    Executor& apply_executor;
    const LagMeter& lag_meter;
    const AbsenceTracker& absences;
    // For those of the locks.
    ReplicaHooks& hooks;
  };

  // `handle_forwarded_requests` may be empty, and outlives the sequencer.
  Sequencer(const Dependencies& dependencies, ForwardedRequestHandler& handle_forwarded_requests);
  ~Sequencer();
  Sequencer(const Sequencer&) = delete;
  Sequencer& operator=(const Sequencer&) = delete;

  // Returns the reply if earlier submissions are missing.
  [[nodiscard]] std::optional<SubmissionGap> accept_batch(NodeId sender, BootId boot,
                                                          SubmissionBatch batch);
  // The same for a replica. A batch is dropped if that is read-only, or while much awaits ordering.
  [[nodiscard]] std::optional<SubmissionGap> accept_replica_batch(const RegisteredReplica& replica,
                                                                  BootId boot,
                                                                  SubmissionBatch batch);
  // The result lacks the load.
  [[nodiscard]] LeaseReply renew_lease(const RegisteredReplica& replica, BootId boot,
                                       const LeaseRequest& request);
  [[nodiscard]] const ReplicaLeases& get_leases() const { return leases_; }
  // Orders what is due. Returns the time of the next call if work waits only for the pacing.
  [[nodiscard]] std::optional<MonotonicTime> order_submissions(const StorageState& applied_state,
                                                               Duration batch_interval);

  // As LockService::take_grant_notices().
  [[nodiscard]] std::map<BootId, GrantNotice> take_grant_notices() {
    return orderer_ ? orderer_->take_grant_notices() : std::map<BootId, GrantNotice>();
  }

  [[nodiscard]] Epoch get_epoch() const { return opening_position_.epoch; }
  // True if every quorum has a peer that lags too much to be synced.
  [[nodiscard]] bool is_blocked_by_peers() const;

 private:
  struct UnstableFlush {
    SequenceNumber last_sequence_number;
    std::size_t byte_count = 0;
  };

  // What the orderer needs from the applied log.
  struct OpeningState {
    OpeningLocks locks;
    bool is_timestamp_frozen = false;
  };

  // Starts to read it at the first call. Precondition: the opening entry is applied.
  [[nodiscard]] bool has_read_opening_state();
  void inherit_replica_leases(const OpeningLocks& locks);
  [[nodiscard]] bool is_urgent(NodeId sender, const Submission& submission) const;
  [[nodiscard]] bool has_capacity();
  void start_forwarded_requests();
  void flush(bool may_admit);

  Dependencies parts_;
  ForwardedRequestHandler& handle_forwarded_requests_;
  LogPosition opening_position_;
  // Null until the opening entry is applied. No origin submits earlier, and from then on the
  // storage holds all that earlier epochs committed, so the conflict index needs nothing from the
  // log.
  std::shared_ptr<EntryOrderer> orderer_;
  // Shared with the task that reads it, which may outlive the sequencer.
  std::shared_ptr<std::optional<OpeningState>> opening_state_;
  std::map<std::pair<NodeId, BootId>, std::uint64_t> expected_counters_;
  ReplicaLeases leases_;
  // Bounded by max_outstanding_byte_count for each voter, and once for all replicas.
  std::deque<AcceptedSubmission> accepted_;
  std::size_t accepted_byte_count_ = 0;
  // accepted_ has a forwarded request that start_forwarded_requests() has not examined.
  bool has_new_request_ = false;
  // It has a submission that waits for only min_batch_interval.
  bool has_urgent_request_ = false;
  std::deque<UnstableFlush> unstable_flushes_;
  std::size_t unstable_byte_count_ = 0;
  MonotonicTime opening_time_ = parts_.thread.current_time;
  MonotonicTime first_batch_time_;
  MonotonicTime last_batch_time_;
  std::uint64_t last_batch_entry_count_ = 0;
  MonotonicTime last_flush_time_;
};

}  // namespace quorate
