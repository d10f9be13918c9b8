#pragma once

#include <deque>
#include <optional>

#include "replication/transfer/donor_change_policy.h"
#include "replication/transfer/site_donor.h"
#include "replication/transfer/snapshot_scheduler.h"

namespace quorate {

// Gets what the live stream did not bring, be it one lost batch or an hour of them: from the log of
// the nearest peer that has the range, or by a snapshot if no reachable peer has.
class Joiner {
 public:
  using Dependencies = SnapshotScheduler::Dependencies;

  Joiner(const Dependencies& dependencies, Applier& applier, TransferProgress& progress,
         absl::AnyInvocable<void()> request_data_discard)
      : parts_(dependencies),
        applier_(applier),
        progress_(progress),
        snapshots_(dependencies, applier, progress, donors_, std::move(request_data_discard)) {}

  void send_due_requests();
  // Throws DecodeError.
  void handle_reply(NodeId donor, const FetchReply& reply);
  void handle_reply(NodeId donor, const FetchNotice& notice);
  void handle_reply(NodeId donor, const auto& snapshot_reply) {
    snapshots_.handle_reply(donor, snapshot_reply);
  }

  [[nodiscard]] bool is_receiving_snapshot() const { return snapshots_.is_receiving(); }

 private:
  struct OutstandingFetch {
    NodeId donor;
    FetchRequest request;
    // The end of the reply; zero until the donor's notice arrives.
    SequenceNumber last_sequence_number;
    // Of a reply that has overtaken an earlier one.
    std::vector<Batch> early_batches;
  };

  void send_due_fetches();
  void reset_donor_histories();
  void change_slow_donor();
  // Drops the fetches that the log has passed, and appends the early replies that continue it.
  void complete_fetches();
  void expire_fetches();
  // Requests the range after the outstanding ones, once their end is known.
  void extend_fetches();
  [[nodiscard]] bool can_fetch() const;
  [[nodiscard]] bool is_sent_live(SequenceNumber sequence_number) const;
  void send_fetch(NodeId donor, SequenceNumber first_sequence_number);
  void reset_fetch_deadline();

  Dependencies parts_;
  Applier& applier_;
  TransferProgress& progress_;
  DonorSelector donors_{parts_.group};
  SiteDonor site_donor_{parts_.group};
  SnapshotScheduler snapshots_;
  DonorChangePolicy change_policy_{parts_.options};
  // The choice of that policy, until it times out or the log has caught up. Zero for none.
  NodeId faster_donor_;
  // Of the last reply. Zero before the first one of a catch-up.
  NodeId last_donor_;
  std::uint64_t mean_entry_size_ = 0;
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
  // Until then, entries that were sent live are not fetched. A redundant reply delays the stream,
  // and that delay must not cause the next one.
  MonotonicTime next_live_fetch_time_;
  // Since when no peer has had the missing entries.
  std::optional<MonotonicTime> no_donor_time_;
};

}  // namespace quorate
