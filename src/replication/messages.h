#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "group/messages.h"
#include "locking/lock_messages.h"
#include "replication/cluster_load.h"
#include "storage/storage.h"

namespace quorate {

enum class SubmissionKind : std::uint8_t {
  write_set,
  barrier,
  marker,
  forwarded_request,
  staged_write_set
};

struct Submission {
  SubmissionKind kind = SubmissionKind::write_set;
  SharedBytes read_set;
  // The mutations, the marker's payload or the request.
  SharedBytes body;

  [[nodiscard]] std::size_t get_size() const { return read_set.size() + body.size(); }
  void serialize(auto& archive) { archive(kind, read_set, body); }
};

// Consecutively numbered submissions of the sender's boot. Without any, it asks whether all before
// first_counter arrived.
struct SubmissionBatch {
  Epoch epoch;
  // The origin awaits no outcome for a lower counter, and will not send one again.
  std::uint64_t lowest_pending_counter = 0;
  std::uint64_t first_counter = 0;
  std::vector<Submission> submissions;

  void serialize(auto& archive) {
    archive(epoch, lowest_pending_counter, first_counter, submissions);
  }
};

// The sequencer lacks the submissions from expected_counter on.
struct SubmissionGap {
  Epoch epoch;
  BootId boot;
  std::uint64_t expected_counter = 0;

  void serialize(auto& archive) { archive(epoch, boot, expected_counter); }
};

// A LiveBatch that passes through another node.
struct RelayedBatch {
  NodeId sequencer;
  // The receiver passes it on to these nodes, with none.
  std::vector<NodeId> destinations;
  // The message that the sequencer would have sent directly.
  SharedBytes message;

  void serialize(auto& archive) { archive(sequencer, destinations, message); }
};

// A joiner has at most this many FetchRequests outstanding, for consecutive ranges.
inline constexpr std::size_t max_outstanding_fetch_count = 3;

struct FetchRequest {
  Epoch epoch;
  SequenceNumber first_sequence_number;

  bool operator==(const FetchRequest&) const = default;
  void serialize(auto& archive) { archive(epoch, first_sequence_number); }
};

// The live stream brings the entries after last_sequence_number, so the
// reply omits them.
struct BoundedFetchRequest {
  FetchRequest request;
  SequenceNumber last_sequence_number;

  void serialize(auto& archive) { archive(request, last_sequence_number); }
};

struct FetchReply {
  FetchRequest request;
  // The donor has evicted or cannot read the range.
  bool is_refused = false;
  // Whole batches of request.epoch's log. Empty if the donor does not have them yet.
  SharedBytes batches;

  void serialize(auto& archive) { archive(request, is_refused, batches); }
};

// Overtakes the FetchReply, so that the joiner can request the next range
// while that reply is in transit.
struct FetchNotice {
  FetchRequest request;
  SequenceNumber last_sequence_number;

  void serialize(auto& archive) { archive(request, last_sequence_number); }
};

// The last entry that a joiner's intact storage has flushed. Zero for none.
struct SnapshotBase {
  SequenceNumber sequence_number;
  // Of that entry's epoch. A donor with the same one has the same log through the entry.
  EpochOpening epoch_opening;

  void serialize(auto& archive) { archive(sequence_number, epoch_opening); }
};

// Asks for a checkpoint after the given entry.
struct ManifestRequest {
  SequenceNumber after_sequence_number;
  // Allows an incremental checkpoint, of this base or an earlier one. Needs cluster version 6.
  SnapshotBase base;

  void serialize(auto& archive) {
    archive(after_sequence_number);
    serialize_trailing_tagged_fields(archive, tag_field<1>(base));
  }
};

struct ManifestReply {
  // Empty if the donor cannot make one.
  std::optional<CheckpointManifest> manifest;

