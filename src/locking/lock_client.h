#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "locking/lock_messages.h"
#include "locking/lock_queues.h"
#include "locking/release_history.h"

namespace quorate {

// The row that a submitted commit of this node writes, for the request that is to follow it.
struct TransferOffer {
  // See LockTransfer.
  std::uint64_t token = 0;
  std::string value;
};

// A request as its owner sees it.
struct LockTicket {
  std::uint64_t number = 0;
  // `granted` implies that this node has applied the commits of all earlier holders, and unless
  // is_early, every commit that was acknowledged before the request.
  std::atomic<LockState> state = LockState::submitted;
  // It has queued behind another request.
  std::atomic<bool> has_waited = false;
  // A GrantNotice has granted it.
  std::atomic<bool> is_early = false;
  // That, and no report has listed it yet.
  std::atomic<bool> awaits_report = false;
  // Set after `offer`, which is constant from then on.
  std::atomic<bool> has_offer = false;
  TransferOffer offer;
  // For a successor: when this node's blocks began to pass its row on.
  std::atomic<MonotonicTime> turn_start_time{MonotonicTime::max()};
  // Its owner has begun to wait for the decision.
  mutable std::atomic<bool> is_awaited = false;
  // For LockWaitPolicy::skip_locked, once granted.
  std::vector<KeyInterval> selected_intervals;
  // See LockRequest::epoch. Constant from the grant on.
  Epoch epoch;

  // For LockClaim::require_grant(). Zero until the request is decided.
  [[nodiscard]] Epoch get_grant_epoch() const {
    return state >= LockState::granted ? epoch : Epoch();
  }
};

// One node's side of the locks: it submits requests, follows them through changes of sequencer, and
// keeps a copy of the sequencer's table from the reports in the log. Performs no I/O. Thread-safe.
class LockClient {
 public:
  // Submits a marker, and later reports whether this node has applied its entry.
  using SubmitFunction =
      absl::AnyInvocable<void(std::string payload, absl::AnyInvocable<void(bool)>) const>;
  // Receives `granted` and the final states, on any thread and under the client's mutex. After an
  // early grant, it receives `granted` again with the report. It receives `waiting` with an offer.
  using StateCallback = absl::AnyInvocable<void(LockState)>;

  // `client_id` is random.
  LockClient(std::uint64_t client_id, SubmitFunction submit)
      : client_id_(client_id), submit_(std::move(submit)) {}

  // Greater than that of every earlier request, and less than that of every later one.
  [[nodiscard]] std::uint64_t reserve_number() { return ++last_number_; }
  [[nodiscard]] LockId create_owner() { return {client_id_, reserve_number()}; }
  // Assigns request.id. `callback` is not invoked after release_lock() or forget_lock().
  std::shared_ptr<const LockTicket> acquire_lock(LockAcquisition acquisition,
                                                 StateCallback callback);
  // Both do nothing for a request in a final state. The second is for one that a commit has
  // released.
  void release_lock(std::uint64_t number);
  void forget_lock(std::uint64_t number);

  // Invokes `submit` and returns true if this node holds each of `table_keys` in mode
  // row_exclusive, and releases none of them before `submit` returns. So a request for those keys
  // that `submit` makes with passes_waiters is granted ahead of every conflicting one. Otherwise it
  // requests the missing keys for later calls. Precondition: the cluster version is at least 6.
  bool use_cached_locks(std::span<const std::string> table_keys, MonotonicTime current_time,
                        absl::FunctionRef<void()> submit);

  // For the holder of the row `key`. Returns the number of this node's oldest undecided request
  // with that transfer_key, or zero. No request is returned twice. Without `may_pass_others`,
  // returns zero if a conflicting request waits that could get no offer here.
  [[nodiscard]] std::uint64_t reserve_successor(std::string_view key, MonotonicTime turn_start_time,
                                                bool may_pass_others);
  // Does nothing if that request has been decided meanwhile.
  void offer_transfer(std::uint64_t number, TransferOffer offer);

  // Call with every applied marker. Returns false if it is another module's.
  bool handle_marker(std::string_view payload);
  // Ignores the requests that a report has listed.
  void handle_grant_notice(const GrantNotice& notice);
  // Call before a checkpoint replaces entries of the log.
  void handle_log_gap();
  // The sequencer's table as of the applied log, as LockQueues::list_locks_by_rank() orders it.
  // Empty unless this node has applied a complete report and every entry since.
  [[nodiscard]] std::vector<QueuedLock> list_logged_locks() const;
  // Call when the node becomes synced: it may have missed reports, and its releases may be lost.
  void request_listing();
  // Later barriers wait until this node's copy has every grant that any client knows of now.
  void request_report() const;
  // Call when the node leaves the primary component. Every request is lost.
  void abandon_locks();
  // Call when the node cannot apply reports in time. Every request that is not granted is lost.
  void abandon_waiting_requests();

