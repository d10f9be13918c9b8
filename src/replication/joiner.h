#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "replication/snapshot_receiver.h"

namespace quorate {

// Gets what the live stream did not bring, be it one lost batch or an hour of them: from the log of
// the nearest peer that has the range, or by a snapshot if no reachable peer has. A snapshot also
// replaces a lost or damaged storage, while the log goes on and the node votes.
class Joiner {
 public:
  using Dependencies = SnapshotReceiver::Dependencies;

  Joiner(const Dependencies& dependencies, Applier& applier, TransferProgress& progress,
         absl::AnyInvocable<void()> request_data_discard)
      : parts_(dependencies),
        applier_(applier),
        progress_(progress),
        request_data_discard_(std::move(request_data_discard)) {}

  void send_due_requests();
  // Throws DecodeError.
  void handle_reply(NodeId donor, const FetchReply& reply);
  void handle_reply(NodeId donor, const FetchNotice& notice);
  void handle_reply(NodeId donor, const auto& snapshot_reply) {
    if (snapshot_ && snapshot_->get_donor() == donor) {
      snapshot_->handle_reply(snapshot_reply);
    }
  }

  [[nodiscard]] bool is_receiving_snapshot() const { return snapshot_ != nullptr; }

 private:
  struct OutstandingFetch {
    NodeId donor;
    FetchRequest request;
    // The end of the reply; zero until the donor's notice arrives.
    SequenceNumber last_sequence_number;
  };

  struct DonorHistory {
    // A donor that timed out or failed ranks last.
    MonotonicTime failure_time;
    // It cannot supply this entry, whatever its heartbeats say.
    SequenceNumber refused_sequence_number;
    // Consecutive fetches that it did not answer.
    unsigned timeout_count = 0;
  };

  void send_due_fetches();
  void replace_storage_if_needed();
  void defer_replacement(Duration min_delay);
  // True if the damaged storage, which still serves most reads, can be taken out of service.
  [[nodiscard]] bool can_suspend_storage() const;
  // Defers the replacement, and returns false, unless a second copy of the storage fits the disk.
  bool check_disk_space();
  void start_snapshot(NodeId donor, SequenceNumber after_sequence_number);
  void advance_snapshot();
  // Keeps only the failure times, and those only while a donor is needed.
  void reset_donor_histories();
  void expire_fetches();
  // Requests the range after the outstanding ones, once their end is known.
  void extend_fetches();
  [[nodiscard]] bool can_fetch() const;
  void send_fetch(NodeId donor, SequenceNumber first_sequence_number);
  void reset_fetch_deadline();
  // The best reachable peer that is verified in the promised epoch and satisfies `is_eligible`.
  [[nodiscard]] std::optional<NodeId> select_donor(
      absl::FunctionRef<bool(NodeId, const MemberStatus&)> is_eligible);
  [[nodiscard]] bool has_range(NodeId node, const MemberStatus& status);

  Dependencies parts_;
  Applier& applier_;
  TransferProgress& progress_;
  absl::AnyInvocable<void()> request_data_discard_;
  std::map<NodeId, DonorHistory> histories_;
  // Consecutive ranges from one donor.
  std::deque<OutstandingFetch> fetches_;
  // For the reply to the first of them.
  MonotonicTime fetch_deadline_;
  MonotonicTime fetch_start_time_;
  MonotonicTime donor_contact_time_;
  // A request beyond any log, whose empty reply tells a lost reply from a delayed one.
  std::optional<FetchRequest> probe_;
  std::uint64_t probe_count_ = 0;
  unsigned timeout_factor_ = 1;
  MonotonicTime next_fetch_time_;
  // When select_donor() first found no peer with the missing entries.
  std::optional<MonotonicTime> no_donor_time_;
  std::shared_ptr<SnapshotReceiver> snapshot_;
  MonotonicTime replacement_start_time_;
  Duration replacement_delay_{0};
  MonotonicTime next_replacement_time_;
};

}  // namespace quorate