  void serialize(auto& archive) { archive(manifest); }
};

// A request without bytes has no reply, and only renews the donor's pin.
struct ChunkRequest {
  // The joiner has staged everything up to this many times transfer_chunk_size before `offset`, so
  // the donor may release that.
  static constexpr std::uint64_t window_chunk_count = 6;
  // In a request without bytes: the joiner has abandoned the checkpoint. Release 0.5.0 ignores it.
  static constexpr std::uint64_t release_offset = UINT64_MAX;

  std::uint64_t checkpoint_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  void serialize(auto& archive) { archive(checkpoint_id, offset, size); }
};

struct ChunkReply {
  ChunkRequest request;
  // Exactly request.size bytes, or none if the donor no longer has the checkpoint.
  SharedBytes bytes;

  void serialize(auto& archive) { archive(request, bytes); }
};

// For an incremental checkpoint. It also renews the donor's pin.
struct CheckpointChecksumRequest {
  std::uint64_t checkpoint_id = 0;

  void serialize(auto& archive) { archive(checkpoint_id); }
};

struct CheckpointChecksumReply {
  std::uint64_t checkpoint_id = 0;
  // The donor no longer has the checkpoint, or cannot read its rows.
  bool is_refused = false;
  // Absent while it is being computed.
  std::optional<DataChecksum> checksum;

  void serialize(auto& archive) { archive(checkpoint_id, is_refused, checksum); }
};

// For the layers above the replica.
struct DirectMessage {
  std::string payload;

  void serialize(auto& archive) { archive(payload); }
};

// Asks where the receiver's log ends, for a round of barriers.
struct PositionRequest {
  BootId boot;
  std::uint64_t round_id = 0;

  void serialize(auto& archive) { archive(boot, round_id); }
};

struct PositionReply {
  PositionRequest request;
  Incarnation incarnation;
  bool is_confirmed = false;
  LogPosition last_position;

  void serialize(auto& archive) { archive(request, incarnation, is_confirmed, last_position); }
};

// The end of a log that holds only stable entries, with what identifies its history.
struct StableLogEnd {
  // Zero for an empty log.
  ClusterId cluster_id;
  LogPosition position;
  // Of the last entry's epoch.
  EpochOpening epoch_opening;

  void serialize(auto& archive) { archive(cluster_id, position, epoch_opening); }
};

// From a node of kind "replica" to its parent, at intervals. Each one has the sender's whole state.
struct FollowRequest {
  // Random. For a new one, the parent checks `log_end` and sends the entries after it.
  std::uint64_t subscription_id = 0;
  // Ascends within a subscription.
  std::uint64_t request_number = 0;
  // On the sender's monotonic clock. The parent only returns it.
  Duration send_time{0};
  // It asks whether the receiver would accept it, and gets one update without entries.
  bool is_probe = false;
  StableLogEnd log_end;
  SequenceNumber applied_sequence_number;
  bool is_synced = false;
  // False while too much awaits the sender's disk or storage.
  bool accepts_entries = false;
  // The latest round of barriers that awaits a result, or zero, and the widest scope among those.
  std::uint64_t barrier_round = 0;
  bool needs_barrier_time = false;
  // The parent submits a LockListing before that barrier.
  bool needs_lock_listing = false;
  // The sender or a descendant has recently submitted, so the parent sends each entry at once.
  bool awaits_outcomes = false;