  // Increases after a ticket has become `lost`.
  [[nodiscard]] std::uint64_t get_loss_count() const { return loss_count_; }

  // A snapshot that is taken after this call has the commits of all locks that had ended by then.
  [[nodiscard]] std::uint64_t get_release_position() const;
  // False only if no explicit lock that conflicts with `request` has ended after `position`.
  [[nodiscard]] bool has_released_conflict(const LockRequest& request,
                                           std::uint64_t position) const;

  // The rest describes the table as of the applied log, with this node's requests on their way.
  [[nodiscard]] bool is_blocked(KeyRange range, LockMode mode, LockId owner) const;
  // Whether `request` would wait for a request that does not itself wait for a lock of `owner`. The
  // sequencer lets it pass the others.
  [[nodiscard]] bool has_independent_blocker(LockRequest request, LockId owner) const;
  [[nodiscard]] bool has_independent_blocker(KeyRange range, LockMode mode, LockId owner,
                                             LockQueues::DependencyCache& cache) const;
  // Whether a READ COMMITTED block other than that of `owner` has removed the key.
  [[nodiscard]] bool is_being_removed(std::string_view key, LockId owner) const;
  // The granted requests of other owners that conflict with `request`.
  [[nodiscard]] std::set<LockId> list_holders(const LockRequest& request, LockId owner,
                                              bool includes_cached = true) const;
  [[nodiscard]] std::size_t get_table_size() const;
  // The requests without a time limit that are first in the queues in which request `number` waits.
  [[nodiscard]] std::set<LockId> list_lasting_blockers(std::uint64_t number) const;
  // The sessions for which the session `process_id` waits. All may be on any node.
  [[nodiscard]] std::set<std::int32_t> list_blocking_processes(std::int32_t process_id) const;
  [[nodiscard]] std::vector<QueuedLock> list_locks() const;

 private:
  struct OwnRequest {
    LockAcquisition acquisition;
    std::shared_ptr<LockTicket> ticket;
    StateCallback callback;
    // A complete report has followed its entry into the table.
    bool is_relisted = false;
  };
  struct CachedLock {
    // Null while its request is being submitted.
    std::shared_ptr<const LockTicket> ticket;
    MonotonicTime request_time;
    // The running calls of use_cached_locks() that rely on it.
    int user_count = 0;
    bool is_recalled = false;
  };
  // The owner_number of each request, by the request's number.
  using OwnerNumbers = std::map<std::uint64_t, std::uint64_t>;

  // These submit, so mutex_ must not be held.
  void submit_command(const LockCommand& command, absl::AnyInvocable<void(bool)> completion) const;
  void submit_acquisition(const LockAcquisition& acquisition);
  void submit_release(OwnerNumbers releases);
  void request_cached_lock(const std::string& table_key, MonotonicTime current_time);
  // Releases the cached locks without a user that another request waits for, or that are too old.
  void release_recalled_locks();

  // These require mutex_.
  // Returns false if this node does not want the event's request, or no longer.
  bool handle_own_event(const LockEvent& event);
  // Appends the requests of refused_numbers_ that can now be submitted again.
  void take_refused_requests(std::vector<LockAcquisition>& acquisitions);
  void erase_decided_successors();
  void update_copy(const LockEvent& event);
  void set_state(std::uint64_t number, LockState state);
  // Ends the request as `lost`, although the sequencer's table may still contain it.
  void abandon_request(std::uint64_t number);
  // Returns the waiting requests that the table has lost, to be submitted again.
  [[nodiscard]] std::vector<LockAcquisition> reconcile_requests();

  const std::uint64_t client_id_;
  const SubmitFunction submit_;
  std::atomic<std::uint64_t> last_number_ = 0;
  std::atomic<std::uint64_t> loss_count_ = 0;
  mutable std::mutex mutex_;
  // By number: those that are neither final nor released.
  std::map<std::uint64_t, OwnRequest> requests_;
  // Requests that were abandoned, or whose release has failed, until a release is applied. Their
  // release precedes each new request of their owner, which could otherwise deadlock through them.
  OwnerNumbers due_releases_;
  // The results of reserve_successor(). Some may have been decided since.
  std::set<std::uint64_t> successor_numbers_;
  // The requests that have arrived before the grant of their LockAcquisition::preceding_number.
  std::set<std::uint64_t> refused_numbers_;
  // By table key. The methods are in cached_locks.cc.
  std::map<std::string, CachedLock> cached_locks_;
  // A request without a boot is one of this node's, and no report has listed it yet.
  LockQueues table_copy_;
  bool is_copy_complete_ = false;
  ReleaseHistory releases_;
};

}  // namespace quorate