  void serialize(auto& archive) {
    archive(subscription_id, request_number, send_time, is_probe, log_end, applied_sequence_number,
            is_synced, accepts_entries, barrier_round, needs_barrier_time, needs_lock_listing,
            awaits_outcomes);
  }
};

enum class FollowVerdict : std::uint8_t {
  accepted,
  // The histories agree, but the parent no longer has the next entry.
  needs_snapshot,
  // The parent's log ends earlier, so it cannot compare the histories yet.
  ahead,
  // The parent is not synced, has too many children, or follows the child in the registry.
  unavailable,
  unregistered,
  // The parent's history lacks the child's last entry, or cannot be shown to have it.
  diverged,
  // Only shows that the parent is alive. It passes the updates that wait for a slow link.
  sending,
};

// From a parent to its child: the reply to each FollowRequest, and whenever there are new entries.
// Only `accepted` has the fields after the verdict.
struct StreamUpdate {
  std::uint64_t subscription_id = 0;
  FollowVerdict verdict = FollowVerdict::unavailable;
  // Whole, stable batches that continue those of the previous update.
  SharedBytes batches;
  // The last entry of this update or, if it has none, of the previous ones.
  SequenceNumber last_sequence_number;
  // At this time on the child's clock, a voter with a quorum knew that no entry after
  // stable_upper_bound was stable.
  Duration quorum_time{0};
  SequenceNumber stable_upper_bound;
  // The child's rounds through this one are complete once it has applied barrier_sequence_number.
  std::uint64_t barrier_round = 0;
  SequenceNumber barrier_sequence_number;
  // Of the parent.
  std::uint32_t depth = 0;
  WallTime earliest_time;
  WallTime lifetime_start;
  // It is a voter that has not heard from a quorum for the suspicion timeout.
  bool lacks_quorum = false;

  void serialize(auto& archive) {
    archive(subscription_id, verdict, batches, last_sequence_number, quorum_time,
            stable_upper_bound, barrier_round, barrier_sequence_number, depth, earliest_time,
            lifetime_start, lacks_quorum);
  }
};

// From a replica to the sequencer, at intervals.
struct LeaseRequest {
  // On the sender's monotonic clock.
  Duration send_time{0};
  bool is_lagging = false;

  void serialize(auto& archive) { archive(send_time, is_lagging); }
};

// From the sequencer to the other voters, and in a LeaseReply. See TreeStatus::connected_indexes.
struct ConnectedReplicas {
  std::vector<std::uint8_t> indexes;

  void serialize(auto& archive) { archive(indexes); }
};

struct LeaseReply {
  // Of the request.
  BootId boot;
  Epoch epoch;
  // A time on the replica's clock, no later than the request, at which the sequencer had a quorum.
  Duration quorum_time{0};
  // False for a read-only replica. See ReplicaLeases.
  bool grants_lease = false;
  ConnectedReplicas connected;
  ClusterLoad load;

  void serialize(auto& archive) {
    auto pressure = std::bit_cast<std::uint64_t>(load.pressure);
    std::string resource(load.limiting_resource);
    archive(boot, epoch, quorum_time, grants_lease, connected, pressure, load.limiting_node,
            resource, load.new_data_capacity, load.log_capacity, load.fullest_node,
            load.has_small_commits, load.view_id, load.round_trip_sum);
    load.pressure = std::bit_cast<double>(pressure);
    load.limiting_resource = find_resource_name(resource);
  }
};

// A message from or about a replica, which voters pass on. See ReplicaRouter.
struct RoutedMessage {
  using Body = std::variant<LeaseRequest, LeaseReply, SubmissionBatch, SubmissionGap, GrantNotice,
                            DirectMessage, ConnectedReplicas>;

  // Zero for the sequencer.
  NodeId destination;
  Body body;
  // The first voter assigns these three.
  NodeId source;
  BootId source_boot;
  std::uint8_t hop_count = 0;

  void serialize(auto& archive) { archive(destination, body, source, source_boot, hop_count); }
};

using PeerMessage =
    std::variant<GroupMessage, SubmissionBatch, SubmissionGap, FetchRequest, FetchReply,
                 ManifestRequest, ManifestReply, ChunkRequest, ChunkReply, FetchNotice,
                 RelayedBatch, DirectMessage, PositionRequest, PositionReply, BoundedFetchRequest,
                 GrantNotice, CheckpointChecksumRequest, CheckpointChecksumReply, FollowRequest,
                 StreamUpdate, RoutedMessage>;

// One network message.
struct Envelope {
  static constexpr std::uint32_t current_format_version = 1;

  std::uint32_t format_version = current_format_version;
  BootId sender_boot;
  PeerMessage message;

  void serialize(auto& archive) { archive(format_version, sender_boot, message); }
};

}  // namespace quorate
